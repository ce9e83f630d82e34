#include "kernels/nearest/nearest_center.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>
#include <type_traits>
#include <utility>

#include "base/error.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {
namespace {

// A center has moved far if its squared movement exceeds this fraction of its rows' mean cost, or of its squared
// distance to a neighbor.
constexpr double kFarMovement = 0.25;
// A row has lost its center if that moved far, and its cost rose by this factor. A search gains at most that rise.
constexpr float kLostCostRatio = 1.03F;
// With fewer rows, hints save less time than listing the neighbors of the centers takes.
constexpr std::size_t kMinHintedRowsPerCenter = 24;
constexpr std::size_t kBlockRowCount = 512;
constexpr std::size_t kPrefetchRowCount = 3;

// A row's label and alternatives.
using Candidates = std::array<std::uint32_t, 1 + std::tuple_size_v<Alternatives>>;

// Sets get_value(index) to the previous get_value(order[index]).
template <typename GetValue>
void permute_values(std::span<const std::uint32_t> order, const GetValue& get_value) {
  Buffer<std::remove_reference_t<decltype(get_value(0))>> permuted(order.size());
  run_parallel_blocks(order.size(), 8 * kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) permuted[index] = get_value(order[index]);
  });
  run_parallel_blocks(order.size(), 8 * kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) get_value(index) = permuted[index];
  });
}

}  // namespace

// For each previous center, the other centers that have moved far into its cluster, as a linked list.
class NearestCenterTracker::Successors {
 public:
  Successors(const CenterIndex& previous, const CenterSet& centers, std::span<const std::uint32_t> far_centers)
      : first_(previous.get_centers().get_count() + 1, kNoCenter), next_(centers.get_count(), kNoCenter) {
    const Assignment predecessors = previous.find_nearest(gather_rows(centers.get_origins(), far_centers));
    for (const auto [center, predecessor] : std::views::zip(far_centers, predecessors.labels)) {
      if (center != predecessor) next_[center] = std::exchange(first_[predecessor], center);
    }
  }

  // These return kNoCenter at the end of a list. `predecessor` may be any number.
  [[nodiscard]] std::uint32_t get_first(std::size_t predecessor) const {
    return first_[std::min(predecessor, first_.size() - 1)];
  }
  [[nodiscard]] std::uint32_t get_next(std::uint32_t successor) const { return next_[successor]; }

 private:
  std::vector<std::uint32_t> first_;
  std::vector<std::uint32_t> next_;
};

// Room for the distinct centers that a row is compared with, and one more.
struct NearestCenterTracker::CandidateList {
  explicit CandidateList(std::size_t center_count) : centers(center_count + 1), costs(center_count) {}

  Buffer<std::uint32_t> centers;
  Buffer<float> costs;
};

Assignment find_nearest_centers(RowView points, CenterSet centers) {
  if (points.row_count == 0) return {};
  return CenterIndex(std::move(centers), SearchAccuracy::kExact, {.row_count = points.row_count}).find_nearest(points);
}

const Assignment& NearestCenterTracker::assign(CenterSet centers, std::span<const std::uint32_t> hints) {
  if (points_.row_count == 0) return assignment_;
  reset_index(CenterIndex(std::move(centers), accuracy_, {.row_count = points_.row_count}));
  search_all_rows(hints);
  return assignment_;
}

const Assignment& NearestCenterTracker::assign(const SearchResult& result) {
  check_argument(result.rows.size() == points_.row_count, "cannot assign rows: result_count={}, expected row_count={}",
                 result.rows.size(), points_.row_count);
  reset_index(result.index);
  run_parallel_blocks(points_.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) store_result(row, result.rows[row]);
  });
  return assignment_;
}

void NearestCenterTracker::reset_index(CenterIndex index) {
  index_ = std::move(index);
  update_count_ = 0;
  row_order_.clear();
  assignment_.labels.resize(points_.row_count);
  assignment_.costs.resize(points_.row_count);
  alternatives_.resize(points_.row_count);
  second_costs_.resize(points_.row_count);
}

const Assignment& NearestCenterTracker::reassign(CenterSet centers) {
  if (!index_) return assign(std::move(centers));
  const CenterIndex previous = *index_;
  index_ = CenterIndex(std::move(centers), accuracy_, {&previous, points_.row_count});
  return search_from_previous_labels(previous);
}

const Assignment& NearestCenterTracker::update(const CenterSet& centers) {
  if (!index_ || centers.get_dimension() != points_.dimension) return assign(centers);
  const CenterIndex previous = *index_;
  std::optional<RemainingWork> work;
  // Building the index is largely serial, and the candidates need none.
  run_parallel(2, [&](std::size_t task) {
    if (task == 0) {
      work = follow_centers(previous, centers);
    } else {
      index_ = CenterIndex(centers, accuracy_, {&previous, points_.row_count});
    }
  });
  if (!work) return search_from_previous_labels(previous);
  if (!work->compared_centers.empty()) compare_centers(work->compared_centers);
  if (!work->searched_rows.empty()) search_rows(work->searched_rows, assignment_.labels);
  return assignment_;
}

std::optional<NearestCenterTracker::RemainingWork> NearestCenterTracker::follow_centers(const CenterIndex& previous,
                                                                                        const CenterSet& centers) {
  const std::size_t k = centers.get_count();
  const std::vector<Movement> movements = classify_movements(previous.get_centers(), centers);
  const auto list_centers = [&](Movement min_movement) {
    return std::views::iota(0U, static_cast<std::uint32_t>(k)) |
           std::views::filter([&](std::uint32_t center) { return movements[center] >= min_movement; }) |
           std::ranges::to<std::vector>();
  };
  std::vector<std::uint32_t> moved_centers = list_centers(Movement::kNear);
  const std::vector<std::uint32_t> far_centers = list_centers(Movement::kFar);
  const bool have_few_moved = moved_centers.size() <= centers_per_row_;
  if (2 * (have_few_moved ? moved_centers : far_centers).size() >= k) return std::nullopt;

  const Successors successors(previous, centers, far_centers);
  if (row_order_.empty()) row_order_ = order_rows(previous.get_centers().get_count());
  const std::size_t period = k / centers_per_row_ + 1;
  const std::size_t phase = have_few_moved ? period : update_count_++ % period;
  if (!have_few_moved) moved_centers.clear();
  return RemainingWork{std::move(moved_centers), compare_candidates(centers, movements, successors, period, phase)};
}

// Visits the clusters depth first. The edges are the alternatives of one row of each.
std::vector<std::uint32_t> NearestCenterTracker::order_rows(std::size_t center_count) const {
  std::vector<const Alternatives*> edges(center_count);
  for (std::size_t row = 0; row < points_.row_count; ++row) edges[assignment_.labels[row]] = &alternatives_[row];
  std::vector<std::uint32_t> ranks(center_count, kNoCenter);
  std::vector<std::uint32_t> stack(center_count);
  std::ranges::iota(stack, 0U);
  for (std::uint32_t rank = 0; !stack.empty();) {
    const std::uint32_t center = stack.back();
    stack.pop_back();
    if (center == kNoCenter || ranks[center] != kNoCenter) continue;
    ranks[center] = rank++;
    if (edges[center] != nullptr) stack.append_range(*edges[center] | std::views::reverse);
  }
  std::vector<std::uint32_t> rows(points_.row_count);
  std::ranges::iota(rows, 0U);
  std::vector<std::uint32_t> row_ranks(points_.row_count);
  std::ranges::transform(assignment_.labels, row_ranks.begin(), [&](std::uint32_t label) { return ranks[label]; });
  return sort_by_label(rows, row_ranks, center_count);
}

std::vector<std::uint32_t> NearestCenterTracker::sort_rows() {
  std::vector<std::uint32_t> order = order_rows(index_.value().get_centers().get_count());
  permute_values(order, [&](std::size_t row) -> std::uint32_t& { return assignment_.labels[row]; });
  permute_values(order, [&](std::size_t row) -> float& { return assignment_.costs[row]; });
  permute_values(order, [&](std::size_t row) -> float& { return second_costs_[row]; });
  // One rank at a time needs a seventh of the memory.
  for (std::size_t rank = 0; rank < std::tuple_size_v<Alternatives>; ++rank)
    permute_values(order, [&](std::size_t row) -> std::uint32_t& { return alternatives_[row][rank]; });
  sorted_points_ = std::make_shared<const RowSubset>(points_, order);
  points_ = sorted_points_->get_view();
  row_order_.resize(order.size());
  std::ranges::iota(row_order_, 0U);
  return order;
}

const Assignment& NearestCenterTracker::search_from_previous_labels(const CenterIndex& previous) {
  const Assignment nearest = index_.value().find_nearest(previous.get_centers().get_origins());
  for (std::uint32_t& label : assignment_.labels) label = nearest.labels[label];
  search_all_rows(assignment_.labels);
  return assignment_;
}

void NearestCenterTracker::search_all_rows(std::span<const std::uint32_t> hints) {
  row_order_.clear();
  search_rows({}, hints);
}

void NearestCenterTracker::store_result(std::size_t row, const NearCenters& near_centers) {
  assignment_.labels[row] = near_centers.label;
  assignment_.costs[row] = near_centers.cost;
  alternatives_[row] = near_centers.alternatives;
  second_costs_[row] = kUnknownCost;
}

void NearestCenterTracker::search_rows(std::span<const std::uint32_t> row_indexes,
                                       std::span<const std::uint32_t> hints) {
  const std::size_t row_count = row_indexes.empty() ? points_.row_count : row_indexes.size();
  if (row_count < kMinHintedRowsPerCenter * index_.value().get_centers().get_count()) hints = {};
  index_.value().search_rows({points_, row_indexes, hints}, std::bind_front(&NearestCenterTracker::store_result, this));
}

std::vector<NearestCenterTracker::Movement> NearestCenterTracker::classify_movements(const CenterSet& previous,
                                                                                     const CenterSet& centers) const {
  struct ClusterSample {
    double cost_sum = 0;
    std::uint32_t row_count = 0;
    std::uint32_t neighbor = kNoCenter;
  };
  // About 32 rows per center are enough to estimate the mean costs.
  const std::size_t row_stride = std::max<std::size_t>(1, points_.row_count / (32 * previous.get_count()));
  const std::size_t block_row_count = row_stride * std::max<std::size_t>(4096, 4 * previous.get_count());
  std::vector<std::vector<ClusterSample>> blocks((points_.row_count + block_row_count - 1) / block_row_count);
  run_parallel_blocks(points_.row_count, block_row_count, [&](std::size_t begin, std::size_t end) {
    std::vector<ClusterSample>& samples = blocks[begin / block_row_count];
    samples.resize(previous.get_count());
    for (std::size_t row = begin; row < end; row += row_stride) {
      ClusterSample& sample = samples[assignment_.labels[row]];
      sample = {sample.cost_sum + assignment_.costs[row], sample.row_count + 1, get_second_center(row)};
    }
  });
  std::vector<Movement> movements(std::max(centers.get_count(), previous.get_count()), Movement::kFar);
  run_parallel_blocks(std::min(centers.get_count(), previous.get_count()), 64, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      ClusterSample total;
      for (const std::vector<ClusterSample>& samples : blocks) {
        if (const ClusterSample& sample = samples[center]; sample.row_count > 0)
          total = {total.cost_sum + sample.cost_sum, total.row_count + sample.row_count, sample.neighbor};
      }
      const double movement = centers.compute_movement(previous, center);
      if (movement == 0) movements[center] = Movement::kNone;
      if (movement == 0 || total.neighbor == kNoCenter) continue;
      const double spacing = previous.compute_cost(previous.get_origins().get_row(total.neighbor), center);
      if (movement < kFarMovement * std::min(spacing, total.cost_sum / total.row_count))
        movements[center] = Movement::kNear;
    }
  });
  return movements;
}

std::vector<std::uint32_t> NearestCenterTracker::compare_candidates(const CenterSet& centers,
                                                                    std::span<const Movement> movements,
                                                                    const Successors& successors, std::size_t period,
                                                                    std::size_t phase) {
  const std::size_t k = centers.get_count();
  // The last entry stands for kNoCenter.
  std::vector<std::uint8_t> affected_centers(movements.size() + 1);
  for (std::uint32_t center = 0; center < movements.size(); ++center)
    affected_centers[center] =
        movements[center] != Movement::kNone || successors.get_first(center) != kNoCenter ? 1 : 0;
  const auto is_affected = [&](std::size_t center) {
    return affected_centers[std::min(center, movements.size())] != 0;
  };
  const std::size_t window_row_count = points_.get_window_row_count();
  std::vector<std::vector<std::uint32_t>> searched_rows((row_order_.size() + kBlockRowCount - 1) / kBlockRowCount);
  std::vector<std::vector<std::uint32_t>> lost_rows(searched_rows.size());
  const auto compare_block = [&](std::size_t first_row, std::size_t begin, std::size_t end) {
    std::vector<std::uint32_t>& searched = searched_rows[begin / kBlockRowCount];
    std::vector<std::uint32_t>& lost = lost_rows[begin / kBlockRowCount];
    const std::span<const std::uint32_t> block = std::span(row_order_).subspan(begin, end - begin);
    std::vector<std::uint32_t> affected_rows;
    affected_rows.reserve(block.size());
    for (const std::uint32_t row : block) {
      if (first_row == 0 && row % period == phase) {
        searched.push_back(row);
        // The search needs a valid hint.
        assignment_.labels[row] = std::min<std::size_t>(assignment_.labels[row], k - 1);
      } else if (row >= first_row && row < first_row + window_row_count && row % period != phase &&
                 (is_affected(assignment_.labels[row]) || std::ranges::any_of(alternatives_[row], is_affected))) {
        affected_rows.push_back(row);
      }
    }
    Matrix buffer = points_.make_buffer();
    CandidateList list(k);
    for (std::size_t index = 0; index < affected_rows.size(); ++index) {
      const std::uint32_t later_row = affected_rows[std::min(index + kPrefetchRowCount, affected_rows.size() - 1)];
      points_.prefetch_row(affected_rows, index + kPrefetchRowCount);
      __builtin_prefetch(&alternatives_[later_row]);
      __builtin_prefetch(&assignment_.costs[later_row]);
      __builtin_prefetch(&second_costs_[later_row]);
      const std::uint32_t row = affected_rows[index];
      const bool has_center_moved_far = movements[assignment_.labels[row]] == Movement::kFar;
      const float previous_cost = assignment_.costs[row];
      compare_row_candidates(centers, row, points_.read_row(row, buffer), successors, list);
      if ((has_center_moved_far && assignment_.costs[row] > kLostCostRatio * previous_cost) ||
          get_second_center(row) == kNoCenter)
        lost.push_back(row);
    }
    if (lost.empty() || first_row + window_row_count < points_.row_count) return;
    // The search chooses its method on a sample of the list, whose order must not depend on the windows.
    std::ranges::sort(lost);
    std::ranges::copy_if(block, std::back_inserter(searched),
                         [&](std::uint32_t row) { return std::ranges::binary_search(lost, row); });
  };
  for (std::size_t first_row = 0; first_row < points_.row_count; first_row += window_row_count)
    run_parallel_blocks(row_order_.size(), kBlockRowCount, std::bind_front(compare_block, first_row));
  return searched_rows | std::views::join | std::ranges::to<std::vector>();
}

void NearestCenterTracker::compare_row_candidates(const CenterSet& centers, std::size_t row,
                                                  std::span<const float> values, const Successors& successors,
                                                  CandidateList& list) {
  Candidates candidates{assignment_.labels[row]};
  std::ranges::copy(alternatives_[row], candidates.begin() + 1);
  std::size_t count = 0;
  for (const std::uint32_t center : candidates) {
    list.centers[count] = center;
    count += center < centers.get_count() ? 1 : 0;
  }
  for (const std::uint32_t candidate : candidates) {
    for (std::uint32_t center = successors.get_first(candidate); center != kNoCenter;
         center = successors.get_next(center)) {
      list.centers[count] = center;
      count += std::ranges::count(candidates, center) == 0 ? 1 : 0;
    }
  }
  if (count == 0) list.centers[count++] = 0;
  centers.compute_costs(values, std::span(list.centers).first(count), list.costs);
  NearestSoFar nearest(list.centers.front(), list.costs.front());
  for (std::size_t index = 1; index < count; ++index) nearest.add_center(list.centers[index], list.costs[index]);
  store_result(row, nearest.get_result());
  second_costs_[row] = nearest.get_second_cost();
}

// Only the nearest of these centers can become a row's label or its second center.
void NearestCenterTracker::compare_centers(std::span<const std::uint32_t> center_indexes) {
  const CenterIndex subset(index_.value().get_centers().gather_centers(center_indexes), accuracy_,
                           {&index_.value(), points_.row_count});
  subset.search_rows({.rows = points_, .needs_alternatives = false}, [&](std::size_t row, const NearCenters& nearest) {
    std::uint32_t center = center_indexes[nearest.label];
    Alternatives& alternatives = alternatives_[row];
    if (center == assignment_.labels[row] || std::ranges::contains(alternatives, center)) return;
    float cost = nearest.cost;
    if (cost < assignment_.costs[row]) {
      std::swap(center, assignment_.labels[row]);
      std::swap(cost, assignment_.costs[row]);
    } else if (alternatives[0] != kNoCenter && cost >= compute_second_cost(row)) {
      alternatives.back() = center;
      return;
    }
    std::shift_right(alternatives.begin(), alternatives.end(), 1);
    alternatives[0] = center;
    second_costs_[row] = cost;
  });
}

}  // namespace coreset
