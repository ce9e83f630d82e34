#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/matrix.h"

// Nearest-center search in d dimensions. All values are finite and their squared distances fit float32. Every function
// runs on the compute threads, and its result depends on neither their number nor the instruction set.
namespace coreset {

struct Assignment {
  Buffer<std::uint32_t> labels;
  // costs[i] is compute_squared_distance() of row i and center labels[i].
  Buffer<float> costs;
};

// Returns the exact nearest centers, with ties to the lowest index. Throws kInvalidArgument if `points` has rows and
// `centers` has none, or if their dimensions differ.
Assignment find_nearest_centers(MatrixView points, MatrixView centers);

// Assigns the same rows repeatedly. A returned reference is valid until the next call. Not thread-safe.
class NearestCenterTracker {
 public:
  // `points` outlives the tracker.
  explicit NearestCenterTracker(MatrixView points) : points_(points) {}

  // For centers unrelated to the previous call's. The total cost is within 0.01% of the exact minimum, and a row that
  // equals a center has cost 0.
  const Assignment& assign(MatrixView centers);

  // For the previous call's centers after they moved: several times faster than assign(). The result is a pure
  // function of the calls since the last assign().
  const Assignment& update(MatrixView centers);

 private:
  MatrixView points_;
  Assignment assignment_;
};

}  // namespace coreset
