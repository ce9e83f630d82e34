#include <optional>

#include "algorithm/solver/region_refinement.h"
#include "base/error.h"
#include "relay/anchor_handler.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"

namespace coreset {
namespace {

class StoredLabels final : public LabelCache {
 public:
  // `slice_keys` must outlive the object.
  StoredLabels(const StepContext& context, std::span<const std::string> slice_keys)
      : store_(context.shared_states.slice_store), owner_(get_slice_owner(context)), slice_keys_(slice_keys) {}

  File open_file(std::size_t slice_index) override {
    const std::shared_ptr<const SliceFile> file = store_.open_file(owner_, make_key(slice_index));
    return {file ? file->get_bytes() : std::string_view(), file};
  }

  void store_file(std::size_t slice_index, const std::function<void(const ByteSink&)>& write) override {
    try {
      const std::unique_ptr<SliceSink> sink = store_.create_file(owner_, make_key(slice_index));
      write([&](std::string_view bytes) { sink->append_bytes(bytes); });
      sink->commit_file();
    } catch (const Error& error) {
      // Only later jobs read the file.
      if (error.get_code() != ErrorCode::kResourceExhausted && error.get_code() != ErrorCode::kUnavailable) throw;
    }
  }

 private:
  [[nodiscard]] std::string make_key(std::size_t slice_index) const { return "labels " + slice_keys_[slice_index]; }

  SliceStore& store_;
  SliceOwner owner_;
  std::span<const std::string> slice_keys_;
};

}  // namespace

struct RefineState {
  std::optional<StoredLabels> labels;
  std::optional<RegionRefinement> refinement;
};

std::string handle_refine(StepContext& context) {
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const std::size_t k = context.get_sites().get_setup().job().k();
  std::vector<const proto::CenterUpdate*> updates;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_centers()) updates.push_back(&entry->centers());
  }
  const auto state = context.states.refine.lock();
  if (!state->refinement) {
    state->refinement.emplace(anchored.reservoir, anchored.sample.anchors,
                              &state->labels.emplace(context, anchored.sample.slice_keys), anchored.initial_centers, k);
  }
  return state->refinement->compute_reply(updates).SerializeAsString();
}

}  // namespace coreset
