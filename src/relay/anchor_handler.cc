#include "relay/anchor_handler.h"

#include <optional>
#include <utility>

#include "algorithm/coreset/explained_share.h"
#include "algorithm/reservoir/cell_factors.h"
#include "base/error.h"
#include "relay/provisional_coreset.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"

namespace coreset {

struct AnchorState {
  std::optional<AnchoredReservoir> anchored;
};

AnchoredReservoir::AnchoredReservoir(RegionSample& region_sample, const proto::CellFactors& cell_factors)
    : sample(region_sample),
      reservoir(sample.reservoir),
      base_weights(std::exchange(region_sample.reservoir.weights, rescale_weights(sample.reservoir, cell_factors))),
      selector(reservoir, base_weights, sample.anchors.get_row_count()) {}

AnchoredReservoir::AnchoredReservoir(const RegionSample& region_sample, const PartialReservoir& partial)
    : sample(region_sample),
      reservoir(partial.rows),
      base_weights(reservoir.weights),
      selector(reservoir, base_weights, sample.anchors.get_row_count(), partial.share) {}

proto::AnchorSummary AnchoredReservoir::summarize_anchors() const {
  proto::AnchorSummary summary = selector.summarize_rates();
  summary.set_explained_share(estimate_explained_share(reservoir, sample.anchors, sample.inputs.setup));
  return summary;
}

AnchoredReservoir& get_anchored_reservoir(StepContext& context) {
  const auto& cell_factors = context.get_entry(proto::RelayLogEntry::kCellFactors).cell_factors();
  const auto state = context.states.anchors.lock();
  if (state->anchored) return *state->anchored;
  RegionSample& sample = collect_sample(context);
  check_argument(!sample.reservoir.weights.empty(), "cannot use anchors: the reservoir has row_count=0");
  return state->anchored.emplace(sample, cell_factors);
}

std::string handle_anchors(StepContext& context) {
  if (!context.request.has_provisional())
    return get_anchored_reservoir(context).summarize_anchors().SerializeAsString();
  const std::shared_ptr<const AnchoredReservoir> anchored = open_provisional_reservoir(context);
  return anchored ? anchored->summarize_anchors().SerializeAsString() : std::string();
}

}  // namespace coreset
