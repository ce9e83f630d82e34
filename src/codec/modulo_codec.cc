#include "codec/modulo_codec.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/error.h"
#include "base/float_rounding.h"
#include "base/hash.h"
#include "base/random.h"
#include "codec/logarithmic_code.h"

// A row is: step code (uint16), checksum of the step and the full integers (uint32), bit_count bits per value.

namespace coreset {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint16_t) + sizeof(std::uint32_t);
constexpr std::size_t kGroupSize = 8;  // Eight values occupy bit_count bytes.
using StepCode = LogarithmicCode<4>;
constexpr double kMinStep = 0x1p-200;
constexpr double kMaxStep = 0x1p200;

// Adding this rounds a float64 to an integer, held in the low mantissa bits.
constexpr double kRoundingOffset = 0x1.8p52;
// Beyond this many steps from the origin, the rotation's rounding error is not negligible against the step.
constexpr std::uint64_t kMaxInteger = std::uint64_t{1} << 44;

struct Scratch {
  Buffer<double> values;         // The row, then the step, so that one checksum covers both.
  Buffer<std::uint16_t> digits;  // The low bits of each value, padded to whole groups.
  Buffer<char> packed;           // Padded for 8-byte accesses.
};

Scratch& get_scratch(std::size_t dimension) {
  thread_local Scratch scratch;
  if (scratch.values.size() != dimension + 1) {
    const std::size_t padded_size = (dimension + kGroupSize - 1) / kGroupSize * kGroupSize;
    scratch = {Buffer<double>(dimension + 1), Buffer<std::uint16_t>(padded_size), Buffer<char>(2 * padded_size + 8)};
  }
  return scratch;
}

std::uint64_t get_half_group_mask(int bit_count) { return 0x0001000100010001 * ((std::uint64_t{1} << bit_count) - 1); }

// The second half of a group starts in the middle of a byte if bit_count is odd.
void pack_digits(int bit_count, Scratch& scratch, std::span<char> output) {
  const std::uint64_t mask = get_half_group_mask(bit_count);
  char* position = scratch.packed.data();
  const std::span<const std::uint16_t> digits = scratch.digits;
  for (std::size_t first = 0; first < digits.size(); first += kGroupSize, position += bit_count) {
    std::array<std::uint64_t, 2> halves{};
    std::memcpy(halves.data(), &digits[first], sizeof(halves));
    const std::uint64_t low = _pext_u64(halves[0], mask);
    const std::uint64_t high = _pext_u64(halves[1], mask) << (bit_count % 2 * 4) | low >> (bit_count / 2 * 8);
    std::memcpy(position, &low, sizeof(low));
    std::memcpy(position + bit_count / 2, &high, sizeof(high));
  }
  std::memcpy(output.data(), scratch.packed.data(), output.size());
}

void unpack_digits(int bit_count, std::string_view bytes, Scratch& scratch) {
  const std::uint64_t mask = get_half_group_mask(bit_count);
  bytes.copy(scratch.packed.data(), bytes.size());
  const char* position = scratch.packed.data();
  const std::span<std::uint16_t> digits = scratch.digits;
  for (std::size_t first = 0; first < digits.size(); first += kGroupSize, position += bit_count) {
    std::uint64_t low = 0;
    std::uint64_t high = 0;
    std::memcpy(&low, position, sizeof(low));
    std::memcpy(&high, position + bit_count / 2, sizeof(high));
    low = _pdep_u64(low, mask);
    high = _pdep_u64(high >> (bit_count % 2 * 4), mask);
    std::memcpy(&digits[first], &low, sizeof(low));
    std::memcpy(&digits[first + kGroupSize / 2], &high, sizeof(high));
  }
}

// The shift of one coordinate's grid, within half a step. A sparse row has few distinct rotated values, so with one
// shift for all coordinates its error would lie in few directions, which are the same for all such rows.
double compute_dither(std::uint32_t dither_key, std::uint32_t factor, double step) {
  return static_cast<std::int32_t>(dither_key * factor) * (0x1p-32 * step);
}

}  // namespace

ModuloCodec::ModuloCodec(std::size_t dimension, int bit_count, std::uint64_t seed)
    : dimension_(dimension), bit_count_(bit_count), rotation_(dimension, seed), dither_factors_(dimension) {
  check_argument(bit_count >= kMinBitCount && bit_count <= kMaxBitCount,
                 "cannot code reservoir rows: bit_count={}, expected {} to {}", bit_count, kMinBitCount, kMaxBitCount);
  RandomStream random{seed, dimension};
  for (std::uint32_t& factor : dither_factors_) factor = static_cast<std::uint32_t>(random.draw_bits()) | 1;
}

std::size_t ModuloCodec::get_row_size_bytes(std::size_t dimension, int bit_count) {
  return kHeaderSize + (dimension * bit_count + 7) / 8;
}

void ModuloCodec::encode_row(std::span<const float> row, double sketch_cost, std::uint32_t dither_key,
                             std::span<char> output) const {
  const std::size_t dimension = dimension_;
  check_argument(row.size() == dimension && output.size() == get_row_size_bytes(dimension, bit_count_),
                 "cannot encode reservoir row: dimension={} and output_size_bytes={}, expected {} and {}", row.size(),
                 output.size(), dimension, get_row_size_bytes(dimension, bit_count_));
  const double coordinate_distance = sketch_cost > 0 ? std::sqrt(sketch_cost / static_cast<double>(dimension)) : 0;
  const double ideal_step = coordinate_distance / (2 << (bit_count_ - kMinBitCount));
  auto step_code = static_cast<std::uint16_t>(StepCode::encode_nearest(std::clamp(ideal_step, kMinStep, kMaxStep)));
  const double step = StepCode::decode_value(step_code);
  const double inverse_step = 1 / step;

  Scratch& scratch = get_scratch(dimension);
  double* __restrict const values = scratch.values.data();
  std::uint16_t* __restrict const digits = scratch.digits.data();
  std::ranges::copy(row, values);
  rotation_.rotate({values, dimension});
  const std::uint32_t* __restrict const factors = dither_factors_.data();
  std::uint64_t range_bits = 0;
  for (std::size_t index = 0; index < dimension; ++index) {
    values[index] =
        std::fma(values[index] - compute_dither(dither_key, factors[index], step), inverse_step, kRoundingOffset);
    const auto bits = std::bit_cast<std::uint64_t>(values[index]);
    range_bits |= bits - std::bit_cast<std::uint64_t>(kRoundingOffset) + kMaxInteger;
    digits[index] = static_cast<std::uint16_t>(bits);
  }
  std::fill(digits + dimension, digits + scratch.digits.size(), 0);
  values[dimension] = step;
  if (range_bits >= 2 * kMaxInteger) step_code = 0;  // decode_row refuses this step.

  const auto checksum = static_cast<std::uint32_t>(compute_checksum(scratch.values));
  std::memcpy(output.data(), &step_code, sizeof(step_code));
  std::memcpy(output.data() + sizeof(step_code), &checksum, sizeof(checksum));
  pack_digits(bit_count_, scratch, output.subspan(kHeaderSize));
}

std::vector<double> ModuloCodec::prepare_reference(std::span<const float> reference) const {
  check_argument(reference.size() == dimension_, "cannot prepare reference row: dimension={}, expected {}",
                 reference.size(), dimension_);
  std::vector<double> prepared(reference.begin(), reference.end());
  rotation_.rotate(prepared);
  return prepared;
}

std::optional<float> ModuloCodec::decode_row(std::string_view bytes, std::uint32_t dither_key,
                                             std::span<const float> reference, std::span<const double> prepared,
                                             std::span<float> output) const {
  const std::size_t dimension = dimension_;
  check_argument(bytes.size() == get_row_size_bytes(dimension, bit_count_),
                 "cannot decode reservoir row: size_bytes={}, expected {} (dimension={})", bytes.size(),
                 get_row_size_bytes(dimension, bit_count_), dimension);
  check_argument(reference.size() == dimension && prepared.size() == dimension && output.size() == dimension,
                 "cannot decode reservoir row: reference_size={}, prepared_size={} and output_size={}, expected {}",
                 reference.size(), prepared.size(), output.size(), dimension);
  std::uint16_t step_code = 0;
  std::uint32_t checksum = 0;
  std::memcpy(&step_code, bytes.data(), sizeof(step_code));
  std::memcpy(&checksum, bytes.data() + sizeof(step_code), sizeof(checksum));
  const double step = StepCode::decode_value(step_code);
  if (!(step >= kMinStep && step <= kMaxStep)) return std::nullopt;
  const double inverse_step = 1 / step;

  Scratch& scratch = get_scratch(dimension);
  unpack_digits(bit_count_, bytes.substr(kHeaderSize), scratch);
  double* __restrict const values = scratch.values.data();
  const std::uint16_t* __restrict const digits = scratch.digits.data();
  const std::uint64_t value_mask = (std::uint64_t{1} << bit_count_) - 1;
  for (std::size_t index = 0; index < dimension; ++index) {
    const std::uint64_t lowest =
        std::bit_cast<std::uint64_t>(std::fma(prepared[index], inverse_step, kRoundingOffset)) - value_mask / 2;
    values[index] = std::bit_cast<double>(lowest + ((digits[index] - lowest) & value_mask));
  }
  values[dimension] = step;
  if (static_cast<std::uint32_t>(compute_checksum(scratch.values)) != checksum) return std::nullopt;

  const std::uint32_t* __restrict const factors = dither_factors_.data();
  for (std::size_t index = 0; index < dimension; ++index) {
    values[index] = std::fma(values[index] - kRoundingOffset, step, -prepared[index]) +
                    compute_dither(dither_key, factors[index], step);
  }
  rotation_.rotate_back({values, dimension});

  std::uint32_t max_magnitude_bits = 0;
  for (std::size_t index = 0; index < dimension; ++index) {
    output[index] = static_cast<float>(reference[index] + values[index]);
    max_magnitude_bits = std::max(max_magnitude_bits, std::bit_cast<std::uint32_t>(output[index]) & 0x7fffffffU);
  }
  const auto max_magnitude = std::bit_cast<float>(max_magnitude_bits);
  double squared_error = static_cast<double>(dimension) * step * step / 12;
  if (get_float_spacing(max_magnitude) > step / 16) {
    const double deviation = step / std::sqrt(12.0);
    squared_error = 0;
    for (const float value : output) squared_error += compute_rounded_noise(deviation, get_float_spacing(value));
  }
  if (!std::isfinite(max_magnitude) || squared_error > std::numeric_limits<float>::max()) return std::nullopt;
  return static_cast<float>(squared_error);
}

}  // namespace coreset
