#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"
#include "kernels/nearest/center_index.h"

// The contracts of center_index.h apply.
namespace coreset {

// Returns the exact nearest centers. `centers` may be empty if `points` is.
Assignment find_nearest_centers(RowView points, CenterSet centers);

// Assigns the same rows repeatedly, with 36 bytes per row of its own. Each result is a pure function of the calls since
// the last assign(), and a returned reference is valid until the next call. Not thread-safe.
class NearestCenterTracker {
 public:
  // `points` outlives the tracker.
  explicit NearestCenterTracker(RowView points) : points_(points) {}

  // Searches with SearchAccuracy::kApproximate. `hints` is as in SearchRequest.
  const Assignment& assign(CenterSet centers, std::span<const std::uint32_t> hints = {});

  // Like assign(), for any number of centers that resemble the previous call's, which supply the hints.
  const Assignment& reassign(CenterSet centers);

  // For the previous call's centers after they moved, or after some were appended or removed at the end. Compares each
  // row with its alternatives, and with the centers that moved far. If few centers moved at all, compares it with those
  // too; otherwise searches again for a share of the rows, which changes with each call.
  const Assignment& update(CenterSet centers);

  [[nodiscard]] const Assignment& get_assignment() const { return assignment_; }
  // Returns kNoCenter if there is only one center.
  [[nodiscard]] std::uint32_t get_second_center(std::size_t row) const { return alternatives_[row][0]; }
  [[nodiscard]] float compute_cost(std::size_t row, std::uint32_t center) const {
    Matrix buffer = points_.make_buffer();
    return index_.value().get_centers().compute_cost(points_.read_row(row, buffer), center);
  }
  [[nodiscard]] float compute_second_cost(std::size_t row) const { return compute_cost(row, get_second_center(row)); }

 private:
  enum class Movement : std::uint8_t { kNone, kNear, kFar };

  void store_result(std::size_t row, const NearCenters& near_centers);
  void search_rows(std::span<const std::uint32_t> row_indexes, std::span<const std::uint32_t> hints);
  // Has an entry for each of the previous and the new centers.
  [[nodiscard]] std::vector<Movement> classify_movements(const CenterSet& centers) const;
  void compare_alternatives(std::span<const std::uint32_t> rows, std::span<const Movement> movements);
  void compare_centers(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> center_indexes);

  RowView points_;
  std::optional<CenterIndex> index_;
  Assignment assignment_;
  Buffer<Alternatives> alternatives_;
  std::size_t update_count_ = 0;
};

}  // namespace coreset
