#pragma once

#include "storage/partitions/dataset_writer.h"
#include "storage/partitions/ingest_request.h"

namespace coreset {

// Throws kInvalidArgument unless the options and the partition names are valid. Performs no I/O.
void validate_ingest_request(const IngestRequest& request);

// Implements SegmentStore::ingest_rows for a valid request and a writer that is synchronized with the catalog.
IngestReport run_ingest(const IngestRequest& request, DatasetWriter& writer);

}  // namespace coreset
