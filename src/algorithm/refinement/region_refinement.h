#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/refinement/moment_encoder.h"
#include "algorithm/reservoir/reservoir.h"
#include "algorithm/reservoir/reservoir_clusters.h"
#include "algorithm/reservoir/reservoir_labels.h"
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

  // Ends the rounds of `updates`. Returns the two entries of begin_center_chain(), and fills the cache with the labels
  // under their centers.
  [[nodiscard]] std::array<proto::EncodedAnchors, 2> share_centers(std::span<const proto::CenterUpdate* const> updates,
                                                                   const proto::SharedCentersRequest& request);

 private:
  // After the rounds of `replies`.
  struct State {
    ReservoirLabels labels;
    Float64Matrix centers;
    std::optional<ReservoirClusters> clusters;
    std::optional<MomentEncoder> encoder;
    std::vector<proto::RegionMoments> replies;
  };

  // Returns the centers to which the first update of a solution applies.
  [[nodiscard]] Float64Matrix make_origins(const proto::CenterUpdate& update) const;
  void run_round(const proto::CenterUpdate& update, State& state) const;

  const Reservoir& reservoir_;
  MatrixView anchors_;
  LabelCache* cache_;
  MatrixView shared_centers_;
  std::size_t k_;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
