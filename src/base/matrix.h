#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace coreset {

// A non-owning view of contiguous row-major values.
template <typename T>
struct BasicMatrixView {
  T* data = nullptr;
  std::size_t row_count = 0;
  std::size_t dimension = 0;

  [[nodiscard]] std::span<T> get_row(std::size_t index) const { return {data + index * dimension, dimension}; }
  [[nodiscard]] std::span<T> get_values() const { return {data, row_count * dimension}; }
  [[nodiscard]] BasicMatrixView slice_rows(std::size_t first, std::size_t count) const {
    return {data + first * dimension, count, dimension};
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator BasicMatrixView<const T>() const { return {data, row_count, dimension}; }
};

using MatrixView = BasicMatrixView<const float>;
using MutableMatrixView = BasicMatrixView<float>;
using Float64MatrixView = BasicMatrixView<const double>;

// Owns row-major values.
template <typename T>
class BasicMatrix {
 public:
  using View = BasicMatrixView<const T>;

  BasicMatrix() = default;
  // Leaves the values uninitialized.
  BasicMatrix(std::size_t row_count, std::size_t dimension)
      : values_(row_count * dimension), row_count_(row_count), dimension_(dimension) {}
  BasicMatrix(std::size_t row_count, std::size_t dimension, T value)
      : values_(row_count * dimension, value), row_count_(row_count), dimension_(dimension) {}
  explicit BasicMatrix(View source) : BasicMatrix(source.row_count, source.dimension) {
    std::ranges::copy(source.get_values(), values_.begin());
  }

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  [[nodiscard]] View get_view() const { return {values_.data(), row_count_, dimension_}; }
  [[nodiscard]] BasicMatrixView<T> get_mutable_view() { return {values_.data(), row_count_, dimension_}; }
  [[nodiscard]] std::span<const T> get_row(std::size_t index) const { return get_view().get_row(index); }
  [[nodiscard]] std::span<T> get_row(std::size_t index) { return get_mutable_view().get_row(index); }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator View() const { return get_view(); }

  // Keeps the existing rows; added rows are uninitialized.
  void resize_rows(std::size_t row_count) {
    values_.resize(row_count * dimension_);
    row_count_ = row_count;
  }

  bool operator==(const BasicMatrix&) const = default;

 private:
  Buffer<T> values_;
  std::size_t row_count_ = 0;
  std::size_t dimension_ = 0;
};

using Matrix = BasicMatrix<float>;
using Float64Matrix = BasicMatrix<double>;

// Rows with one positive weight each.
struct WeightedPoints {
  Matrix points;
  std::vector<double> weights;
};

}  // namespace coreset
