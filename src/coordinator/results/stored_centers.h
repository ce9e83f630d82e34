#pragma once

#include "base/matrix.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/result.pb.h"

// A job whose centers differ from those inside its stored coreset, or that has no coreset, stores them separately.
namespace coreset {

// Uses float32 if that is exact. The second throws kInvalidArgument if `stored` is malformed.
proto::StoredCenters encode_stored_centers(Float64MatrixView centers);
Float64Matrix decode_stored_centers(const proto::StoredCenters& stored, std::size_t dimension);

// Stores `centers` as the job's, in one transaction with `other_blobs`, and adds them to the blob keys and the digest
// of `result`.
void store_centers(JobContext& context, Float64MatrixView centers, proto::JobResult& result,
                   std::map<std::string, std::string_view> other_blobs = {});

// Returns the centers of the job that has `blobs` and `result`. Throws kDataLoss if they are missing or damaged.
[[nodiscard]] Float64Matrix load_centers(BlobReader& blobs, const proto::JobResult& result);

}  // namespace coreset
