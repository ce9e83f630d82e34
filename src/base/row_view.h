#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>

#include "base/matrix.h"
#include "base/parallel.h"
#include "base/prefetch.h"

namespace coreset {

// Rows that are not stored as float32. Thread-safe.
class RowDecoder {
 public:
  virtual ~RowDecoder() = default;

  virtual void decode_row(std::size_t index, std::span<float> output) const = 0;
  virtual void prefetch_row(std::size_t index) const = 0;
};

// A non-owning view of the rows of a matrix, from which it converts implicitly, or of a RowDecoder.
class RowView {
 public:
  RowView() = default;
  template <typename Rows>
    requires std::is_convertible_v<const Rows&, MatrixView>
  RowView(const Rows& rows) {  // NOLINT(google-explicit-constructor)
    const MatrixView view = rows;
    row_count = view.row_count;
    dimension = view.dimension;
    values_ = view.data;
  }
  RowView(const RowDecoder& decoder, std::size_t decoded_row_count, std::size_t decoded_dimension)
      : row_count(decoded_row_count), dimension(decoded_dimension), decoder_(&decoder) {}

  // Returns room for `slot_count` results of read_row(). A matrix needs none.
  [[nodiscard]] Matrix make_buffer(std::size_t slot_count = 1) const {
    return {slot_count, decoder_ == nullptr ? 0 : dimension};
  }

  // The result is valid until that slot of `buffer`, which is from make_buffer(), is used again.
  [[nodiscard]] std::span<const float> read_row(std::size_t index, Matrix& buffer, std::size_t slot = 0) const {
    if (decoder_ == nullptr) return {values_ + index * dimension, dimension};
    decoder_->decode_row(index, buffer.get_row(slot));
    return buffer.get_row(slot);
  }

  void copy_row(std::size_t index, std::span<float> output) const {
    if (decoder_ == nullptr) {
      std::copy_n(values_ + index * dimension, dimension, output.begin());
    } else {
      decoder_->decode_row(index, output);
    }
  }

  void prefetch_row(std::size_t index) const {
    if (decoder_ == nullptr) {
      prefetch_values<float>({values_ + index * dimension, dimension});
    } else {
      decoder_->prefetch_row(index);
    }
  }

  // Writes the rows [begin, end) to the first rows of `output`. Parallel.
  void read_rows(std::size_t begin, std::size_t end, MutableMatrixView output) const {
    copy_rows(end - begin, [begin](std::size_t index) { return begin + index; }, output);
  }

  // Writes the rows at `indexes` to the first rows of `output`. Parallel.
  template <typename Indexes>
  void gather_rows(const Indexes& indexes, MutableMatrixView output) const {
    copy_rows(indexes.size(), [&](std::size_t index) { return indexes[index]; }, output);
  }

  template <typename Indexes>
  [[nodiscard]] Matrix gather_rows(const Indexes& indexes) const {
    Matrix rows(indexes.size(), dimension);
    gather_rows(indexes, rows.get_mutable_view());
    return rows;
  }

  std::size_t row_count = 0;
  std::size_t dimension = 0;

 private:
  template <typename GetRow>
  void copy_rows(std::size_t count, const GetRow& get_row, MutableMatrixView output) const {
    run_parallel_blocks(count, 1024, [&](std::size_t begin, std::size_t end) {
      for (std::size_t index = begin; index < end; ++index) {
        prefetch_row(get_row(std::min(index + 4, end - 1)));
        copy_row(get_row(index), output.get_row(index));
      }
    });
  }

  const float* values_ = nullptr;
  const RowDecoder* decoder_ = nullptr;
};

}  // namespace coreset
