#include "algorithm/coreset/result_reader.h"

#include <algorithm>

namespace coreset {

WeightedPoints ResultReader::decode_coreset(std::size_t dimension) const {
  WeightedPoints coreset{Matrix(get_row_count(), dimension)};
  float* output = coreset.points.get_mutable_view().data;
  for (std::size_t index = 0; index < get_part_count(); ++index) {
    decode_part(index)([&](MatrixView rows) { output = std::ranges::copy(rows.get_values(), output).out; });
    coreset.weights.append_range(decode_weights(index));
  }
  return coreset;
}

}  // namespace coreset
