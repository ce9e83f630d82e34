#include <functional>
#include <utility>

#include "algorithm/budget/message_bounds.h"
#include "base/message.h"
#include "relay/step_handlers.h"

namespace coreset {

struct PinState {
  // A job that is still pinning may select other versions.
  std::string request;
  // The replies to each required version, then to each probe.
  std::vector<std::optional<proto::VersionList>> replies;
};

namespace {

proto::SiteRequest make_site_request(const std::string& dataset, const proto::SiteVersion& selection) {
  proto::SiteRequest site_request;
  proto::PinRequest& pin = *site_request.mutable_pin();
  pin.set_dataset(dataset);
  *pin.add_required() = selection;
  return site_request;
}

// An empty payload gives an empty list.
proto::VersionList parse_pin_reply(const std::string& payload, const std::string& site) {
  proto::VersionList reply;
  if (payload.empty()) return reply;
  const proto::SiteVersion& version = *reply.add_versions() = parse_message<proto::SiteVersion>(payload);
  check_argument(version.site() == site, "a pin's reply has site={:?}, expected {:?}", version.site(), site);
  return reply;
}

proto::VersionList send_pin(StepContext& context, const proto::SiteVersion& selection) {
  return parse_pin_reply(context.client.call_site(context.access, "pin", selection.site(),
                                                  make_site_request(context.request.pin().dataset(), selection),
                                                  selection.ByteSizeLong() + kSiteEntrySizeBytes),
                         selection.site());
}

}  // namespace

proto::VersionList send_probe(SiteClient& client, const SiteAccess& access, const std::string& dataset,
                              const proto::HolderProbe& probe) {
  proto::SiteVersion selection;
  selection.set_site(probe.site());
  return parse_pin_reply(client.probe_holder(access, probe, make_site_request(dataset, selection),
                                             probe.ByteSizeLong() + kSiteEntrySizeBytes),
                         probe.site());
}

std::string handle_pin(StepContext& context) {
  const proto::PinRequest& request = context.request.pin();
  // The site that a failure blocks, and the call.
  std::vector<std::pair<std::string, std::function<proto::VersionList()>>> calls;
  for (const proto::SiteVersion& selection : request.required()) {
    calls.emplace_back(selection.site(), [&] { return send_pin(context, selection); });
  }
  for (const proto::HolderProbe& probe : request.probes()) {
    calls.emplace_back(probe.site(),
                       [&] { return send_probe(context.client, context.access, request.dataset(), probe); });
  }
  const auto state = context.states.pin.lock();
  if (std::string bytes = request.SerializeAsString(); bytes != state->request) *state = {.request = std::move(bytes)};
  state->replies.resize(calls.size());
  context.client.fill_slots(
      context.access, state->replies, [&](std::size_t index) { return calls[index].first; },
      [&](std::size_t index) { return calls[index].second(); });
  proto::VersionList reply;
  for (const auto& versions : state->replies) reply.MergeFrom(versions.value());
  // A repetition asks for the holders' new watermarks.
  *state = {};
  return reply.SerializeAsString();
}

}  // namespace coreset
