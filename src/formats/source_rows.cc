#include "formats/source_rows.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/matrix_operations.h"

namespace coreset {

SourceRows read_source_rows(RowReader& reader, std::size_t min_value_count) {
  const std::size_t dimension = reader.get_dimension();
  SourceRows result{.rows = Matrix(0, dimension)};
  for (RowBatch batch; result.file_row_indexes.size() * dimension < min_value_count && reader.read_batch(batch);) {
    const std::span<const double> errors = reader.get_batch_rounding_errors();
    if (const Matrix* rows = std::get_if<Matrix>(&result.rows); rows != nullptr && !errors.empty()) {
      result.rows = convert_matrix<double>(rows->get_view());
    }
    const auto append_rows = [&]<typename T>(BasicMatrix<T>& rows) {
      const std::size_t first_row = rows.get_row_count();
      rows.resize_rows(first_row + batch.rows.get_row_count());
      T* const output = rows.get_row(first_row).data();
      std::ranges::copy(batch.rows.get_view().get_values(), output);
      if constexpr (std::is_same_v<T, double>)
        std::transform(errors.begin(), errors.end(), output, output, std::plus());
    };
    std::visit(append_rows, result.rows);
    result.ids.append_range(batch.ids | std::views::as_rvalue);
    result.weights.append_range(batch.weights);
    result.file_row_indexes.append_range(batch.file_row_indexes);
  }
  return result;
}

}  // namespace coreset
