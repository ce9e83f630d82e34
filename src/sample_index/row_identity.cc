#include "sample_index/row_identity.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace coreset {
namespace {

constexpr std::uint64_t kCountMask = kOccurrenceGroupRowCount - 1;
constexpr std::size_t kPrefetchDistance = 24;

// As a signed integer, -0 is the lowest of all bit patterns.
bool has_negative_zero(std::span<const float> values) {
  constexpr auto kBits = std::bit_cast<std::int32_t>(-0.0F);
  const auto load_bits = [&](std::size_t index) { return _mm256_castps_si256(_mm256_loadu_ps(&values[index])); };
  __m256i minima = _mm256_setzero_si256();
  for (; values.size() >= 32; values = values.subspan(32)) {
    minima = _mm256_min_epi32(minima, _mm256_min_epi32(_mm256_min_epi32(load_bits(0), load_bits(8)),
                                                       _mm256_min_epi32(load_bits(16), load_bits(24))));
  }
  std::int32_t minimum = 0;
  for (const float value : values) minimum = std::min(minimum, std::bit_cast<std::int32_t>(value));
  return minimum == kBits || _mm256_movemask_epi8(_mm256_cmpeq_epi32(minima, _mm256_set1_epi32(kBits))) != 0;
}

}  // namespace

std::uint64_t compute_value_hash(std::span<const float> row, std::uint64_t checksum) {
  if (!has_negative_zero(row)) return checksum;
  thread_local Buffer<float> values;
  values.resize(row.size());
  std::ranges::transform(row, values.begin(), [](float value) { return value + 0.0F; });
  return compute_checksum(values);
}

std::uint64_t& OccurrenceCounter::find_slot(std::uint64_t hash) {
  std::size_t index = hash >> index_shift_;
  while (slots_[index] != 0 && (slots_[index] ^ hash) > kCountMask) index = (index + 1) & (slots_.size() - 1);
  return slots_[index];
}

void OccurrenceCounter::reserve_slots(std::size_t entry_count) {
  if (2 * entry_count <= slots_.size()) return;
  const std::size_t slot_count = std::min(std::bit_ceil(4 * entry_count), 2 * kOccurrenceGroupRowCount);
  index_shift_ = std::countl_zero(slot_count) + 1;
  Buffer<std::uint64_t> entries = std::exchange(slots_, Buffer<std::uint64_t>(slot_count, 0));
  // Removes the empty slots without a branch, which would be unpredictable.
  std::size_t count = 0;
  for (const std::uint64_t entry : entries) {
    entries[count] = entry;
    count += entry != 0 ? 1 : 0;
  }
  for (const std::uint64_t entry : std::span(entries).first(count)) find_slot(entry) = entry;
}

Buffer<std::uint32_t> OccurrenceCounter::count_occurrences(std::span<const std::uint64_t> value_hashes) {
  Buffer<std::uint32_t> occurrences(value_hashes.size());
  reserve_slots(std::min(entry_count_ + value_hashes.size(), kOccurrenceGroupRowCount));
  for (std::size_t row = 0; row < value_hashes.size(); ++row) {
    __builtin_prefetch(
        &slots_[value_hashes[std::min(row + kPrefetchDistance, value_hashes.size() - 1)] >> index_shift_]);
    std::uint64_t& slot = find_slot(value_hashes[row]);
    entry_count_ += slot == 0 ? 1 : 0;
    occurrences[row] = static_cast<std::uint32_t>(slot & kCountMask);
    slot = (value_hashes[row] & ~kCountMask) + occurrences[row] + 1;
    if (++row_count_ % kOccurrenceGroupRowCount == 0) {
      std::ranges::fill(slots_, 0);
      entry_count_ = 0;
    }
  }
  return occurrences;
}

}  // namespace coreset
