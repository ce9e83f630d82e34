#pragma once

#include "coordinator/api/api_call.h"

namespace coreset {

// Returns the segment profile of a done assign job (docs/analytics.md).
HttpResponse get_profile(const Call& call);

}  // namespace coreset
