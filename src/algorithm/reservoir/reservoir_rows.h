#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "base/row_view.h"

namespace coreset {

// The values of a reservoir's rows: a float32 matrix, or encoded rows. Copies share the values, and a RowView of them
// is valid while any copy exists. Immutable.
class ReservoirRows : public RowView {
 public:
  ReservoirRows() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  ReservoirRows(Matrix rows) : ReservoirRows(std::make_shared<const Matrix>(std::move(rows))) {}
  // Does not own `rows`.
  explicit ReservoirRows(MatrixView rows) : RowView(rows) {}
  ReservoirRows(const std::shared_ptr<const RowDecoder>& decoder, std::size_t decoded_row_count,
                std::size_t decoded_dimension)
      : RowView(*decoder, decoded_row_count, decoded_dimension), owner_(decoder) {}

  [[nodiscard]] std::size_t get_row_count() const { return row_count; }
  [[nodiscard]] std::size_t get_dimension() const { return dimension; }

 private:
  explicit ReservoirRows(const std::shared_ptr<const Matrix>& rows) : RowView(*rows), owner_(rows) {}

  std::shared_ptr<const void> owner_;
};

}  // namespace coreset
