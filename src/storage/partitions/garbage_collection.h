#pragma once

#include <cstddef>
#include <cstdint>

#include "storage/labels/label_directory.h"
#include "storage/partitions/store_context.h"
#include "storage/partitions/version_registry.h"

namespace coreset {

struct CollectionReport {
  std::size_t expired_pin_count = 0;
  // The versions that were complete, and have lost a partition.
  std::size_t collected_version_count = 0;
  std::size_t removed_file_count = 0;
};

LabelDirectory locate_label_directory(const StoreContext& context);

// Removes pins that have expired, the pins and labels of jobs that `registry` does not list, the labels of purged
// partitions, and then every data file that nothing needs. Needed are the partitions of the versions from
// `recorded_version` on, except those removed for a purge in the catalog, and, unless purged, those that a pin or a job
// in `registry` selects. Adds the counts to `report` and clears the layouts of the collected partitions. The removal of
// purged rows is durable on return. Safe to interrupt.
//
// The caller holds the writer lock. The rows of a lost manifest look like those of a crashed ingest, so the caller must
// have checked that `manifest` includes the job store's record.
void collect_dataset_garbage(const StoreContext& context, VersionRegistry& registry, std::uint64_t recorded_version,
                             proto::Manifest& manifest, CollectionReport& report);

// If `manifest` lacks the recorded version, durably removes the files and labels of the partitions that the catalog has
// purged. Commits no version, which could pass for a successor of the recorded one. Requires the writer lock.
void purge_outdated_disk(const StoreContext& context, VersionRegistry& registry, const proto::Manifest& manifest);

}  // namespace coreset
