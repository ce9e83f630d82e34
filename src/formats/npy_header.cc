#include "formats/npy_header.h"

#include <fmt/ranges.h>

#include <array>
#include <charconv>
#include <optional>
#include <vector>

#include "base/input_text.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMaxHeaderSizeBytes = 1 << 16;

// Parses the subset of Python's literal syntax that a header uses. Throws kInvalidArgument.
class LiteralParser {
 public:
  LiteralParser(std::string_view text, const std::filesystem::path& path) : text_(text), path_(path) {}

  bool consume_token(std::string_view token) {
    skip_whitespace();
    if (!text_.starts_with(token)) return false;
    text_.remove_prefix(token.size());
    return true;
  }

  void expect_token(std::string_view token) { check_syntax(consume_token(token), token); }

  std::string_view parse_string() {
    const char quote = consume_token("\"") ? '"' : '\'';
    if (quote == '\'') expect_token("'");
    const std::string_view value = text_.substr(0, text_.find(quote));
    text_.remove_prefix(value.size());
    expect_token({&quote, 1});
    return value;
  }

  bool parse_boolean() {
    if (consume_token("True")) return true;
    expect_token("False");
    return false;
  }

  std::vector<std::uint64_t> parse_tuple() {
    std::vector<std::uint64_t> values;
    expect_token("(");
    parse_items(")", [&] {
      const auto [end, error] = std::from_chars(text_.data(), text_.data() + text_.size(), values.emplace_back());
      check_syntax(error == std::errc{}, "a non-negative 64-bit integer");
      text_.remove_prefix(static_cast<std::size_t>(end - text_.data()));
      consume_token("L");  // Python 2 wrote this suffix.
    });
    return values;
  }

  // Calls parse_item() for each comma-separated item before `terminator`.
  template <typename ParseItem>
  void parse_items(std::string_view terminator, const ParseItem& parse_item) {
    while (!consume_token(terminator)) {
      parse_item();
      if (!consume_token(",")) return expect_token(terminator);
    }
  }

  void check_syntax(bool condition, std::string_view expected) const {
    if (condition) return;
    throw Error(ErrorCode::kInvalidArgument, "cannot read {}: malformed .npy header at {}, expected {}", path_.string(),
                quote_input(text_), expected);
  }

 private:
  void skip_whitespace() { text_.remove_prefix(std::min(text_.size(), text_.find_first_not_of(" \t\r\n"))); }

  std::string_view text_;
  const std::filesystem::path& path_;
};

// Returns the text of the header's dictionary and sets `data_offset_bytes`.
std::string read_header_text(const InputFile& file, const std::string& name, std::uint64_t& data_offset_bytes) {
  const auto prefix = file.read_value<std::array<char, 8>>(0);
  check_argument(std::string_view(prefix.data(), 6) == "\x93NUMPY",
                 "cannot read {}: the file starts with {}, expected the .npy signature; write it with numpy.save", name,
                 quote_input({prefix.data(), 6}));
  const int version = static_cast<unsigned char>(prefix[6]);
  check_argument(version >= 1 && version <= 3, "cannot read {}: .npy version={}, expected 1 to 3", name, version);
  const std::uint64_t size = version == 1 ? file.read_value<std::uint16_t>(8) : file.read_value<std::uint32_t>(8);
  check_argument(size <= kMaxHeaderSizeBytes, "cannot read {}: header_size_bytes={}, expected at most {}", name, size,
                 kMaxHeaderSizeBytes);
  const std::uint64_t offset = version == 1 ? 10 : 12;
  std::string text(size, '\0');
  file.read_bytes(offset, std::as_writable_bytes(std::span(text)));
  data_offset_bytes = offset + size;
  return text;
}

void check_file_size(const InputFile& file, const std::string& name, const NpyHeader& header, std::size_t value_size) {
  std::uint64_t expected_size = 0;
  const bool overflows = __builtin_mul_overflow(header.row_count, header.column_count, &expected_size) ||
                         __builtin_mul_overflow(expected_size, value_size, &expected_size) ||
                         __builtin_add_overflow(expected_size, header.data_offset_bytes, &expected_size);
  check_argument(!overflows, "cannot read {}: the size of shape=({}, {}) overflows 64 bits", name, header.row_count,
                 header.column_count);
  if (file.get_size_bytes() == expected_size) return;
  const bool is_truncated = file.get_size_bytes() < expected_size;
  throw Error(is_truncated ? get_truncation_code() : ErrorCode::kInvalidArgument,
              "cannot read {}: {}: size_bytes={}, expected {} for shape=({}, {})", name,
              is_truncated ? "the file is truncated" : "data follows the array", file.get_size_bytes(), expected_size,
              header.row_count, header.column_count);
}

}  // namespace

NpyHeader read_npy_header(const InputFile& file, const std::filesystem::path& path) {
  const std::string name = path.string();
  NpyHeader header;
  const std::string text = read_header_text(file, name, header.data_offset_bytes);

  std::optional<std::string_view> dtype;
  std::optional<bool> is_fortran_order;
  std::optional<std::vector<std::uint64_t>> shape;
  LiteralParser parser(text, path);
  parser.expect_token("{");
  parser.parse_items("}", [&] {
    const std::string_view key = parser.parse_string();
    parser.expect_token(":");
    if (key == "descr") {
      check_argument(!parser.consume_token("["),
                     "cannot read {}: the dtype is structured, expected a real dtype; convert the array with "
                     "numpy.lib.recfunctions.structured_to_unstructured",
                     name);
      dtype = parser.parse_string();
    } else if (key == "fortran_order") {
      is_fortran_order = parser.parse_boolean();
    } else {
      parser.check_syntax(key == "shape", "the key descr, fortran_order or shape");
      shape = parser.parse_tuple();
    }
  });
  if (!dtype || !is_fortran_order || !shape) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read {}: the .npy header lacks descr, fortran_order or shape",
                name);
  }

  header.is_big_endian = dtype->starts_with('>');
  header.type_code = dtype->substr(dtype->find_first_of("<>|=") == 0 ? 1 : 0);
  std::size_t value_size = 0;
  check_argument(visit_npy_type(header.type_code, [&](auto value) { value_size = sizeof(value); }),
                 "cannot read {}: dtype={:?}, expected a float, integer or boolean dtype", name, *dtype);
  check_argument(shape->size() == 1 || shape->size() == 2,
                 "cannot read {}: shape=({}), expected (row_count, dimension) or (row_count,); reshape the array", name,
                 fmt::join(*shape, ", "));
  header.row_count = shape->front();
  header.column_count = shape->size() == 2 ? shape->back() : 1;
  header.is_fortran_order = *is_fortran_order && header.column_count > 1;
  check_file_size(file, name, header, value_size);
  return header;
}

}  // namespace coreset
