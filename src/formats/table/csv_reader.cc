#include "formats/table/csv_reader.h"

#include <fmt/ranges.h>

#include <cmath>
#include <deque>
#include <ranges>

#include "base/input_text.h"
#include "formats/table/csv_layout.h"
#include "formats/table/table_reader.h"

namespace coreset {
namespace {

constexpr std::size_t kSampleRowCount = 100;
constexpr std::uint64_t kMaxTitleLineCount = 20;
// Bounds the memory of a batch whose lines have long fields that are not features.
constexpr std::size_t kBatchSizeBytes = std::size_t{1} << 18U;
constexpr std::size_t kMaxBatchRowCount = 1024;

auto get_fields(const CsvRecord& record) {
  return std::views::iota(std::size_t{0}, record.fields.size()) |
         std::views::transform([&record](std::size_t index) { return record.get_field(index); });
}

bool is_digits(std::string_view text) { return text.find_first_not_of("0123456789") == std::string_view::npos; }

// Whether the comma between two fields fits a number such as -1,250.5.
bool is_thousands_separator(std::string_view left, std::string_view right) {
  if (left.starts_with('-')) left.remove_prefix(1);
  right = right.substr(0, right.find('.'));
  return !left.empty() && left.size() <= 3 && is_digits(left) && right.size() == 3 && is_digits(right);
}

bool has_only_delimiters(const CsvRecord& record) {
  return record.fields.size() > 1 && std::ranges::all_of(get_fields(record), &std::string_view::empty);
}

class CsvReader final : public TableReader {
 public:
  CsvReader(ByteSource source, const std::filesystem::path& path, const ReaderOptions& options, char default_delimiter)
      : TableReader(path, options), tokenizer_(std::move(source), path, options.delimiter, default_delimiter) {
    for (CsvRecord record; unread_records_.size() < kSampleRowCount && tokenizer_.read_record(record);) {
      unread_records_.push_back(record);
    }
    if (unread_records_.empty()) {
      // Spark writes an empty part for a partition without rows. Any other empty file is left by a failed export.
      if (path.filename().string().starts_with("part-")) return;
      refuse_file("size_bytes=0, apart from blank lines; export the file again, or remove it");
    }
    field_count_ = unread_records_.front().fields.size();
    std::vector<std::vector<std::string_view>> sample;
    for (const CsvRecord& record : unread_records_) {
      if (record.fields.size() == field_count_) sample.emplace_back(std::from_range, get_fields(record));
    }
    check_first_line_is_no_title(sample.size());
    check_comma_is_delimiter();
    layout_ = infer_csv_layout(sample, has_quoted_names(), options, path);
    next_line_number_ = unread_records_.front().line_number;
    if (layout_.has_header) {
      header_ = std::move(unread_records_.front());
      next_line_number_ += header_.line_count;
      unread_records_.pop_front();
    }
    select_table_columns(layout_.columns, layout_.has_header);
    check_names_are_no_groups();
    std::vector<bool> is_feature(layout_.columns.size());
    for (const Feature& feature : get_file_features()) is_feature[feature.column_index] = true;
    for (std::size_t index = 0; index < is_feature.size(); ++index) {
      if (!is_feature[index]) add_label_column(index, layout_.columns[index]);
    }
    if (!options.has_decimal_point) number_forms_.resize(field_count_);
  }

  [[nodiscard]] IdType get_id_type() const override {
    return get_options().id_column.empty() ? IdType::kNone : IdType::kString;
  }

 private:
  struct NumberForms {
    std::string grouped_field;       // The first such as 6.031.
    bool has_short_integer = false;  // Other than zero, which many writers format specially.
    bool has_long_integer = false;   // Of more than three digits.
  };

  // Under skip_invalid_rows, a title would make every row invalid.
  void check_first_line_is_no_title(std::size_t matching_count) const {
    if (2 * matching_count >= unread_records_.size()) return;
    for (const CsvRecord& record : unread_records_) {
      if (record.line_number > kMaxTitleLineCount || record.fields.size() <= field_count_ ||
          has_only_delimiters(record))
        continue;
      refuse_file(
          "line {} has {} fields, expected {} as in the first line, which must hold the column names or data, "
          "not a title or a comment",
          record.line_number, record.fields.size(), field_count_);
    }
  }

  // R and Python's csv module can quote all text and no numbers, so numbers that only line 1 quotes are names.
  [[nodiscard]] bool has_quoted_names() const {
    const CsvRecord& first = unread_records_.front();
    const std::string separator{'"', tokenizer_.get_delimiter(), '"'};
    const auto is_number = [](std::string_view field) { return parse_number(field).has_value(); };
    // A writer that quotes all values may leave missing ones bare, so only a bare finite number counts.
    const auto has_bare_number = [&](const CsvRecord& record) {
      std::string bare_text;
      for (bool is_quoted = false; const char character : record.get_source()) {
        if (!is_quoted || character == '"') bare_text += character;
        is_quoted ^= character == '"';
      }
      return std::ranges::any_of(std::views::split(bare_text, tokenizer_.get_delimiter()), [](const auto& field) {
        return std::isfinite(parse_number(trim_field(std::string_view(field))).value_or(NAN));
      });
    };
    return std::ranges::any_of(get_fields(first), is_number) &&
           first.get_source() == fmt::format("\"{}\"", fmt::join(get_fields(first), separator)) &&
           unread_records_.size() > 1 && has_bare_number(unread_records_[1]);
  }

  // A writer that never quotes can emit two stray quotes that enclose rows. Text that has a row's shape in only one
  // number is taken for a field.
  void check_lines_are_no_rows(const CsvRecord& record) const {
    std::size_t value_count = 0;
    CsvRecord line_record;
    for (std::string_view text = record.get_source(); !text.empty();) {
      const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
      text.remove_prefix(std::min(text.size(), line.size() + 1));
      if (line.empty()) continue;
      split_csv_line(line, tokenizer_.get_delimiter(), line_record);
      if (line_record.fields.size() != field_count_) return;
      value_count += std::ranges::count_if(get_file_features(), [&](const Feature& feature) {
        return parse_value(line_record.get_field(feature.column_index)).has_value();
      });
    }
    if (value_count <= get_file_features().size() + 1) return;
    refuse_file(
        "a quoted field joins lines {} to {}, each of which is a complete row; remove or escape its quotes, or pass "
        "--allow-multiline-fields if the lines are one row",
        record.line_number, record.line_number + record.line_count - 1);
  }

  // Skipping the rows whose unquoted thousands separators act as delimiters would leave out exactly the large values.
  void check_commas_separate_fields(std::size_t row) const {
    const CsvRecord& record = rows_[row];
    if (tokenizer_.get_delimiter() != ',' || record.fields.size() < field_count_) return;
    std::size_t separator_count = 0;
    for (const auto [left, right] : get_fields(record) | std::views::pairwise) {
      if (is_thousands_separator(left, right)) ++separator_count;
    }
    if (separator_count < record.fields.size() - field_count_) return;
    refuse_file(
        "{} has {} fields, expected {}, so a comma may separate thousands; export it without number formatting, or "
        "remove the line",
        describe_row(row), record.fields.size(), field_count_);
  }

  void check_comma_is_delimiter() const {
    const CsvRecord& first = unread_records_.front();
    if (!get_options().has_decimal_comma || get_options().delimiter || first.fields.size() == 1 ||
        !parse_decimal_comma_number(trim_field(first.get_source())))
      return;
    refuse_file(
        "line {} is {}, which could be one number or two; pass --delimiter ';' if it is one, or --delimiter ','",
        first.line_number, quote_input(first.get_source()));
  }

  [[nodiscard]] std::optional<double> parse_value(std::string_view field) const {
    return get_options().has_decimal_comma ? parse_decimal_comma_number(field) : parse_number(field);
  }

  // A pivot table repeats the name of each value above a second header, whose labels may be numbers.
  void check_names_are_no_groups() const {
    const std::vector<std::string>& names = get_selection().feature_names;
    const auto is_single = [](const auto& group) { return group.size() == 1; };
    if (names == get_options().feature_columns ||
        std::ranges::any_of(names | std::views::chunk_by(std::equal_to()), is_single))
      return;
    refuse_file(
        "the first line repeats every feature's name, such as {}, so the next may be a second header; write one line "
        "of distinct names, or list every feature in --feature-columns if the next line is a row",
        quote_input(names.front()));
  }

  // Appending to a file, or concatenating files, repeats the header.
  [[nodiscard]] bool is_repeated_header(const CsvRecord& record) const {
    if (!std::ranges::equal(get_fields(record), get_fields(header_))) return false;
    if (layout_.is_header_recognizable) return true;
    refuse_file(
        "line {} equals the header, and could be a repetition of it or a row; name the columns with text, or "
        "remove every header and pass --no-header",
        record.line_number);
  }

  // Skipping such a line would swap the columns of all later rows.
  void check_is_no_reordered_header(const CsvRecord& record) const {
    if (!std::ranges::contains(get_fields(header_), record.get_field(0))) return;
    const auto sort_fields = [](const CsvRecord& source) {
      std::vector<std::string_view> fields(std::from_range, get_fields(source));
      std::ranges::sort(fields);
      return fields;
    };
    if (sort_fields(record) != sort_fields(header_)) return;
    refuse_file("line {} repeats the header with the columns in another order; split the file there",
                record.line_number);
  }

  bool read_record(CsvRecord& record) {
    while (true) {
      if (!unread_records_.empty()) {
        record = std::move(unread_records_.front());
        unread_records_.pop_front();
      } else if (!tokenizer_.read_record(record)) {
        return false;
      }
      // In a table of one column, Polars and databases write a missing value as a blank line.
      if (field_count_ == 1 && record.line_number > next_line_number_) {
        unread_records_.push_front(record);
        split_csv_line("", tokenizer_.get_delimiter(), record);
        record.line_number = next_line_number_;
      }
      next_line_number_ = record.line_number + record.line_count;
      if (record.line_count > 1 && !get_options().allow_multiline_fields) check_lines_are_no_rows(record);
      if (!is_repeated_header(record)) return true;
    }
  }

  // A spreadsheet writes lines of only delimiters after its last row. Before a row, pandas means missing values by
  // them.
  bool read_row(CsvRecord& record) {
    if (pending_empty_row_count_ == 0) {
      if (!read_record(record)) return false;
      if (!has_only_delimiters(record)) return true;
      empty_row_ = record;
      for (; has_only_delimiters(record); ++pending_empty_row_count_) {
        if (read_record(record)) continue;
        pending_empty_row_count_ = 0;
        return false;
      }
      unread_records_.push_front(record);
    }
    --pending_empty_row_count_;
    record = empty_row_;
    ++empty_row_.line_number;
    return true;
  }

  void check_last_row() {
    for (const auto& [index, labels] : get_label_columns()) check_is_no_total_row(labels);
    // The label may also replace a number.
    for (const Feature& feature : get_file_features()) {
      if (feature.column_index >= last_row_.fields.size()) continue;
      LabelColumn labels(/*is_row_name=*/false, /*needs_labels=*/false);
      labels.add_label(last_row_.get_field(feature.column_index));
      check_is_no_total_row(labels);
    }
  }

  void record_number_form(std::size_t column_index, std::string_view field) {
    if (number_forms_.empty()) return;
    NumberForms& forms = number_forms_[column_index];
    const std::string_view digits = field.substr(field.starts_with('-') || field.starts_with('+') ? 1 : 0);
    const std::size_t point = digits.find('.');
    if (point == std::string_view::npos) {
      if (is_digits(digits) && digits != "0")
        (digits.size() <= 3 ? forms.has_short_integer : forms.has_long_integer) = true;
    } else if (point == 0 || point > 3 || digits[0] == '0' || digits.size() != point + 4 ||
               !is_digits(digits.substr(point + 1))) {
      number_forms_.clear();
    } else if (forms.grouped_field.empty()) {
      forms.grouped_field = field;
    }
  }

  // Locales with thousands points delimit fields by semicolons, and three decimal places would be written for integers
  // too.
  void check_point_is_decimal() const {
    for (const auto& [forms, column] : std::views::zip(number_forms_, layout_.columns)) {
      if (forms.grouped_field.empty() || forms.has_long_integer) continue;
      if (!forms.has_short_integer && tokenizer_.get_delimiter() != ';') continue;
      refuse_file(
          "column {:?} has the value {}, whose point may separate thousands, since three digits follow every point "
          "in the file; export it without number formatting, or pass --decimal-point if it is a fraction",
          column.name, quote_input(forms.grouped_field));
    }
  }

  [[nodiscard]] std::string describe_row(std::size_t batch_row_index) const override {
    return fmt::format("{} (line {})", TableReader::describe_row(batch_row_index), rows_[batch_row_index].line_number);
  }

  bool decode_batch(RowBatch& batch) override {
    if (field_count_ == 0) return false;
    rows_.resize(std::min(get_batch_row_count(), kMaxBatchRowCount));
    std::size_t row_count = 0;
    for (std::size_t size_bytes = 0; row_count < rows_.size() && size_bytes < kBatchSizeBytes; ++row_count) {
      if (!read_row(rows_[row_count])) break;
      size_bytes += rows_[row_count].source_size;
    }
    if (row_count == 0) {
      check_last_row();
      check_point_is_decimal();
      return false;
    }
    last_row_ = rows_[row_count - 1];
    begin_table_batch(batch, row_count);
    for (std::size_t row = 0; row < row_count; ++row) decode_row(row, batch);
    return true;
  }

  void decode_row(std::size_t row, RowBatch& batch) {
    const CsvRecord& record = rows_[row];
    for (auto& [index, labels] : get_label_columns())
      labels.add_label(index < record.fields.size() ? record.get_field(index) : "");
    if (record.fields.size() != field_count_) {
      check_commas_separate_fields(row);
      return reject_row(
          row, fmt::format("it has {} fields, expected {} as in the first line", record.fields.size(), field_count_));
    }
    if (!std::ranges::all_of(get_fields(record) | std::views::drop(layout_.columns.size()), &std::string_view::empty)) {
      return reject_row(row, "one of the last fields has a value, but is empty in the first lines");
    }
    for (const Feature& feature : get_file_features()) {
      decode_feature(record.get_field(feature.column_index), row, feature, batch);
    }
    if (const std::optional<std::size_t> index = get_selection().weight_index) {
      const std::string_view field = record.get_field(*index);
      const std::optional<double> weight = parse_value(field);
      if (weight) record_number_form(*index, field);
      weight ? store_weight(batch, row, *weight)
             : reject_field(field, row, fmt::format("weight column {:?}", get_options().weight_column));
    }
    if (const std::optional<std::size_t> index = get_selection().id_index) {
      batch.ids[row] = record.get_field(*index);
      if (batch.ids[row].empty()) reject_row(row, fmt::format("ID column {:?} is empty", get_options().id_column));
      check_id_encoding(row, batch.ids[row]);
    }
    if (is_row_rejected(row)) check_is_no_reordered_header(record);
  }

  void decode_feature(std::string_view field, std::size_t row, const Feature& feature, RowBatch& batch) {
    const std::optional<double> value = parse_value(field);
    if (!value) return reject_field(field, row, describe_column(feature.coordinate));
    record_number_form(feature.column_index, field);
    const std::size_t offset = row * get_dimension() + feature.coordinate;
    if (std::abs(*value) < 0x1p53) return store_values<double>(batch, {&*value, 1}, offset);
    // A double would hide an integer's low digits from the rounding error.
    const long double exact_value = restore_integer_digits(field, *value);
    store_values<long double>(batch, {&exact_value, 1}, offset);
  }

  void reject_field(std::string_view field, std::size_t row, std::string_view column) {
    // Skipping such rows would leave out exactly the large, the fractional or the negative values.
    if (is_formatted_number(field)) {
      refuse_file(
          "{}: {} has the value {}, expected a plain number such as {}; export it without number formatting{}",
          describe_row(row), column, quote_input(field), get_options().has_decimal_comma ? "-1250,5" : "-1250.5",
          parse_decimal_comma_number(field) ? ", or pass --decimal-comma if that is its decimal separator" : "");
    }
    reject_row(row, fmt::format("{} is {}, expected a number", column, quote_input(field)));
  }

  CsvTokenizer tokenizer_;
  std::deque<CsvRecord> unread_records_;  // Tokenized ahead.
  CsvLayout layout_;
  std::size_t field_count_ = 0;
  std::uint64_t next_line_number_ = 0;  // Of the line after the last record that was read.
  CsvRecord header_;                    // Has no fields if there is none.
  CsvRecord empty_row_;
  std::uint64_t pending_empty_row_count_ = 0;  // Copies of empty_row_ that precede unread_records_.
  std::vector<CsvRecord> rows_;                // Of the current batch.
  CsvRecord last_row_;
  std::vector<NumberForms> number_forms_;  // By column. Cleared once a field has shown that the point is decimal.
};

}  // namespace

std::unique_ptr<RowReader> open_csv_reader(ByteSource source, const std::filesystem::path& path,
                                           const ReaderOptions& options, char default_delimiter) {
  return std::make_unique<CsvReader>(std::move(source), path, options, default_delimiter);
}

}  // namespace coreset
