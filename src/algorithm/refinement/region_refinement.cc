#include "algorithm/refinement/region_refinement.h"

#include <utility>

#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/refinement/shared_centers.h"
#include "base/error.h"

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

std::array<proto::EncodedAnchors, 2> RegionRefinement::share_centers(
    std::span<const proto::CenterUpdate* const> updates, const proto::SharedCentersRequest& request) {
  check_argument(!updates.empty(), "cannot share centers: update_count=0, expected at least 1");
  state_.reset();
  Float64Matrix centers;
  for (const proto::CenterUpdate* update : updates) {
    if (update == updates.front() || update->is_first()) centers = make_origins(*update);
    for (const std::string& differences : update->differences()) apply_center_changes(differences, centers);
  }
  std::array entries{encode_first_entry(std::exchange(centers, {}), request), request.second_entry()};
  Matrix shared_centers;
  for (const proto::EncodedAnchors& entry : entries)
    apply_center_entry(entry, reservoir_.points.get_dimension(), shared_centers);
  ReservoirLabels(reservoir_, anchors_, cache_).assign_exactly(CenterSet(std::exchange(shared_centers, {})));
  return entries;
}

Float64Matrix RegionRefinement::make_origins(const proto::CenterUpdate& update) const {
  const std::size_t center_count = update.center_count();
  check_argument(center_count >= 1 && center_count <= k_, "cannot refine center_count={}, expected 1 to {}",
                 center_count, k_);
  return make_first_origins(update, shared_centers_, reservoir_.points.get_dimension());
}

void RegionRefinement::run_round(const proto::CenterUpdate& update, State& state) const {
  const std::size_t center_count = update.center_count();
  const bool is_first = state.replies.empty() || update.is_first();
  check_argument(is_first || center_count == state.centers.get_row_count(),
                 "cannot refine center_count={}, expected {}", center_count, state.centers.get_row_count());
  if (is_first) {
    state.centers = make_origins(update);
    state.clusters.emplace(reservoir_);
    state.encoder.emplace(center_count, state.centers.get_dimension());
  }
  MomentEncoder& encoder = state.encoder.value();
  encoder.apply_update(update, state.centers);

  const CenterSet centers(state.centers);
  const Assignment& assignment = update.needs_exact_labels() ? state.labels.assign_exactly(centers)
                                                             : state.labels.assign_approximately(centers, is_first);
  ReservoirClusters& clusters = state.clusters.value();
  state.replies.push_back(encoder.encode_moments(update, state.centers, clusters,
                                                 clusters.measure_clusters(assignment, state.centers, centers)));
}

}  // namespace coreset
