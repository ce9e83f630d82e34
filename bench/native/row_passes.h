// Passes over rows for the accuracy checks. bench/harness/native.py mirrors these declarations.
//
// An 8-bit matrix product gives lower bounds on the distances. Every distance that they do not rule out is computed
// from differences in float64, so the results are exact up to float64 rounding, on any finite input. The functions are
// single-threaded, keep no state, and may run concurrently on distinct outputs.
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

// Adds the rows of `blocks` to `moments`.
void add_moments(Rows rows, const Block* blocks, std::int64_t block_count, Centers centers, Moments moments);

// In the next two functions, `origin` affects only the speed, and should be central among rows and centers.

// Writes each row's nearest center and its squared distance.
void find_nearest(Rows rows, Centers centers, const double* origin, std::int64_t* labels, double* costs);

// Writes every pair of a center and a row whose squared distance is below costs[row_index], and returns their count.
// `improvements` must have room for rows.count * centers.count entries.
std::int64_t find_improvements(Rows rows, Centers centers, const double* origin, const double* costs,
                               Improvement* improvements);
}

}  // namespace harness
