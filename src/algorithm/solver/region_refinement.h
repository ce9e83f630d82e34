#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/reservoir/reservoir_clusters.h"
#include "algorithm/reservoir/reservoir_labels.h"
#include "algorithm/sampling/reservoir.h"
#include "proto/refinement.pb.h"

namespace coreset {

// A relay's side of refinement. Not thread-safe.
class RegionRefinement {
 public:
  // `shared_centers` equals the coordinator's, and the others are as for ReservoirLabels. All outlive the object.
  RegionRefinement(const Reservoir& reservoir, MatrixView anchors, LabelCache* cache, MatrixView shared_centers,
                   std::size_t k)
      : reservoir_(reservoir), anchors_(anchors), cache_(cache), shared_centers_(shared_centers), k_(k) {}

  // Returns the reservoir's moments around the centers after `updates`. Of two calls' updates, one list is a prefix of
  // the other. The result depends on nothing else, even if an earlier call has thrown.
  [[nodiscard]] const proto::RegionMoments& compute_reply(std::span<const proto::CenterUpdate* const> updates);

 private:
  // After the rounds of `replies`.
  struct State {
    ReservoirLabels labels;
    std::optional<ReservoirClusters> clusters;
    Float64Matrix centers;
    Float64Moments sent;
    std::vector<proto::RegionMoments> replies;
  };

  void run_round(const proto::CenterUpdate& update, State& state) const;

  const Reservoir& reservoir_;
  MatrixView anchors_;
  LabelCache* cache_;
  MatrixView shared_centers_;
  std::size_t k_;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
