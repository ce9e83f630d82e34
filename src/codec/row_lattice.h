#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

#include "base/random.h"
#include "codec/logarithmic_code.h"
#include "codec/quantized_rows.h"

// What a RowPrecision means. Stored rows depend on every bit of these functions, so they use only correctly rounded
// operations.
namespace coreset {

// Returns the seed's bits in reverse order, as a fraction: every aligned range of seeds has evenly spaced phases.
constexpr double get_step_phase(std::uint16_t dither_seed) {
  std::uint32_t bits = std::byteswap(dither_seed);
  bits = (bits & 0x0f0f) << 4 | (bits >> 4 & 0x0f0f);
  bits = (bits & 0x3333) << 2 | (bits >> 2 & 0x3333);
  return ((bits & 0x5555) << 1 | (bits >> 1 & 0x5555)) * 0x1p-16;
}

// The remaining functions require a precision that is not exact.
inline float compute_step(RowPrecision precision) {
  return static_cast<float>(estimate_exp2(precision.step_exponent + get_step_phase(precision.dither_seed)));
}

inline std::uint32_t compute_dither_key(std::uint64_t seed, RowPrecision precision) {
  return static_cast<std::uint32_t>(RandomStream({seed}).get_bits_at(std::bit_cast<std::uint32_t>(precision)));
}

// Returns the largest magnitude, which is not finite if any value is not.
inline float find_max_magnitude(std::span<const float> values) {
  std::int32_t bits = 0;
  for (const float value : values) bits = std::max(bits, std::bit_cast<std::int32_t>(value) & INT32_MAX);
  return std::bit_cast<float>(bits);
}

// Splits a value into an offset, which is a float32 multiple of unit = 2^(step_exponent + 18), and an exact remainder
// below 3/4 of the unit. Only remainders are rotated, so rounding errors stay far below the step beside any value.
// An offset's code is its signed rank among all offsets.
class OffsetGrid {
 public:
  // The rounding threshold varies with the dither seed, so that no cluster straddles it in many rows.
  explicit OffsetGrid(RowPrecision precision)
      : unit_(make_power_of_two(precision.step_exponent + kUnitBits)),
        inverse_unit_(make_power_of_two(-precision.step_exponent - kUnitBits)),
        rounding_bias_(0.25 + get_step_phase(precision.dither_seed) / 2) {}

  [[nodiscard]] double get_unit() const { return unit_; }
  // If true, all values up to `magnitude` have the code 0.
  [[nodiscard]] bool is_near_origin(float magnitude) const { return magnitude < unit_ / 4; }

  [[nodiscard]] std::int32_t encode_offset(float value) const {
    const double multiple = std::floor(std::abs(value) * inverse_unit_ + rounding_bias_);
    const auto rank = multiple < kDenseCount
                          ? static_cast<std::int32_t>(multiple)
                          : static_cast<std::int32_t>((std::bit_cast<std::int64_t>(multiple) >> kShift) - kRankBias);
    return value < 0 ? -rank : rank;
  }

  // Accepts any code; the result may exceed float32's range.
  [[nodiscard]] double decode_offset(std::int32_t code) const {
    const std::int64_t rank = std::abs(std::int64_t{code});
    const double multiple =
        rank < kDenseCount ? static_cast<double>(rank) : std::bit_cast<double>((rank + kRankBias) << kShift);
    return (code < 0 ? -multiple : multiple) * unit_;
  }

 private:
  static constexpr int kUnitBits = 18;
  // Below kDenseCount units, every multiple is a float32 value. Above, every float32 value is a multiple.
  static constexpr std::int32_t kDenseCount = 1 << std::numeric_limits<float>::digits;
  static constexpr int kShift = std::numeric_limits<double>::digits - std::numeric_limits<float>::digits;
  static constexpr std::int64_t kRankBias = (std::bit_cast<std::int64_t>(double{kDenseCount}) >> kShift) - kDenseCount;

  double unit_;
  double inverse_unit_;
  double rounding_bias_;
};

}  // namespace coreset
