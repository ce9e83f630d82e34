#pragma once

#include "base/matrix.h"
#include "coordinator/job_context.h"

// A job whose centers differ from those inside its stored coreset, or that has no coreset, stores them separately.
namespace coreset {

// Stores `centers` as the job's, and adds them to the blob keys and the digest of `result`.
void store_centers(JobContext& context, MatrixView centers, proto::JobResult& result);

// Returns the centers of the job that has `blobs` and `result`. Throws kDataLoss if they are missing or damaged.
[[nodiscard]] Matrix load_centers(BlobReader& blobs, const proto::JobResult& result);

}  // namespace coreset
