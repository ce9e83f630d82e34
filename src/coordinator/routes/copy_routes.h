// The handlers of the routes of a dataset's copies (docs/copies.md).
#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

HttpResponse get_copies(const Call& call);
HttpResponse set_copies(const Call& call);

// Whether the caller is the node `site`, is configured to hold a replica of it, or is assigned to it in `dataset`.
[[nodiscard]] bool can_hold_site(const Call& call, const std::string& dataset, const std::string& site);

}  // namespace coreset
