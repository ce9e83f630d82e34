#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/refinement/moment_merger.h"
#include "algorithm/solver/coreset_solver.h"
#include "proto/refinement.pb.h"

namespace coreset {

proto::CenterSolution encode_solution(const CoresetSolution& solution);

// Returns whether most centers of `solution` are the job's initial ones.
[[nodiscard]] bool has_initial_centers(const proto::CenterSolution& solution);

struct RefinementOptions {
  std::size_t dimension = 0;
  std::size_t region_count = 0;
  double epsilon = 0;
  bool is_cosine = false;
  // In a warm job, the initial centers as every relay has decoded them.
  MatrixView shared_centers;
};

// The coordinator's side of Lloyd rounds over the regions' reservoirs. Performs no I/O. Not thread-safe, and unusable
// after it has thrown.
class CenterRefinement {
 public:
  // No round but the first starts after `byte_limit` bytes on a region's link.
  CenterRefinement(const proto::CenterSolution& solution, const RefinementOptions& options, std::uint64_t byte_limit);

  [[nodiscard]] std::uint64_t get_link_bytes() const { return link_bytes_; }
  [[nodiscard]] bool is_warm() const { return is_warm_; }
  [[nodiscard]] const proto::CenterUpdate& get_update() const { return update_; }
  // The centers that get_update() encodes.
  [[nodiscard]] Float64MatrixView get_partition_centers() const { return partition_centers_; }
  // The result that a warm solution would have had after one round, if it took more.
  [[nodiscard]] const std::optional<RefinedCenters>& get_first_round() const { return first_round_; }

  // Takes every region's reply to get_update(). Returns the result if that round was the last, which leaves no
  // partition centers, and otherwise prepares the next update.
  [[nodiscard]] std::optional<RefinedCenters> finish_round(std::span<const proto::RegionMoments> replies);

 private:
  [[nodiscard]] double get_mean_distortion() const;
  // Adds the bytes that move partition_centers_ by `changes`.
  void add_differences(MatrixView changes, std::span<const float> tolerances, int max_bit_count);
  // Counts a round in which all centers are free, and returns whether they have converged.
  [[nodiscard]] bool update_convergence(const CenterMoves& moves, double reassignment_gain);
  void prepare_update(const Float64Moments& moments, const CenterMoves& moves);

  bool is_warm_;
  std::uint64_t byte_limit_;
  double max_mean_distortion_;
  MovingCenters centers_;            // The result so far.
  Float64Matrix partition_centers_;  // As the relays decode them.
  Matrix last_steps_;                // Of the partition centers, once the next step can have momentum.
  MomentMerger merger_;
  proto::CenterUpdate update_;
  std::optional<RefinedCenters> first_round_;
  std::uint32_t converging_round_count_ = 0;
  double decayed_gain_ = 0;  // The first reassignment gain, times kGainDecay per round.
  std::uint32_t round_count_ = 0;
  std::uint64_t link_bytes_ = 0;  // At most, on any region's link.
};

}  // namespace coreset
