#pragma once

#include <cstddef>

#include "base/runtime.h"
#include "storage/dataset_directory.h"

namespace coreset {

struct CollectionReport {
  std::size_t expired_pin_count = 0;
  std::size_t collected_version_count = 0;
  std::size_t removed_file_count = 0;
};

// Removes the pins made at or before `expiry_unix_time`, then every data file that neither the newest version nor a
// pinned one needs, and adds the counts to `report`. The caller holds the writer lock. Safe to interrupt at any point.
void collect_dataset_garbage(const DatasetDirectory& directory, Milliseconds expiry_unix_time,
                             CollectionReport& report);

}  // namespace coreset
