// Finds a stored file whose rows an append repeats: among other rows, in other files, or with fewer digits. Each stored
// file has one probe row, so only a file whose probe the append has is read.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "proto/object_store.pb.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Consecutive rows of one input file, rounded to float32.
struct InputRows {
  MatrixView rows;
  // Of the first row, in the file and in the partition.
  std::uint64_t extent_row = 0;
  std::uint64_t partition_row = 0;
  std::span<const std::uint64_t> checksums;
  // Empty without IDs.
  std::span<const std::string> ids;
};

// Call with all rows of the extent, in order.
void update_row_probe(const InputRows& input, proto::Extent& extent);

// Not thread-safe.
class OverlapFinder {
 public:
  // The headers must outlive the object.
  explicit OverlapFinder(std::span<const proto::ObjectHeader* const> stored);

  // Call with all rows of the append.
  void add_rows(const InputRows& input);

  // `appended` is the complete object of those rows. Returns the message of a refusal if nearly
  // all rows of a stored file are among them, and otherwise the empty string.
  [[nodiscard]] std::string describe_conflict(const StoreContext& context, const proto::ObjectHeader& appended) const;

 private:
  struct StoredFile {
    const proto::ObjectHeader* header = nullptr;
    const proto::Extent* extent = nullptr;
    // In its partition.
    std::uint64_t first_row = 0;
    // The append's rows that match the probe, and the first of them.
    std::uint64_t match_count = 0;
    std::uint64_t matched_row = 0;
  };

  std::vector<StoredFile> files_;
  // Indexes of files_, by their probes' keys, and without IDs by their probes' row indexes.
  boost::unordered_flat_map<std::uint64_t, std::vector<std::size_t>> files_by_key_;
  boost::unordered_flat_map<std::uint64_t, std::vector<std::size_t>> files_by_row_;
};

}  // namespace coreset
