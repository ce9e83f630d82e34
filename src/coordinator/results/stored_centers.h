#pragma once

#include <span>
#include <vector>

#include "base/matrix.h"
#include "coordinator/relay_client/job_context.h"

// A job whose centers differ from those inside its stored coreset, or that has no coreset, stores them separately.
namespace coreset {

// Stores `centers` as the job's, replacing any earlier ones, and adds them to the blob keys and the digest of `result`.
void store_centers(JobContext& context, Float64MatrixView centers, proto::JobResult& result);

// Returns the centers of the job that has `blobs` and `result`. Throws kDataLoss if they are missing or damaged.
[[nodiscard]] Float64Matrix load_centers(BlobReader& blobs, const proto::JobResult& result);

// Stores the offsets that a download adds to every row of the job's stored coreset, unless there are none.
void store_rounding_offsets(JobContext& context, std::span<const double> offsets, proto::JobResult& result);

// Returns `dimension` offsets or none. `blobs` are those of the job that stored the coreset.
[[nodiscard]] std::vector<double> load_rounding_offsets(BlobReader& blobs, std::size_t dimension);

}  // namespace coreset
