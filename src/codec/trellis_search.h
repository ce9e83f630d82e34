#pragma once

#include <cstddef>
#include <cstdint>

#include "codec/row_tile.h"

namespace coreset {

// Finds each lane's nearest trellis path (trellis_code.h) with the Viterbi algorithm. Not thread-safe.
class TrellisSearch {
 public:
  explicit TrellisSearch(std::size_t dimension);

  // The inputs' magnitudes must be below 2^30.
  void find_points(const RowTile<float>& inputs, RowTile<std::int32_t>& points);

 private:
  RowTile<std::int16_t> scratch_;
};

// Returns the expected squared distance of a uniformly distributed input to its nearest path, within 0.2%.
double get_trellis_error(std::size_t dimension);

}  // namespace coreset
