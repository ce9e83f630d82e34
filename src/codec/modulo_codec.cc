#include "codec/modulo_codec.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/error.h"
#include "base/float_rounding.h"
#include "base/hash.h"
#include "codec/logarithmic_code.h"

// A row is: step code (uint16), checksum of the step and the full integers (uint32), 6 bits per value.

namespace coreset {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint16_t) + sizeof(std::uint32_t);
constexpr int kValueBits = 6;
constexpr std::uint64_t kValueMask = (1 << kValueBits) - 1;
constexpr std::uint64_t kGroupMask = 0x0101010101010101 * kValueMask;
constexpr std::size_t kGroupSize = 8;  // Eight values occupy kValueBits bytes.
using StepCode = LogarithmicCode<4>;
constexpr double kMinStep = 0x1p-200;
constexpr double kMaxStep = 0x1p200;

// Adding this rounds a float64 to an integer, held in the low mantissa bits.
constexpr double kRoundingOffset = 0x1.8p52;
// Beyond this many steps from the origin, the rotation's rounding error is not negligible against the step.
constexpr std::uint64_t kMaxInteger = std::uint64_t{1} << 44;

struct Scratch {
  Buffer<double> values;        // The row, then the step, so that one checksum covers both.
  Buffer<std::uint8_t> digits;  // The low bits of each value, padded to whole groups.
  Buffer<char> packed;          // Padded for 8-byte accesses.
};

Scratch& get_scratch(std::size_t dimension) {
  thread_local Scratch scratch;
  if (scratch.values.size() != dimension + 1) {
    const std::size_t padded_size = (dimension + kGroupSize - 1) / kGroupSize * kGroupSize;
    scratch = {Buffer<double>(dimension + 1), Buffer<std::uint8_t>(padded_size), Buffer<char>(padded_size + 8)};
  }
  return scratch;
}

void pack_digits(Scratch& scratch, std::span<char> output) {
  char* position = scratch.packed.data();
  const std::span<const std::uint8_t> digits = scratch.digits;
  for (std::size_t first = 0; first < digits.size(); first += kGroupSize, position += kValueBits) {
    std::uint64_t group = 0;
    std::memcpy(&group, &digits[first], sizeof(group));
    group = _pext_u64(group, kGroupMask);
    std::memcpy(position, &group, sizeof(group));
  }
  std::memcpy(output.data(), scratch.packed.data(), output.size());
}

void unpack_digits(std::string_view bytes, Scratch& scratch) {
  bytes.copy(scratch.packed.data(), bytes.size());
  const char* position = scratch.packed.data();
  const std::span<std::uint8_t> digits = scratch.digits;
  for (std::size_t first = 0; first < digits.size(); first += kGroupSize, position += kValueBits) {
    std::uint64_t group = 0;
    std::memcpy(&group, position, sizeof(group));
    group = _pdep_u64(group, kGroupMask);
    std::memcpy(&digits[first], &group, sizeof(group));
  }
}

// The shift of the quantizer's grid, within half a step.
double compute_dither(std::uint32_t dither_key, double step) {
  return static_cast<std::int32_t>(dither_key) * 0x1p-32 * step;
}

}  // namespace

ModuloCodec::ModuloCodec(std::size_t dimension, std::uint64_t seed)
    : dimension_(dimension), rotation_(dimension, seed) {}

std::size_t ModuloCodec::get_row_size_bytes(std::size_t dimension) {
  return kHeaderSize + (dimension * kValueBits + 7) / 8;
}

void ModuloCodec::encode_row(std::span<const float> row, double sketch_cost, std::uint32_t dither_key,
                             std::span<char> output) const {
  const std::size_t dimension = dimension_;
  check_argument(row.size() == dimension && output.size() == get_row_size_bytes(dimension),
                 "cannot encode reservoir row: dimension={} and output_size_bytes={}, expected {} and {}", row.size(),
                 output.size(), dimension, get_row_size_bytes(dimension));
  const double ideal_step = sketch_cost > 0 ? std::sqrt(sketch_cost / static_cast<double>(dimension)) / 2 : 0;
  auto step_code = static_cast<std::uint16_t>(StepCode::encode_nearest(std::clamp(ideal_step, kMinStep, kMaxStep)));
  const double step = StepCode::decode_value(step_code);
  const double inverse_step = 1 / step;

  Scratch& scratch = get_scratch(dimension);
  double* __restrict const values = scratch.values.data();
  std::uint8_t* __restrict const digits = scratch.digits.data();
  std::ranges::copy(row, values);
  rotation_.rotate({values, dimension});
  const double dither = compute_dither(dither_key, step);
  std::uint64_t range_bits = 0;
  for (std::size_t index = 0; index < dimension; ++index) {
    values[index] = std::fma(values[index] - dither, inverse_step, kRoundingOffset);
    const auto bits = std::bit_cast<std::uint64_t>(values[index]);
    range_bits |= bits - std::bit_cast<std::uint64_t>(kRoundingOffset) + kMaxInteger;
    digits[index] = static_cast<std::uint8_t>(bits);
  }
  std::fill(digits + dimension, digits + scratch.digits.size(), 0);
  values[dimension] = step;
  if (range_bits >= 2 * kMaxInteger) step_code = 0;  // decode_row refuses this step.

  const auto checksum = static_cast<std::uint32_t>(compute_checksum(scratch.values));
  std::memcpy(output.data(), &step_code, sizeof(step_code));
  std::memcpy(output.data() + sizeof(step_code), &checksum, sizeof(checksum));
  pack_digits(scratch, output.subspan(kHeaderSize));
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
  check_argument(bytes.size() == get_row_size_bytes(dimension),
                 "cannot decode reservoir row: size_bytes={}, expected {} (dimension={})", bytes.size(),
                 get_row_size_bytes(dimension), dimension);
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
  unpack_digits(bytes.substr(kHeaderSize), scratch);
  double* __restrict const values = scratch.values.data();
  const std::uint8_t* __restrict const digits = scratch.digits.data();
  for (std::size_t index = 0; index < dimension; ++index) {
    const std::uint64_t lowest =
        std::bit_cast<std::uint64_t>(std::fma(prepared[index], inverse_step, kRoundingOffset)) - kValueMask / 2;
    values[index] = std::bit_cast<double>(lowest + ((digits[index] - lowest) & kValueMask));
  }
  values[dimension] = step;
  if (static_cast<std::uint32_t>(compute_checksum(scratch.values)) != checksum) return std::nullopt;

  const double dither = compute_dither(dither_key, step);
  for (std::size_t index = 0; index < dimension; ++index) {
    values[index] = std::fma(values[index] - kRoundingOffset, step, -prepared[index]) + dither;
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
