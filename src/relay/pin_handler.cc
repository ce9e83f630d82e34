#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "relay/step_handlers.h"

namespace coreset {

struct PinState {
  // A job that is still pinning may select other versions.
  std::string request;
  // The reply to each required version, then to each probe. Empty for a probe that had none.
  std::vector<std::optional<std::string>> payloads;
};

std::string handle_pin(StepContext& context) {
  const proto::PinRequest& request = context.request.pin();
  std::vector<proto::SiteVersion> selections(request.required().begin(), request.required().end());
  for (const proto::HolderProbe& probe : request.probes()) selections.emplace_back().set_site(probe.site());
  const auto state = context.states.pin.lock();
  if (std::string bytes = request.SerializeAsString(); bytes != state->request) *state = {.request = std::move(bytes)};
  state->payloads.resize(selections.size());
  context.client.fill_slots(
      context.access, state->payloads, [&](std::size_t index) { return selections[index].site(); },
      [&](std::size_t index) {
        const proto::SiteVersion& selection = selections[index];
        proto::SiteRequest site_request;
        site_request.mutable_pin()->set_dataset(request.dataset());
        *site_request.mutable_pin()->add_required() = selection;
        const std::uint64_t max_size_bytes = selection.ByteSizeLong() + kSiteEntrySizeBytes;
        const int probe_index = static_cast<int>(index) - request.required_size();
        return probe_index < 0
                   ? context.client.call_site(context.access, "pin", selection.site(), site_request, max_size_bytes)
                   : context.client.probe_holder(context.access, request.probes(probe_index), site_request,
                                                 max_size_bytes);
      });
  proto::VersionList reply;
  for (const auto& payload : state->payloads) {
    if (!payload.value().empty()) *reply.add_versions() = parse_message<proto::SiteVersion>(payload.value());
  }
  return reply.SerializeAsString();
}

}  // namespace coreset
