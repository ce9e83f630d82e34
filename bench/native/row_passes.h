// Passes over rows for the accuracy checks. bench/harness/native.py mirrors these declarations.
//
// A float32 matrix product selects centers, and every returned value is computed from differences in float64.
// The functions are single-threaded, keep no state, and may run concurrently on distinct outputs.
#pragma once

#include <cstdint>

namespace harness {

// Row-major views. The caller owns the values.
struct Rows {
  const float* values;
  std::int64_t count;
  std::int64_t dimension;
};

struct Centers {
  const double* values;
  std::int64_t count;
};

// Rows near one anchor, in ascending order of `distances`, their distances from it.
struct Block {
  const double* anchor;
  const std::int64_t* row_indexes;
  const double* distances;
  const double* weights;
  std::int64_t row_count;
};

// Per center c, over the rows x nearest to it: the sums of w, of w (x - c), and of w |x - c|^2.
struct Moments {
  double* weights;
  double* residual_sums;
  double* costs;
};

struct Improvement {
  std::int32_t center_index;
  std::int32_t row_index;
  double cost;
};

extern "C" {

// Adds the rows of `blocks` to `moments`. A row may go to a center that is not its nearest if the squared distances
// differ by about 1e-6 of the larger of that squared distance and the one from its anchor.
void add_moments(Rows rows, const Block* blocks, std::int64_t block_count, Centers centers, Moments moments);

// Writes every pair of a center and a row whose squared distance is below costs[row_index], and returns their count.
// `improvements` must have room for rows.count * centers.count entries.
std::int64_t find_improvements(Rows rows, const double* costs, Centers centers, Improvement* improvements);
}

}  // namespace harness
