#include "formats/arrow/csv_reader.h"

#include <arrow/array.h>
#include <arrow/buffer.h>
#include <arrow/csv/reader.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/io/transform.h>
#include <arrow/util/compression.h>
#include <arrow/util/utf8.h>

#include <charconv>
#include <cmath>
#include <mutex>

#include "formats/arrow/csv_layout.h"
#include "formats/arrow/record_batch_reader.h"

namespace coreset {
namespace {

constexpr std::int64_t kSampleRowCount = 100;
constexpr std::int64_t kMaxTitleLineCount = 20;
// Empty lines that are appended to every file. Arrow ignores them, unless a quote is still open: it then accepts the
// rest of the file as one field, which includes them.
constexpr std::string_view kEndMarker = "\n\r\r\n\n\r\r\r\n\n\r\n";

// The rows that Arrow dropped for a wrong field count. Arrow may parse ahead on its own threads.
struct RaggedRows {
  std::mutex mutex;
  std::uint64_t count = 0;
  bool has_open_quote = false;
  std::int64_t blank_line_count = 0;            // Lines of only spaces, which are ignored like empty lines.
  std::optional<arrow::csv::InvalidRow> first;  // Its text is dangling.
};

std::string_view get_field(const arrow::Array& column, std::int64_t row) {
  return trim_field(static_cast<const arrow::BinaryArray&>(column).GetView(row));
}

// The marker also ends an only line that lacks its line break, whose columns Arrow could not count.
std::shared_ptr<arrow::io::InputStream> append_end_marker(std::shared_ptr<arrow::io::InputStream> input) {
  auto transform = [has_ended = false](const std::shared_ptr<arrow::Buffer>& buffer) mutable {
    const bool is_first_end = buffer->size() == 0 && !std::exchange(has_ended, true);
    return arrow::Result(is_first_end ? arrow::Buffer::FromString(fmt::format("{}\n", kEndMarker)) : buffer);
  };
  return std::make_shared<arrow::io::TransformInputStream>(std::move(input), transform);
}

class CsvReader final : public RecordBatchReader {
 public:
  CsvReader(const std::filesystem::path& path, const ReaderOptions& options, CsvDialect dialect)
      : RecordBatchReader(path, options) {
    arrow::util::InitializeUTF8();
    open_records(dialect);
    first_records_ = read_records();
    if (!first_records_) refuse_file("the file has no complete line");

    std::vector<std::vector<std::string_view>> sample;
    for (std::int64_t row = 0; row < std::min(kSampleRowCount, first_records_->num_rows()); ++row) {
      sample.emplace_back();
      for (const auto& column : first_records_->columns()) sample.back().push_back(get_field(*column, row));
    }
    const CsvLayout layout = infer_csv_layout(sample, options, path);
    has_header_ = layout.has_header;
    has_trailing_delimiter_ = layout.has_trailing_delimiter;
    check_ragged_rows();
    if (has_header_) first_records_ = first_records_->Slice(1);
    selection_ = select_columns(layout.columns, options, path);
    const bool has_names = has_header_ || selection_.feature_indexes.size() < layout.columns.size();
    set_columns(selection_.feature_indexes.size(), has_names ? selection_.feature_names : std::vector<std::string>{});
  }

  [[nodiscard]] IdType get_id_type() const override { return selection_.id_index ? IdType::kString : IdType::kNone; }

  [[nodiscard]] std::uint64_t get_skipped_row_count() const override {
    const std::scoped_lock lock(ragged_rows_->mutex);
    return RecordBatchReader::get_skipped_row_count() + ragged_rows_->count;
  }

  [[nodiscard]] std::string describe_skipped_row() const override {
    return describe_ragged_row().value_or(RecordBatchReader::describe_skipped_row());
  }

 private:
  // Every field is read as bytes, because Arrow's own conversion fails a whole block on one bad value.
  void open_records(CsvDialect dialect) {
    if (std::filesystem::is_empty(get_path())) refuse_file("size_bytes=0; export the file again, or remove it");
    std::shared_ptr<arrow::io::InputStream> input = unwrap_result(arrow::io::ReadableFile::Open(get_path().string()));
    if (dialect.is_gzip) {
      const auto codec = unwrap_result(arrow::util::Codec::Create(arrow::Compression::GZIP));
      input = unwrap_result(arrow::io::CompressedInputStream::Make(codec.get(), input));
    }
    auto read_options = arrow::csv::ReadOptions::Defaults();
    read_options.use_threads = false;  // With threads, Arrow does not number invalid rows.
    read_options.autogenerate_column_names = true;
    auto parse_options = arrow::csv::ParseOptions::Defaults();
    parse_options.delimiter = get_options().delimiter.value_or(dialect.default_delimiter);
    parse_options.newlines_in_values = true;
    parse_options.invalid_row_handler = [rows = ragged_rows_](const arrow::csv::InvalidRow& row) {
      const std::scoped_lock lock(rows->mutex);
      rows->has_open_quote |= row.text.contains(kEndMarker);
      if (trim_field(row.text).empty()) {
        ++rows->blank_line_count;
      } else if (rows->count++ == 0) {
        rows->first.emplace(row).number -= rows->blank_line_count;
      }
      return arrow::csv::InvalidRowResult::Skip;
    };
    auto convert_options = arrow::csv::ConvertOptions::Defaults();
    convert_options.default_column_type = arrow::binary();
    auto result = arrow::csv::StreamingReader::Make(arrow::io::default_io_context(), append_end_marker(input),
                                                    read_options, parse_options, convert_options);
    check_line_length(result.status());
    records_ = unwrap_result(std::move(result));
  }

  // Arrow has no status code for a line that exceeds its block size.
  void check_line_length(const arrow::Status& status) const {
    if (status.message().contains("straddling object") || status.message().contains("Empty CSV file or block")) {
      refuse_file("found no complete line within 1 MiB: the file is blank, a line is longer, or a quote is not closed");
    }
  }

  std::shared_ptr<arrow::RecordBatch> read_records() {
    auto result = records_->Next();
    check_line_length(result.status());
    std::shared_ptr<arrow::RecordBatch> records = unwrap_result(std::move(result));
    const std::scoped_lock lock(ragged_rows_->mutex);
    bool has_open_quote = ragged_rows_->has_open_quote;
    if (records && records->num_rows() > 0) {
      const auto& last_column = static_cast<const arrow::BinaryArray&>(*records->columns().back());
      has_open_quote |= last_column.GetView(records->num_rows() - 1).contains(kEndMarker);
    }
    if (has_open_quote) refuse_file("a quote is not closed before the end of the file; close or remove it");
    return records;
  }

  [[nodiscard]] std::optional<std::string> describe_ragged_row() const {
    const std::scoped_lock lock(ragged_rows_->mutex);
    if (!ragged_rows_->first) return std::nullopt;
    const arrow::csv::InvalidRow& row = *ragged_rows_->first;
    const bool may_follow_title = row.number <= kMaxTitleLineCount && row.actual_columns > row.expected_columns;
    return fmt::format("{} has {} fields, expected {} as in line 1{}",
                       describe_row(static_cast<std::uint64_t>(row.number - (has_header_ ? 2 : 1))), row.actual_columns,
                       row.expected_columns,
                       may_follow_title ? ", which must hold the column names or data, not a title or a comment" : "");
  }

  void check_ragged_rows() const {
    if (get_options().skip_invalid_rows) return;
    if (const auto description = describe_ragged_row()) {
      refuse_file("{}; correct the file, or pass --skip-invalid-rows", *description);
    }
  }

  // A line of column sums would be the farthest outlier, and get a center of its own.
  void check_last_row() const {
    if (!last_records_) return;
    for (const auto& column : last_records_->columns()) {
      const std::string_view field = get_field(*column, last_records_->num_rows() - 1);
      if (!is_total_label(field)) continue;
      refuse_file("the last line has the label {:?}, so it may hold sums; remove it, or move it up if it is data",
                  field);
    }
  }

  [[nodiscard]] std::string describe_row(std::uint64_t row_index) const override {
    return fmt::format("row {} (non-empty line {})", row_index, row_index + (has_header_ ? 2 : 1));
  }

  std::shared_ptr<arrow::RecordBatch> load_records() override {
    std::shared_ptr<arrow::RecordBatch> records = first_records_ ? std::move(first_records_) : read_records();
    check_ragged_rows();
    if (!records) check_last_row();
    if (records && records->num_rows() > 0) last_records_ = records;
    return records;
  }

  void decode_records(const arrow::RecordBatch& records, std::int64_t first_row, RowBatch& batch) override {
    const std::vector<std::shared_ptr<arrow::Array>>& columns = records.columns();
    visit_column_tiles(batch.rows.get_row_count(), [&](std::size_t column, std::size_t tile_row, std::size_t count) {
      const arrow::Array& fields = *columns[selection_.feature_indexes[column]];
      for (std::size_t row = tile_row; row < tile_row + count; ++row) {
        decode_field(get_field(fields, first_row + static_cast<std::int64_t>(row)), row, column, batch);
      }
    });
    for (std::size_t row = 0; row < batch.rows.get_row_count(); ++row) {
      const std::int64_t index = first_row + static_cast<std::int64_t>(row);
      if (has_trailing_delimiter_ && !get_field(*columns.back(), index).empty()) {
        reject_row(row, "the last field has a value, but is empty in the first lines");
      }
      if (!selection_.id_index) continue;
      batch.ids[row] = get_field(*columns[*selection_.id_index], index);
      if (batch.ids[row].empty()) reject_row(row, fmt::format("ID column {:?} is empty", get_options().id_column));
      if (!arrow::util::ValidateUTF8(batch.ids[row])) {
        refuse_file("id={:?} is not UTF-8; save the file in that encoding", batch.ids[row].substr(0, 40));
      }
    }
  }

  void decode_field(std::string_view field, std::size_t row, std::size_t column, RowBatch& batch) {
    const std::optional<double> value = parse_number(field);
    if (!value) {
      // Skipping such rows would leave out exactly the large, the fractional or the negative values.
      if (is_formatted_number(field)) {
        refuse_file(
            "{} has the value {:?}, expected a plain number such as -1250.5; export it without number formatting",
            describe_column(column), field.substr(0, 40));
      }
      return reject_row(row,
                        fmt::format("{} is {:?}, expected a number", describe_column(column), field.substr(0, 40)));
    }
    const std::size_t offset = row * get_dimension() + column;
    // Above 2^53 a double would hide an integer's low digits from the precision check.
    std::int64_t integer = 0;
    if (std::abs(*value) >= 0x1p53 &&
        std::from_chars(field.begin(), field.end(), integer) == std::from_chars_result{field.end(), std::errc{}}) {
      return store_values<std::int64_t>(batch, {&integer, 1}, offset);
    }
    store_values<double>(batch, {&*value, 1}, offset);
  }

  std::shared_ptr<RaggedRows> ragged_rows_ = std::make_shared<RaggedRows>();
  std::shared_ptr<arrow::csv::StreamingReader> records_;
  std::shared_ptr<arrow::RecordBatch> first_records_;  // Read for the layout, until load_records() returns it.
  std::shared_ptr<arrow::RecordBatch> last_records_;   // The latest that has a row.
  ColumnSelection selection_;
  bool has_header_ = false;
  bool has_trailing_delimiter_ = false;
};

}  // namespace

std::unique_ptr<RowReader> open_csv_reader(const std::filesystem::path& path, const ReaderOptions& options,
                                           CsvDialect dialect) {
  return std::make_unique<CsvReader>(path, options, dialect);
}

}  // namespace coreset
