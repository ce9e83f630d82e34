#include "algorithm/clusters/cluster_moments.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <numeric>
#include <utility>

#include "algorithm/clusters/cluster_groups.h"
#include "base/error.h"
#include "base/parallel.h"
#include "kernels/row_batches.h"

namespace coreset {
namespace {

// Larger clusters are summed in parallel blocks of this many rows.
constexpr std::size_t kBlockRowCount = 2048;
constexpr std::size_t kBatchRowCount = 8;
// Each group of clusters takes a pass over the windows, and 16 bytes per value between them.
constexpr std::size_t kMaxGroupValueCount = std::size_t{1} << 24;

struct PartialSums {
  double weight = 0;
  double cost = 0;
  std::vector<double> differences;
};

void add_rows(RowView points, std::span<const double> weights, std::span<const float> costs,
              std::span<const std::size_t> rows, std::span<const double> origin, PartialSums& output) {
  // A local copy shares no cache line with the other blocks' sums.
  PartialSums sums = std::move(output);
  sums.differences.resize(points.dimension);
  Matrix buffer = points.make_buffer(kBatchRowCount);
  std::array<const float*, kBatchRowCount> batch_values{};
  std::array<double, kBatchRowCount> batch_weights{};
  const auto prefetch_row = [&](std::size_t index) {
    if (index >= rows.size()) return;
    points.prefetch_row(rows, index);
    __builtin_prefetch(&weights[rows[index]]);
    if (!costs.empty()) __builtin_prefetch(&costs[rows[index]]);
  };
  for (std::size_t index = 0; index < kBatchRowCount; ++index) prefetch_row(index);
  for (std::size_t first = 0; first < rows.size(); first += kBatchRowCount) {
    const std::size_t count = std::min(kBatchRowCount, rows.size() - first);
    for (std::size_t slot = 0; slot < count; ++slot) {
      prefetch_row(first + slot + kBatchRowCount);
      const std::size_t row = rows[first + slot];
      batch_values[slot] = points.read_row(row, buffer, slot).data();
      batch_weights[slot] = weights[row];
      sums.weight += weights[row];
      if (!costs.empty()) sums.cost += weights[row] * costs[row];
    }
    add_weighted_differences(std::span(batch_values).first(count), batch_weights, origin, sums.differences);
  }
  output = std::move(sums);
}

// Sums one cluster's ascending rows in installments, which do not affect the result.
class ClusterSums {
 public:
  // Adds those of `rows` below `end_row` that no earlier call has added.
  void add_rows_below(RowView points, std::span<const double> weights, std::span<const float> costs,
                      std::span<const std::size_t> rows, std::size_t end_row) {
    const std::size_t end = std::ranges::lower_bound(rows, end_row) - rows.begin();
    const std::size_t begin = std::exchange(row_count_, end);
    if (begin == end) return;
    // Differences from the first row are zero in a cluster of identical rows, so that its mean is exact.
    if (begin == 0) origin_.assign_range(points.read_row(rows.front()));
    blocks_.resize((end + kBlockRowCount - 1) / kBlockRowCount);
    const std::size_t first_block = begin / kBlockRowCount;
    run_parallel(blocks_.size() - first_block, [&](std::size_t index) {
      const std::size_t block = first_block + index;
      const std::size_t first = std::max(begin, block * kBlockRowCount);
      add_rows(points, weights, costs, rows.first(std::min(end, (block + 1) * kBlockRowCount)).subspan(first), origin_,
               blocks_[block]);
    });
  }

  RowMoments compute_moments() && {
    if (blocks_.empty()) return {};
    PartialSums& total = blocks_.front();
    for (const PartialSums& block : std::span(blocks_).subspan(1)) {
      total.weight += block.weight;
      total.cost += block.cost;
      std::ranges::transform(total.differences, block.differences, total.differences.begin(), std::plus{});
    }
    if (total.weight == 0) return {};
    for (std::size_t column = 0; column < origin_.size(); ++column)
      origin_[column] += total.differences[column] / total.weight;
    return {total.weight, std::move(origin_), total.cost};
  }

 private:
  std::size_t row_count_ = 0;
  std::vector<double> origin_;
  std::vector<PartialSums> blocks_;
};

template <typename T>
BasicClusterMoments<T> compute_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       BasicMatrixView<const T> centers) {
  check_argument(weights.size() == points.row_count && assignment.labels.size() == points.row_count,
                 "cannot compute cluster moments: weight_count={} and label_count={}, expected row_count={}",
                 weights.size(), assignment.labels.size(), points.row_count);
  BasicClusterMoments<T> moments{.weights = std::vector<double>(centers.row_count),
                                 .means = BasicMatrix<T>(centers.row_count, centers.dimension),
                                 .costs = std::vector<double>(centers.row_count)};
  const ClusterRows clusters = group_rows_by_label(assignment.labels, centers.row_count);
  const auto get_rows = [&](std::size_t cluster) { return WeightedIndexes{clusters.get_items(cluster), weights}; };
  visit_moments(points, assignment.costs, centers.row_count, get_rows,
                [&](std::size_t cluster, const RowMoments& rows) {
                  moments.weights[cluster] = rows.weight;
                  moments.costs[cluster] = rows.cost;
                  if (rows.mean.empty())
                    std::ranges::copy(centers.get_row(cluster), moments.means.get_row(cluster).begin());
                  std::ranges::copy(rows.mean, moments.means.get_row(cluster).begin());
                });
  return moments;
}

}  // namespace

void visit_moments(RowView points, std::span<const float> costs, std::size_t cluster_count,
                   const std::function<WeightedIndexes(std::size_t)>& get_rows,
                   const std::function<void(std::size_t, const RowMoments&)>& visit) {
  const std::size_t window_row_count = points.get_window_row_count();
  const std::size_t max_group_size = kMaxGroupValueCount / std::max(1UZ, points.dimension) + 1;
  for (std::size_t first = 0; first < cluster_count; first += max_group_size) {
    std::vector<ClusterSums> group(std::min(max_group_size, cluster_count - first));
    std::size_t end_row = 0;
    do {
      end_row += window_row_count;
      run_parallel(group.size(), [&](std::size_t index) {
        const WeightedIndexes rows = get_rows(first + index);
        group[index].add_rows_below(points, rows.weights, costs, rows.indexes, end_row);
        if (end_row >= points.row_count) visit(first + index, std::exchange(group[index], {}).compute_moments());
      });
    } while (end_row < points.row_count);
  }
}

std::optional<RowMoments> update_moments(RowView points, std::span<const float> costs, WeightedIndexes rows,
                                         std::span<const std::size_t> previous_rows,
                                         std::span<const double> previous_mean) {
  std::vector<std::size_t> added_rows;
  std::vector<std::size_t> removed_rows;
  std::ranges::set_difference(rows.indexes, previous_rows, std::back_inserter(added_rows));
  const std::size_t removed_count = previous_rows.size() + added_rows.size() - rows.indexes.size();
  if (added_rows.size() + removed_count >= std::min(rows.indexes.size() / 2, kBlockRowCount)) return std::nullopt;
  std::ranges::set_difference(previous_rows, rows.indexes, std::back_inserter(removed_rows));
  const auto sum_rows = [&](std::span<const std::size_t> changed_rows) {
    PartialSums sums;
    points.request_rows(changed_rows);
    add_rows(points, rows.weights, {}, changed_rows, previous_mean, sums);
    return sums;
  };
  const PartialSums added = sum_rows(added_rows);
  const PartialSums removed = sum_rows(removed_rows);
  RowMoments moments{.mean = {std::from_range, previous_mean}};
  for (const std::size_t row : rows.indexes) {
    moments.weight += rows.weights[row];
    moments.cost += rows.weights[row] * costs[row];
  }
  // The previous mean's error is multiplied by the ratio of the two weights.
  if (removed.weight >= moments.weight / 2) return std::nullopt;
  for (std::size_t column = 0; column < points.dimension; ++column)
    moments.mean[column] += (added.differences[column] - removed.differences[column]) / moments.weight;
  return moments;
}

ClusterMoments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       MatrixView centers) {
  return compute_moments(points, weights, assignment, centers);
}

Float64Moments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       Float64MatrixView centers) {
  return compute_moments(points, weights, assignment, centers);
}

std::vector<double> sum_sampling_variances(std::span<const double> weights, const Assignment& assignment,
                                           std::size_t cluster_count) {
  std::vector<double> variances(cluster_count);
  for (std::size_t row = 0; row < weights.size(); ++row)
    variances[assignment.labels[row]] += weights[row] * weights[row] * assignment.costs[row];
  return variances;
}

double sum_values(std::span<const double> values) { return std::accumulate(values.begin(), values.end(), 0.0); }

}  // namespace coreset
