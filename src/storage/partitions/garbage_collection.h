#pragma once

#include <cstddef>
#include <cstdint>

#include "base/runtime.h"
#include "storage/partitions/dataset_directory.h"

namespace coreset {

struct CollectionReport {
  std::size_t expired_pin_count = 0;
  std::size_t collected_version_count = 0;
  std::size_t removed_file_count = 0;
};

// Removes the pins made at or before `expiry_unix_time`, then every data file that neither the newest version nor a
// pinned one needs, and adds the counts to `report`. The caller holds the writer lock. Safe to interrupt at any point.
//
// The rows of a lost manifest look like those of a crashed ingest, so the caller must have checked that the chain up to
// `newest_version` includes the job store's record.
void collect_dataset_garbage(const DatasetDirectory& directory, std::uint64_t newest_version,
                             Milliseconds expiry_unix_time, CollectionReport& report);

}  // namespace coreset
