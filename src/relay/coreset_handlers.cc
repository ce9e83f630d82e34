#include <algorithm>
#include <memory>

#include "algorithm/coreset/anchor_weights.h"
#include "relay/provisional_coreset.h"
#include "relay/region_coreset.h"
#include "relay/sample_handlers.h"
#include "relay/sent_parts.h"
#include "relay/step_handlers.h"
#include "relay/stored_entries.h"

namespace coreset {

struct CoresetState {
  const proto::RelayLogEntry* plan_entry = nullptr;
  std::shared_ptr<RegionCoreset> coreset;
  std::shared_ptr<RegionCoreset> inherited_coreset;
};

namespace {

// The request that collects the reservoir sets the coreset, and then holds the reservoir's lock for its forecast.
std::shared_ptr<RegionCoreset> get_inherited_coreset(StepContext& context) {
  const auto find_coreset = [&] { return context.states.coreset.lock()->inherited_coreset; };
  std::ignore = context.get_entry(proto::RelayLogEntry::kInheritedHeader);
  if (!find_coreset()) std::ignore = collect_sample(context);
  std::shared_ptr<RegionCoreset> coreset = find_coreset();
  check_argument(coreset != nullptr, "cannot select an inherited coreset: the reservoir has row_count=0");
  return coreset;
}

std::string encode_totals(const CoresetSelection& selection) {
  proto::CoresetTotals totals;
  *totals.mutable_outcome() = selection.outcome;
  *totals.mutable_anchor_weights() = encode_anchor_weights(selection.anchor_weights);
  return totals.SerializeAsString();
}

std::shared_ptr<RegionCoreset> select_coreset(StepContext& context) {
  if (context.request.has_provisional()) return select_provisional_coreset(context);
  const proto::RelayLogEntry* entry = context.find_entry(proto::RelayLogEntry::kCoresetPlan);
  if (entry == nullptr) return get_inherited_coreset(context);
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const auto state = context.states.coreset.lock();
  if (state->plan_entry != entry) {
    state->coreset = std::make_shared<RegionCoreset>(context.get_sites(), anchored, entry->coreset_plan());
    state->plan_entry = entry;
  }
  return state->coreset;
}

}  // namespace

void set_inherited_coreset(StepContext& context, const RegionSample& sample, CoresetSelection selection) {
  auto coreset = std::make_shared<RegionCoreset>(
      context.get_sites(), sample, context.get_entry(proto::RelayLogEntry::kInheritedHeader).inherited_header(),
      std::move(selection));
  context.states.coreset.lock()->inherited_coreset = std::move(coreset);
  context.prefetch_queue.open_queue();
}

std::string handle_anchor_points(StepContext& context) {
  if (context.request.has_provisional()) return *serialize_provisional_anchors(context);
  return get_anchored_reservoir(context).sample.inputs.anchors.value().SerializeAsString();
}

std::string handle_header(StepContext& context) {
  proto::RelayLogEntry entry;
  proto::RegionHeader& header = *entry.mutable_inherited_header() =
      select_coreset(context)->fetch_codec(context.access).get_header();
  // A job that inherits the header then names it by its digest.
  if (!context.request.has_provisional()) cache_entry(context, entry);
  header.clear_anchors();
  header.clear_initial_centers();
  return header.SerializeAsString();
}

std::string handle_coreset_totals(StepContext& context) {
  if (context.find_entry(proto::RelayLogEntry::kCoresetPlan) != nullptr)
    return encode_totals(select_coreset(context)->get_selection());
  const proto::RegionHeader& header = context.get_entry(proto::RelayLogEntry::kInheritedHeader).inherited_header();
  return encode_totals(get_anchored_reservoir(context).selector.select_rows(header, /*should_list_rows=*/false));
}

std::string handle_parts(StepContext& context) {
  const proto::PartsRequest& request = context.request.parts();
  std::vector<std::uint64_t> cached_hashes;
  for (const proto::CachedPart& cached : request.cached_parts()) {
    const auto sent_parts = context.shared_states.sent_parts.lock();
    const std::vector<std::uint64_t>* hashes = sent_parts->find_hashes(cached.digest());
    if (hashes == nullptr && cached.hashes().empty()) return proto::PartsReply().SerializeAsString();
    cached_hashes.append_range(hashes != nullptr ? std::span(*hashes)
                                                 : std::span<const std::uint64_t>(cached.hashes()));
  }
  const std::shared_ptr<RegionCoreset> coreset = select_coreset(context);
  const std::vector part_numbers(std::from_range, request.part_numbers());
  // The first batch of a provisional coreset fills the link while the relay trains the row model.
  const bool uses_model = !context.request.has_provisional() || !std::ranges::contains(part_numbers, 0);
  const std::vector<PartRows> parts = coreset->fetch_parts(context.access, part_numbers, uses_model);
  for (const PartRows& part : parts)
    context.shared_states.sent_parts.lock()->add_part(part.compute_digest(), part.hashes,
                                                      coreset->get_selection().rows.size());
  if (!uses_model) return coreset->make_isotropic_codec().encode_parts(parts, cached_hashes).SerializeAsString();
  return coreset->fetch_codec(context.access).encode_parts(parts, cached_hashes).SerializeAsString();
}

}  // namespace coreset
