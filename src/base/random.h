#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <utility>

namespace coreset {

// The SplitMix64 finalizer: a bijection in which each input bit affects each output bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// A counter-based generator: the n-th value is a pure function of the key and n on every platform, which is not true
// of the standard library's distributions.
class RandomStream {
 public:
  // `key_parts` is typically {seed, step, round, site, row}.
  constexpr RandomStream(std::initializer_list<std::uint64_t> key_parts) {
    for (const std::uint64_t part : key_parts) key_ = mix_bits(key_ + kIncrement + mix_bits(part));
  }

  // Returns the value at `counter` without advancing the stream.
  [[nodiscard]] constexpr std::uint64_t get_bits_at(std::uint64_t counter) const {
    return mix_bits(key_ + (counter + 1) * kIncrement);
  }
  [[nodiscard]] constexpr double get_uniform_at(std::uint64_t counter) const {
    return static_cast<double>(get_bits_at(counter) >> 11) * 0x1p-53;
  }

  constexpr std::uint64_t draw_bits() { return get_bits_at(counter_++); }
  // Uniform on [0, 1).
  constexpr double draw_uniform() { return get_uniform_at(counter_++); }
  // Uniform on [0, count).
  constexpr std::uint64_t draw_index(std::uint64_t count) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(draw_bits()) * count) >> 64);
  }
  // Approximately standard normal: the sum of twelve uniform values, which needs no transcendental function.
  constexpr double draw_normal() {
    double sum = -6.0;
    for (int term = 0; term < 12; ++term) sum += draw_uniform();
    return sum;
  }

  template <typename T>
  void shuffle(std::span<T> values) {
    for (std::size_t count = values.size(); count > 1; --count) std::swap(values[count - 1], values[draw_index(count)]);
  }

 private:
  static constexpr std::uint64_t kIncrement = 0x9e3779b97f4a7c15;
  std::uint64_t key_ = 0;
  std::uint64_t counter_ = 0;
};

}  // namespace coreset
