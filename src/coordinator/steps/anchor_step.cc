#include "coordinator/steps/anchor_step.h"

#include "base/message.h"

namespace coreset {

std::vector<proto::AnchorSummary> run_anchor_step(JobOperation& operation, const RegionClients& regions) {
  operation.progress.start_step("anchors");
  proto::RelayRequest request;
  request.mutable_anchors();
  std::vector<proto::AnchorSummary> summaries;
  for (const std::string& payload :
       call_regions(operation, regions, "anchors", "anchors", [&](std::size_t) { return request; }))
    summaries.push_back(parse_message<proto::AnchorSummary>(payload));
  operation.progress.finish_step("anchors");
  return summaries;
}

}  // namespace coreset
