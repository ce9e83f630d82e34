#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/error.h"
#include "formats/row_reader.h"

namespace coreset {

// The base of every file reader. A subclass decodes values; this class rounds them to float32, refuses or skips
// invalid rows, and reports rounding errors, so that all formats treat the same values alike.
class ValidatingReader : public RowReader {
 public:
  static constexpr std::size_t kMaxColumnCount = std::size_t{1} << 20;

  [[nodiscard]] std::size_t get_dimension() const final { return dimension_; }
  [[nodiscard]] std::vector<std::string> get_feature_names() const final { return column_names_; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const final { return skipped_row_count_; }
  [[nodiscard]] std::string describe_skipped_row() const final { return skipped_row_description_; }
  [[nodiscard]] bool has_weights() const final { return !options_.weight_column.empty(); }
  [[nodiscard]] std::span<const double> get_batch_rounding_errors() const final { return rounding_errors_; }
  bool read_batch(RowBatch& batch) final;
  void select_rows(std::uint64_t first_row_index, std::uint64_t row_count) final;

 protected:
  ValidatingReader(std::filesystem::path path, ReaderOptions options)
      : path_(std::move(path)), options_(std::move(options)) {}

  // Calls begin_batch with at most get_batch_row_count() rows, then stores or rejects each. Returns false at the end.
  virtual bool decode_batch(RowBatch& batch) = 0;

  // Names a row of the current batch in error messages.
  [[nodiscard]] virtual std::string describe_row(std::size_t batch_row_index) const;

  // `column_names` is empty if the format has none.
  void set_columns(std::uint64_t dimension, std::vector<std::string> column_names = {});
  void begin_batch(RowBatch& batch, std::size_t row_count);

  // Rounds `values[i]` and stores it at index `offset + i * stride` of the batch's row-major values.
  template <typename T>
  void store_values(RowBatch& batch, std::span<const T> values, std::size_t offset, std::size_t stride = 1);

  // Calls body(column_index, first_row, tile_row_count) over a batch, in an order that keeps a transposition of
  // columnar input in the L1 cache.
  template <typename Body>
  static void visit_column_tiles(std::size_t column_count, std::size_t row_count, const Body& body) {
    constexpr std::size_t kTileRowCount = 32;
    for (std::size_t row = 0; row < row_count; row += kTileRowCount) {
      const std::size_t count = std::min(kTileRowCount, row_count - row);
      for (std::size_t column = 0; column < column_count; ++column) body(column, row, count);
    }
  }

  // Rejects the row if `weight` is invalid.
  void store_weight(RowBatch& batch, std::size_t batch_row_index, double weight);

  // Marks a row of the current batch as invalid. Its values need not be stored.
  void reject_row(std::size_t batch_row_index, std::string_view reason);
  // With skip_invalid_rows, and before the first batch: skips the whole file, which then reads as an empty one.
  void skip_all_rows(std::uint64_t row_count, std::string_view reason);
  [[nodiscard]] bool is_row_rejected(std::size_t batch_row_index) const { return is_rejected_[batch_row_index]; }

  template <typename... Arguments>
  [[noreturn]] void refuse_file(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    throw Error(ErrorCode::kInvalidArgument, "cannot read {}: {}", path_.string(),
                fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  [[nodiscard]] std::string describe_column(std::size_t column_index) const;
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const ReaderOptions& get_options() const { return options_; }
  // The index in the file of the first row of the batch that is decoded next.
  [[nodiscard]] std::uint64_t get_next_row_index() const { return next_row_index_; }
  // A row count whose values stay in the L2 cache, and that does not exceed the selected rows.
  [[nodiscard]] std::size_t get_batch_row_count() const {
    return std::clamp<std::size_t>(kBatchValueCount / std::max<std::size_t>(1, dimension_), 1,
                                   end_row_index_.value_or(UINT64_MAX) - next_row_index_);
  }

 private:
  // The size and the modification time, or placeholders if the file is missing.
  using FileVersion = std::pair<std::uintmax_t, std::filesystem::file_time_type>;

  static constexpr std::size_t kBatchValueCount = std::size_t{1} << 16;

  // Returns `value - rounded`, exactly even for 64-bit integers.
  template <typename T>
  static double compute_rounding_error(T value, float rounded) {
    if constexpr (std::is_integral_v<T> && sizeof(T) == 8) {
      const T low_bits = value & T{0xffffffff};
      return (static_cast<double>(value - low_bits) - double{rounded}) + static_cast<double>(low_bits);
    } else {
      using Wide = std::common_type_t<T, double>;
      return static_cast<double>(static_cast<Wide>(value) - static_cast<Wide>(rounded));
    }
  }

  [[nodiscard]] FileVersion read_file_version() const;
  void reject_non_finite_rows(MatrixView rows);
  void remove_rejected_rows(RowBatch& batch);

  std::filesystem::path path_;
  ReaderOptions options_;
  FileVersion initial_file_version_ = read_file_version();
  std::size_t dimension_ = 0;
  std::vector<std::string> column_names_;
  std::uint64_t next_row_index_ = 0;
  std::optional<std::uint64_t> end_row_index_;  // Set by select_rows.
  std::uint64_t skipped_row_count_ = 0;
  std::string skipped_row_description_;

  // The state of the current batch.
  Buffer<double> rounding_errors_;  // Indexed like the values; empty if float32 holds every source type exactly.
  std::vector<bool> is_rejected_;
  std::optional<std::pair<std::size_t, std::string>> first_rejection_;  // Row index and reason.
};

template <typename T>
void ValidatingReader::store_values(RowBatch& batch, std::span<const T> values, std::size_t offset,
                                    std::size_t stride) {
  constexpr bool kIsExact = sizeof(T) <= 2 || std::is_same_v<T, float>;
  const std::span<float> output = batch.rows.get_mutable_view().get_values();
  // The compiler does not vectorize this conversion.
  if (std::is_same_v<T, _Float16> && stride == 1) {
    widen_values(ValueType::kFloat16, reinterpret_cast<const char*>(values.data()),
                 output.subspan(offset, values.size()));
    return;
  }
  if (!kIsExact && rounding_errors_.empty()) rounding_errors_.assign(output.size(), 0.0);
  double* const errors = rounding_errors_.data();
  const auto store_all = [&](auto step) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      const auto rounded = static_cast<float>(values[index]);
      output[offset + index * step] = rounded;
      if constexpr (!kIsExact) errors[offset + index * step] = compute_rounding_error(values[index], rounded);
    }
  };
  // A constant stride lets the compiler vectorize the loop.
  stride == 1 ? store_all(std::integral_constant<std::size_t, 1>{}) : store_all(stride);
}

}  // namespace coreset
