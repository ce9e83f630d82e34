#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"
#include "kernels/nearest/nearest_quantization.h"

// Nearest-center search in d dimensions. All values are finite and their squared distances fit float32. Every function
// runs on the compute threads, and its result depends on neither their number nor the instruction set.
namespace coreset {

class CandidateVisitor;

struct Assignment {
  Buffer<std::uint32_t> labels;
  // costs[i] is compute_squared_distance() of row i and center labels[i].
  Buffer<float> costs;
};

// Returns the exact nearest centers, with ties to the lowest index. Throws kInvalidArgument if `points` has rows and
// `centers` has none, or if their dimensions differ.
Assignment find_nearest_centers(MatrixView points, MatrixView centers);

// Assigns the same rows repeatedly, with one byte per value and 56 bytes per row of its own. A returned reference is
// valid until the next call. Throws like find_nearest_centers(). Not thread-safe.
class NearestCenterTracker {
 public:
  static constexpr std::uint32_t kNoCenter = std::numeric_limits<std::uint32_t>::max();
  // Centers near a row, in ascending order of estimated distance, padded with kNoCenter.
  using Candidates = std::array<std::uint32_t, 8>;

  // `points` outlives the tracker.
  explicit NearestCenterTracker(MatrixView points) : rows_(points, ErrorBound::kProbable) {}

  // For centers unrelated to the previous call's. The expected total cost is within 0.01% of the exact minimum (see
  // ErrorBound::kProbable and PrefixSearch), and a row that equals a center has cost 0.
  const Assignment& assign(MatrixView centers);

  // For any number of centers that resemble the previous call's. As accurate as assign(), and faster if most rows are
  // near the center nearest to their previous one (see PivotSearch). The result depends on the previous calls.
  const Assignment& reassign(MatrixView centers);

  // For the previous call's centers after they moved. Compares each row with its candidates, with the eighth of the
  // centers that moved most since they were last compared with all rows, and with any center that moved far. The
  // result is a pure function of the calls since the last assign(). With a different center count, same as assign().
  const Assignment& update(MatrixView centers);

  [[nodiscard]] const Candidates& get_candidates(std::size_t row) const { return candidates_[row]; }
  // Returns the candidate after the row's own center, or kNoCenter if there is only one center.
  [[nodiscard]] std::uint32_t get_second_center(std::size_t row) const {
    return candidates_[row][candidates_[row][0] == assignment_.labels[row] ? 1 : 0];
  }
  [[nodiscard]] const Int8Rows& get_rows() const { return rows_; }

 private:
  const Assignment& search_all_centers(MatrixView centers, bool uses_pivots);
  void store_result(std::size_t row, const CandidateVisitor& visitor);
  std::vector<std::uint32_t> select_moved_centers(MatrixView centers);

  Int8Rows rows_;
  Assignment assignment_;
  Buffer<Candidates> candidates_;
  Matrix previous_centers_;
  // Each center as it was when last compared with all rows.
  Matrix scanned_centers_;
};

}  // namespace coreset
