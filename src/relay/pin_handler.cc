#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "relay/step_handlers.h"

namespace coreset {

struct PinState {
  // A job that is still pinning may select other versions.
  std::string request;
  std::vector<std::optional<proto::SiteVersion>> versions;
};

std::string handle_pin(StepContext& context) {
  const proto::PinRequest& request = context.request.pin();
  const auto get_required = [&](std::size_t index) -> const auto& { return request.required(static_cast<int>(index)); };
  const auto state = context.states.pin.lock();
  if (std::string bytes = request.SerializeAsString(); bytes != state->request) *state = {.request = std::move(bytes)};
  state->versions.resize(request.required_size());
  context.client.fill_slots(
      context.access, state->versions, [&](std::size_t index) { return get_required(index).site(); },
      [&](std::size_t index) {
        const proto::SiteVersion& required = get_required(index);
        proto::SiteRequest site_request;
        site_request.mutable_pin()->set_dataset(request.dataset());
        *site_request.mutable_pin()->add_required() = required;
        return parse_message<proto::SiteVersion>(context.client.call_site(
            context.access, "pin", required.site(), site_request, required.ByteSizeLong() + kSiteEntrySizeBytes));
      });
  proto::VersionList reply;
  for (const auto& version : state->versions) {
    proto::SiteVersion& entry = *reply.add_versions();
    entry.set_site(version.value().site());
    entry.set_version(version.value().version());
    *entry.mutable_holders() = version.value().holders();
  }
  return reply.SerializeAsString();
}

}  // namespace coreset
