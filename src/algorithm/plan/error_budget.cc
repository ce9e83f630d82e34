#include "algorithm/plan/error_budget.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace coreset {
namespace {

// Shares of ε. The first two add, and leave 6% for a sample that is worse than its expectation.
constexpr double kSamplingShare = 0.84;
constexpr double kNoiseShare = 0.1;
constexpr double kTieShare = 0.8;
// Centers fitted to t rows each exploit sampling by f/√t. Searches measured f at η = 0 and unlimited k, and at η = 1.
constexpr double kMinSamplingFactor = 0.836;
constexpr double kMaxSamplingFactor = 1.4;
// The reservoir holds the coreset for η = 1, which has 2.8/ε² rows per center, although it is sampled by sketches.
constexpr double kReservoirRowFactor = 3.5;
// Refinement needs these rows per center for a cost within 1% of a run on all rows, at any ε.
constexpr double kMinReservoirRowsPerCenter = 1400;
constexpr std::size_t kMinSizingCenterCount = 32;

// g: calibration shrinks residuals by D/2 to remove the noise cost, which changes the cost of centers that explain η of
// the residuals by up to g·D.
double get_noise_factor(double explained_share) {
  return (explained_share + std::sqrt(explained_share * explained_share + explained_share)) / 2;
}

}  // namespace

double ErrorEstimate::get_total() const { return std::max(sampling_error + noise_error, tie_error); }

ErrorBudget::ErrorBudget(std::size_t k, std::size_t dimension, double epsilon)
    : center_count_(std::max(k, kMinSizingCenterCount)), dimension_(dimension), epsilon_(epsilon) {}

// The largest error over all center sets varies between samples by about the standard deviation of one set's error,
// 1/√(t·K). kMaxSamplingFactor was measured at the smallest K, and so includes that.
double ErrorBudget::get_sampling_factor(double explained_share) const {
  const double min_factor = kMinSamplingFactor + 1 / std::sqrt(static_cast<double>(center_count_));
  return min_factor + (kMaxSamplingFactor - min_factor) * explained_share;
}

std::size_t ErrorBudget::get_reservoir_row_count() const {
  return center_count_ *
         std::llround(std::max(kMinReservoirRowsPerCenter, kReservoirRowFactor / (epsilon_ * epsilon_)));
}

double ErrorBudget::get_effective_row_count(double explained_share) const {
  const double root = get_sampling_factor(explained_share) / get_planned_sampling_error();
  return root * root * static_cast<double>(center_count_);
}

// The largest of k projections of the noise is at most √(2·ln k) standard deviations. Rounding k up to a power of two
// avoids a library logarithm, whose last bit may differ between hosts.
double ErrorBudget::get_tie_factor() const {
  return 2 * std::numbers::ln2 * std::bit_width(center_count_ - 1) / static_cast<double>(dimension_);
}

double ErrorBudget::get_distortion(double explained_share) const {
  // Chance alone gives two residuals a squared cosine of 1/d.
  const double share = std::max(explained_share, 1 / static_cast<double>(dimension_));
  return std::min(kNoiseShare * epsilon_ / get_noise_factor(share),
                  kTieShare * kTieShare * epsilon_ * epsilon_ / get_tie_factor());
}

// Noise also moves each cluster's mean, as sampling does. The second limit keeps that to a small share of the variance
// where the data has few rows per center.
double ErrorBudget::get_row_distortion(double explained_share, double row_count) const {
  return std::min(get_distortion(explained_share) / row_count, kNoiseShare / get_effective_row_count(explained_share));
}

double ErrorBudget::get_planned_error() const { return (kSamplingShare + kNoiseShare) * epsilon_; }

double ErrorBudget::get_planned_sampling_error() const { return kSamplingShare * epsilon_; }

ErrorEstimate ErrorBudget::estimate_error(double explained_share, const DeliveredError& delivered, double cost) const {
  const double distortion = delivered.noise_cost > 0 ? delivered.noise_cost / cost : 0;
  double relative_variance = 0;
  if (delivered.variance > 0) {
    // Centers that lower a row's cost lower its share of the variance in proportion. Cost beyond the anchors' is
    // constant within an anchor, so only the reservoir's sampling affects it.
    const double anchor_variance = delivered.variance / delivered.anchor_cost / delivered.anchor_cost;
    const double cost_ratio = delivered.anchor_cost / cost;
    relative_variance =
        cost_ratio * anchor_variance +
        std::max(0.0, 1 - cost_ratio) * std::min(anchor_variance, 1 / static_cast<double>(get_reservoir_row_count()));
    // Centers can abandon the rows that add no variance and move away from the others, which then err as if they had
    // all of the cost.
    relative_variance = std::max(relative_variance, delivered.sample_cost / cost);
  }
  return {.sampling_error =
              get_sampling_factor(explained_share) * std::sqrt(static_cast<double>(center_count_) * relative_variance),
          .noise_error = get_noise_factor(explained_share) * distortion,
          .tie_error = std::sqrt(get_tie_factor() * distortion)};
}

}  // namespace coreset
