#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace coreset {

// Represents a non-negative float64 by its exponent and first kMantissaBits mantissa bits, so codes are approximately
// logarithmic, with 2^kMantissaBits per octave.
template <int kMantissaBits>
struct LogarithmicCode {
  static constexpr int kDroppedBits = 52 - kMantissaBits;
  static constexpr std::uint64_t kDroppedMask = (std::uint64_t{1} << kDroppedBits) - 1;
  static constexpr std::int32_t kMaxCode = (0x7ff << kMantissaBits) - 1;  // The largest finite value.

  // With uniform `random_bits`, the decoded value is unbiased. With 0, rounds down.
  static constexpr std::int32_t encode_randomized(double value, std::uint64_t random_bits) {
    const std::uint64_t code = (std::bit_cast<std::uint64_t>(value) + (random_bits & kDroppedMask)) >> kDroppedBits;
    return code < kMaxCode ? static_cast<std::int32_t>(code) : kMaxCode;
  }
  static constexpr std::int32_t encode_nearest(double value) { return encode_randomized(value, kDroppedMask / 2); }
  static constexpr double decode_value(std::int32_t code) {
    return std::bit_cast<double>(static_cast<std::uint64_t>(code) << kDroppedBits);
  }
};

// Returns log2 of a positive normal `value` within 1e-5, with the same bits on every host, unlike std::log2.
constexpr double estimate_log2(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value);
  const double mantissa = std::bit_cast<double>((bits & LogarithmicCode<0>::kDroppedMask) | 0x3ff0000000000000);
  const double ratio = (mantissa - 1) / (mantissa + 1);
  const double square = ratio * ratio;
  const double series = 1 + square * (1.0 / 3 + square * (1.0 / 5 + square * (1.0 / 7 + square / 9)));
  return static_cast<double>(bits >> 52) - 1023 + 2.8853900817779268 * ratio * series;
}

constexpr double make_power_of_two(int exponent) {
  return std::bit_cast<double>(static_cast<std::uint64_t>(exponent + 1023) << 52);
}

// Returns 2^exponent within a relative error of 1e-7, for |exponent| < 1,000.
inline double estimate_exp2(double exponent) {
  const double whole = std::floor(exponent);
  const double argument = (exponent - whole) * std::numbers::ln2;
  double sum = 1;
#pragma GCC unroll 9
  for (int order = 9; order > 0; --order) sum = 1 + sum * (argument * (1.0 / order));
  return sum * make_power_of_two(static_cast<int>(whole));
}

}  // namespace coreset
