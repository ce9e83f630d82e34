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

// Finds the ingest with the same key, or, for an append without a name or key, those with the same rows. `partitions`
// are the new ingest's. Throws kConflict if the two overlap in a way that only the user can resolve.
std::optional<DuplicateIngest> find_duplicate_ingest(const proto::Manifest& manifest, const PartitionList& partitions,
                                                     const IngestOptions& options);

// Throws kConflict if a file of `added`, which are current partitions of `manifest`, is also in another one: as the
// same path with the same rows, or as the same rows in an unnamed partition.
void check_files_are_new(const proto::Manifest& manifest, const PartitionList& added, std::string_view dataset);

}  // namespace coreset
