#include "algorithm/solver/block_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <ranges>
#include <utility>
#include <vector>

#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/cost_profile.h"
#include "algorithm/solver/trial_search.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// In centers. The mean is lower, so that a division rarely needs another, or cuts a separated segment.
constexpr std::size_t kMaxBlockSize = 128;
constexpr std::size_t kMeanBlockSize = 80;

// The newest quarter of the coreset has too few rows to show structure inside a segment.
constexpr double kEndAge = 0.5;
constexpr std::size_t kMinRowsPerCenter = 128;
constexpr std::size_t kMaxRowsPerCenter = 384;
constexpr std::size_t kMinRowCount = 1 << 17;
// A night searches at least this share of the centers, and this many.
constexpr double kMinSearchedShare = 0.125;
constexpr double kMinSearchedCenterCount = 640;
constexpr std::size_t kAnnealingIterationCount = 20;
constexpr std::size_t kSeedingStride = 4;
// Another optimum of about the same cost would only add noise to the gain.
constexpr double kMinSeedingGain = 0.02;
// Of the mean. The rows of a small cluster that a search has missed would otherwise make up most of the gain's error.
constexpr double kMaxRowCostMultiple = 4;
// The blocks' profiles then take about as many bytes as the centers.
constexpr std::size_t kProfileColumnCount = 64;
// Lloyd's iteration finds topics that change a block's covariance by 1 over its rows per center. This is half of what
// the reservoirs need.
constexpr double kMinCovarianceChange = 4e-4;

// The gain must rise by this fraction of the cost,
constexpr double kMinGainRise = 0.002;
// and by this many standard errors.
constexpr double kMinErrorMultiple = 2.5;
// Structure that gains 3% raises the gain on kMinRowsPerCenter by only 0.45%, and on more rows at least in proportion.
// So the rise may have this standard error there.
constexpr double kMaxRiseError = 0.001;

// Adds blocks for the `members` of `centers` to `baseline`, by k-means on them.
void divide_centers(RowView centers, std::span<const std::size_t> members, RandomStream& random,
                    proto::BlockBaseline& baseline) {
  if (members.size() > kMaxBlockSize) {
    const WeightedSubset rows{{centers, members}, std::vector<double>(members.size(), 1)};
    const std::size_t group_count = (members.size() + kMeanBlockSize - 1) / kMeanBlockSize;
    const Solution solution = search_briefly(rows, group_count, {random.draw_bits()}, /*is_cosine=*/false);
    const Assignment assignment = find_nearest_centers(rows.points.get_view(), solution.clusters.means);
    std::vector<std::vector<std::size_t>> groups(group_count);
    for (const auto [member, label] : std::views::zip(members, assignment.labels)) groups[label].push_back(member);
    // Centers that are equal in float32 cannot be divided.
    if (groups[assignment.labels.front()].size() < members.size()) {
      for (const auto& group : groups) divide_centers(centers, group, random, baseline);
      return;
    }
  }
  for (const std::size_t member : members) baseline.set_block_indexes(static_cast<int>(member), baseline.blocks_size());
  if (!members.empty()) baseline.add_blocks();
}

SampleRange choose_range(std::uint64_t coreset_row_count, std::size_t row_count, double end_age) {
  const auto slice_row_count = static_cast<std::uint64_t>(end_age * static_cast<double>(coreset_row_count));
  return {0, choose_sample_fraction(slice_row_count, row_count), end_age};
}

// Annealing leaves a plateau. Only a search from scratch leaves a poor fixed point, which takes strong structure and so
// few rows.
Solution search_block(WeightedView rows, Float64MatrixView centers, RandomStream random, bool is_cosine) {
  Solution refitted{.clusters = {.means = refit_centers(rows, centers, is_cosine)}};
  const std::size_t k = refitted.clusters.means.get_row_count();
  const auto seeding_indexes = std::views::iota(0UZ, rows.weights.size()) | std::views::stride(kSeedingStride);
  const WeightedSubset seeding_rows{{rows.points, seeding_indexes},
                                    {std::from_range, rows.weights | std::views::stride(kSeedingStride)}};
  LocalSearch cold(rows, search_briefly(seeding_rows, k, random, is_cosine), random, is_cosine);
  LocalSearch warm(rows, std::move(refitted), random, is_cosine);
  LocalSearch& search = cold.get_cost() < (1 - kMinSeedingGain) * warm.get_cost() ? cold : warm;
  return search.anneal_centers(kAnnealingIterationCount).get_solution();
}

// A sample whose rows belong to the block of their nearest center. Thread-safe.
class BlockSample {
 public:
  // `centers` outlives the object.
  BlockSample(CoresetSampler& sampler, const proto::BlockBaseline& baseline, MatrixView centers, double end_age)
      : sample_(
            sampler.read_labeled_rows(choose_range(sampler.get_row_count(), baseline.row_count(), end_age), centers)),
        centers_(centers),
        block_centers_(baseline.blocks_size()),
        block_rows_(baseline.blocks_size()),
        costs_(baseline.blocks_size()) {
    std::vector<std::uint32_t> indexes_in_block;
    for (const auto [center, block] : std::views::enumerate(baseline.block_indexes())) {
      indexes_in_block.push_back(block_centers_[block].size());
      block_centers_[block].push_back(center);
    }
    // The overfit depends on the row count, so the blocks get about the baseline's.
    const double probability =
        static_cast<double>(baseline.row_count()) / static_cast<double>(sample_.roles.size() + 1);
    RandomStream random{baseline.row_count()};
    for (std::size_t row = 0; row < sample_.roles.size(); ++row) {
      if (sample_.roles[row] == RowRole::kCertain || random.draw_uniform() >= probability) continue;
      ++row_count_;
      std::uint32_t& label = sample_.assignment.labels[row];
      const std::uint32_t block = baseline.block_indexes(static_cast<int>(label));
      label = indexes_in_block[label];
      block_rows_[block].push_back(row);
      costs_[block] += sample_.rows.weights[row] * sample_.assignment.costs[row];
    }
  }

  [[nodiscard]] std::span<const double> get_costs() const { return costs_; }

  [[nodiscard]] proto::CostProfile measure_profile(std::size_t block) const {
    Assignment assignment;
    for (const std::size_t row : block_rows_[block]) {
      assignment.labels.push_back(sample_.assignment.labels[row]);
      assignment.costs.push_back(sample_.assignment.costs[row]);
    }
    return measure_cost_profile(sample_.select_rows(block_rows_[block]).rows, assignment,
                                gather_rows(centers_, block_centers_[block]), kProfileColumnCount);
  }

  // Compares the block's centers with the result of a search on its training rows.
  [[nodiscard]] proto::BlockGain measure_gain(std::size_t block, const SolverOptions& options) const {
    const CoresetSample validation = select_rows(block, RowRole::kValidation);
    const WeightedRows training = select_rows(block, RowRole::kTraining).rows;
    if (validation.roles.empty() || training.weights.empty()) return {};
    const Float64Matrix centers = convert_matrix<double>(gather_rows(centers_, block_centers_[block]).get_view());
    const Solution rival = search_block(training, centers, {options.seed, block}, options.is_cosine);
    const double mean_row_cost = sum_values(costs_) / static_cast<double>(row_count_);
    const CostComparison comparison =
        compare_centers(validation, centers, rival.clusters.means, kMaxRowCostMultiple * mean_row_cost);
    proto::BlockGain gain;
    // The rival's cost may be 0.
    gain.set_gain(std::min(comparison.gain, 1.0));
    gain.set_standard_error(std::min(comparison.standard_error, 1.0));
    return gain;
  }

 private:
  [[nodiscard]] CoresetSample select_rows(std::size_t block, RowRole role) const {
    const auto has_role = [&](std::size_t row) { return sample_.roles[row] == role; };
    return sample_.select_rows(std::vector(std::from_range, block_rows_[block] | std::views::filter(has_role)));
  }

  LabeledSample sample_;  // The labels of a block's rows index its centers.
  MatrixView centers_;
  std::size_t row_count_ = 0;  // Of all blocks.
  std::vector<std::vector<std::size_t>> block_centers_;
  std::vector<std::vector<std::size_t>> block_rows_;
  std::vector<double> costs_;
};

// Returns the share of the blocks at which the rise has the largest useful standard error. It may exceed 1.
double choose_block_share(const BlockSample& sample, const proto::BlockBaseline& baseline) {
  const double total_cost = sum_values(sample.get_costs());
  if (total_cost <= 0) return std::numeric_limits<double>::infinity();
  double variance = 0;
  for (const auto& [block, cost] : std::views::zip(baseline.blocks(), sample.get_costs())) {
    const double error = cost / total_cost * block.gain().standard_error();
    variance += 2 * error * error;
  }
  const double max_error = kMaxRiseError * static_cast<double>(baseline.row_count()) /
                           static_cast<double>(kMinRowsPerCenter * baseline.block_indexes_size());
  return std::max({variance / (max_error * max_error), kMinSearchedShare,
                   std::min(1.0, kMinSearchedCenterCount / baseline.block_indexes_size())});
}

bool have_covariances_changed(const BlockSample& sample, const proto::BlockBaseline& baseline) {
  const std::span<const double> costs = sample.get_costs();
  std::vector<proto::CostProfile> profiles(costs.size());
  run_parallel(costs.size(), [&](std::size_t block) { profiles[block] = sample.measure_profile(block); });
  const double total_cost = sum_values(costs);
  CovarianceChange change;
  for (const auto& [before, after, cost] : std::views::zip(baseline.blocks(), profiles, costs)) {
    if (cost > 0) change.add_group(before.profile(), after, cost / total_cost);
  }
  return change.is_significant(kMinCovarianceChange);
}

bool has_gain_risen(const BlockSample& sample, const proto::BlockBaseline& baseline, const SolverOptions& options) {
  const std::vector<ChosenBlock> blocks =
      choose_blocks(sample.get_costs(), baseline.block_share(), baseline.block_indexes_size(), baseline.search_index());
  std::vector<proto::BlockGain> gains(blocks.size());
  run_parallel(blocks.size(),
               [&](std::size_t index) { gains[index] = sample.measure_gain(blocks[index].index, options); });
  double rise = 0;
  double variance = 0;
  for (const auto& [block, after] : std::views::zip(blocks, gains)) {
    const proto::BlockGain& before = baseline.blocks(static_cast<int>(block.index)).gain();
    rise += block.weight * (after.gain() - before.gain());
    for (const double error : {before.standard_error(), after.standard_error()})
      variance += block.weight * block.weight * error * error;
  }
  return rise > std::max(kMinGainRise, kMinErrorMultiple * std::sqrt(variance));
}

}  // namespace

std::vector<ChosenBlock> choose_blocks(std::span<const double> costs, double share, std::size_t k,
                                       std::uint32_t search_index) {
  const double total_cost = sum_values(costs);
  std::vector<ChosenBlock> blocks;
  // Consecutive multiples of the golden ratio are evenly spread, whatever their number.
  double position = std::fmod(search_index * std::numbers::phi, 1.0);
  for (std::size_t block = 0; block < costs.size(); ++block) {
    if (costs[block] <= 0) continue;
    const double cost_share = costs[block] / total_cost;
    const double probability =
        share >= 1 ? 1 : std::min(1.0, cost_share * share * static_cast<double>(k) / kMeanBlockSize);
    position += probability;
    if (position < 1) continue;
    position -= 1;
    blocks.push_back({block, cost_share / probability});
  }
  return blocks;
}

std::optional<proto::BlockBaseline> measure_block_baseline(CoresetSampler& sampler, const SolverOptions& options,
                                                           MatrixView centers) {
  const std::size_t k = centers.row_count;
  proto::BlockBaseline baseline;
  baseline.mutable_block_indexes()->resize(static_cast<int>(k), 0);
  RandomStream random{options.seed};
  divide_centers(centers, std::vector(std::from_range, std::views::iota(0UZ, k)), random, baseline);
  baseline.set_row_count(
      std::min(std::clamp(kMinRowCount, kMinRowsPerCenter * k, kMaxRowsPerCenter * k),
               static_cast<std::size_t>(kEndAge * static_cast<double>(sampler.get_row_count())) + 1));
  // Below an age of 1, the weights are not matched to the anchors', as those of the newest rows are not.
  const BlockSample sample(sampler, baseline, centers, std::nextafter(1.0, 0.0));
  const std::span blocks(baseline.mutable_blocks()->mutable_data(), baseline.blocks_size());
  run_parallel(blocks.size(), [&](std::size_t block) {
    *blocks[block]->mutable_profile() = sample.measure_profile(block);
    *blocks[block]->mutable_gain() = sample.measure_gain(block, options);
  });
  baseline.set_block_share(choose_block_share(sample, baseline));
  if (baseline.block_share() > 1) return std::nullopt;
  return baseline;
}

SampleRange choose_block_range(std::uint64_t coreset_row_count, const proto::BlockBaseline& baseline) {
  return choose_range(coreset_row_count, baseline.row_count(), kEndAge);
}

bool have_blocks_changed(CoresetSampler& sampler, const SolverOptions& options, const proto::BlockBaseline& baseline,
                         MatrixView centers) {
  const auto is_block_index = [&](std::uint32_t index) { return std::cmp_less(index, baseline.blocks_size()); };
  check_argument(std::cmp_equal(baseline.block_indexes_size(), centers.row_count) &&
                     std::ranges::all_of(baseline.block_indexes(), is_block_index),
                 "cannot search the baseline's blocks: expected center_count={} indexes below block_count={}",
                 centers.row_count, baseline.blocks_size());
  const BlockSample sample(sampler, baseline, centers, kEndAge);
  return have_covariances_changed(sample, baseline) || has_gain_risen(sample, baseline, options);
}

}  // namespace coreset
