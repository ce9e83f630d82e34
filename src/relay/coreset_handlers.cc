#include <memory>

#include "relay/region_coreset.h"
#include "relay/sent_parts.h"
#include "relay/step_handlers.h"

namespace coreset {

struct CoresetState {
  const proto::RelayLogEntry* plan_entry = nullptr;
  std::shared_ptr<RegionCoreset> coreset;
};

namespace {

std::shared_ptr<const RegionCoreset> fetch_coreset(StepContext& context) {
  const proto::RelayLogEntry& entry = context.get_entry(proto::RelayLogEntry::kCoresetPlan);
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const auto state = context.states.coreset.lock();
  if (state->plan_entry != &entry) {
    state->coreset = std::make_shared<RegionCoreset>(context.get_sites(), anchored, entry.coreset_plan());
    state->plan_entry = &entry;
  }
  state->coreset->fetch_rows(context.access);
  return state->coreset;
}

}  // namespace

std::string handle_header(StepContext& context) {
  proto::RegionHeader header = fetch_coreset(context)->get_codec().get_header();
  if (context.find_entry(proto::RelayLogEntry::kInheritedHeader) == nullptr) header.clear_initial_centers();
  return header.SerializeAsString();
}

std::string handle_part(StepContext& context) {
  const proto::PartRequest& request = context.request.part();
  std::vector<std::uint64_t> cached_hashes;
  for (const proto::CachedPart& cached : request.cached_parts()) {
    const auto sent_parts = context.shared_states.sent_parts.lock();
    const std::vector<std::uint64_t>* hashes = sent_parts->find_hashes(cached.digest());
    if (hashes == nullptr && cached.hashes().empty()) return proto::PartReply().SerializeAsString();
    cached_hashes.append_range(hashes != nullptr ? std::span(*hashes)
                                                 : std::span<const std::uint64_t>(cached.hashes()));
  }
  const std::shared_ptr<const RegionCoreset> coreset = fetch_coreset(context);
  const PartRows part = coreset->gather_part(request.part_index());
  context.shared_states.sent_parts.lock()->add_part(part.compute_digest(), part.hashes);
  return coreset->get_codec().encode_part(part, cached_hashes).SerializeAsString();
}

}  // namespace coreset
