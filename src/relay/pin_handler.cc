#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "relay/step_handlers.h"

namespace coreset {

struct PinState {
  std::vector<std::optional<proto::SiteVersion>> versions;
};

std::string handle_pin(StepContext& context) {
  const proto::PinRequest& request = context.request.pin();
  const auto get_required = [&](std::size_t index) -> const auto& { return request.required(static_cast<int>(index)); };
  const auto state = context.states.pin.lock();
  state->versions.resize(request.required_size());
  context.client.fill_slots(
      context.access, state->versions, [&](std::size_t index) { return get_required(index).site(); },
      [&](std::size_t index) {
        proto::SiteRequest site_request;
        site_request.mutable_pin()->set_dataset(request.dataset());
        site_request.mutable_pin()->set_is_rerun(request.is_rerun());
        *site_request.mutable_pin()->add_required() = get_required(index);
        if (std::cmp_less(index, request.recorded_size())) {
          *site_request.mutable_pin()->add_recorded() = request.recorded(static_cast<int>(index));
        }
        return parse_message<proto::SiteVersion>(context.client.call_site(
            context.access, "pin", get_required(index).site(), site_request, kSiteEntrySizeBytes));
      });
  proto::VersionList versions;
  for (const auto& version : state->versions) *versions.add_versions() = version.value();
  return versions.SerializeAsString();
}

}  // namespace coreset
