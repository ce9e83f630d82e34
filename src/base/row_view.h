#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <ranges>
#include <span>
#include <type_traits>
#include <vector>

#include "base/matrix.h"
#include "base/parallel.h"
#include "base/prefetch.h"

namespace coreset {

// Rows that are not stored as float32. Thread-safe.
class RowDecoder {
 public:
  virtual ~RowDecoder() = default;

  virtual void decode_row(std::size_t index, std::span<float> output) const = 0;
  // Also prefetches what a later call needs to locate the row at `later_index`.
  virtual void prefetch_row(std::size_t index, std::size_t later_index) const = 0;
  // Rows in files may exceed the page cache. A pass should then finish each window of this many consecutive rows, which
  // it may read in any order, before it starts the next.
  [[nodiscard]] virtual std::size_t get_window_row_count() const { return std::numeric_limits<std::size_t>::max(); }
  // Starts reading only this row from its file. A page fault would wait, and read megabytes around it.
  virtual void request_row(std::size_t /*index*/) const {}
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
    index = get_source_index(index);
    if (decoder_ == nullptr) return {values_ + index * dimension, dimension};
    decoder_->decode_row(index, buffer.get_row(slot));
    return buffer.get_row(slot);
  }

  // For callers that would otherwise make a buffer per row. The result is valid until the thread's next such call.
  [[nodiscard]] std::span<const float> read_row(std::size_t index) const {
    thread_local Matrix buffer;
    if (buffer.get_dimension() != dimension) buffer = {1, dimension};
    return read_row(index, buffer);
  }

  void copy_row(std::size_t index, std::span<float> output) const {
    index = get_source_index(index);
    if (decoder_ == nullptr) {
      std::copy_n(values_ + index * dimension, dimension, output.begin());
    } else {
      decoder_->decode_row(index, output);
    }
  }

  // Prefetches the row at indexes[position], or the last one. Call it for consecutive positions.
  template <typename Indexes>
  void prefetch_row(const Indexes& indexes, std::size_t position) const {
    const auto get_index = [&](std::size_t offset) -> std::size_t {
      return get_source_index(indexes[std::min<std::size_t>(position + offset, indexes.size() - 1)]);
    };
    if (decoder_ == nullptr) {
      prefetch_values<float>({values_ + get_index(0) * dimension, dimension});
    } else {
      decoder_->prefetch_row(get_index(0), get_index(8));
    }
  }

  // As in RowDecoder, and from 1 to row_count.
  [[nodiscard]] std::size_t get_window_row_count() const {
    return std::max(1UZ, decoder_ == nullptr ? row_count : std::min(row_count, decoder_->get_window_row_count()));
  }

  // Call it before reading scattered rows in a pass that cannot go by windows.
  template <typename Indexes>
  void request_rows(const Indexes& indexes) const {
    if (get_window_row_count() >= row_count) return;
    for (const std::size_t index : indexes) decoder_->request_row(get_source_index(index));
  }

  [[nodiscard]] RowView slice_rows(std::size_t first, std::size_t count) const {
    RowView slice = *this;
    slice.row_count = count;
    slice.first_index_ += first;
    return slice;
  }

  // Writes the rows [begin, end) to the first rows of `output`. Parallel.
  void read_rows(std::size_t begin, std::size_t end, MutableMatrixView output) const {
    gather_rows(std::views::iota(begin, end), output);
  }

  // Writes the rows at `indexes` to the first rows of `output`. Parallel.
  template <typename Indexes>
  void gather_rows(const Indexes& indexes, MutableMatrixView output) const {
    run_parallel_blocks(indexes.size(), 1024, [&](std::size_t begin, std::size_t end) {
      for (std::size_t index = begin; index < end; ++index) {
        prefetch_row(indexes, index + 4);
        copy_row(indexes[index], output.get_row(index));
      }
    });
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
  friend class RowSubset;

  [[nodiscard]] std::size_t get_source_index(std::size_t index) const {
    return source_indexes_ == nullptr ? first_index_ + index : source_indexes_[first_index_ + index];
  }

  const float* values_ = nullptr;
  const RowDecoder* decoder_ = nullptr;
  const std::uint32_t* source_indexes_ = nullptr;
  std::size_t first_index_ = 0;
};

// Some rows of a RowView, in any order, without a copy of their values. Owns only their indexes, so the matrix or the
// decoder, which has fewer than 2^32 rows, outlives it.
class RowSubset {
 public:
  RowSubset() = default;
  template <typename Indexes>
  RowSubset(RowView source, const Indexes& indexes) : source_(source) {
    indexes_.reserve(indexes.size());
    for (const std::size_t index : indexes) indexes_.push_back(source.get_source_index(index));
  }

  // Stays valid when this object is moved.
  [[nodiscard]] RowView get_view() const {
    RowView view = source_;
    view.row_count = indexes_.size();
    view.source_indexes_ = indexes_.data();
    view.first_index_ = 0;
    return view;
  }

 private:
  RowView source_;
  std::vector<std::uint32_t> indexes_;
};

}  // namespace coreset
