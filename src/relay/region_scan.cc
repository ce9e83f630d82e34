#include "relay/region_scan.h"

#include <ranges>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/budget/scan_budget.h"
#include "base/message.h"

namespace coreset {

proto::LabelSummary RegionScan::request_labels(SiteAccess& access, std::size_t site,
                                               std::span<const std::string_view> center_chunks, bool is_confirmation,
                                               std::uint64_t max_summary_bytes) {
  // The first request has no chunk, and asks how many the site holds.
  proto::SiteRequest request;
  proto::AssignRequest& assign = *request.mutable_assign();
  assign.set_chunk_count(center_chunks.size());
  assign.set_is_confirmation(is_confirmation);
  while (true) {
    auto reply =
        parse_message<proto::AssignReply>(sites_.call_site(access, "assign", site, request, max_summary_bytes));
    if (reply.has_summary()) return std::move(*reply.mutable_summary());
    check_argument(reply.held_chunk_count() < center_chunks.size(),
                   "cannot send centers: held_chunk_count={}, expected below {}", reply.held_chunk_count(),
                   center_chunks.size());
    assign.set_chunk_index(reply.held_chunk_count());
    assign.set_chunk(center_chunks[reply.held_chunk_count()]);
  }
}

void RegionScan::confirm_labels(SiteAccess& access, std::uint64_t round_id,
                                std::span<const std::string_view> center_chunks) {
  if (std::exchange(round_id_, round_id) != round_id) confirmations_.clear();
  sites_.fill_slots(access, confirmations_, [&](std::size_t site) {
    return request_labels(access, site, center_chunks, true, bound_label_summary_bytes(0, false));
  });
}

proto::LabelSummary RegionScan::assign_rows(SiteAccess& access, std::span<const std::string_view> center_chunks) {
  const auto centers =
      parse_message<proto::AssignCenters>(center_chunks | std::views::join | std::ranges::to<std::string>());
  const std::uint64_t max_offset_bytes = sites_.get_plan().dimension * sizeof(double);
  const std::uint64_t max_summary_bytes =
      bound_label_summary_bytes(sites_.get_plan().k, centers.has_previous_transform()) + max_offset_bytes;
  sites_.fill_slots(access, summaries_, [&](std::size_t site) {
    return request_labels(access, site, center_chunks, false, max_summary_bytes);
  });
  std::vector<proto::LabelSummary> parts;
  parts.reserve(summaries_.size());
  for (const auto& summary : summaries_) parts.push_back(summary.value());
  return merge_label_summaries(parts);
}

}  // namespace coreset
