#include "algorithm/solver/region_refinement.h"

#include <algorithm>
#include <utility>

#include "algorithm/clusters/underflow.h"
#include "algorithm/solver/refinement_messages.h"
#include "algorithm/solver/solver.h"
#include "base/error.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 8192;

double measure_reassignment_gain(const Reservoir& reservoir, const NearestCenterTracker& tracker,
                                 std::span<const std::uint32_t> previous_labels) {
  const Assignment& assignment = tracker.get_assignment();
  std::vector<double> gains(previous_labels.size() / kBlockRowCount + 1);
  run_parallel_blocks(previous_labels.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    double gain = 0;
    for (std::size_t row = begin; row < end; ++row) {
      if (previous_labels[row] != assignment.labels[row])
        gain += reservoir.weights[row] * (tracker.compute_cost(row, previous_labels[row]) - assignment.costs[row]);
    }
    gains[begin / kBlockRowCount] = gain;
  });
  return sum_values(gains);
}

}  // namespace

Assignment remove_noise(Assignment assignment, const Reservoir& reservoir) {
  for (std::size_t row = 0; row < assignment.costs.size(); ++row) {
    assignment.costs[row] = std::max(0.0F, assignment.costs[row] - reservoir.noise_costs[row]);
  }
  return assignment;
}

const proto::RegionMoments& RegionRefinement::compute_reply(std::span<const proto::CenterUpdate* const> updates) {
  check_argument(!updates.empty(), "cannot refine centers: update_count=0, expected at least 1");
  // A round that throws leaves no state, so the next call replays all rounds.
  State state = state_ ? *std::exchange(state_, std::nullopt) : State{initial_tracker_};
  while (state.replies.size() < updates.size()) run_round(*updates[state.replies.size()], state);
  return state_.emplace(std::move(state)).replies[updates.size() - 1];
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

  proto::RegionMoments& reply = state.replies.emplace_back();
  NearestCenterTracker& tracker = state.tracker;
  if (is_first) {
    state.sent = {std::vector<double>(center_count), state.centers, std::vector<double>(center_count)};
    update.starts_from_shared_centers() ? tracker.update(state.centers) : tracker.reassign(state.centers);
  } else {
    const Buffer<std::uint32_t> previous_labels = tracker.get_assignment().labels;
    tracker.update(state.centers);
    reply.set_reassignment_gain(measure_reassignment_gain(reservoir_, tracker, previous_labels));
  }
  Assignment assignment = tracker.get_assignment();
  resolve_underflows(reservoir_.points, state.centers, assignment);
  assignment = remove_noise(std::move(assignment), reservoir_);
  // An empty cluster keeps its last mean.
  Float64Moments moments = compute_cluster_moments(reservoir_.points, reservoir_.weights, assignment, state.sent.means);
  const std::vector<double> variances = update.needs_noise()
                                            ? sum_sampling_variances(reservoir_.weights, assignment, center_count)
                                            : std::vector<double>();

  std::uint32_t gap = 0;
  for (std::size_t cluster = 0; cluster < center_count; ++cluster) {
    const double weight = moments.weights[cluster];
    if (weight == state.sent.weights[cluster] && moments.costs[cluster] == state.sent.costs[cluster]) {
      ++gap;
      continue;
    }
    reply.add_cluster_gaps(std::exchange(gap, 0));
    reply.add_weights(weight);
    reply.add_mean_costs(weight > 0 ? static_cast<float>(moments.costs[cluster] / weight) : 0);
    if (update.needs_noise())
      reply.add_mean_variances(weight > 0 ? static_cast<float>(variances[cluster] / weight / weight) : 0);
  }
  reply.set_mean_differences(encode_changes(
      moments.means, state.sent.means, compute_tolerances(moments.weights, moments.costs, update.mean_distortion()),
      kDifferenceBitCount));
  apply_mean_changes(reply.mean_differences(), state.sent.means);
  state.sent.weights = std::move(moments.weights);
  state.sent.costs = std::move(moments.costs);
}

}  // namespace coreset
