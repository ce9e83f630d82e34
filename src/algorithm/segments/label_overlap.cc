#include "algorithm/segments/label_overlap.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/segments/constant_columns.h"
#include "algorithm/segments/weighted_matching.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/center_index.h"

namespace coreset {
namespace {

// A segment contains a point that is within this many of its standard deviations along the line to that point.
constexpr double kMaxDeviationCount = 3;
// A new segment's rows have an earlier label too. They count so little that they leave a smaller neighbor its ID.
constexpr double kNewSegmentWeight = 0.05;
// An unchanged center's own overlap counts twice, plus this many mean rows, so that sampling noise cannot take its ID.
constexpr double kUnchangedRowCount = 4;

// Gives each ID whose entry of `order` is not a center one of the remaining centers.
void complete_permutation(std::vector<std::size_t>& order) {
  const std::size_t k = order.size();
  std::vector<bool> is_taken(k);
  for (const std::size_t center : order) {
    if (center < k) is_taken[center] = true;
  }
  // A warm search gives a relocated center the index of the one that it replaces.
  for (std::size_t id = 0; id < k; ++id) {
    if (order[id] < k || is_taken[id]) continue;
    order[id] = id;
    is_taken[id] = true;
  }
  std::size_t next_center = 0;
  for (std::size_t& center : order) {
    if (center < k) continue;
    while (is_taken[next_center]) ++next_center;
    center = next_center++;
  }
}

}  // namespace

LabelOverlap::LabelOverlap(WeightedView rows, Float64MatrixView previous, Float64MatrixView centers,
                           const RowLabels& labels, const ColumnFactors& factors, ColumnFactors all_factors)
    : factors_(normalize_factors(factors)),
      omitted_factors_(std::move(all_factors)),
      scaled_previous_(scale_columns(previous, factors_)),
      scaled_centers_(scale_columns(centers, factors_)),
      equal_ids_(find_equal_rows(scaled_centers_, scaled_previous_)),
      before_(rows, previous,
              std::ranges::min(factors_) == 1 ? find_previous_labels(rows.points, labels, previous, equal_ids_)
                                              : find_labels(rows.points, previous, factors_),
              factors_),
      after_(rows, centers, labels, factors_),
      median_cost_(after_.find_median_cost()),
      neighbor_costs_(find_neighbor_costs(scaled_previous_)),
      negligible_cost_(kNegligibleCostShare * std::ranges::min(neighbor_costs_)) {
  const double max_factor = std::ranges::max(factors);
  for (auto [omitted_factor, factor] : std::views::zip(omitted_factors_, factors))
    omitted_factor = factor > 0 ? 0 : omitted_factor / (max_factor > 0 ? max_factor : 1);
}

std::array<std::size_t, 2> LabelOverlap::find_mismatch_columns() const {
  const WeightedPoints previous{convert_matrix<float>(before_.centers), std::vector(before_.centers.row_count, 1.0)};
  const Labeling reverse(previous, after_.centers, find_labels(previous.points, after_.centers, factors_), factors_);
  return {before_.find_costliest_column(factors_), reverse.find_costliest_column(factors_)};
}

bool LabelOverlap::is_described(double earlier_cost, double cost) const {
  return earlier_cost <= kMaxCostRatio * cost + negligible_cost_;
}

// Unlike a ratio of costs, this does not depend on the spread in the other directions, which grows with the dimension.
bool LabelOverlap::contains_center(std::size_t center, std::span<const std::size_t> members, std::size_t id,
                                   const ColumnFactors& factors) const {
  const std::span<const double> mean = after_.centers.get_row(center);
  std::vector<double> direction(mean.size());
  for (std::size_t column = 0; column < mean.size(); ++column)
    direction[column] = factors[column] * (before_.centers.get_row(id)[column] - mean[column]);
  const double distance = compute_norm(direction);
  if (distance * distance <= (std::isinf(negligible_cost_) ? 0 : negligible_cost_)) return true;
  double weight = 0;
  double scatter = 0;
  Matrix buffer = after_.rows.points.make_buffer();
  for (const std::size_t row : members) {
    const std::span<const float> values = after_.rows.points.read_row(row, buffer);
    double projection = 0;
    for (std::size_t column = 0; column < mean.size(); ++column)
      projection += direction[column] * factors[column] * (values[column] - mean[column]);
    weight += after_.rows.weights[row];
    scatter += after_.rows.weights[row] * (projection / distance) * (projection / distance);
  }
  return weight * distance * distance <= kMaxDeviationCount * kMaxDeviationCount * scatter;
}

// The median bounds each weight, since a new segment adds any number of rows to its nearest earlier label.
std::vector<double> LabelOverlap::compute_min_stationary_weights() const {
  std::vector<double> weights(before_.centers.row_count);
  for (const auto [id, weight] : std::views::zip(before_.labels, before_.rows.weights)) weights[id] += weight;
  std::vector sorted(std::from_range, weights | std::views::filter([](double weight) { return weight > 0; }));
  std::ranges::sort(sorted);
  for (double& weight : weights)
    weight = sorted.empty() ? 0 : kMinStationaryShare * std::min(weight, sorted[(sorted.size() - 1) / 2]);
  return weights;
}

LabelOverlap::Segment LabelOverlap::describe_segment(std::size_t center, std::span<const std::size_t> members,
                                                     std::span<const double> min_stationary_weights,
                                                     double mean_weight) const {
  std::map<std::uint32_t, double> overlaps;
  for (const std::size_t row : members) overlaps[before_.labels[row]] += before_.rows.weights[row];
  const std::uint32_t equal_id = equal_ids_[center];
  if (equal_id != kNoCenter) overlaps.try_emplace(equal_id);
  if (overlaps.empty()) return {};
  const double total_weight = std::ranges::fold_left(overlaps | std::views::values, 0.0, std::plus());
  Segment segment;
  for (const auto [id, weight] : overlaps) {
    const bool is_large = id == equal_id || 2 * weight > total_weight || weight >= min_stationary_weights[id];
    segment.overlaps.push_back({id, id == equal_id ? 2 * weight + kUnchangedRowCount * mean_weight : weight,
                                is_large && contains_center(center, members, id, factors_) &&
                                    contains_center(center, members, id, omitted_factors_)});
  }
  const std::uint32_t id = segment.main_id = std::ranges::max(segment.overlaps, {}, &Overlap::weight).id;
  const bool is_distant =
      4 * compute_float64_cost(scaled_centers_.get_row(center), scaled_previous_.get_row(id)) > neighbor_costs_[id];
  segment.is_new =
      !is_described(before_.find_median_cost(members), std::max(median_cost_, after_.find_median_cost(members))) ||
      (is_distant && !contains_center(center, members, id, factors_));
  return segment;
}

SegmentMatching LabelOverlap::match_labels() const {
  const std::size_t k = after_.centers.row_count;
  const std::size_t id_count = std::min(k, before_.centers.row_count);
  const std::span<const double> weights = before_.rows.weights;
  const double mean_weight = std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
  const std::vector<double> min_stationary_weights = compute_min_stationary_weights();
  const ClusterRows clusters = group_rows_by_label(after_.labels, k);
  std::vector<Segment> segments(k);
  run_parallel(k, [&](std::size_t center) {
    segments[center] = describe_segment(center, clusters.get_items(center), min_stationary_weights, mean_weight);
  });
  std::vector<double> stationary_weights(before_.centers.row_count);  // Of each ID's largest stationary overlap.
  for (const Segment& segment : segments) {
    for (const auto [id, weight, is_stationary] : segment.overlaps) {
      if (is_stationary && !segment.is_new) stationary_weights[id] = std::max(stationary_weights[id], weight);
    }
  }

  std::vector<std::vector<WeightedEdge>> edges(k);
  std::vector<double> max_claims(id_count);
  std::vector<std::size_t> successors(id_count, kNoCenter);  // The center with which each ID counts as kept.
  for (std::uint32_t center = 0; center < k; ++center) {
    const Segment& segment = segments[center];
    for (const auto [id, weight, is_stationary] : segment.overlaps) {
      if (id >= id_count) continue;
      // Rows that remain at the earlier center keep its ID against any number elsewhere, unless they are few.
      const bool has_stationary_rival = !is_stationary && stationary_weights[id] > 0;
      const bool is_outranked = has_stationary_rival && stationary_weights[id] >= min_stationary_weights[id];
      const double overlap = is_outranked ? std::min(weight, stationary_weights[id] / 2) : weight;
      edges[id].push_back({center, segment.is_new ? kNewSegmentWeight * overlap : overlap});
      // A new segment with over twice the rows may instead be the earlier one, which has moved and left some behind.
      const double claim = segment.is_new ? overlap / 2 : overlap;
      if (claim <= max_claims[id]) continue;
      max_claims[id] = claim;
      successors[id] = !segment.is_new && segment.main_id == id && !has_stationary_rival ? center : kNoCenter;
    }
  }
  SegmentMatching matching{.order = find_max_weight_matching(edges, k)};
  for (std::uint32_t id = 0; id < id_count; ++id) {
    if (matching.order[id] != successors[id]) matching.relocated_ids.push_back(id);
  }
  complete_permutation(matching.order);
  return matching;
}

}  // namespace coreset
