#include <utility>

#include "base/error.h"
#include "relay/region_summary.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"

namespace coreset {

struct SummaryState {
  void start_anchor_search(const StepContext& context, const RegionSample& sample, bool is_complete) {
    anchor_search = std::make_unique<AnchorSearch>(context.get_sites().get_setup(), sample.reservoir, sample.cell_count,
                                                   is_complete, context.runtime);
  }

  std::unique_ptr<AnchorSearch> anchor_search;
  std::unique_ptr<RegionSummary> summary;
};

namespace {

RegionSummary& get_summary(StepContext& context) {
  const proto::CoresetPlan& plan = context.get_entry(proto::RelayLogEntry::kCoresetPlan).coreset_plan();
  const auto state = context.states.summary.lock();
  if (!state->summary) {
    RegionSample& sample = collect_sample(context);
    check_argument(std::cmp_equal(plan.cell_factors_size(), sample.cell_count),
                   "cannot summarize: the log has no coreset plan for cell_count={}", sample.cell_count);
    if (!state->anchor_search || plan.is_complete()) state->start_anchor_search(context, sample, plan.is_complete());
    state->summary = std::make_unique<RegionSummary>(context.get_sites().get_setup(), sample.reservoir,
                                                     *state->anchor_search, plan, context.runtime);
  }
  return *state->summary;
}

}  // namespace

void start_summary(StepContext& context) {
  const auto state = context.states.summary.lock();
  const RegionSample& sample = collect_sample(context);
  if (!state->anchor_search && !context.get_sites().get_plan().is_reservoir_sent_whole(sample.reservoir.weights.size()))
    state->start_anchor_search(context, sample, false);
}

std::string handle_anchors(StepContext& context) {
  return get_summary(context).get_anchors().encoded.SerializeAsString();
}

std::string handle_part(StepContext& context) {
  return get_summary(context).take_part(context.request.part()).SerializeAsString();
}

std::string handle_refine(StepContext& context) {
  std::vector<proto::CenterUpdate> updates;
  for (const proto::RelayLogEntry* entry : context.log) {
    if (entry->has_centers()) updates.push_back(entry->centers());
  }
  return get_summary(context).refine_centers(updates).SerializeAsString();
}

}  // namespace coreset
