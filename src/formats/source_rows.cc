#include "formats/source_rows.h"

#include <algorithm>
#include <ranges>

#include "base/matrix_operations.h"

namespace coreset {
namespace {

// Appends rows of zeros until `matrix` has `row_count` rows.
void pad_rows(Matrix& matrix, std::size_t row_count) {
  const std::size_t value_count = matrix.get_view().get_values().size();
  matrix.resize_rows(row_count);
  std::ranges::fill(matrix.get_mutable_view().get_values().subspan(value_count), 0);
}

// Adds `errors` to the last values of `rows`, and stores what float64 does not hold in `remaining_errors`.
void add_errors(std::span<const double> errors, Float64Matrix& rows, Matrix& remaining_errors) {
  const std::span<double> values = rows.get_mutable_view().get_values().last(errors.size());
  for (std::size_t index = 0; index < errors.size(); ++index) {
    const double rounded_value = values[index];
    values[index] += errors[index];
    const double remaining_error = errors[index] - (values[index] - rounded_value);
    if (remaining_error == 0) continue;
    pad_rows(remaining_errors, rows.get_row_count());
    remaining_errors.get_mutable_view().get_values().last(errors.size())[index] = static_cast<float>(remaining_error);
  }
}

}  // namespace

SourceRows read_source_rows(RowReader& reader, std::size_t min_value_count) {
  const std::size_t dimension = reader.get_dimension();
  SourceRows result{.rows = Matrix(0, dimension), .errors = Matrix(0, dimension)};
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
      if constexpr (std::is_same_v<T, double>) add_errors(errors, rows, result.errors);
    };
    std::visit(append_rows, result.rows);
    result.ids.append_range(batch.ids | std::views::as_rvalue);
    result.weights.append_range(batch.weights);
    result.file_row_indexes.append_range(batch.file_row_indexes);
  }
  if (result.errors.get_row_count() > 0) pad_rows(result.errors, result.file_row_indexes.size());
  return result;
}

}  // namespace coreset
