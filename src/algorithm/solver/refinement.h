#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/sampling/reservoir.h"
#include "kernels/nearest/nearest_center.h"
#include "proto/refinement.pb.h"
#include "proto/setup.pb.h"

// Lloyd rounds over the regions' reservoirs. Centers and regional means travel as quantized differences from their
// last decoded value, so one round's quantization error is corrected in the next. Performs no I/O.
namespace coreset {

// Returns each cluster's permitted squared error, such that errors of that size in all centers raise the total cost by
// the fraction `relative_cost`.
std::vector<float> compute_tolerances(const ClusterMoments& moments, double relative_cost);

// Returns the rounded center subsets on which the accuracy check compares the coreset with the reservoirs.
std::vector<Matrix> choose_probe_centers(Float64MatrixView centers, std::uint64_t seed);

// Returns the sum of weights[i] * costs[i].
double compute_weighted_cost(std::span<const double> weights, std::span<const float> costs);

// Returns `assignment` with each row's quantization noise removed from its cost.
Assignment remove_noise(Assignment assignment, const Reservoir& reservoir);

// A relay's side. Not thread-safe.
class RegionRefinement {
 public:
  // `tracker` tracks reservoir.points and is not used elsewhere from now on. Both outlive the object.
  // `shared_centers` equals the coordinator's RefineOptions::shared_centers.
  RegionRefinement(const Reservoir& reservoir, NearestCenterTracker& tracker, const proto::JobSetup& job,
                   MatrixView shared_centers = {});

  // Applies the next update and returns the reservoir's moments around the new centers.
  [[nodiscard]] proto::RegionMoments run_round(const proto::CenterUpdate& update);

 private:
  const Reservoir& reservoir_;
  NearestCenterTracker& tracker_;
  std::uint64_t seed_;
  double final_distortion_;
  Matrix origins_;  // Of centers_ and sent_means_; see ClusterMoments.
  Matrix centers_;
  Matrix sent_means_;
};

// What the final round measured over all reservoirs.
struct RefinementResult {
  Matrix partition_centers;  // The centers that define the clusters, relative to moments.origins.
  ClusterMoments moments;    // Around partition_centers. The means are the job's centers.
  std::vector<double> probe_costs;
  double anchor_cost = 0;
};

// Returns the update that makes the means of `solution` the first centers.
proto::CenterUpdate encode_first_update(const ClusterMoments& solution);

// The coordinator's side. Not thread-safe.
class CenterRefinement {
 public:
  CenterRefinement(proto::CenterUpdate first_update, std::size_t dimension, std::size_t region_count);

  [[nodiscard]] const proto::CenterUpdate& get_update() const { return update_; }
  // The centers that get_update() encodes. They no longer change once that is final.
  [[nodiscard]] Float64Matrix compute_centers() const;

  // Takes every region's reply to get_update(). Returns the result after the final round, and otherwise prepares the
  // next update.
  [[nodiscard]] std::optional<RefinementResult> finish_round(std::span<const proto::RegionMoments> replies);

 private:
  [[nodiscard]] ClusterMoments merge_moments(std::span<const proto::RegionMoments> replies);

  Matrix origins_;                    // Of centers_ and region_means_; see ClusterMoments.
  Matrix centers_;                    // As the relays decode them.
  std::vector<Matrix> region_means_;  // As last decoded.
  proto::CenterUpdate update_;
  std::uint32_t round_ = 0;
};

}  // namespace coreset
