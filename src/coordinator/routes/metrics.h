#pragma once

#include <string>

#include "coordinator/routes/api.h"

namespace coreset {

// Returns the coordinator's metrics in the Prometheus text format. A standby reports no job metrics.
[[nodiscard]] std::string format_metrics(const ApiContext& context);

}  // namespace coreset
