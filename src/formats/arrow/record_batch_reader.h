#pragma once

#include <arrow/record_batch.h>
#include <arrow/result.h>

#include <memory>

#include "formats/validating_reader.h"

namespace coreset {

// The base of the readers that decode Arrow record batches. It divides them into cache-sized batches of rows.
class RecordBatchReader : public ValidatingReader {
 protected:
  using ValidatingReader::ValidatingReader;

  // Returns the next record batch, or null at the end.
  virtual std::shared_ptr<arrow::RecordBatch> load_records() = 0;

  // Stores or rejects each row of `batch`. They start at `first_row` of the result of the last load_records().
  virtual void decode_records(const arrow::RecordBatch& records, std::int64_t first_row, RowBatch& batch) = 0;

  void check_status(const arrow::Status& status) const {
    if (!status.ok()) refuse_file("the file is truncated, damaged or in another format: {}", status.message());
  }

  template <typename T>
  [[nodiscard]] T unwrap_result(arrow::Result<T> result) const {
    check_status(result.status());
    return std::move(result).ValueUnsafe();
  }

 private:
  bool decode_batch(RowBatch& batch) final {
    while (!records_ || next_row_ == records_->num_rows()) {
      records_ = load_records();
      next_row_ = 0;
      if (!records_) return false;
    }
    const auto row_count = std::min(static_cast<std::int64_t>(get_batch_row_count()), records_->num_rows() - next_row_);
    begin_batch(batch, static_cast<std::size_t>(row_count));
    decode_records(*records_, next_row_, batch);
    next_row_ += row_count;
    return true;
  }

  std::shared_ptr<arrow::RecordBatch> records_;
  std::int64_t next_row_ = 0;
};

}  // namespace coreset
