#include "relay/provisional_coreset.h"

#include <optional>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "relay/sample_handlers.h"

namespace coreset {
namespace {

// A job has one slice count and one plan for them, since both are functions of its rows.
struct ProvisionalRows {
  explicit ProvisionalRows(PartialSample partial_sample) : partial(std::move(partial_sample)) {
    if (!partial.reservoir.rows.weights.empty()) anchored.emplace(*partial.sample, partial.reservoir);
  }

  PartialSample partial;
  std::optional<AnchoredReservoir> anchored;
  std::optional<RegionCoreset> coreset;
};

}  // namespace

struct ProvisionalAnchorState {
  std::shared_ptr<const std::string> bytes;
};

std::shared_ptr<const std::string> serialize_provisional_anchors(StepContext& context) {
  const auto state = context.states.provisional_anchors.lock();
  if (!state->bytes) state->bytes = std::make_shared<std::string>(collect_anchors(context).SerializeAsString());
  return state->bytes;
}

struct ProvisionalState {
  ProvisionalRows& open_rows(StepContext& context) {
    if (!rows)
      rows = std::make_shared<ProvisionalRows>(
          collect_partial_sample(context, context.request.provisional().slice_count()));
    return *rows;
  }

  std::shared_ptr<ProvisionalRows> rows;
};

std::shared_ptr<const AnchoredReservoir> open_provisional_reservoir(StepContext& context) {
  // The concurrent request for the anchors would otherwise wait for the sample's lock until the slices are fetched.
  std::ignore = serialize_provisional_anchors(context);
  const auto state = context.states.provisional.lock();
  const ProvisionalRows& rows = state->open_rows(context);
  if (!rows.anchored) return nullptr;
  return {state->rows, &*rows.anchored};
}

std::shared_ptr<RegionCoreset> select_provisional_coreset(StepContext& context) {
  const auto state = context.states.provisional.lock();
  ProvisionalRows& rows = state->open_rows(context);
  check_argument(rows.anchored.has_value(), "cannot select a provisional coreset: slice_count={} has row_count=0",
                 context.request.provisional().slice_count());
  if (!rows.coreset)
    rows.coreset.emplace(context.get_sites(), rows.anchored.value(), context.request.provisional().plan(),
                         /*is_provisional=*/true);
  return {state->rows, &*rows.coreset};
}

void release_provisional_coreset(StepContext& context) {
  context.states.provisional_anchors.lock()->bytes.reset();
  context.states.provisional.lock()->rows.reset();
}

}  // namespace coreset
