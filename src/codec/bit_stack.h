#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace coreset {

// A stack of bit fields of up to 16 bits each. Not thread-safe.
class BitStack {
 public:
  BitStack() = default;
  // Reads what append_to wrote.
  explicit BitStack(ByteReader& reader)
      : top_(reader.read_value<std::uint16_t>()),
        words_(reader.read_vector<std::uint16_t>(reader.read_value<std::uint32_t>())) {}

  // Pushes the low `bit_count` bits of `value`.
  void push_bits(std::int32_t value, int bit_count) {
    const int used_bit_count = std::bit_width(top_) - 1;
    const std::uint32_t field = (static_cast<std::uint32_t>(value) & ((1U << bit_count) - 1)) | 1U << bit_count;
    top_ += (field - 1) << used_bit_count;
    if (top_ > UINT16_MAX) {
      words_.push_back(static_cast<std::uint16_t>(top_));
      top_ >>= 16;
    }
  }

  // Throws kInvalidArgument if the stack has fewer bits.
  std::int32_t pop_bits(int bit_count) {
    if (top_ >> bit_count == 0) {
      check_argument(!words_.empty() && top_ != 0,
                     "cannot decode bit field: the stack has fewer than bit_count={} bits", bit_count);
      top_ = top_ << 16 | words_.back();
      words_.pop_back();
    }
    const int remaining_bit_count = std::bit_width(top_) - 1 - bit_count;
    const std::uint32_t field = top_ >> remaining_bit_count;
    top_ -= (field - 1) << remaining_bit_count;
    return static_cast<std::int32_t>(field - (1U << bit_count));
  }

  [[nodiscard]] bool is_empty() const { return top_ == 1 && words_.empty(); }

  void append_to(std::string& bytes) const {
    append_value(bytes, static_cast<std::uint16_t>(top_));
    append_value(bytes, static_cast<std::uint32_t>(words_.size()));
    bytes.append(view_bytes(words_));
  }

 private:
  std::uint32_t top_ = 1;  // Fewer than 16 bits, below a sentinel bit.
  std::vector<std::uint16_t> words_;
};

}  // namespace coreset
