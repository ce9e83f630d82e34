#include "algorithm/coreset/calibration.h"

#include <algorithm>
#include <cmath>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "codec/ordered_sum.h"

namespace coreset {
namespace {

// A scatter that needs a larger scale consists of rounding errors.
constexpr double kMaxScale = 2;

}  // namespace

void Calibration::transform_row(std::uint32_t cluster, std::span<double> row) const {
  const std::span<const double> offset = offsets.get_row(cluster);
  const double scale = scales[cluster];
  for (std::size_t column = 0; column < row.size(); ++column) row[column] = scale * row[column] + offset[column];
}

double compute_rounding_cost(std::span<const double> unrounded_row, std::span<const double> center, double scale) {
  return sum_terms(center.size(), [&](std::size_t column) {
    const double origin = center[column];
    const double actual = static_cast<float>(origin + scale * (unrounded_row[column] - origin)) - origin;
    const double expected = scale * (static_cast<float>(unrounded_row[column]) - origin);
    return (actual - expected) * (actual + expected);
  });
}

SampleMoments::SampleMoments(std::shared_ptr<const Float64Matrix> centers)
    : centers_(std::move(centers)),
      weights_(centers_->get_row_count()),
      sums_(weights_.size(), centers_->get_dimension(), 0),
      costs_(weights_.size()) {}

SampleMoments::SampleMoments(std::shared_ptr<const Float64Matrix> centers, const proto::StoredMoments& stored)
    : centers_(std::move(centers)),
      weights_(std::from_range, stored.weights()),
      sums_(parse_as_float64(stored.mean_offsets(), /*is_float64=*/false, centers_->get_dimension(), "mean offsets")),
      costs_(std::from_range, stored.costs()),
      rounding_cost_(stored.rounding_cost()) {
  for (const std::size_t count : {weights_.size(), sums_.get_row_count(), costs_.size()}) {
    check_argument(count == centers_->get_row_count(), "cannot read stored moments: cluster_count={}, expected {}",
                   count, centers_->get_row_count());
  }
  for (std::size_t cluster = 0; cluster < weights_.size(); ++cluster) {
    for (double& sum : sums_.get_row(cluster)) sum *= weights_[cluster];
  }
}

double SampleMoments::compute_mean_distance(std::size_t cluster, std::span<const double> point) const {
  const std::span<const double> center = centers_->get_row(cluster);
  const std::span<const double> sum = sums_.get_row(cluster);
  return sum_terms(point.size(), [&](std::size_t column) {
    const double difference = (center[column] - point[column]) + sum[column] / weights_[cluster];
    return difference * difference;
  });
}

double SampleMoments::compute_variance(std::size_t cluster) const {
  const double weight = weights_[cluster];
  double variance = costs_[cluster] / weight;
  for (const double sum : sums_.get_row(cluster)) variance -= (sum / weight) * (sum / weight);
  return std::max(0.0, variance);
}

proto::StoredMoments SampleMoments::encode_moments() const {
  Matrix mean_offsets(weights_.size(), sums_.get_dimension());
  for (std::size_t cluster = 0; cluster < weights_.size(); ++cluster) {
    const double factor = weights_[cluster] > 0 ? 1 / weights_[cluster] : 0;
    std::ranges::transform(sums_.get_row(cluster), mean_offsets.get_row(cluster).begin(),
                           [&](double sum) { return static_cast<float>(factor * sum); });
  }
  proto::StoredMoments stored;
  stored.mutable_weights()->Assign(weights_.begin(), weights_.end());
  stored.mutable_costs()->Assign(costs_.begin(), costs_.end());
  stored.set_mean_offsets(view_bytes(mean_offsets.get_view().get_values()));
  stored.set_rounding_cost(rounding_cost_);
  return stored;
}

void SampleMoments::add_moments(const SampleMoments& other) {
  const auto add_values = [](std::span<double> sums, std::span<const double> values) {
    std::ranges::transform(sums, values, sums.begin(), std::plus());
  };
  add_values(weights_, other.weights_);
  add_values(costs_, other.costs_);
  add_values(sums_.get_mutable_view().get_values(), other.sums_.get_view().get_values());
  rounding_cost_ += other.rounding_cost_;
}

void SampleMoments::replace_unused_centers(Float64MatrixView centers) {
  auto replaced = std::make_shared<Float64Matrix>(*centers_);
  for (std::size_t cluster = 0; cluster < weights_.size(); ++cluster) {
    if (weights_[cluster] == 0) std::ranges::copy(centers.get_row(cluster), replaced->get_row(cluster).begin());
  }
  centers_ = std::move(replaced);
}

void SampleMoments::reset_weight(std::size_t cluster, double weight) {
  weights_[cluster] = weight;
  if (weight > 0) return;
  costs_[cluster] = 0;
  std::ranges::fill(sums_.get_row(cluster), 0);
}

void SampleMoments::add_rows(std::span<const LabeledRows> parts) {
  constexpr std::size_t kBlockClusterCount = 16;
  struct Member {
    const float* row;
    double weight;
    float cost;
  };
  for (const LabeledRows& part : parts) rounding_cost_ += part.rounding_cost;
  const Groups<Member> clusters(
      weights_.size(), parts.size(), 1, [&](std::size_t begin, std::size_t end, const auto& emit) {
        for (const auto& [rows, assignment, rounding_cost] : parts.subspan(begin, end - begin)) {
          for (std::size_t row = 0; row < rows.weights.size(); ++row)
            emit(assignment.labels[row],
                 Member{rows.points.get_row(row).data(), rows.weights[row], assignment.costs[row]});
        }
      });
  run_parallel_blocks(weights_.size(), std::min(kBlockClusterCount, weights_.size() / 64 + 1),
                      [&](std::size_t begin, std::size_t end) {
                        for (std::size_t cluster = begin; cluster < end; ++cluster) {
                          const std::span<const double> center = centers_->get_row(cluster);
                          const std::span<double> sum = sums_.get_row(cluster);
                          for (const auto [row, weight, cost] : clusters.get_items(cluster)) {
                            weights_[cluster] += weight;
                            costs_[cluster] += weight * cost;
                            for (std::size_t column = 0; column < sum.size(); ++column)
                              sum[column] += weight * (row[column] - center[column]);
                          }
                        }
                      });
}

Calibration SampleMoments::normalize_weights(double total_weight) const {
  return {std::vector(weights_.size(), total_weight / sum_values(weights_)), std::vector(weights_.size(), 1.0),
          Float64Matrix(weights_.size(), centers_->get_dimension(), 0)};
}

// A row that is tied between two clusters can have one label in the reservoir and the other after quantization. If it
// holds much of a cluster's cost, a scale per cluster would distort both. The total scatter does not depend on that.
double SampleMoments::compute_scale(const RefinedCenters& target) const {
  double scatter = 0;
  double target_scatter = 0;
  for (std::size_t cluster = 0; cluster < weights_.size(); ++cluster) {
    const double target_weight = target.weights[cluster];
    const double mean_offset =
        compute_float64_cost(target.means.get_row(cluster), target.partition_centers.get_row(cluster));
    target_scatter += std::max(0.0, target.costs[cluster] - target_weight * mean_offset);
    if (weights_[cluster] != 0) scatter += target_weight * compute_variance(cluster);
  }
  return scatter > 0 ? std::min(std::sqrt(std::max(0.0, target_scatter - rounding_cost_) / scatter), kMaxScale) : 1;
}

Calibration SampleMoments::calibrate_clusters(const RefinedCenters& target, double total_weight) const {
  Calibration calibration = normalize_weights(total_weight);
  const double scale = compute_scale(target);
  double calibrated_weight = 0;
  for (std::size_t cluster = 0; cluster < weights_.size(); ++cluster) {
    const double weight = weights_[cluster];
    const double target_weight = target.weights[cluster];
    calibrated_weight += target_weight > 0 ? target_weight : weight * calibration.weight_factors[cluster];
    if (target_weight == 0) continue;
    const std::span<const double> center = centers_->get_row(cluster);
    const std::span<const double> sum = sums_.get_row(cluster);
    const std::span<double> offset = calibration.offsets.get_row(cluster);
    std::ranges::copy(target.means.get_row(cluster), offset.begin());
    calibration.weight_factors[cluster] = target_weight / (weight > 0 ? weight : 1);
    if (weight == 0) {
      calibration.appended_clusters.push_back(cluster);
      continue;
    }
    calibration.scales[cluster] = scale;
    for (std::size_t column = 0; column < center.size(); ++column)
      offset[column] -= scale * (center[column] + sum[column] / weight);
  }
  for (double& factor : calibration.weight_factors) factor *= total_weight / calibrated_weight;
  return calibration;
}

}  // namespace coreset
