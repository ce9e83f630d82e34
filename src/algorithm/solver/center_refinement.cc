#include "algorithm/solver/center_refinement.h"

#include <algorithm>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/refinement_messages.h"
#include "algorithm/solver/solver.h"
#include "base/error.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

// Squared errors relative to the cost. The centers merely steer the partition, whereas the means reach the result.
constexpr double kCenterDistortion = 2e-3;
constexpr double kMaxMeanDistortion = 3e-4;
// Times ε². Calibration moves the coreset by a mean's error, which a center set can exploit in proportion to its root.
constexpr double kMeanDistortionFactor = 0.08;
// Nor may the errors exceed this fraction of a round's gain, or they would hide its moves.
constexpr double kRelativeDistortion = 0.2;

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

// The means' errors are relative to the cost at the partition centers, which after a large move is far above the
// result's.
bool are_means_precise(const Float64Moments& moments, const CenterMoves& moves) {
  return sum_values(moments.costs) <= 2 * moves.cost;
}

void apply_reply(const proto::RegionMoments& reply, bool has_noise, MergedClusters& region) {
  const int count = reply.cluster_gaps_size();
  check_argument(reply.weights_size() == count && reply.mean_costs_size() == count &&
                     reply.mean_variances_size() == (has_noise ? count : 0),
                 "cannot merge moments: weight_count={}, cost_count={} and variance_count={} for cluster_count={}",
                 reply.weights_size(), reply.mean_costs_size(), reply.mean_variances_size(), count);
  std::size_t cluster = 0;
  for (int index = 0; index < count; ++index, ++cluster) {
    cluster += reply.cluster_gaps(index);
    check_argument(cluster < region.variances.size(), "cannot merge moments: cluster_index={}, expected below {}",
                   cluster, region.variances.size());
    const double weight = region.moments.weights[cluster] = reply.weights(index);
    region.moments.costs[cluster] = weight * reply.mean_costs(index);
    if (has_noise) region.variances[cluster] = weight * weight * reply.mean_variances(index);
  }
  apply_mean_changes(reply.mean_differences(), region.moments.means);
}

ValidatedCost decode_validated_cost(const proto::RegionMoments& reply) {
  check_argument(reply.group_costs_size() == ValidatedCost::kGroupCount,
                 "cannot merge moments: group_count={}, expected {}", reply.group_costs_size(),
                 ValidatedCost::kGroupCount);
  ValidatedCost cost{.fitted_cost = reply.fitted_cost()};
  std::ranges::copy(reply.group_costs(), cost.group_costs.begin());
  return cost;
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

CenterRefinement::CenterRefinement(const proto::CenterSolution& solution, const RefinementOptions& options,
                                   std::uint64_t byte_limit)
    : is_warm_(solution.is_warm()),
      byte_limit_(byte_limit),
      max_mean_distortion_(std::min(kMaxMeanDistortion, kMeanDistortionFactor * options.epsilon * options.epsilon)),
      centers_(parse_matrix<double>(solution.centers(), options.dimension, "solution"),
               static_cast<Mobility>(solution.mobility()), options.is_cosine) {
  const auto mobility = static_cast<Mobility>(solution.mobility());
  const Float64Matrix& centers = centers_.get_centers();
  const std::size_t k = centers.get_row_count();
  update_.set_center_count(k);
  update_.set_is_first(true);
  update_.set_starts_from_shared_centers(solution.is_warm() && mobility != Mobility::kAll &&
                                         options.shared_centers.row_count > 0);
  update_.set_mean_distortion(max_mean_distortion_);
  update_.set_needs_exact_labels(mobility != Mobility::kAll);
  update_.set_needs_noise(mobility == Mobility::kSignificant);
  partition_centers_ = update_.starts_from_shared_centers()
                           ? resize_centers(convert_matrix<double>(options.shared_centers), k)
                           : Float64Matrix(k, options.dimension, 0);
  const std::vector<float> tolerances = compute_tolerances(solution.weights(), solution.costs(), kCenterDistortion);
  add_differences(centers, tolerances, kFirstCenterBitCount);
  if (!is_float32(centers)) add_differences(centers, tolerances, kDifferenceBitCount);
  regions_.assign(options.region_count, MergedClusters(partition_centers_));
}

std::optional<RefinedCenters> CenterRefinement::finish_round(std::span<const proto::RegionMoments> replies) {
  MergedClusters clusters(partition_centers_);
  double reassignment_gain = 0;
  std::size_t max_reply_size = 0;
  for (std::size_t region = 0; region < replies.size(); ++region) {
    apply_reply(replies[region], update_.needs_noise(), regions_[region]);
    clusters.add_part(regions_[region].moments, regions_[region].variances);
    clusters.validated_cost.add_part(decode_validated_cost(replies[region]));
    reassignment_gain += replies[region].reassignment_gain();
    max_reply_size = std::max(max_reply_size, replies[region].ByteSizeLong());
  }
  link_bytes_ += update_.ByteSizeLong() + max_reply_size;
  ++round_count_;

  const CenterMoves moves = centers_.move_centers(clusters, partition_centers_);
  const double free_share = centers_.compute_free_share();
  const bool is_precise = free_share == 0 || are_means_precise(clusters.moments, moves);
  const bool has_converged =
      free_share > kMaxSelectiveShare ? update_convergence(moves, reassignment_gain) : moves.is_negligible();
  if ((is_precise && has_converged) || round_count_ == kMaxRefinementRoundCount || link_bytes_ >= byte_limit_) {
    RefinedCenters refined = collect_centers(centers_, moves, partition_centers_, std::move(clusters));
    refined.is_stable = is_precise && has_converged && free_share <= kMaxSelectiveShare;
    return refined;
  }
  if (is_warm_ && round_count_ == 1) first_round_ = collect_centers(centers_, moves, partition_centers_, clusters);
  prepare_update(clusters.moments, moves);
  return std::nullopt;
}

void CenterRefinement::add_differences(Float64MatrixView targets, std::span<const float> tolerances,
                                       int max_bit_count) {
  std::string& bytes = *update_.add_differences() =
      encode_changes(targets, partition_centers_, tolerances, max_bit_count);
  apply_center_changes(bytes, partition_centers_);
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
  Float64Matrix targets = partition_centers_;
  if (round_count_ == 1) previous_partition_centers_ = targets;
  run_parallel(targets.get_row_count(), [&](std::size_t cluster) {
    const std::span<double> target = targets.get_row(cluster);
    const std::span<double> previous = previous_partition_centers_.get_row(cluster);
    const std::span<const double> center = centers_.get_centers().get_row(cluster);
    for (std::size_t column = 0; column < target.size(); ++column) {
      const double last_step = target[column] - std::exchange(previous[column], target[column]);
      if (centers_.is_free(cluster))
        target[column] += step_factor * (center[column] - target[column]) + momentum * last_step;
    }
  });
  const double max_distortion = kRelativeDistortion * moves.gain / (moves.cost + moves.gain);
  update_.clear_differences();
  update_.clear_is_first();
  update_.set_needs_exact_labels(centers_.compute_free_share() <= kMaxSelectiveShare);
  update_.set_mean_distortion(std::min(max_mean_distortion_, max_distortion));
  add_differences(targets,
                  compute_tolerances(moments.weights, moments.costs, std::min(kCenterDistortion / 4, max_distortion)),
                  kDifferenceBitCount);
}

}  // namespace coreset
