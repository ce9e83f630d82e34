#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/matrix.h"
#include "base/row_view.h"

namespace coreset {

// Rows in about one byte per value. Immutable and thread-safe. Copies, selections and concatenations share the values,
// and take 24 bytes per row of their own.
class CompactRows {
 public:
  // Writes the rows from `first_row` on to `output`. It is called concurrently.
  using BlockReader = std::function<void(std::size_t first_row, MutableMatrixView output)>;

  CompactRows() : CompactRows(Matrix()) {}
  // Both keep the values as they are. `owner` keeps those of `rows` alive.
  CompactRows(Matrix rows);  // NOLINT(google-explicit-constructor)
  CompactRows(RowView rows, std::shared_ptr<const void> owner);

  // A row gets 8-bit codes, relative to its anchor if necessary, unless their squared error would exceed its entry of
  // `noise_costs`. `labels` index the `anchors`, which are not scaled. Parallel.
  static CompactRows encode_rows(const BlockReader& read_block, std::span<const float> noise_costs,
                                 std::span<const std::uint32_t> labels, const CompactRows& anchors);
  // `parts` are not scaled.
  static CompactRows concatenate_rows(std::span<const CompactRows> parts, std::size_t dimension);

  [[nodiscard]] CompactRows select_rows(std::span<const std::size_t> indexes) const;
  // Returns the rows times `factor`, a power of two.
  [[nodiscard]] CompactRows scale_rows(double factor) const;

  [[nodiscard]] std::size_t get_row_count() const { return get_view().row_count; }
  [[nodiscard]] std::size_t get_dimension() const { return get_view().dimension; }
  // Valid while this object or a copy of it exists.
  [[nodiscard]] RowView get_view() const;
  operator RowView() const { return get_view(); }  // NOLINT(google-explicit-constructor)

 private:
  struct State;

  explicit CompactRows(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace coreset
