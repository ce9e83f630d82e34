#pragma once

#include <string>

#include "site/site_job.h"

namespace coreset {

// Returns the serialized QuantizedRows of the sampled rows that request.quantize() names.
[[nodiscard]] std::string handle_quantize(SiteJob& job, const proto::SiteRequest& request);

}  // namespace coreset
