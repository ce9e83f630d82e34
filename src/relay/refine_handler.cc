#include <optional>

#include "algorithm/solver/refinement.h"
#include "base/error.h"
#include "relay/anchor_handler.h"
#include "relay/step_handlers.h"

namespace coreset {

struct RefineState {
  std::optional<RegionRefinement> refinement;
  std::vector<proto::RegionMoments> replies;
};

std::string handle_refine(StepContext& context) {
  AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const proto::JobSetup& job = context.get_sites().get_setup().job();
  const auto state = context.states.refine.lock();
  if (!state->refinement)
    state->refinement.emplace(anchored.reservoir, anchored.tracker, job, anchored.initial_centers);
  std::size_t round_count = 0;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (!entry->has_centers() || round_count++ < state->replies.size()) continue;
    const proto::CenterUpdate& update = entry->centers();
    check_argument(update.center_count() >= 1 && update.center_count() <= job.k(),
                   "cannot refine center_count={}, expected 1 to {}", update.center_count(), job.k());
    state->replies.push_back(state->refinement->run_round(update));
  }
  check_argument(round_count > 0, "cannot refine centers: update_count=0, expected at least 1");
  return state->replies[round_count - 1].SerializeAsString();
}

}  // namespace coreset
