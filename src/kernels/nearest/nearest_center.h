#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"
#include "kernels/nearest/center_index.h"

// The contracts of center_index.h apply.
namespace coreset {

// Returns the exact nearest centers. `centers` may be empty if `points` is.
Assignment find_nearest_centers(RowView points, CenterSet centers);

// Assigns the same rows repeatedly, with 44 bytes per row of its own. Each result is a pure function of the calls since
// the last assign(), and a returned reference is valid until the next call. Not thread-safe.
class NearestCenterTracker {
 public:
  static constexpr std::size_t kDefaultCentersPerRow = 512;

  // `points` outlives the tracker. The repeated searches of update() compare a row with `centers_per_row` centers on
  // average. Fewer suffice if many updates follow.
  explicit NearestCenterTracker(RowView points, std::size_t centers_per_row = kDefaultCentersPerRow,
                                SearchAccuracy accuracy = SearchAccuracy::kApproximate)
      : points_(points), centers_per_row_(centers_per_row), accuracy_(accuracy) {}

  // Searches all rows. `hints` is as in SearchRequest.
  const Assignment& assign(CenterSet centers, std::span<const std::uint32_t> hints = {});
  // Takes the result of a search of all rows instead. Throws kInvalidArgument if it has another row count.
  const Assignment& assign(const SearchResult& result);

  // Like assign(), for any number of centers that resemble the previous call's, which supply the hints.
  const Assignment& reassign(CenterSet centers);

  // For the previous call's centers after they moved, or after some were appended or removed at the end. Compares each
  // row with its label and alternatives, and with the centers that moved far into their clusters. If at most
  // `centers_per_row` centers moved, compares it with all of those. Otherwise searches again for a share of the rows,
  // which changes with each call. Always searches again for the rows that have lost their center.
  const Assignment& update(const CenterSet& centers);

  // Renumbers the rows so that those of a cluster, and of nearby clusters, are consecutive, which saves later passes
  // most cache misses. Returns the previous index of each row. Ignores the windows of `points`. Needs an assignment.
  std::vector<std::uint32_t> sort_rows();

  [[nodiscard]] RowView get_points() const { return points_; }
  [[nodiscard]] const Assignment& get_assignment() const { return assignment_; }
  // Returns kNoCenter if there is only one center.
  [[nodiscard]] std::uint32_t get_second_center(std::size_t row) const { return alternatives_[row][0]; }
  [[nodiscard]] const Alternatives& get_alternatives(std::size_t row) const { return alternatives_[row]; }
  [[nodiscard]] float compute_cost(std::size_t row, std::uint32_t center) const {
    return index_.value().get_centers().compute_cost(points_.read_row(row), center);
  }
  [[nodiscard]] float compute_second_cost(std::size_t row) const {
    return second_costs_[row] == kUnknownCost ? compute_cost(row, get_second_center(row)) : second_costs_[row];
  }
  // Call it for ascending rows, a few before compute_second_cost().
  void prefetch_second_cost(std::size_t row) const {
    if (row < points_.row_count && second_costs_[row] == kUnknownCost)
      points_.prefetch_row(std::views::iota(0UZ, points_.row_count), row);
  }

 private:
  enum class Movement : std::uint8_t { kNone, kNear, kFar };
  class Successors;
  struct CandidateList;
  struct RemainingWork {
    std::vector<std::uint32_t> compared_centers;  // With all rows.
    std::vector<std::uint32_t> searched_rows;
  };
  static constexpr float kUnknownCost = -1;

  void reset_index(CenterIndex index);
  void store_result(std::size_t row, const NearCenters& near_centers);
  const Assignment& search_from_previous_labels(const CenterIndex& previous);
  void search_all_rows(std::span<const std::uint32_t> hints);
  void search_rows(std::span<const std::uint32_t> row_indexes, std::span<const std::uint32_t> hints);
  // The part of update() that does not read index_. Returns nothing if all rows need a search.
  std::optional<RemainingWork> follow_centers(const CenterIndex& previous, const CenterSet& centers);
  [[nodiscard]] std::vector<std::uint32_t> order_rows(std::size_t center_count) const;
  // The result has an entry for each of the previous and the new centers.
  [[nodiscard]] std::vector<Movement> classify_movements(const CenterSet& previous, const CenterSet& centers) const;
  // Skips the rows whose index is `phase` modulo `period`. Returns those, and the rows that have lost their center.
  std::vector<std::uint32_t> compare_candidates(const CenterSet& centers, std::span<const Movement> movements,
                                                const Successors& successors, std::size_t period, std::size_t phase);
  void compare_row_candidates(const CenterSet& centers, std::size_t row, std::span<const float> values,
                              const Successors& successors, CandidateList& list);
  void compare_centers(std::span<const std::uint32_t> center_indexes);

  RowView points_;
  std::shared_ptr<const RowSubset> sorted_points_;
  std::size_t centers_per_row_;
  SearchAccuracy accuracy_;
  std::optional<CenterIndex> index_;
  Assignment assignment_;
  Buffer<Alternatives> alternatives_;
  Buffer<float> second_costs_;
  // From order_rows() after the last search of all rows, so that consecutive rows read the same centers.
  std::vector<std::uint32_t> row_order_;
  std::size_t update_count_ = 0;
};

}  // namespace coreset
