#pragma once

#include <string>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/site_channel.h"

namespace coreset {

// Forwards a measure, draw, count or check_depth request to a region's sites, and combines their replies in site order.
// `replies` has those of an earlier attempt at the same request, and keeps this one's if it throws.
[[nodiscard]] std::string fetch_region_total(const SamplingPlan& plan, const proto::SamplingRequest& request,
                                             SiteChannel& sites, SiteSlots& replies);

// Throws kInvalidArgument if `part` is malformed.
void merge_depth_check(proto::DepthCheck& total, const proto::DepthCheck& part);

}  // namespace coreset
