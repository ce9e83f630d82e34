#include "catalog/log/entry_chain.h"

#include "base/hash.h"
#include "base/message.h"

namespace coreset {

void EntryChain::append_entry(std::string entry) {
  const auto parsed = parse_message<proto::LogEntry>(entry);
  const std::uint64_t index = entries_.size() + 1;
  check_argument(parsed.has_payload() ? index > 1 : parsed.epoch().new_members_size() > 0,
                 "the catalog log's entry at index={} names no members", index);
  if (parsed.has_epoch()) epoch_entries_[index] = parsed.epoch();
  const std::uint64_t hash = compute_checksum(entry, get_last_position().hash());
  size_bytes_ += entry.size();
  entries_.push_back({std::move(entry), hash});
}

void EntryChain::truncate_entries(std::uint64_t entry_count) {
  for (; entries_.size() > entry_count; entries_.pop_back()) size_bytes_ -= entries_.back().bytes.size();
  epoch_entries_.erase(epoch_entries_.upper_bound(entry_count), epoch_entries_.end());
}

SerializedEntries EntryChain::list_entries(std::uint64_t previous_index, std::uint64_t max_size_bytes) const {
  SerializedEntries entries;
  std::uint64_t size_bytes = 0;
  for (std::uint64_t index = previous_index + 1; index <= entries_.size(); ++index) {
    size_bytes += get_entry(index).size();
    if (size_bytes > max_size_bytes && !entries.empty()) break;
    *entries.Add() = get_entry(index);
  }
  return entries;
}

proto::LogPosition EntryChain::get_position(std::uint64_t index) const {
  proto::LogPosition position;
  position.set_index(index);
  if (index > 0) position.set_hash(entries_.at(index - 1).hash);
  return position;
}

bool EntryChain::has_position(const proto::LogPosition& position) const {
  return position.index() == 0 ||
         (position.index() <= entries_.size() && entries_[position.index() - 1].hash == position.hash());
}

bool EntryChain::is_created() const {
  return !epoch_entries_.empty() && epoch_entries_.rbegin()->second.old_members_size() > 0;
}

}  // namespace coreset
