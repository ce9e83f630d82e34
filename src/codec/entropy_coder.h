#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/bytes.h"

// A static rANS coder for signed integers, in which the caller selects a table for each value. A value is a token,
// coded with the table, and for large magnitudes some uncoded low bits. docs/encodings.md specifies the bytes.

namespace coreset {

inline constexpr int kProbabilityBits = 12;
inline constexpr std::uint32_t kProbabilityScale = 1U << kProbabilityBits;
inline constexpr std::uint32_t kDirectTokenCount = 32;  // Tokens without low bits.
inline constexpr std::size_t kTokenCount = 140;

// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
constexpr std::uint32_t encode_zigzag(std::int32_t value) {
  return (static_cast<std::uint32_t>(value) << 1) ^ static_cast<std::uint32_t>(value >> 31);
}
constexpr std::int32_t decode_zigzag(std::uint32_t code) {
  return static_cast<std::int32_t>((code >> 1) ^ (0 - (code & 1)));
}

// Beyond the direct tokens, each octave of zigzag codes has four tokens.
constexpr std::uint32_t get_token(std::uint32_t zigzag_code) {
  if (zigzag_code < kDirectTokenCount) [[likely]] {
    return zigzag_code;
  }
  const auto low_bit_count = static_cast<std::uint32_t>(std::bit_width(zigzag_code)) - 3;
  return 16 + 4 * low_bit_count + (zigzag_code >> low_bit_count);
}
constexpr int get_low_bit_count(std::uint32_t indirect_token) { return static_cast<int>(indirect_token / 4) - 5; }

struct TokenHistogram {
  std::array<std::uint64_t, kTokenCount> counts{};

  void add_value(std::int32_t value) { ++counts[get_token(encode_zigzag(value))]; }
  void add_histogram(const TokenHistogram& other);
};

// Token probabilities. Immutable and thread-safe.
class EntropyTable {
 public:
  static constexpr std::size_t kMaxSizeBytes = 1 + 2 * kTokenCount;

  struct Interval {
    std::uint16_t start;
    std::uint16_t frequency;
  };

  // The table encodes only values that `histogram` counted.
  explicit EntropyTable(const TokenHistogram& histogram);
  // Reads what append_to wrote. Throws kInvalidArgument if it is malformed.
  explicit EntropyTable(ByteReader& reader);

  void append_to(std::string& bytes) const;

  [[nodiscard]] Interval get_interval(std::uint32_t token) const { return intervals_[token]; }
  [[nodiscard]] std::uint32_t find_token(std::uint32_t slot) const { return tokens_[slot]; }

 private:
  void assign_slots();

  std::array<Interval, kTokenCount> intervals_{};
  std::array<std::uint8_t, kProbabilityScale> tokens_{};
};

// Encodes one stream. Not thread-safe.
class EntropyEncoder {
 public:
  // The size of a stream in addition to its information content, at most.
  static constexpr std::size_t kOverheadBytes = 36;

  void write_value(std::int32_t value, const EntropyTable& table) {
    const std::uint32_t code = encode_zigzag(value);
    const std::uint32_t token = get_token(code);
    intervals_.push_back(table.get_interval(token));
    if (token >= kDirectTokenCount) [[unlikely]] {
      write_bits(code, get_low_bit_count(token));
    }
  }

  // Writes the low `bit_count` bits of `bits`.
  void write_bits(std::uint64_t bits, int bit_count);

  void reserve_values(std::size_t value_count) { intervals_.reserve(value_count); }

  // Appends the stream, prefixed with its size.
  void append_to(std::string& bytes) const;

 private:
  Buffer<EntropyTable::Interval> intervals_;  // rANS encodes these in reverse order.
};

// Decodes one stream of untrusted bytes, which must outlive it. Reading beyond the stream returns arbitrary values, and
// check_end then throws. Not thread-safe; a copy continues from the same position.
class EntropyDecoder {
 public:
  static constexpr std::uint64_t kMinState = std::uint64_t{1} << 31;

  // Consumes the stream from `reader`.
  explicit EntropyDecoder(ByteReader& reader);

  std::int32_t read_value(const EntropyTable& table) {
    const std::uint32_t token = table.find_token(states_[0] % kProbabilityScale);
    advance_state(table.get_interval(token));
    if (token < kDirectTokenCount) [[likely]] {
      return decode_zigzag(token);
    }
    const int bit_count = get_low_bit_count(token);
    return decode_zigzag(((4 + token % 4) << bit_count) | static_cast<std::uint32_t>(read_bits(bit_count)));
  }

  [[gnu::always_inline]] std::uint64_t read_bits(int bit_count) {
    std::uint64_t bits = 0;
    for (int position = 0; position < bit_count; position += kProbabilityBits) {
      const int shift = kProbabilityBits - std::min(kProbabilityBits, bit_count - position);
      const std::uint64_t digit = (states_[0] % kProbabilityScale) >> shift;
      advance_state({static_cast<std::uint16_t>(digit << shift), static_cast<std::uint16_t>(1 << shift)});
      bits |= digit << position;
    }
    return bits;
  }

  // Throws kInvalidArgument unless exactly the encoded values were read.
  void check_end() const {
    const bool has_initial_states =
        states_[0] == kMinState && states_[1] == kMinState && states_[2] == kMinState && states_[3] == kMinState;
    check_argument(
        remaining_word_count_ == 0 && has_initial_states,
        "cannot decode entropy-coded stream: remaining_word_count={} and has_initial_states={}, expected 0 and true",
        std::int64_t{remaining_word_count_}, has_initial_states);
  }

 private:
  void advance_state(EntropyTable::Interval interval) {
    const std::uint64_t state =
        interval.frequency * (states_[0] >> kProbabilityBits) + states_[0] % kProbabilityScale - interval.start;
    std::uint32_t word = 0;
    std::memcpy(&word, words_ + sizeof(word) * std::max<std::int64_t>(remaining_word_count_ - 1, 0), sizeof(word));
    // All ones if state < kMinState. A branch here is often mispredicted.
    const auto refill_mask = static_cast<std::uint64_t>(static_cast<std::int64_t>(state - kMinState) >> 63);
    remaining_word_count_ += static_cast<std::int64_t>(refill_mask);
    states_ = {states_[1], states_[2], states_[3], (state << (refill_mask & 32)) | (word & refill_mask)};
  }

  const char* words_ = nullptr;  // Read from the last to the first.
  std::int64_t remaining_word_count_ = 0;
  std::array<std::uint64_t, 4> states_{};  // Used in rotation, so that consecutive values are independent.
};

// Appends `values` as a table and a stream; nothing if there are none.
void append_integers(std::span<const std::int32_t> values, std::string& bytes);
// Reads what append_integers wrote. Allocates `count` values, which the caller must have bounded.
std::vector<std::int32_t> read_integers(ByteReader& reader, std::size_t count);

// append_integers writes at most kIntegersOverheadBytes, and 1 + log2(range) bits per value within +-range/2.
inline constexpr std::size_t kIntegersOverheadBytes = EntropyTable::kMaxSizeBytes + EntropyEncoder::kOverheadBytes + 1;

}  // namespace coreset
