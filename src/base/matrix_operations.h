#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/matrix.h"
#include "base/parallel.h"

namespace coreset {

// Returns the rows in `bytes`. Throws kInvalidArgument, naming `description`, unless they are whole rows.
template <typename T = float>
BasicMatrix<T> parse_matrix(std::string_view bytes, std::size_t dimension, std::string_view description) {
  BasicMatrix<T> rows(bytes.size() / (dimension * sizeof(T)), dimension);
  ByteReader reader(bytes, description);
  reader.read_values(rows.get_mutable_view().get_values());
  reader.check_end();
  return rows;
}

// Returns `source` with each value converted to T.
template <typename T, typename Source>
BasicMatrix<T> convert_matrix(BasicMatrixView<const Source> source) {
  BasicMatrix<T> rows(source.row_count, source.dimension);
  std::ranges::transform(source.get_values(), rows.get_mutable_view().data,
                         [](Source value) { return static_cast<T>(value); });
  return rows;
}

// As parse_matrix, for rows that are stored as float64 if `is_float64`, and as float32 otherwise.
inline Float64Matrix parse_as_float64(std::string_view bytes, bool is_float64, std::size_t dimension,
                                      std::string_view description) {
  if (is_float64) return parse_matrix<double>(bytes, dimension, description);
  return convert_matrix<double>(parse_matrix(bytes, dimension, description).get_view());
}

// Returns the rows of `source` at `row_indexes`.
template <typename T = float, typename Indexes>
BasicMatrix<T> gather_rows(typename BasicMatrix<T>::View source, const Indexes& row_indexes) {
  BasicMatrix<T> rows(row_indexes.size(), source.dimension);
  run_parallel_blocks(row_indexes.size(), 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      std::ranges::copy(source.get_row(row_indexes[index]), rows.get_row(index).begin());
    }
  });
  return rows;
}

// Copies `source` to `destination`, which has the same shape, in parallel.
inline void copy_rows(MatrixView source, MutableMatrixView destination) {
  run_parallel_blocks(source.row_count, 1024, [&](std::size_t begin, std::size_t end) {
    std::ranges::copy(source.slice_rows(begin, end - begin).get_values(), destination.get_row(begin).begin());
  });
}

// Multiplies every value by `scale`, a power of two that float32 need not be able to hold.
template <typename T>
void scale_values(BasicMatrixView<T> rows, double scale) {
  if (scale == 1) return;
  for (T& value : rows.get_values()) value = static_cast<T>(value * scale);
}

}  // namespace coreset
