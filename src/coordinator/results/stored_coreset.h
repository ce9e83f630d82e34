#pragma once

#include <memory>

#include "algorithm/coreset/result_reader.h"
#include "job_store/blob_reader.h"

namespace coreset {

// Reads every released format. `blobs` must outlive the reader.
std::unique_ptr<ResultReader> open_result(BlobReader& blobs);

}  // namespace coreset
