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

// Owns row-major float32 values.
class Matrix {
 public:
  Matrix() = default;
  // Leaves the values uninitialized.
  Matrix(std::size_t row_count, std::size_t dimension)
      : values_(row_count * dimension), row_count_(row_count), dimension_(dimension) {}
  Matrix(std::size_t row_count, std::size_t dimension, float value)
      : values_(row_count * dimension, value), row_count_(row_count), dimension_(dimension) {}
  explicit Matrix(MatrixView source) : Matrix(source.row_count, source.dimension) {
    std::ranges::copy(source.get_values(), values_.begin());
  }

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  [[nodiscard]] MatrixView get_view() const { return {values_.data(), row_count_, dimension_}; }
  [[nodiscard]] MutableMatrixView get_mutable_view() { return {values_.data(), row_count_, dimension_}; }
  [[nodiscard]] std::span<const float> get_row(std::size_t index) const { return get_view().get_row(index); }
  [[nodiscard]] std::span<float> get_row(std::size_t index) { return get_mutable_view().get_row(index); }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator MatrixView() const { return get_view(); }

  // Keeps the existing rows; added rows are uninitialized.
  void resize_rows(std::size_t row_count) {
    values_.resize(row_count * dimension_);
    row_count_ = row_count;
  }

  bool operator==(const Matrix&) const = default;

 private:
  Buffer<float> values_;
  std::size_t row_count_ = 0;
  std::size_t dimension_ = 0;
};

// Rows with one positive weight each.
struct WeightedPoints {
  Matrix points;
  std::vector<double> weights;
};

}  // namespace coreset
