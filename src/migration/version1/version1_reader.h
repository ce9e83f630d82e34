#pragma once

#include <memory>

#include "algorithm/coreset/result_reader.h"
#include "job_store/blob_reader.h"
#include "proto/result.pb.h"

// Reads version 1 of the stored coreset.
namespace coreset {

// The format has no order by fraction, so every sample is the whole coreset. `blobs` must outlive the reader.
std::unique_ptr<ResultReader> open_version1_result(BlobReader& blobs, proto::StoredResult stored);

// Returns the centers of a job that stored none separately, in the data's units.
Matrix decode_version1_centers(const proto::StoredResult& stored);

}  // namespace coreset
