#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "storage/partitions/ingest_request.h"
#include "storage/partitions/row_overlap.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// A partition whose files are written, but neither synced nor in a manifest.
struct StagedPartition {
  proto::PartitionEntry entry;
  // That of its inputs, merged with the expected one.
  proto::DatasetSchema schema;
  std::uint64_t skipped_row_count = 0;
  // Names the file, one skipped row and why it is invalid.
  std::string skipped_row_description;
};

// Receives the number of rows just processed, and the row count of their input, or 0 if that is unknown. Called
// concurrently.
using RowCounter = std::function<void(std::uint64_t row_count, std::uint64_t input_row_count)>;

// Validates, checksums, indexes and, where needed, copies all rows in one pass, with one segment in memory. A partition
// that gets an origin takes a second pass. Throws like SegmentStore::ingest_rows, and then leaves the files of
// `file_id` for the caller to remove. Reuse `segment_buffer` for consecutive partitions: faulting in new memory costs
// as much as reading the rows. `overlap_finder`, unless null, gets every row.
StagedPartition stage_partition(const StoreContext& context, const IngestOptions& options,
                                const PartitionInput& partition, std::uint64_t file_id,
                                const proto::DatasetSchema& expected_schema, const RowCounter& count_rows,
                                Matrix& segment_buffer, OverlapFinder* overlap_finder = nullptr);

}  // namespace coreset
