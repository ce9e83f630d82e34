#pragma once

#include "coordinator/api/api_call.h"
#include "coordinator/relay_client/job_context.h"

namespace coreset {

// Throws kConflict unless the done job has a profile.
Json encode_profile(BlobReader& blobs, const proto::JobRecord& record);

// Returns the segment profile of a done assign job (docs/analytics.md).
HttpResponse get_profile(const Call& call);

}  // namespace coreset
