#include "algorithm/solver/refinement.h"

#include <algorithm>
#include <numeric>

#include "algorithm/clusters/float64_centers.h"
#include "algorithm/plan/job_plan.h"
#include "algorithm/plan/random_step.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "codec/difference_codec.h"

namespace coreset {
namespace {

// Squared errors relative to the cost. Only the final means reach the result; the others merely steer the partition.
constexpr double kCenterDistortion = 2e-3;
constexpr double kMeanDistortion = 2e-3;
constexpr double kMaxFinalMeanDistortion = 3e-4;
// Times ε². Calibration moves the coreset by a mean's error, which a center set can exploit in proportion to its root.
constexpr double kFinalMeanDistortionFactor = 0.08;
// A round that gains less than this fraction of the cost is followed by the final one.
constexpr double kMinRelativeGain = 4e-4;
// Lloyd's step is too short where clusters overlap, because rows change sides as the centers move.
constexpr float kOverRelaxation = 1.6F;
// Each probe is a search of all reservoirs after the last round, and of the coreset after the last part.
constexpr std::size_t kMaxProbeCenterCount = 64;

Matrix decode_origins(const proto::CenterUpdate& first_update, std::size_t dimension) {
  if (first_update.origins().empty()) return {};
  Matrix origins(first_update.center_count(), dimension, 0);
  apply_differences(first_update.origins(), origins.get_mutable_view());
  return origins;
}

}  // namespace

std::vector<float> compute_tolerances(const ClusterMoments& moments, double relative_cost) {
  const double mean_cost = sum_values(moments.costs) / static_cast<double>(moments.costs.size());
  std::vector<float> tolerances(moments.costs.size());
  for (std::size_t cluster = 0; cluster < tolerances.size(); ++cluster) {
    const double weight = std::max(1.0, moments.weights[cluster]);
    tolerances[cluster] = static_cast<float>(relative_cost * (0.9 * moments.costs[cluster] + 0.1 * mean_cost) / weight);
  }
  return tolerances;
}

std::vector<Matrix> choose_probe_centers(Float64MatrixView centers, std::uint64_t seed) {
  std::vector<std::size_t> order(centers.row_count);
  std::iota(order.begin(), order.end(), 0);
  RandomStream random{seed, kChooseProbes};
  std::vector<Matrix> probes;
  for (std::size_t count = std::min(centers.row_count / 8 + 1, kMaxProbeCenterCount); count > 0; count /= 16) {
    random.shuffle(std::span(order));
    probes.push_back(convert_matrix<float>(gather_rows<double>(centers, std::span(order).first(count)).get_view()));
  }
  return probes;
}

double compute_weighted_cost(std::span<const double> weights, std::span<const float> costs) {
  return std::inner_product(weights.begin(), weights.end(), costs.begin(), 0.0);
}

Assignment remove_noise(Assignment assignment, const Reservoir& reservoir) {
  for (std::size_t row = 0; row < assignment.costs.size(); ++row) {
    assignment.costs[row] = std::max(0.0F, assignment.costs[row] - reservoir.noise_costs[row]);
  }
  return assignment;
}

RegionRefinement::RegionRefinement(const Reservoir& reservoir, NearestCenterTracker& tracker,
                                   const proto::JobSetup& job, MatrixView /*shared_centers*/)
    : reservoir_(reservoir),
      tracker_(tracker),
      seed_(job.seed()),
      final_distortion_(std::min(kMaxFinalMeanDistortion, kFinalMeanDistortionFactor * job.epsilon() * job.epsilon())) {
}

proto::RegionMoments RegionRefinement::run_round(const proto::CenterUpdate& update) {
  const bool is_first = centers_.get_row_count() == 0;
  if (is_first) {
    origins_ = decode_origins(update, reservoir_.points.get_dimension());
    centers_ = Matrix(update.center_count(), reservoir_.points.get_dimension(), 0);
  }
  apply_differences(update.differences(), centers_.get_mutable_view());
  if (is_first) sent_means_ = centers_;
  const Float64Matrix centers = add_origins(origins_, centers_);
  const Matrix rounded_centers = convert_matrix<float>(centers.get_view());
  Assignment assignment = is_first ? tracker_.reassign(rounded_centers) : tracker_.update(rounded_centers);
  correct_assignment(reservoir_.points, centers, assignment);
  ClusterMoments moments = compute_cluster_moments(reservoir_.points, reservoir_.weights,
                                                   remove_noise(std::move(assignment), reservoir_), centers_, origins_);

  proto::RegionMoments reply;
  for (std::size_t cluster = 0; cluster < moments.weights.size(); ++cluster) {
    const double weight = moments.weights[cluster];
    reply.add_weights(weight);
    reply.add_mean_costs(weight > 0 ? static_cast<float>(moments.costs[cluster] / weight) : 0);
    if (weight == 0) std::ranges::copy(sent_means_.get_row(cluster), moments.means.get_row(cluster).begin());
  }
  reply.set_mean_differences(encode_differences(
      moments.means, compute_tolerances(moments, update.is_final() ? final_distortion_ : kMeanDistortion),
      update.is_final() ? kFinalMeanBitCount : kRefinementBitCount, sent_means_.get_mutable_view()));
  if (update.is_final()) {
    for (const Matrix& probe : choose_probe_centers(centers, seed_)) {
      reply.add_probe_costs(compute_weighted_cost(
          reservoir_.weights, remove_noise(find_nearest_centers(reservoir_.points, probe), reservoir_).costs));
    }
  }
  return reply;
}

proto::CenterUpdate encode_first_update(const ClusterMoments& solution) {
  Matrix centers(solution.means.get_row_count(), solution.means.get_dimension(), 0);
  proto::CenterUpdate update;
  update.set_center_count(static_cast<std::uint32_t>(centers.get_row_count()));
  const std::vector<float> tolerances = compute_tolerances(solution, kCenterDistortion);
  if (solution.origins.get_row_count() == 0) {
    update.set_differences(encode_differences(solution.means, tolerances, kExactBitCount, centers.get_mutable_view()));
    return update;
  }
  Matrix origins = centers;
  update.set_origins(encode_differences(solution.origins, tolerances, kExactBitCount, origins.get_mutable_view()));
  update.set_differences(encode_differences(subtract_origins(add_origins(solution.origins, solution.means), origins),
                                            tolerances, kRefinementBitCount, centers.get_mutable_view()));
  return update;
}

CenterRefinement::CenterRefinement(proto::CenterUpdate first_update, std::size_t dimension, std::size_t region_count)
    : origins_(decode_origins(first_update, dimension)),
      centers_(first_update.center_count(), dimension, 0),
      update_(std::move(first_update)) {
  apply_differences(update_.differences(), centers_.get_mutable_view());
  region_means_.assign(region_count, centers_);
}

Float64Matrix CenterRefinement::compute_centers() const { return add_origins(origins_, centers_); }

ClusterMoments CenterRefinement::merge_moments(std::span<const proto::RegionMoments> replies) {
  const std::size_t center_count = centers_.get_row_count();
  for (std::size_t region = 0; region < replies.size(); ++region) {
    const proto::RegionMoments& reply = replies[region];
    check_argument(
        std::cmp_equal(reply.weights_size(), center_count) && reply.mean_costs_size() == reply.weights_size(),
        "cannot merge moments of region_index={}: cluster_count={}, expected {}", region, reply.weights_size(),
        center_count);
    apply_differences(reply.mean_differences(), region_means_[region].get_mutable_view());
  }
  ClusterMoments moments{std::vector<double>(center_count), centers_, std::vector<double>(center_count), origins_};
  run_parallel(center_count, [&](std::size_t cluster) {
    const std::span<float> mean = moments.means.get_row(cluster);
    std::vector<double> offsets(mean.size());
    for (std::size_t region = 0; region < replies.size(); ++region) {
      const double weight = replies[region].weights(static_cast<int>(cluster));
      moments.weights[cluster] += weight;
      moments.costs[cluster] += weight * replies[region].mean_costs(static_cast<int>(cluster));
      const std::span<const float> region_mean = region_means_[region].get_row(cluster);
      for (std::size_t column = 0; column < mean.size(); ++column) {
        offsets[column] += weight * (static_cast<double>(region_mean[column]) - mean[column]);
      }
    }
    if (moments.weights[cluster] == 0) return;
    for (std::size_t column = 0; column < mean.size(); ++column) {
      mean[column] = static_cast<float>(mean[column] + offsets[column] / moments.weights[cluster]);
    }
  });
  return moments;
}

std::optional<RefinementResult> CenterRefinement::finish_round(std::span<const proto::RegionMoments> replies) {
  ClusterMoments moments = merge_moments(replies);
  if (update_.is_final()) {
    RefinementResult result{centers_, std::move(moments), std::vector<double>(replies.front().probe_costs_size())};
    for (const proto::RegionMoments& reply : replies) {
      check_argument(std::cmp_equal(reply.probe_costs_size(), result.probe_costs.size()),
                     "cannot merge moments: probe_count={}, expected {}", reply.probe_costs_size(),
                     result.probe_costs.size());
      std::ranges::transform(result.probe_costs, reply.probe_costs(), result.probe_costs.begin(), std::plus());
      result.anchor_cost += reply.anchor_cost();
    }
    return result;
  }

  const double cost = sum_values(moments.costs);
  const double gain = cost - sum_values(compute_scatters(moments, centers_));
  ++round_;
  // Origins take the byte budget of the first update, and their offsets that of one round.
  const std::uint32_t max_round_count = kMaxRefinementRoundCount - (origins_.get_row_count() > 0 ? 1 : 0);
  update_.clear_origins();
  update_.set_is_final(gain <= (kMinRelativeGain + kMeanDistortion / 2) * cost || round_ + 1 == max_round_count);
  // The first step removes the solver's sampling error, which needs no overshoot.
  if (round_ > 1 && !update_.is_final()) {
    const std::span<float> targets = moments.means.get_mutable_view().get_values();
    std::ranges::transform(targets, centers_.get_view().get_values(), targets.begin(),
                           [](float mean, float center) { return center + kOverRelaxation * (mean - center); });
  }
  update_.set_differences(encode_differences(moments.means, compute_tolerances(moments, kCenterDistortion / 4),
                                             kRefinementBitCount, centers_.get_mutable_view()));
  return std::nullopt;
}

}  // namespace coreset
