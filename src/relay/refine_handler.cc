#include <optional>

#include "algorithm/solver/region_refinement.h"
#include "relay/anchor_handler.h"
#include "relay/step_handlers.h"

namespace coreset {

struct RefineState {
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
  if (!state->refinement)
    state->refinement.emplace(anchored.reservoir, anchored.anchors.points, /*cache=*/nullptr, anchored.initial_centers,
                              k);
  return state->refinement->compute_reply(updates).SerializeAsString();
}

}  // namespace coreset
