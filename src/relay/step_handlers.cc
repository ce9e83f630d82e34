#include "relay/step_handlers.h"

#include <array>
#include <utility>

#include "base/error.h"

namespace coreset {
namespace {

using Request = proto::RelayRequest;

constexpr auto kHandlers = std::to_array<std::pair<Request::OperationCase, std::string (*)(StepContext&)>>({
    {Request::kPin, handle_pin},

    {Request::kAssign, handle_assign},
    {Request::kConfirmLabels, handle_assign},

    {Request::kSampling, handle_sampling},

    {Request::kAnchors, handle_anchors},
    {Request::kAnchorPoints, handle_anchor_points},
    {Request::kHeader, handle_header},
    {Request::kCoresetTotals, handle_coreset_totals},
    {Request::kParts, handle_parts},

    {Request::kRefine, handle_refine},
    {Request::kShareCenters, handle_share_centers},
});

}  // namespace

std::string handle_step(StepContext& context) {
  if (context.request.has_deliver()) return {};
  for (const auto& [operation, handler] : kHandlers) {
    if (operation == context.request.operation_case()) return handler(context);
  }
  throw Error(ErrorCode::kInvalidArgument, "cannot serve the request: operation={} has no handler",
              std::to_underlying(context.request.operation_case()));
}

std::optional<std::string> make_site_log_entry(const proto::RelayLogEntry& entry) {
  if (entry.has_transform()) return entry.transform().SerializeAsString();
  if (entry.has_sampling()) return entry.sampling().SerializeAsString();
  return std::nullopt;
}

const proto::RegionSetup* find_region_setup(const proto::RelayLogEntry& entry) {
  if (entry.has_scan_setup()) return &entry.scan_setup();
  return entry.has_setup() ? &entry.setup() : nullptr;
}

}  // namespace coreset
