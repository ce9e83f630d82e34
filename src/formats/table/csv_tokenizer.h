// Divides CSV text into records. Arrow's parser is not used, since it merges lines after a malformed quote without an
// error; journal 0280 has the cases.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Fills a prefix of its argument and returns its size, which is 0 only at the end of the text.
using ByteSource = std::function<std::size_t(std::span<char>)>;

struct CsvRecord {
  // Without its quotes and escapes, and without spaces outside the quotes.
  [[nodiscard]] std::string_view get_field(std::size_t index) const {
    return {text.data() + fields[index].first, fields[index].second};
  }
  // As in the file, without the last line break.
  [[nodiscard]] std::string_view get_source() const { return {text.data(), source_size}; }

  std::string text;  // The source, then the values if it has quotes.
  std::size_t source_size = 0;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> fields;  // Offset in `text` and size.
  std::uint64_t line_number = 0;                                // Of its first line, from 1.
  std::size_t line_count = 0;
};

// Replaces `record` by the fields of `line`, in which quotes have no meaning.
void split_csv_line(std::string_view line, char delimiter, CsvRecord& record);

// A quote inside a quoted field is doubled, as in RFC 4180, or follows a backslash, as Spark writes it. The first
// record that is well-formed in only one style decides for the file. Throws kInvalidArgument if the end of a field is
// in doubt. Not thread-safe.
class CsvTokenizer {
 public:
  // Without `delimiter`, the first line decides, and `default_delimiter` applies if it has none.
  CsvTokenizer(ByteSource source, std::filesystem::path path, std::optional<char> delimiter, char default_delimiter);

  [[nodiscard]] char get_delimiter() const { return delimiter_; }

  // Replaces `record` by the next one that is not a blank line, and reuses its memory. Returns false at the end.
  bool read_record(CsvRecord& record);

 private:
  void fill_buffer();
  void check_encoding() const;
  void detect_delimiter();
  void parse_record(CsvRecord& record);
  [[noreturn]] void refuse_line(std::string_view reason) const;

  ByteSource source_;
  std::filesystem::path path_;
  char delimiter_;
  std::optional<char> escape_;
  std::string buffer_;
  std::string_view remainder_;  // The end of buffer_. Longer than any valid record, unless the text ends there.
  bool has_source_ended_ = false;
  std::uint64_t line_number_ = 1;
};

}  // namespace coreset
