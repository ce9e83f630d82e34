#include "relay/anchor_handler.h"

#include <optional>
#include <utility>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/sampling/cell_factors.h"
#include "base/error.h"
#include "base/random.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"

namespace coreset {

namespace {

Anchors copy_anchors(const RegionSample& sample) {
  return {sample.anchors, {sample.reservoir.anchor_labels, sample.reservoir.anchor_costs}};
}

}  // namespace

struct AnchorState {
  std::optional<AnchoredReservoir> anchored;
};

AnchoredReservoir::AnchoredReservoir(RegionSample& region_sample, const proto::CellFactors& cell_factors,
                                     Matrix centers)
    : sample(region_sample),
      reservoir(sample.reservoir),
      initial_centers(std::move(centers)),
      anchors(copy_anchors(sample)),
      selector(
          reservoir,
          {std::from_range, std::exchange(region_sample.reservoir.weights,
                                          Buffer<double>(std::from_range, rescale_weights(reservoir, cell_factors)))},
          anchors) {}

proto::CoresetOutcome forecast_coreset(const RegionSample& sample, const proto::RegionHeader& header) {
  if (sample.reservoir.weights.empty()) return {};
  const Anchors anchors = copy_anchors(sample);
  return CoresetSelector(sample.reservoir, {std::from_range, sample.reservoir.weights}, anchors)
      .forecast_outcome(header);
}

AnchoredReservoir& get_anchored_reservoir(StepContext& context) {
  const auto& cell_factors = context.get_entry(proto::RelayLogEntry::kCellFactors).cell_factors();
  const auto state = context.states.anchors.lock();
  if (state->anchored) return *state->anchored;
  RegionSample& sample = collect_sample(context);
  check_argument(!sample.reservoir.weights.empty(), "cannot use anchors: the reservoir has row_count=0");
  Matrix centers;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_initial_centers())
      centers = decode_anchors(entry->initial_centers(), sample.anchors.get_dimension(), centers);
  }
  return state->anchored.emplace(sample, cell_factors, std::move(centers));
}

std::string handle_anchors(StepContext& context) {
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const proto::RegionSetup& setup = context.get_sites().get_setup();
  proto::AnchorSummary summary = anchored.selector.summarize_rates();
  summary.set_explained_share(
      estimate_explained_share(anchored.reservoir, anchored.anchors, context.get_sites().get_plan().error_budget,
                               RandomStream{setup.job().seed(), setup.region_index()}.draw_bits()));
  return summary.SerializeAsString();
}

}  // namespace coreset
