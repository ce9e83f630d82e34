#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "proto/protocol.pb.h"

namespace coreset {

// The append-only list of facts that a caller has given a node about one job. A request names a prefix of it and
// carries only the entries that the node is thought to lack, so a node can lose or keep any amount of it.
// Not thread-safe.
class JobLog {
 public:
  [[nodiscard]] std::size_t get_size() const { return entries_.size(); }
  [[nodiscard]] const std::string& get_entry(std::size_t index) const { return entries_[index]; }

  void append_entry(std::string entry);

  // Returns the prefix of `size` entries for a receiver that holds `receiver_size` of them.
  [[nodiscard]] proto::LogSuffix make_suffix(std::size_t size, std::size_t receiver_size) const;

  // Appends the entries of `suffix` that this log lacks. Returns false if earlier entries are missing.
  // Throws kConflict, leaving the log unchanged, if the two logs differ.
  [[nodiscard]] bool merge_suffix(const proto::LogSuffix& suffix);

 private:
  std::vector<std::string> entries_;
  std::vector<std::uint64_t> digests_{0};  // digests_[n] covers the first n entries.
};

// Returns the size of the prefix that `suffix` names.
inline std::size_t get_prefix_size(const proto::LogSuffix& suffix) {
  return std::size_t{suffix.first_index()} + suffix.entries_size();
}

}  // namespace coreset
