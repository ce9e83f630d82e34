#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/matrix.h"
#include "base/value_type.h"

namespace coreset {

// A column of a Delta Lake or Iceberg table, whose data files may have been written under an earlier schema.
struct ColumnMapping {
  std::string name;
  // Identifies the column in a file that has field IDs.
  std::optional<std::int32_t> field_id;
  // Its possible names in any other file.
  std::vector<std::string> stored_names;
};

struct ReaderOptions {
  // Tables: one vector column, or one column per feature. Empty selects the only vector column, or else every column
  // without another role, and refuses one named like a key. The entry "*" stands for those columns, and accepts
  // keys.
  std::vector<std::string> feature_columns;
  // A model's features. They replace `feature_columns` if that is empty or has "*", and the file names its columns.
  // Features of these names are put in this order.
  std::vector<std::string> default_feature_columns;
  // The tensor layout of a model that has a vector column.
  std::optional<std::string> model_tensor_layout;
  std::vector<std::string> ignored_columns;
  std::string id_column;
  // A numeric column. A row whose weight is not positive and within the range of float32 is invalid.
  std::string weight_column;
  // CSV. By default the first line decides.
  std::optional<char> delimiter;
  // CSV: numbers are written as 2,5.
  bool has_decimal_comma = false;
  // CSV: the point of a number such as 6.031 is decimal, even if the file suggests that it separates thousands.
  bool has_decimal_point = false;
  // CSV. By default the first line decides, and an ambiguous one is refused.
  std::optional<bool> has_header;
  // CSV: a quoted field is one value even if each of its lines is a complete row, as between two stray quotes.
  bool allow_multiline_fields = false;
  // Skips and counts null, ragged and non-finite rows instead of refusing the file.
  bool skip_invalid_rows = false;
  // Ingest records no rounding errors, so that no job is refused for them.
  bool allow_precision_loss = false;
  // Whether error messages suggest --skip-invalid-rows.
  bool suggests_options = true;
  // An ingest has accepted the file, perhaps by the rules of an earlier release, so it is not inspected again.
  bool is_ingested = false;
  // Of such a file: it is read as an earlier release did, with decimals by way of long double and bool8 as int8.
  bool uses_earlier_conversions = false;
  // If not empty, it stands for the file's path where its extension and its KEY=VALUE directories matter.
  std::filesystem::path link_path;
  // CSV without a header: reordered columns keep their generated names. Set only if all files get the same options.
  bool names_reordered_columns = false;
  // Parquet. If not empty, a file must have these columns, and the options above name no others.
  std::vector<ColumnMapping> table_columns;
  // Tables: receives the names of each file's features, possibly on several threads at once.
  std::function<void(const std::vector<std::string>&)> report_features;
};

// The path that names an Arrow IPC stream on standard input, which can be opened only once.
inline constexpr const char* kStandardInputPath = "-";

enum class IdType : std::uint8_t { kNone, kInteger, kString };

struct RowBatch {
  Matrix rows;                   // Finite values.
  std::vector<std::string> ids;  // One per row, integers in decimal; empty without an ID column.
  std::vector<double> weights;   // One positive value per row; empty without a weight column.
  // The zero-based index of each row in its file. Skipped invalid rows leave gaps.
  std::vector<std::uint64_t> file_row_indexes;
};

// The position of little-endian rows in a file. Row i starts at offset_bytes + i * row_stride_bytes.
struct FlatLayout {
  std::filesystem::path path;
  std::uint64_t offset_bytes = 0;
  std::uint64_t row_stride_bytes = 0;
  std::uint64_t row_count = 0;
  ValueType value_type = ValueType::kFloat32;
};

// Reads one file from start to end with bounded memory. Not thread-safe.
//
// Bad input throws kInvalidArgument with the file name and, where one applies, the zero-based row index. Some checks
// need the whole file, so callers must commit nothing until read_batch has returned false.
class RowReader {
 public:
  virtual ~RowReader() = default;

  // Zero only for a file without rows whose format then leaves the dimension unknown.
  [[nodiscard]] virtual std::size_t get_dimension() const = 0;
  [[nodiscard]] virtual IdType get_id_type() const { return IdType::kNone; }
  [[nodiscard]] virtual bool has_weights() const { return false; }
  // One name per coordinate, or none if the file does not name them. Files of one dataset must agree on the order.
  [[nodiscard]] virtual std::vector<std::string> get_feature_names() const { return {}; }
  // The name of the list or Spark vector column that holds the rows, or empty if there is none.
  [[nodiscard]] virtual std::string get_vector_column_name() const { return {}; }
  // The logical shape of that column's tensors and any names of their dimensions; see base/tensor_layout.h.
  [[nodiscard]] virtual std::string get_tensor_layout() const { return {}; }
  // Whether the tensors are stored in another order than their logical one.
  [[nodiscard]] virtual bool is_tensor_permuted() const { return false; }
  // See base/source_format.h.
  [[nodiscard]] virtual std::string get_id_format() const { return {}; }
  [[nodiscard]] virtual std::string get_column_order() const { return {}; }

  // Replaces `batch` with at least one row, about 256 KiB in all, and reuses its memory. Returns false at the end.
  virtual bool read_batch(RowBatch& batch) = 0;

  // The number of rows dropped so far under ReaderOptions::skip_invalid_rows.
  [[nodiscard]] virtual std::uint64_t get_skipped_row_count() const = 0;
  // Names one of those rows and why it is invalid. Empty if there is none.
  [[nodiscard]] virtual std::string describe_skipped_row() const { return {}; }

  // For each value of the last batch, the source value minus that value. Empty if float32 holds every source type.
  [[nodiscard]] virtual std::span<const double> get_batch_rounding_errors() const { return {}; }

  // The row count of each row group, including invalid rows. Unset if the format does not support select_rows. Reaching
  // a Parquet row decodes the earlier rows of its group. A .npy file is one group, and any row is reached at once.
  [[nodiscard]] virtual std::optional<std::vector<std::uint64_t>> get_row_group_sizes() const { return std::nullopt; }

  // Makes read_batch return the valid rows among these rows of the file, and then false. May be called repeatedly;
  // ranges in ascending order decode no row twice. Throws kInvalidArgument if the range exceeds the file.
  virtual void select_rows(std::uint64_t first_row_index, std::uint64_t row_count) {
    throw Error(ErrorCode::kInternal, "cannot select row_count={} rows at first_row_index={} of a sequential format",
                row_count, first_row_index);
  }

  // Writes the file's row `row_indexes[i]` to row i of `output` without validation, or returns false if the format has
  // no faster way than select_rows. The indexes ascend within one row group, and no row up to the last may be invalid.
  // `origin` is empty, or is subtracted from each row before it is rounded.
  virtual bool try_read_valid_rows(std::span<const std::uint64_t> /*row_indexes*/, MutableMatrixView /*output*/,
                                   std::span<const double> /*origin*/) {
    return false;
  }

  // Set if the reader has seen that whole block of its file; see formats/byte_checksum.h. Thread-safe.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_block_checksum(std::size_t /*block_index*/) const {
    return std::nullopt;
  }

  // Set if the file can be registered without a copy, which is never so under skip_invalid_rows. The values have not
  // been validated until read_batch has returned them.
  [[nodiscard]] virtual std::optional<FlatLayout> get_flat_layout() const { return std::nullopt; }
};

}  // namespace coreset
