#pragma once

#include <arrow/array.h>
#include <parquet/arrow/schema.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <cstdint>
#include <memory>

namespace coreset {

// Decodes one column chunk of numbers, or of lists of them, as long as it is dense: it has no null, and all lists have
// one length. Arrow's reader spends more time on the levels of such a chunk than on its values. Not thread-safe.
class DenseColumnReader {
 public:
  // `field` must be supported, and outlive the reader.
  DenseColumnReader(parquet::ParquetFileReader& file, int group_index, const parquet::arrow::SchemaField& field);

  [[nodiscard]] static bool supports_field(const parquet::SchemaDescriptor& schema,
                                           const parquet::arrow::SchemaField& field);

  // Returns the next rows as Arrow's reader would, or null if their pages are not dense; the reader is then unusable.
  // Throws parquet::ParquetException if the chunk is damaged.
  [[nodiscard]] std::shared_ptr<arrow::Array> read_rows(std::int64_t row_count);

 private:
  class DensePageReader;

  const parquet::arrow::SchemaField& field_;
  std::shared_ptr<parquet::RowGroupReader> group_;
  std::int64_t remaining_row_count_ = 0;
  std::int64_t values_per_row_ = 0;
  // Both are null if the footer's counts show that the chunk is not dense.
  std::shared_ptr<parquet::ColumnReader> column_;
  const DensePageReader* pages_ = nullptr;  // Owned by column_.
};

}  // namespace coreset
