#pragma once

#include <cstdint>

#include "storage/partitions/ingest_request.h"
#include "storage/store/locked_dataset.h"

namespace coreset {

// Performs no I/O. Throws kInvalidArgument.
void validate_ingest_request(const IngestRequest& request);

// Stages, commits and verifies the request's partitions. `dataset` is synchronized. See SegmentStore::ingest_rows.
IngestReport run_ingest(const IngestRequest& request, LockedDataset& dataset, std::uint64_t base_index);

}  // namespace coreset
