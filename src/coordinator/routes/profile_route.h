#pragma once

#include "coordinator/relay_client/job_context.h"
#include "coordinator/routes/api_call.h"

namespace coreset {

// Leaves the centers null. Throws kConflict unless the done job has a profile.
Json encode_profile(BlobReader& blobs, const proto::JobRecord& record);

// Returns the segment profile of a done assign job (docs/analytics.md).
HttpResponse get_profile(const Call& call);

}  // namespace coreset
