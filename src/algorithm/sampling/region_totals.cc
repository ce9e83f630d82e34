#include "algorithm/sampling/region_totals.h"

#include <algorithm>
#include <functional>

#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/sensitivity.h"
#include "algorithm/seeding/seeding.h"
#include "base/message.h"

namespace coreset {
namespace {

proto::DrawReply fetch_candidates(const SamplingPlan& plan, const proto::DrawRequest& request, SiteChannel& sites,
                                  SiteSlots& replies) {
  const std::vector<std::size_t> asked_sites = list_asked_sites(request, sites.get_site_count());
  if (replies.empty()) {
    replies.assign(sites.get_site_count(), "");
    for (const std::size_t site : asked_sites) replies[site].reset();
  }
  proto::SamplingRequest site_request;
  (*site_request.mutable_draw() = request).clear_max_draw_counts();
  sites.fill_slots(replies, [&](std::size_t site) {
    const double draw_count = request.round() == 0 ? 0 : request.max_draw_counts(static_cast<int>(site));
    return sites.call_site(
        site, site_request,
        bound_candidate_bytes(std::min(draw_count, static_cast<double>(plan.seeding.candidate_count))));
  });
  proto::DrawReply total;
  for (const std::size_t site : asked_sites)
    *total.add_sites() = parse_message<proto::SiteCandidates>(replies[site].value());
  return total;
}

}  // namespace

void merge_depth_check(proto::DepthCheck& total, const proto::DepthCheck& part) {
  total.set_has_weights(total.has_weights() || part.has_weights());
  check_argument(part.variances_size() == kCheckedDepthCount, "cannot check the depth: variance_count={}, expected {}",
                 part.variances_size(), kCheckedDepthCount);
  total.mutable_variances()->resize(kCheckedDepthCount, 0);
  std::ranges::transform(total.variances(), part.variances(), total.mutable_variances()->begin(), std::plus());
  auto& increments = *total.mutable_sample_size_increments();
  increments.resize(std::max(increments.size(), part.sample_size_increments_size()), 0);
  std::ranges::transform(increments, part.sample_size_increments(), increments.begin(), std::plus());
}

std::string fetch_region_total(const SamplingPlan& plan, const proto::SamplingRequest& request, SiteChannel& sites,
                               SiteSlots& replies) {
  const auto fetch_replies = [&](std::uint64_t max_reply_bytes) -> const SiteSlots& {
    sites.fill_slots(replies, [&](std::size_t site) { return sites.call_site(site, request, max_reply_bytes); });
    return replies;
  };
  if (request.has_draw()) return fetch_candidates(plan, request.draw(), sites, replies).SerializeAsString();
  if (request.has_measure()) {
    proto::RowMeasurement total;
    for (const auto& reply : fetch_replies(bound_measurement_bytes(plan.dimension))) {
      merge_measurement(total, parse_message<proto::RowMeasurement>(reply.value()), plan.dimension);
    }
    return total.SerializeAsString();
  }
  if (request.has_count()) {
    CellCountSums total(plan.get_max_cell_count());
    for (const auto& reply : fetch_replies(bound_count_bytes(plan.get_max_cell_count()))) {
      total.add_counts(parse_message<proto::CellCounts>(reply.value()));
    }
    return total.encode_counts().SerializeAsString();
  }
  check_argument(request.has_check_depth(), "cannot sample: operation={} is not for a relay",
                 std::to_underlying(request.operation_case()));
  proto::DepthCheck total;
  for (const auto& reply : fetch_replies((kCheckedDepthCount + kMaxRateDoublingCount + 1) * sizeof(double))) {
    merge_depth_check(total, parse_message<proto::DepthCheck>(reply.value()));
  }
  return total.SerializeAsString();
}

}  // namespace coreset
