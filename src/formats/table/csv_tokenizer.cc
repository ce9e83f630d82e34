#include "formats/table/csv_tokenizer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "formats/table/csv_layout.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxRecordSizeBytes = std::size_t{1} << 20U;
constexpr std::size_t kBufferSizeBytes = 4 * kMaxRecordSizeBytes;
constexpr std::size_t kReadSizeBytes = std::size_t{1} << 16U;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// In descending order of preference. Quotes are kIrregular if they are misplaced, but leave every field's end certain.
enum class Quoting : std::uint8_t { kWellFormed, kIrregular, kTextAfterQuote, kUnclosed };

std::string describe_delimiter(char delimiter) { return delimiter == '\t' ? "tab" : fmt::format("'{}'", delimiter); }

// Parses the record at the start of `text`, in one style of escaping quotes.
class RecordParser {
 public:
  RecordParser(std::string_view text, char delimiter, char escape, CsvRecord& record)
      : text_(text), delimiter_(delimiter), escape_(escape), record_(record) {}

  // Sets the record's source_size, and its other members if the result is kWellFormed or kIrregular.
  Quoting parse_fields() {
    record_.fields.clear();
    for (;; ++position_) {
      parse_field();
      if (quoting_ > Quoting::kIrregular || position_ == text_.size() || text_[position_] != delimiter_) break;
    }
    record_.source_size = position_;
    record_.text.assign(text_.substr(0, position_)).append(values_);
    record_.line_count =
        1 + static_cast<std::size_t>(std::max(std::ranges::count(values_, '\n'), std::ranges::count(values_, '\r')));
    for (auto& [offset, size] : record_.fields) offset += static_cast<std::uint32_t>(position_);
    return quoting_;
  }

 private:
  [[nodiscard]] bool is_separator(char character) const {
    return character == delimiter_ || character == '\n' || character == '\r';
  }
  [[nodiscard]] bool is_at_field_end() const { return position_ == text_.size() || is_separator(text_[position_]); }

  void skip_spaces() {
    while (!is_at_field_end() && (text_[position_] == ' ' || text_[position_] == '\t')) ++position_;
  }

  void parse_field() {
    const std::size_t value_offset = values_.size();
    skip_spaces();
    const std::size_t begin = position_;
    if (!is_at_field_end() && text_[position_] == '"') {
      if (!append_quoted_value()) {
        quoting_ = Quoting::kUnclosed;
        return;
      }
      skip_spaces();
      if (is_at_field_end()) {
        record_.fields.emplace_back(value_offset, values_.size() - value_offset);
        return;
      }
      if (std::ranges::any_of(values_.substr(value_offset),
                              [this](char character) { return is_separator(character); })) {
        quoting_ = Quoting::kTextAfterQuote;
        return;
      }
      values_.resize(value_offset);
    }
    while (!is_at_field_end()) ++position_;
    const std::string_view value = trim_field(text_.substr(begin, position_ - begin));
    if (value.contains('"')) quoting_ = Quoting::kIrregular;
    values_ += value;
    record_.fields.emplace_back(value_offset, value.size());
  }

  // Advances from the opening quote to after the closing one. Returns false if there is none.
  bool append_quoted_value() {
    for (++position_; position_ < text_.size();) {
      const char character = text_[position_++];
      if (character == escape_ && position_ < text_.size() &&
          (text_[position_] == '"' || text_[position_] == escape_)) {
        values_ += text_[position_++];
      } else if (character == '"') {
        return true;
      } else {
        values_ += character;
      }
    }
    return false;
  }

  std::string_view text_;
  char delimiter_;
  char escape_;
  CsvRecord& record_;
  std::size_t position_ = 0;
  std::string values_;
  Quoting quoting_ = Quoting::kWellFormed;
};

}  // namespace

void split_csv_line(std::string_view line, char delimiter, CsvRecord& record) {
  record.text = line;
  record.source_size = line.size();
  record.line_count = 1;
  record.fields.clear();
  for (std::size_t begin = 0; begin <= line.size();) {
    const std::size_t end = std::min(line.find(delimiter, begin), line.size());
    const std::string_view field = trim_field(line.substr(begin, end - begin));
    record.fields.emplace_back(field.begin() - line.begin(), field.size());
    begin = end + 1;
  }
}

CsvTokenizer::CsvTokenizer(ByteSource source, std::filesystem::path path, std::optional<char> delimiter,
                           char default_delimiter)
    : source_(std::move(source)), path_(std::move(path)), delimiter_(delimiter.value_or(default_delimiter)) {
  fill_buffer();
  check_encoding();
  if (remainder_.starts_with(kByteOrderMark)) remainder_.remove_prefix(kByteOrderMark.size());
  // Excel takes the delimiter from a first line such as sep=;
  constexpr std::string_view kDirective = "sep=";
  if (remainder_.starts_with(kDirective) && remainder_.find_first_of("\r\n") == kDirective.size() + 1) {
    delimiter_ = delimiter.value_or(remainder_[kDirective.size()]);
    remainder_.remove_prefix(kDirective.size() + 1);
  } else if (!delimiter) {
    detect_delimiter();
  }
}

bool CsvTokenizer::read_record(CsvRecord& record) {
  for (fill_buffer(); !remainder_.empty(); fill_buffer()) {
    // Concatenated files have one mark each.
    if (remainder_.starts_with(kByteOrderMark)) remainder_.remove_prefix(kByteOrderMark.size());
    parse_record(record);
    if (record.source_size > kMaxRecordSizeBytes) refuse_line("exceeds 1 MiB, or a quote is not closed");
    remainder_.remove_prefix(record.source_size);
    // Python's csv module doubles the carriage return in a Windows text file.
    if (remainder_.starts_with("\r\r\n")) remainder_.remove_prefix(1);
    remainder_.remove_prefix(remainder_.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, remainder_.size()));
    record.line_number = std::exchange(line_number_, line_number_ + record.line_count);
    if (record.fields.size() > 1 || !trim_field(record.get_source()).empty()) return true;
  }
  return false;
}

void CsvTokenizer::parse_record(CsvRecord& record) {
  // buffer_ ends in a null character.
  const std::size_t unquoted_size = std::strcspn(remainder_.begin(), "\"\r\n");
  const std::string_view rest = remainder_.substr(unquoted_size);
  if (rest.starts_with('\r') || rest.starts_with('\n')) {
    return split_csv_line(remainder_.substr(0, unquoted_size), delimiter_, record);
  }
  const std::string_view text = remainder_.substr(0, kMaxRecordSizeBytes + 1);
  Quoting quoting = RecordParser(text, delimiter_, escape_.value_or('"'), record).parse_fields();
  if (!escape_ && record.get_source().contains("\\\"")) {
    CsvRecord spark_record;
    const Quoting spark_quoting = RecordParser(text, delimiter_, '\\', spark_record).parse_fields();
    if (spark_quoting != quoting) {
      escape_ = spark_quoting < quoting ? '\\' : '"';
    } else if (quoting <= Quoting::kIrregular &&
               (spark_record.source_size != record.source_size || spark_record.fields.size() != record.fields.size())) {
      refuse_line("has a backslash before a quote, which may or may not escape it; export the file as Parquet");
    }
    if (spark_quoting < quoting) {
      record = std::move(spark_record);
      quoting = spark_quoting;
    }
  }
  if (quoting == Quoting::kUnclosed)
    refuse_line("has a field whose quote is not closed within 1 MiB; close or remove it");
  if (quoting == Quoting::kTextAfterQuote) {
    refuse_line("has a field whose quote is not closed at its end; close it, or escape the quotes inside it");
  }
}

void CsvTokenizer::fill_buffer() {
  if (has_source_ended_ || remainder_.size() > kMaxRecordSizeBytes + kReadSizeBytes) return;
  buffer_.erase(0, buffer_.size() - remainder_.size());
  while (!has_source_ended_ && buffer_.size() < kBufferSizeBytes) {
    const std::size_t old_size = buffer_.size();
    buffer_.resize(old_size + kReadSizeBytes);
    buffer_.resize(old_size + source_(std::span(buffer_).subspan(old_size)));
    has_source_ended_ = buffer_.size() == old_size;
  }
  remainder_ = buffer_;
}

void CsvTokenizer::check_encoding() const {
  check_argument(!remainder_.starts_with("\xff\xfe") && !remainder_.starts_with("\xfe\xff"),
                 "cannot read {}: the encoding is UTF-16, expected UTF-8", path_.string());
  if (std::ranges::any_of(remainder_.substr(0, remainder_.find_first_of("\r\n")),
                          [](unsigned char byte) { return byte < '\t'; })) {
    refuse_line(
        "is binary data, expected UTF-8 text; the file may be compressed, a workbook or in another format than its "
        "extension says");
  }
}

void CsvTokenizer::detect_delimiter() {
  std::string unquoted_text;  // Of the first line that is not blank.
  bool is_quoted = false;
  for (const char character : remainder_.substr(std::min(remainder_.size(), remainder_.find_first_not_of(" \r\n")))) {
    is_quoted ^= character == '"';
    if (is_quoted) continue;
    if (character == '\r' || character == '\n') break;
    unquoted_text += character;
  }
  if (delimiter_ == '\t' && unquoted_text.contains('\t')) return;
  std::string candidates = ",;\t";
  std::erase_if(candidates, [&](char candidate) { return !unquoted_text.contains(candidate); });
  if (candidates.size() > 1) {
    refuse_line(fmt::format("has several possible delimiters; pass --delimiter {} or --delimiter {}",
                            describe_delimiter(candidates[1]), describe_delimiter(candidates[0])));
  }
  const std::string_view line = trim_field(unquoted_text);
  if (!candidates.empty()) {
    delimiter_ = candidates.front();
  } else if (line.contains('|')) {
    delimiter_ = '|';
  } else if (line.contains(' ') && parse_number(line.substr(0, line.find(' ')))) {
    refuse_line("has a space, which may separate fields or thousands; pass --delimiter ' ' if it separates fields");
  }
}

void CsvTokenizer::refuse_line(std::string_view reason) const {
  throw Error(ErrorCode::kInvalidArgument, "cannot read {}: line {} {}", path_.string(), line_number_, reason);
}

}  // namespace coreset
