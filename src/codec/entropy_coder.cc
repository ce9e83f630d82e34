#include "codec/entropy_coder.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace coreset {
namespace {

// Multiplying a state by kReciprocals[frequency] / 2^64 gives the quotient, or one less.
constexpr auto kReciprocals = [] {
  std::array<std::uint64_t, kProbabilityScale + 1> reciprocals{};
  for (std::size_t divisor = 1; divisor <= kProbabilityScale; ++divisor) reciprocals[divisor] = UINT64_MAX / divisor;
  return reciprocals;
}();

}  // namespace

void TokenHistogram::add_histogram(const TokenHistogram& other) {
  for (std::size_t token = 0; token < kTokenCount; ++token) counts[token] += other.counts[token];
}

EntropyTable::EntropyTable(const TokenHistogram& histogram) {
  const std::uint64_t total_count = std::accumulate(histogram.counts.begin(), histogram.counts.end(), std::uint64_t{0});
  std::uint32_t frequency_sum = 0;
  for (std::size_t token = 0; token < kTokenCount; ++token) {
    if (histogram.counts[token] == 0) continue;
    const std::uint64_t frequency = histogram.counts[token] * kProbabilityScale / total_count;
    intervals_[token].frequency = static_cast<std::uint16_t>(std::max<std::uint64_t>(frequency, 1));
    frequency_sum += intervals_[token].frequency;
  }
  const auto find_most_frequent = [&] { return std::ranges::max_element(intervals_, {}, &Interval::frequency); };
  for (; frequency_sum > kProbabilityScale; --frequency_sum) --find_most_frequent()->frequency;
  find_most_frequent()->frequency += kProbabilityScale - frequency_sum;
  assign_slots();
}

EntropyTable::EntropyTable(ByteReader& reader) {
  const std::size_t token_count = reader.read_value<std::uint8_t>();
  check_argument(token_count <= kTokenCount, "cannot decode entropy table: token_count={}, expected at most {}",
                 token_count, kTokenCount);
  std::uint32_t frequency_sum = 0;
  for (Interval& interval : std::span(intervals_).first(token_count)) {
    interval.frequency = reader.read_value<std::uint8_t>();
    if (interval.frequency >= 128) interval.frequency += (reader.read_value<std::uint8_t>() - 1) * 128;
    frequency_sum += interval.frequency;
  }
  check_argument(frequency_sum == kProbabilityScale, "cannot decode entropy table: frequency_sum={}, expected {}",
                 frequency_sum, kProbabilityScale);
  assign_slots();
}

void EntropyTable::assign_slots() {
  std::uint16_t start = 0;
  for (std::size_t token = 0; token < kTokenCount; ++token) {
    intervals_[token].start = start;
    std::fill_n(tokens_.begin() + start, intervals_[token].frequency, static_cast<std::uint8_t>(token));
    start += intervals_[token].frequency;
  }
}

void EntropyTable::append_to(std::string& bytes) const {
  const std::size_t token_count = tokens_.back() + std::size_t{1};
  bytes.push_back(static_cast<char>(token_count));
  for (const Interval& interval : std::span(intervals_).first(token_count)) {
    bytes.push_back(static_cast<char>(interval.frequency < 128 ? interval.frequency : interval.frequency | 128));
    if (interval.frequency >= 128) bytes.push_back(static_cast<char>(interval.frequency / 128));
  }
}

void EntropyEncoder::write_bits(std::uint64_t bits, int bit_count) {
  for (; bit_count > 0; bit_count -= kProbabilityBits, bits >>= kProbabilityBits) {
    const int shift = kProbabilityBits - std::min(kProbabilityBits, bit_count);
    intervals_.push_back(
        {static_cast<std::uint16_t>((bits << shift) % kProbabilityScale), static_cast<std::uint16_t>(1 << shift)});
  }
}

void EntropyEncoder::append_to(std::string& bytes) const {
  Buffer<std::uint32_t> words(intervals_.size() * kProbabilityBits / 32 + 4);
  std::uint32_t* word = words.data();
  std::array<std::uint64_t, 4> states{};
  states.fill(EntropyDecoder::kMinState);
  for (const EntropyTable::Interval interval : intervals_ | std::views::reverse) {
    const std::uint64_t frequency = interval.frequency;
    const std::uint64_t flush_count = states[3] >= frequency << (63 - kProbabilityBits) ? 1 : 0;
    *word = static_cast<std::uint32_t>(states[3]);
    word += flush_count;
    const std::uint64_t state = states[3] >> (32 * flush_count);
    auto quotient = static_cast<std::uint64_t>((__uint128_t{state} * kReciprocals[frequency]) >> 64);
    quotient += state - quotient * frequency >= frequency ? 1 : 0;
    states = {state + interval.start + quotient * (kProbabilityScale - frequency), states[0], states[1], states[2]};
  }
  const std::span<const std::uint32_t> written_words(words.data(), word);
  append_value(bytes, static_cast<std::uint32_t>(written_words.size()));
  bytes.append(view_bytes(written_words));
  append_value(bytes, std::array{states[0], states[1], states[2], states[3]});
}

EntropyDecoder::EntropyDecoder(ByteReader& reader) : remaining_word_count_(reader.read_value<std::uint32_t>()) {
  // The states follow the words, so a 4-byte read at words_ is in bounds even if there are no words.
  words_ = reader.read_bytes(static_cast<std::size_t>(remaining_word_count_), sizeof(std::uint32_t)).data();
  reader.read_values<std::uint64_t>(states_);
}

void append_integers(std::span<const std::int32_t> values, std::string& bytes) {
  if (values.empty()) return;
  TokenHistogram histogram;
  for (const std::int32_t value : values) histogram.add_value(value);
  const EntropyTable table(histogram);
  table.append_to(bytes);
  EntropyEncoder encoder;
  encoder.reserve_values(values.size());
  for (const std::int32_t value : values) encoder.write_value(value, table);
  encoder.append_to(bytes);
}

std::vector<std::int32_t> read_integers(ByteReader& reader, std::size_t count) {
  if (count == 0) return {};
  const EntropyTable table(reader);
  EntropyDecoder decoder(reader);
  std::vector<std::int32_t> values(count);
  for (std::int32_t& value : values) value = decoder.read_value(table);
  decoder.check_end();
  return values;
}

}  // namespace coreset
