#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/log_payload.h"
#include "proto/catalog_log.pb.h"

namespace coreset {

using SerializedEntries = google::protobuf::RepeatedPtrField<std::string>;

// Bounds a message unless it has a single entry. Takes 0.4 s at 20 Mbit/s.
inline constexpr std::uint64_t kMaxLogBatchBytes = 1 << 20;

// Returns the entry that has `payload`, without its time.
[[nodiscard]] proto::LogEntry make_log_entry(LogPayload payload);

// One copy of the log in memory: serialized LogEntry messages with chained hashes. Indexes start at 1. Not thread-safe.
//
// Invariant: the first entry is an EpochEntry. Two chains that have one position are equal up to it, except for
// attachments that a committed entry has removed. Those change no position.
class EntryChain {
 public:
  // Throws kInvalidArgument without effect if `entry` is malformed.
  void append_entry(std::string entry);
  // Keeps the first `entry_count` entries.
  void truncate_entries(std::uint64_t entry_count);
  // Deletes the attachments that the entries up to `committed_index` remove. Returns the entries that have changed.
  std::vector<std::uint64_t> remove_attachments(std::uint64_t committed_index);

  [[nodiscard]] std::uint64_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Of the last entry whose removals remove_attachments has applied, or 0.
  [[nodiscard]] std::uint64_t get_compacted_index() const { return compacted_index_; }
  [[nodiscard]] std::string get_entry(std::uint64_t index) const;
  // Whether `entry` is the one at `index`, with or without its attachments.
  [[nodiscard]] bool has_entry(std::uint64_t index, std::string_view entry) const;
  // Returns nothing for an EpochEntry.
  [[nodiscard]] std::optional<LogPayload> get_payload(std::uint64_t index) const;
  // Returns the entries after `previous_index` that fit `max_size_bytes`, and at least one if any exists.
  [[nodiscard]] SerializedEntries list_entries(std::uint64_t previous_index, std::uint64_t max_size_bytes) const;

  [[nodiscard]] proto::LogPosition get_position(std::uint64_t index) const;
  [[nodiscard]] proto::LogPosition get_last_position() const { return get_position(entries_.size()); }
  [[nodiscard]] bool has_position(const proto::LogPosition& position) const;

  // Returns the hash of the first entry, or 0.
  [[nodiscard]] std::uint64_t get_cluster_id() const { return entries_.empty() ? 0 : entries_.front().hash; }
  // Whether the creation has committed. Until then, another creation may overwrite this one.
  [[nodiscard]] bool is_created() const;
  // By index.
  [[nodiscard]] const std::map<std::uint64_t, proto::EpochEntry>& get_epoch_entries() const { return epoch_entries_; }

 private:
  struct Entry {
    // What the hash covers.
    SharedBytes bytes;
    std::vector<SharedBytes> attachments;
    std::uint64_t hash = 0;

    [[nodiscard]] std::uint64_t get_size_bytes() const;
  };

  std::deque<Entry> entries_;
  std::map<std::uint64_t, proto::EpochEntry> epoch_entries_;
  // The removed_attachments that have not been applied, by the index of their entry.
  std::map<std::uint64_t, google::protobuf::RepeatedPtrField<proto::AttachmentId>> pending_removals_;
  std::uint64_t compacted_index_ = 0;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace coreset
