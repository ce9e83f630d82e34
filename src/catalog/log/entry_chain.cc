#include "catalog/log/entry_chain.h"

#include <ranges>

#include "base/hash.h"
#include "base/message.h"

namespace coreset {
namespace {

// Moves the attachments out of `parsed`, which is that of `entry`, and returns how many bytes precede them.
std::size_t split_attachments(std::string_view entry, proto::LogEntry& parsed, proto::LogEntry& suffix) {
  suffix.mutable_attachments()->Swap(parsed.mutable_attachments());
  const std::string suffix_bytes = suffix.SerializeAsString();
  check_argument(entry.ends_with(suffix_bytes) && suffix.attachments_size() == parsed.attachment_checksums_size(),
                 "an entry of the catalog log does not end with its attachment_count={}",
                 parsed.attachment_checksums_size());
  return entry.size() - suffix_bytes.size();
}

}  // namespace

proto::LogEntry make_log_entry(LogPayload payload) {
  proto::LogEntry entry;
  entry.set_payload(std::move(payload.bytes));
  for (const SharedBytes& attachment : payload.attachments) {
    entry.add_attachment_checksums(compute_checksum(*attachment));
    entry.add_attachments(*attachment);
  }
  entry.mutable_removed_attachments()->Assign(payload.removed_attachments.begin(), payload.removed_attachments.end());
  return entry;
}

std::uint64_t EntryChain::Entry::get_size_bytes() const {
  std::uint64_t size_bytes = bytes->size();
  for (const SharedBytes& attachment : attachments) size_bytes += attachment ? attachment->size() : 0;
  return size_bytes;
}

void EntryChain::append_entry(std::string entry) {
  auto parsed = parse_message<proto::LogEntry>(entry);
  const std::uint64_t index = entries_.size() + 1;
  check_argument(parsed.has_payload() ? index > 1 : parsed.epoch().new_members_size() > 0,
                 "the catalog log's entry at index={} names no members", index);
  for (const proto::AttachmentId& removed : parsed.removed_attachments()) {
    check_argument(removed.index() >= 1 && removed.index() < index &&
                       removed.ordinal() < entries_[removed.index() - 1].attachments.size(),
                   "the catalog log's entry at index={} removes the unknown attachment with index={} and ordinal={}",
                   index, removed.index(), removed.ordinal());
  }
  proto::LogEntry suffix;
  entry.resize(split_attachments(entry, parsed, suffix));
  entry.shrink_to_fit();
  Entry added{.hash = compute_checksum(entry, get_last_position().hash())};
  added.bytes = intern_bytes(std::move(entry));
  added.attachments.reserve(suffix.attachments_size());
  for (auto [attachment, checksum] : std::views::zip(*suffix.mutable_attachments(), parsed.attachment_checksums())) {
    check_argument(attachment.empty() || compute_checksum(attachment) == checksum,
                   "the catalog log's entry at index={} has a damaged attachment", index);
    added.attachments.push_back(attachment.empty() ? nullptr : intern_bytes(std::move(attachment)));
  }
  if (parsed.has_epoch()) epoch_entries_[index] = parsed.epoch();
  if (!parsed.removed_attachments().empty()) pending_removals_[index].Swap(parsed.mutable_removed_attachments());
  size_bytes_ += added.get_size_bytes();
  entries_.push_back(std::move(added));
}

void EntryChain::truncate_entries(std::uint64_t entry_count) {
  for (; entries_.size() > entry_count; entries_.pop_back()) size_bytes_ -= entries_.back().get_size_bytes();
  epoch_entries_.erase(epoch_entries_.upper_bound(entry_count), epoch_entries_.end());
  pending_removals_.erase(pending_removals_.upper_bound(entry_count), pending_removals_.end());
  compacted_index_ = std::min(compacted_index_, entry_count);
}

std::vector<std::uint64_t> EntryChain::remove_attachments(std::uint64_t committed_index) {
  std::vector<std::uint64_t> changed_indexes;
  while (!pending_removals_.empty() && pending_removals_.begin()->first <= committed_index) {
    const auto removals = pending_removals_.extract(pending_removals_.begin());
    compacted_index_ = removals.key();
    for (const proto::AttachmentId& removed : removals.mapped()) {
      const SharedBytes attachment = std::exchange(entries_[removed.index() - 1].attachments[removed.ordinal()], {});
      if (!attachment) continue;
      size_bytes_ -= attachment->size();
      changed_indexes.push_back(removed.index());
    }
  }
  return changed_indexes;
}

std::string EntryChain::get_entry(std::uint64_t index) const {
  const Entry& entry = entries_.at(index - 1);
  proto::LogEntry suffix;
  for (const SharedBytes& attachment : entry.attachments) suffix.add_attachments(attachment ? *attachment : "");
  std::string bytes = *entry.bytes;
  std::ignore = suffix.AppendToString(&bytes);
  return bytes;
}

bool EntryChain::has_entry(std::uint64_t index, std::string_view entry) const {
  auto parsed = parse_message<proto::LogEntry>(entry);
  proto::LogEntry suffix;
  return entry.substr(0, split_attachments(entry, parsed, suffix)) == *entries_.at(index - 1).bytes;
}

std::optional<LogPayload> EntryChain::get_payload(std::uint64_t index) const {
  const Entry& entry = entries_.at(index - 1);
  auto parsed = parse_message<proto::LogEntry>(*entry.bytes);
  if (!parsed.has_payload()) return std::nullopt;
  return LogPayload{.bytes = std::move(*parsed.mutable_payload()), .attachments = entry.attachments};
}

SerializedEntries EntryChain::list_entries(std::uint64_t previous_index, std::uint64_t max_size_bytes) const {
  SerializedEntries entries;
  std::uint64_t size_bytes = 0;
  for (std::uint64_t index = previous_index + 1; index <= entries_.size(); ++index) {
    size_bytes += entries_[index - 1].get_size_bytes();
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
