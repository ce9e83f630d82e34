#include "relay/region_scan.h"

#include "algorithm/analytics/label_summary.h"
#include "algorithm/plan/scan_budget.h"
#include "base/message.h"

namespace coreset {

proto::LabelSummary RegionScan::assign_rows(SiteAccess& access, std::span<const std::string_view> center_chunks) {
  sites_.fill_slots(access, summaries_, [&](std::size_t site) {
    // The first request has no chunk, and asks how many the site holds.
    proto::SiteRequest request;
    proto::AssignRequest& assign = *request.mutable_assign();
    assign.set_chunk_count(center_chunks.size());
    while (true) {
      auto reply = parse_message<proto::AssignReply>(
          sites_.call_site(access, "assign", site, request, bound_label_summary_bytes(sites_.get_plan().k)));
      if (reply.has_summary()) return std::move(*reply.mutable_summary());
      check_argument(reply.held_chunk_count() < center_chunks.size(),
                     "cannot send centers: held_chunk_count={}, expected below {}", reply.held_chunk_count(),
                     center_chunks.size());
      assign.set_chunk_index(reply.held_chunk_count());
      assign.set_chunk(center_chunks[reply.held_chunk_count()]);
    }
  });
  proto::LabelSummary total;
  for (const auto& summary : summaries_) merge_label_summary(total, summary.value());
  return total;
}

}  // namespace coreset
