#pragma once

#include <optional>

#include "rpc/http.h"

namespace coreset {

// Returns the response if `request` asks for a file of the status page. These files are constant and hold nothing
// about the cluster, so they need no token; the page's script sends the token with each API request. Thread-safe.
[[nodiscard]] std::optional<HttpResponse> find_status_page_file(const HttpRequest& request);

}  // namespace coreset
