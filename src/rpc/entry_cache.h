#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "base/guarded.h"
#include "proto/pin.pb.h"

namespace coreset {

// Returns whether nodes may keep the log entries of the job whose ID has `job_checksum`, and what they derive from
// them.
[[nodiscard]] bool are_entries_retained(const proto::CacheRetention& retention, std::uint64_t job_checksum);

// The entries of job logs that later jobs may name by their digest, such as a plan's seeds. Holds the most recently
// used ones in memory, up to `size_bytes` or eight times the largest, so that it holds a plan of any size. Thread-safe.
class EntryCache {
 public:
  explicit EntryCache(std::size_t size_bytes) : size_bytes_(size_bytes) {}

  [[nodiscard]] static std::string compute_digest(std::string_view entry);

  void add_entry(std::string_view entry, std::string_view job_id);
  [[nodiscard]] std::optional<std::string> find_entry(std::string_view digest);
  // Entries can hold traces of rows. Removes those that `retention` does not keep for the job that added them last.
  void apply_retention(const proto::CacheRetention& retention);

 private:
  struct Entry {
    std::string digest;
    std::string bytes;
    std::uint64_t job_checksum = 0;
  };

  const std::size_t size_bytes_;
  // From the most recently used. The size limit leaves so few that a scan is fast.
  Guarded<std::list<Entry>> entries_;
};

}  // namespace coreset
