#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/guarded.h"

namespace coreset {

// The entries of job logs that later jobs may name by their digest, such as a plan's seeds. Holds the most recently
// used ones in memory. Thread-safe.
class EntryCache {
 public:
  explicit EntryCache(std::size_t max_size_bytes) : max_size_bytes_(max_size_bytes) {}

  [[nodiscard]] static std::string compute_digest(std::string_view entry);

  void add_entry(std::string_view entry);
  [[nodiscard]] std::optional<std::string> find_entry(std::string_view digest);
  // Entries can hold traces of rows, so a purge calls this.
  void clear() { entries_.lock()->clear(); }

 private:
  const std::size_t max_size_bytes_;
  // Digests and entries, from the most recently used. The size limit leaves so few that a scan is fast.
  Guarded<std::list<std::pair<std::string, std::string>>> entries_;
};

}  // namespace coreset
