// Recognizes inputs that a dataset already holds (docs/data-versions.md, "Retries").
#pragma once

#include <cstdint>
#include <optional>

#include "storage/partitions/ingest_request.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Whether `stored` was ingested with these options from the same files, none of which has changed its status. Reads no
// rows.
bool has_unchanged_inputs(FileSystem& file_system, const proto::PartitionEntry& stored, const PartitionInput& partition,
                          const IngestOptions& options);

// An earlier ingest that already did what a new one asks for.
struct DuplicateIngest {
  std::uint64_t version = 0;
  // The current partitions that hold its rows.
  PartitionList partitions;
};

// Finds the ingest with the same key, or, for an append without a name or key, those with the same rows. `held` are the
// manifest's partitions that are current in the catalog, and `partitions` the new ingest's. Throws kConflict if the two
// overlap in a way that only the user can resolve.
std::optional<DuplicateIngest> find_duplicate_ingest(const proto::Manifest& manifest,
                                                     const proto::SiteRetention& catalog, const PartitionList& held,
                                                     const PartitionList& partitions, const IngestOptions& options);

// Whether `catalog` lists `key`, but only for inputs with another digest than `input_digest`.
[[nodiscard]] bool is_key_reused(const proto::SiteRetention& catalog, std::string_view key,
                                 std::string_view input_digest);

// Whether an ingest with a key that a holder has used includes the named `entry`, which was since dropped.
[[nodiscard]] bool is_copy_of_dropped_partition(const proto::SiteRetention& catalog, const proto::PartitionEntry& entry,
                                                std::string_view key);

// Throws kConflict if an ingest of `partitions` repeats an earlier one, and would undo a later command: if it replaces
// a partition's contents by earlier ones, drops what was stored after the same replacement, or restores the purged rows
// of an interrupted ingest or any removed rows under a used key. A key that no holder of the site has used marks a new
// ingest.
void check_not_late_retry(const proto::Manifest& manifest, const proto::SiteRetention& catalog,
                          const PartitionList& partitions, const IngestOptions& options);

// Throws kConflict if a file of `added`, which are among `held`, is also in another of those partitions: as the same
// path with the same rows, or as the same rows in an unnamed partition.
void check_files_are_new(const PartitionList& held, const PartitionList& added, std::string_view dataset);

}  // namespace coreset
