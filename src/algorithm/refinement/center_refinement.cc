#include "algorithm/refinement/center_refinement.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/refinement/refinement_messages.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// The means' squared error, relative to the cost. It is below kCenterDistortion, because the means reach the result.
constexpr double kMaxMeanDistortion = 3e-4;
// Times ε². Calibration moves the coreset by a mean's error, which a center set can exploit in proportion to its root.
constexpr double kMeanDistortionFactor = 0.08;
// Where most centers move to their means, this factor on both saves that much cost for about a bit per value.
constexpr double kConvergingDistortionFactor = 0.2;
// Nor may the errors exceed this fraction of a round's gain, or they would hide its moves.
constexpr double kRelativeDistortion = 0.2;

// A warm solution ends after its first round if that moves only centers of outliers, and gains at most this fraction of
// the cost. A second round would gain a tenth as much.
constexpr double kMaxFirstGain = 2e-3;
// The assignments have converged when a round's changes gain less than this fraction of the cost.
constexpr double kMinReassignmentGain = 3e-4;
// They are also close enough if those gains have fallen by kGainDecay per round, from at most kMaxDecayingGain. Further
// rounds would then gain about 0.3%. Where weak structure is emerging, the gains rise instead.
constexpr double kGainDecay = 0.95;
constexpr double kMaxDecayingGain = 2e-3;
// Lloyd's step is too short where clusters overlap, because rows change sides as the centers move.
constexpr double kStepFactor = 1.7;
// Each step also repeats this fraction of the last one. Weak structure then emerges in half as many rounds.
constexpr double kMomentum = 0.6;
// Of a squared difference. Rounding it to float32 then takes a negligible part of the tolerance.
constexpr double kMinRelativeTolerance = 0x1p-40;

// The means' errors are relative to the cost at the partition centers, which after a large move is far above the
// result's.
bool are_means_precise(const Float64Moments& moments, const CenterMoves& moves) {
  return sum_values(moments.costs) <= 2 * moves.cost;
}

Matrix subtract_centers(Float64MatrixView values, Float64MatrixView origins) {
  Matrix changes(values.row_count, values.dimension);
  std::ranges::transform(values.get_values(), origins.get_values(), changes.get_mutable_view().data, std::minus());
  return changes;
}

// Gives each of `centers` the nearest shared center as its origin, unless a float32 difference from it is too coarse.
void select_origins(Float64MatrixView centers, MatrixView shared_centers, std::span<const float> tolerances,
                    proto::CenterUpdate& update) {
  const Assignment nearest = find_nearest_centers(convert_matrix<float>(centers), CenterSet(shared_centers));
  for (const auto [cost, tolerance] : std::views::zip(nearest.costs, tolerances)) {
    if (!(cost * kMinRelativeTolerance < tolerance)) return;
  }
  update.mutable_origin_indexes()->Assign(nearest.labels.begin(), nearest.labels.end());
}

}  // namespace

proto::CenterSolution encode_solution(const CoresetSolution& solution) {
  const auto& [weights, centers, costs] = solution.solution.clusters;
  proto::CenterSolution encoded;
  encoded.set_centers(view_bytes(centers.get_view().get_values()));
  encoded.mutable_weights()->Assign(weights.begin(), weights.end());
  encoded.mutable_costs()->Assign(costs.begin(), costs.end());
  encoded.set_mobility(std::to_underlying(solution.mobility));
  encoded.set_is_warm(solution.is_warm);
  encoded.set_iteration_count(solution.solution.iteration_count);
  encoded.set_relocation_count(solution.solution.relocation_count);
  return encoded;
}

bool has_initial_centers(const proto::CenterSolution& solution) {
  return solution.is_warm() && static_cast<Mobility>(solution.mobility()) != Mobility::kAll;
}

CenterRefinement::CenterRefinement(const proto::CenterSolution& solution, const RefinementOptions& options,
                                   std::uint64_t byte_limit)
    : is_warm_(solution.is_warm()),
      byte_limit_(byte_limit),
      max_mean_distortion_(std::min(kMaxMeanDistortion, kMeanDistortionFactor * options.epsilon * options.epsilon)),
      centers_(parse_matrix<double>(solution.centers(), options.dimension, "solution"),
               static_cast<Mobility>(solution.mobility()), options.is_cosine),
      merger_(centers_.get_centers().get_row_count(), options.dimension, options.region_count) {
  const auto mobility = static_cast<Mobility>(solution.mobility());
  const Float64Matrix& centers = centers_.get_centers();
  const std::size_t k = centers.get_row_count();
  update_.set_center_count(k);
  update_.set_is_first(true);
  update_.set_mean_distortion(get_mean_distortion());
  update_.set_needs_exact_labels(mobility != Mobility::kAll);
  update_.set_needs_noise(mobility == Mobility::kSignificant);
  const std::vector<float> tolerances = compute_tolerances(solution.weights(), solution.costs(), kCenterDistortion);
  if (options.shared_centers.row_count > 0) {
    if (!has_initial_centers(solution)) select_origins(centers, options.shared_centers, tolerances, update_);
    update_.set_starts_from_shared_centers(has_initial_centers(solution) || !update_.origin_indexes().empty());
  }
  partition_centers_ = make_first_origins(update_, options.shared_centers, options.dimension);
  add_differences(subtract_centers(centers, partition_centers_), tolerances, kFirstCenterBitCount);
  if (!is_float32(centers))
    add_differences(subtract_centers(centers, partition_centers_), tolerances, kDifferenceBitCount);
  merger_.describe_clusters(solution.weights(), update_);
}

std::optional<RefinedCenters> CenterRefinement::finish_round(std::span<const proto::RegionMoments> replies) {
  MergedClusters clusters = merger_.merge_replies(replies, update_.needs_noise(), partition_centers_);
  double reassignment_gain = 0;
  std::size_t max_reply_size = 0;
  for (const proto::RegionMoments& reply : replies) {
    reassignment_gain += reply.reassignment_gain();
    max_reply_size = std::max(max_reply_size, reply.ByteSizeLong());
  }
  link_bytes_ += update_.ByteSizeLong() + max_reply_size;
  ++round_count_;

  const CenterMoves moves = centers_.move_centers(clusters, partition_centers_);
  const double free_share = centers_.compute_free_share();
  const bool is_precise = merger_.are_sums_precise(clusters.moments, max_mean_distortion_) &&
                          (free_share == 0 || are_means_precise(clusters.moments, moves));
  const bool is_settled = moves.is_settled(round_count_ == 1 ? kMaxFirstGain : kNegligibleGain);
  const bool has_converged =
      free_share > kMaxSelectiveShare ? update_convergence(moves, reassignment_gain) : is_settled;
  if ((is_precise && has_converged) || round_count_ == kMaxRefinementRoundCount || link_bytes_ >= byte_limit_) {
    RefinedCenters refined = collect_centers(centers_, moves, std::move(partition_centers_), std::move(clusters));
    refined.is_stable = is_precise && has_converged && free_share <= kMaxSelectiveShare;
    return refined;
  }
  if (is_warm_ && round_count_ == 1) first_round_ = collect_centers(centers_, moves, partition_centers_, clusters);
  prepare_update(clusters.moments, moves);
  return std::nullopt;
}

double CenterRefinement::get_mean_distortion() const {
  return max_mean_distortion_ * (centers_.compute_free_share() > kMaxSelectiveShare ? kConvergingDistortionFactor : 1);
}

void CenterRefinement::add_differences(MatrixView changes, std::span<const float> tolerances, int max_bit_count) {
  merger_.move_centers(*update_.add_differences() = encode_changes(changes, tolerances, max_bit_count),
                       partition_centers_);
}

bool CenterRefinement::update_convergence(const CenterMoves& moves, double reassignment_gain) {
  if (moves.gain == 0) return true;
  if (++converging_round_count_ == 1) return false;
  decayed_gain_ *= kGainDecay;
  if (reassignment_gain <= std::max(kMinReassignmentGain * moves.cost, decayed_gain_)) return true;
  if (converging_round_count_ == 2) decayed_gain_ = std::min(reassignment_gain, kMaxDecayingGain * moves.cost);
  return false;
}

void CenterRefinement::prepare_update(const Float64Moments& moments, const CenterMoves& moves) {
  // The first step removes the solver's sampling error, which needs no overshoot.
  const bool is_precise = are_means_precise(moments, moves);
  const double step_factor = is_precise && converging_round_count_ > 1 ? kStepFactor : 1;
  const double momentum = is_precise && converging_round_count_ > 2 ? kMomentum : 0;
  Matrix steps(partition_centers_.get_row_count(), partition_centers_.get_dimension(), 0);
  run_parallel(steps.get_row_count(), [&](std::size_t cluster) {
    if (!centers_.is_free(cluster)) return;
    const std::span<float> step = steps.get_row(cluster);
    const std::span<const double> origin = partition_centers_.get_row(cluster);
    const std::span<const double> center = centers_.get_centers().get_row(cluster);
    for (std::size_t column = 0; column < step.size(); ++column) {
      const double last_step = momentum > 0 ? last_steps_.get_row(cluster)[column] : 0;
      step[column] = static_cast<float>(step_factor * (center[column] - origin[column]) + momentum * last_step);
    }
  });
  const double max_distortion = kRelativeDistortion * moves.gain / (moves.cost + moves.gain);
  update_.clear_differences();
  update_.clear_is_first();
  update_.clear_origin_indexes();
  update_.set_needs_exact_labels(centers_.compute_free_share() <= kMaxSelectiveShare);
  update_.set_mean_distortion(std::min(get_mean_distortion(), max_distortion));
  add_differences(steps,
                  compute_tolerances(moments.weights, moments.costs, std::min(kCenterDistortion / 4, max_distortion)),
                  kDifferenceBitCount);
  merger_.describe_clusters(moments.weights, update_);
  if (converging_round_count_ > 1) last_steps_ = std::move(steps);
}

}  // namespace coreset
