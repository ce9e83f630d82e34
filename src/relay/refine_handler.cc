#include <algorithm>
#include <optional>

#include "algorithm/refinement/region_refinement.h"
#include "algorithm/refinement/shared_centers.h"
#include "base/bytes.h"
#include "base/error.h"
#include "relay/anchor_handler.h"
#include "relay/provisional_coreset.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"
#include "relay/stored_entries.h"

namespace coreset {
namespace {

class StoredLabels final : public LabelCache {
 public:
  // `slice_keys` must outlive the object.
  StoredLabels(const StepContext& context, std::span<const std::string> slice_keys)
      : store_(context.shared_states.slice_store), owner_(get_slice_owner(context)), slice_keys_(slice_keys) {}

  File open_file(std::size_t slice_index) override {
    const std::shared_ptr<const SliceFile> file = store_.open_file(owner_, make_key(slice_index));
    if (!file) return {};
    const auto copy = std::make_shared<Buffer<char>>(file->get_bytes().size());
    std::ranges::copy(file->get_bytes(), copy->begin());
    return {view_bytes(*copy), copy};
  }

  void store_file(std::size_t slice_index, const std::function<void(const ByteSink&)>& write) override {
    store_.try_write_file(owner_, make_key(slice_index),
                          [&](SliceSink& sink) { write([&](std::string_view bytes) { sink.append_bytes(bytes); }); });
  }

 private:
  [[nodiscard]] std::string make_key(std::size_t slice_index) const { return "labels " + slice_keys_[slice_index]; }

  SliceStore& store_;
  SliceOwner owner_;
  std::span<const std::string> slice_keys_;
};

std::vector<const proto::CenterUpdate*> list_updates(const StepContext& context) {
  std::vector<const proto::CenterUpdate*> updates;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_centers()) updates.push_back(&entry->centers());
  }
  return updates;
}

}  // namespace

struct RefineState {
  RegionRefinement& open_refinement(const StepContext& context, const AnchoredReservoir& anchored) {
    if (refinement) return *refinement;
    Matrix centers;
    for (const proto::RelayLogEntry* entry : context.log) {
      if (entry->has_initial_centers())
        apply_center_entry(entry->initial_centers(), anchored.sample.anchors.get_dimension(), centers);
    }
    shared_centers = std::move(centers);
    return refinement.emplace(anchored.reservoir, anchored.sample.anchors,
                              &labels.emplace(context, anchored.sample.slice_keys), shared_centers,
                              context.get_sites().get_setup().job().k());
  }

  Matrix shared_centers;
  std::optional<StoredLabels> labels;
  std::optional<RegionRefinement> refinement;
};

std::string handle_refine(StepContext& context) {
  release_provisional_coreset(context);
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const auto state = context.states.refine.lock();
  return state->open_refinement(context, anchored).compute_reply(list_updates(context)).SerializeAsString();
}

std::string handle_share_centers(StepContext& context) {
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const auto state = context.states.refine.lock();
  for (proto::EncodedAnchors& differences :
       state->open_refinement(context, anchored)
           .share_centers(list_updates(context), context.request.share_centers())) {
    proto::RelayLogEntry entry;
    *entry.mutable_initial_centers() = std::move(differences);
    cache_entry(context, entry);
  }
  return {};
}

}  // namespace coreset
