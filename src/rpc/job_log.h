#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/protocol.pb.h"
#include "rpc/entry_cache.h"

namespace coreset {

// What the sender of a log knows about one receiver.
struct LogReceiver {
  // Takes note of the receiver's refusal of a suffix.
  void record_gap(const proto::LogGap& gap) {
    log_size = gap.log_size();
    lacks_cached_entries |= gap.lacks_cached_entries();
  }

  std::size_t log_size = 0;
  bool lacks_cached_entries = false;
};

// The append-only list of facts that a caller has given a node about one job. A request names a prefix of it and
// carries only the entries that the node is thought to lack, so a node can lose or keep any amount of it. An inherited
// entry travels as its digest until the node reports that its cache lacks one.
// Not thread-safe.
class JobLog {
 public:
  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }
  [[nodiscard]] const std::string& get_entry(std::size_t index) const { return *entries_[index].bytes; }
  [[nodiscard]] proto::EntryScope get_scope(std::size_t index) const { return entries_[index].scope; }

  void append_entry(std::string entry, proto::EntryScope scope = proto::ENTRY_SCOPE_JOB);

  // Returns the prefix of `size` entries for `receiver`.
  [[nodiscard]] proto::LogSuffix make_suffix(std::size_t size, const LogReceiver& receiver) const;

  // Appends the entries of `suffix` that this log lacks, and adds those that outlive the job to `cache`. Leaves the log
  // unchanged and returns the gap if earlier or cached entries are missing, or throws kConflict if the two logs differ.
  [[nodiscard]] std::optional<proto::LogGap> merge_suffix(const proto::LogSuffix& suffix, std::string_view job_id,
                                                          EntryCache& cache);

 private:
  struct Entry {
    std::shared_ptr<const std::string> bytes;
    proto::EntryScope scope;
    std::string cache_digest;  // Empty unless the entry is inherited and longer than that.
  };

  std::vector<Entry> entries_;
  std::vector<std::uint64_t> digests_{0};  // digests_[n] covers the first n entries.
};

// Returns the size of the prefix that `suffix` names.
inline std::size_t get_prefix_size(const proto::LogSuffix& suffix) {
  return std::size_t{suffix.first_index()} + suffix.entries_size();
}

}  // namespace coreset
