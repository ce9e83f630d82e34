#include "sample_index/row_identity.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace coreset {
namespace {

constexpr std::uint64_t kCountMask = kOccurrenceGroupRowCount - 1;
constexpr std::size_t kPrefetchDistance = 24;

}  // namespace

std::uint64_t compute_value_hash(std::span<const float> row, std::uint64_t checksum) {
  std::int32_t min_bits = 0;
  for (const float value : row) min_bits = std::min(min_bits, std::bit_cast<std::int32_t>(value));
  if (min_bits != std::bit_cast<std::int32_t>(-0.0F)) return checksum;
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
  const std::size_t slot_count = std::bit_ceil(entry_count + entry_count / 2 + 1);
  if (slot_count <= slots_.size()) return;
  index_shift_ = std::countl_zero(slot_count) + 1;
  for (const std::uint64_t entry : std::exchange(slots_, Buffer<std::uint64_t>(slot_count, 0))) {
    if (entry != 0) find_slot(entry) = entry;
  }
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
