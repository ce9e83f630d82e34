#include "algorithm/solver/region_refinement.h"

#include <algorithm>
#include <utility>

#include "algorithm/solver/refinement_messages.h"
#include "algorithm/solver/solver.h"
#include "base/error.h"
#include "base/matrix_operations.h"

namespace coreset {

const proto::RegionMoments& RegionRefinement::compute_reply(std::span<const proto::CenterUpdate* const> updates) {
  check_argument(!updates.empty(), "cannot refine centers: update_count=0, expected at least 1");
  // A round that throws leaves no state, so the next call replays all rounds.
  std::unique_ptr<State> state =
      state_ ? std::move(state_) : std::make_unique<State>(ReservoirLabels(reservoir_, anchors_, cache_));
  while (state->replies.size() < updates.size()) run_round(*updates[state->replies.size()], *state);
  state_ = std::move(state);
  return state_->replies[updates.size() - 1];
}

void RegionRefinement::run_round(const proto::CenterUpdate& update, State& state) const {
  const std::size_t center_count = update.center_count();
  const bool is_first = state.replies.empty() || update.is_first();
  const std::size_t max_count = is_first ? k_ : state.centers.get_row_count();
  const std::size_t min_count = is_first ? 1 : max_count;
  check_argument(center_count >= min_count && center_count <= max_count,
                 "cannot refine center_count={}, expected {} to {}", center_count, min_count, max_count);
  if (is_first && update.starts_from_shared_centers()) {
    check_argument(shared_centers_.row_count > 0, "cannot refine from shared centers: the job has none");
    state.centers = resize_centers(convert_matrix<double>(shared_centers_), center_count);
  } else if (is_first) {
    state.centers = Float64Matrix(center_count, reservoir_.points.get_dimension(), 0);
  }
  for (const std::string& differences : update.differences()) apply_center_changes(differences, state.centers);

  if (is_first) {
    state.sent = {std::vector<double>(center_count), state.centers, std::vector<double>(center_count)};
    state.clusters.emplace(reservoir_, state.centers);
  }
  const CenterSet centers(state.centers);
  const Assignment& assignment = update.needs_exact_labels() ? state.labels.assign_exactly(centers)
                                                             : state.labels.assign_approximately(centers, is_first);
  ReservoirClusters& clusters = state.clusters.value();
  ClusterTotals totals = clusters.measure_clusters(assignment, state.centers, centers);

  proto::RegionMoments& reply = state.replies.emplace_back();
  reply.set_reassignment_gain(totals.reassignment_gain);
  reply.set_fitted_cost(totals.validated_cost.fitted_cost);
  for (const double cost : totals.validated_cost.group_costs) reply.add_group_costs(cost);
  std::uint32_t gap = 0;
  for (std::size_t cluster = 0; cluster < center_count; ++cluster) {
    const double weight = totals.weights[cluster];
    if (weight == state.sent.weights[cluster] && totals.costs[cluster] == state.sent.costs[cluster]) {
      ++gap;
      continue;
    }
    reply.add_cluster_gaps(std::exchange(gap, 0));
    reply.add_weights(weight);
    reply.add_mean_costs(weight > 0 ? static_cast<float>(totals.costs[cluster] / weight) : 0);
    if (update.needs_noise())
      reply.add_mean_variances(weight > 0 ? static_cast<float>(totals.variances[cluster] / weight / weight) : 0);
  }
  reply.set_mean_differences(encode_changes(clusters.get_means(), state.sent.means,
                                            compute_tolerances(totals.weights, totals.costs, update.mean_distortion()),
                                            kDifferenceBitCount));
  apply_mean_changes(reply.mean_differences(), state.sent.means);
  state.sent.weights = std::move(totals.weights);
  state.sent.costs = std::move(totals.costs);
}

}  // namespace coreset
