#include "formats/vector_files.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "formats/input_file.h"
#include "formats/npy_reader.h"
#include "formats/validating_reader.h"

namespace coreset {
namespace {

constexpr std::size_t kFieldSizeBytes = sizeof(std::uint32_t);
constexpr std::size_t kFileHeaderSizeBytes = 2 * kFieldSizeBytes;

struct VectorFormat {
  std::string_view extension;
  ValueType value_type;
  bool has_row_headers;
  std::string_view type_code;  // See NpyHeader.

  [[nodiscard]] std::uint64_t get_stride_bytes(std::uint64_t dimension) const {
    return (has_row_headers ? kFieldSizeBytes : 0) + dimension * get_value_size_bytes(value_type);
  }
};

constexpr std::array kFormats{
    VectorFormat{".fvecs", ValueType::kFloat32, true, "f4"}, VectorFormat{".bvecs", ValueType::kUint8, true, "u1"},
    VectorFormat{".fbin", ValueType::kFloat32, false, "f4"}, VectorFormat{".f16bin", ValueType::kFloat16, false, "f2"},
    VectorFormat{".u8bin", ValueType::kUint8, false, "u1"},  VectorFormat{".i8bin", ValueType::kInt8, false, "i1"}};

// Returns whether the file's size, and its header or those of its first rows, fit `format`.
bool has_layout(const InputFile& file, const VectorFormat& format) {
  constexpr std::uint64_t kMaxCheckedRowCount = 4;
  const std::uint64_t offset = format.has_row_headers ? 0 : kFileHeaderSizeBytes;
  if (file.get_size_bytes() < std::max(offset, kFieldSizeBytes)) return false;
  const auto dimension = file.read_value<std::uint32_t>(format.has_row_headers ? 0 : kFieldSizeBytes);
  const std::uint64_t stride = format.get_stride_bytes(dimension);
  if (dimension == 0 || (file.get_size_bytes() - offset) % stride != 0) return false;
  const std::uint64_t row_count = (file.get_size_bytes() - offset) / stride;
  if (!format.has_row_headers) return file.read_value<std::uint32_t>(0) == row_count;
  for (std::uint64_t row = 1; row < std::min(row_count, kMaxCheckedRowCount); ++row) {
    if (file.read_value<std::uint32_t>(row * stride) != dimension) return false;
  }
  return true;
}

// Returns advice that names the other formats whose layout the file has, or an empty string.
std::string suggest_formats(const InputFile& file, const VectorFormat& format) {
  std::string extensions;
  for (const VectorFormat& other : kFormats) {
    if (&other != &format && has_layout(file, other))
      extensions += fmt::format("{}{}", extensions.empty() ? "" : " or ", other.extension);
  }
  return extensions.empty() ? "" : fmt::format("; it has the layout of {}, so check its extension", extensions);
}

class RowHeaderReader final : public ValidatingReader {
 public:
  RowHeaderReader(const std::filesystem::path& path, const VectorFormat& format, const ReaderOptions& options)
      : ValidatingReader(path, options), file_(path, options.is_ingested), format_(format) {
    if (file_.get_size_bytes() == 0) return;
    set_columns(file_.read_value<std::uint32_t>(0));
    // At some dimensions, one row of float32 is as long as several rows of bytes, whose headers it would take as
    // values.
    const VectorFormat& byte_format = kFormats[1];
    if (&format != &byte_format && has_layout(file_, byte_format))
      refuse_file("its values include the dimension={} as an integer{}", get_dimension(),
                  suggest_formats(file_, format));
  }

  [[nodiscard]] std::optional<FlatLayout> get_flat_layout() const override {
    if (get_dimension() == 0 || get_options().skip_invalid_rows) return std::nullopt;
    return FlatLayout{get_path(), kFieldSizeBytes, get_stride_bytes(), file_.get_size_bytes() / get_stride_bytes(),
                      format_.value_type};
  }

 private:
  [[nodiscard]] std::uint64_t get_stride_bytes() const { return format_.get_stride_bytes(get_dimension()); }

  bool decode_batch(RowBatch& batch) override {
    const std::uint64_t first_row = get_next_row_index();
    const std::uint64_t stride = get_stride_bytes();
    const std::uint64_t remaining_size = file_.get_size_bytes() - first_row * stride;
    if (remaining_size == 0) return false;
    const std::size_t row_count = std::min(get_batch_row_count(), remaining_size / stride);
    if (row_count == 0) {
      if (remaining_size >= kFieldSizeBytes)
        check_dimension(first_row, file_.read_value<std::uint32_t>(first_row * stride));
      throw Error(get_truncation_code(),
                  "cannot read {}: the file is truncated: row {} has size_bytes={}, expected {}{}", get_path().string(),
                  first_row, remaining_size, stride, suggest_formats(file_, format_));
    }
    bytes_.resize(row_count * stride);
    file_.read_bytes(first_row * stride, std::as_writable_bytes(std::span(bytes_)));
    begin_batch(batch, row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      std::uint32_t dimension = 0;
      std::memcpy(&dimension, &bytes_[row * stride], kFieldSizeBytes);
      check_dimension(first_row + row, dimension);
      widen_values(format_.value_type, &bytes_[row * stride + kFieldSizeBytes], batch.rows.get_row(row));
    }
    return true;
  }

  // Such a row cannot be skipped: it is indistinguishable from damage, after which row boundaries are unknown.
  void check_dimension(std::uint64_t row_index, std::uint32_t dimension) const {
    if (dimension == get_dimension()) return;
    refuse_file("row {} has dimension={}, expected {} as in row 0{}", row_index, dimension, get_dimension(),
                suggest_formats(file_, format_));
  }

  InputFile file_;
  const VectorFormat& format_;
  Buffer<char> bytes_;
};

NpyHeader read_file_header(const InputFile& file, const std::filesystem::path& path, const VectorFormat& format) {
  const std::uint64_t size_bytes = file.get_size_bytes();
  if (size_bytes < kFileHeaderSizeBytes) {
    throw Error(get_truncation_code(), "cannot read {}: the file is truncated: size_bytes={}, expected a header of {}",
                path.string(), size_bytes, kFileHeaderSizeBytes);
  }
  const auto [row_count, dimension] = file.read_value<std::array<std::uint32_t, 2>>(0);
  if (has_layout(file, format)) {
    return {.type_code = std::string(format.type_code),
            .row_count = row_count,
            .column_count = dimension,
            .data_offset_bytes = kFileHeaderSizeBytes};
  }
  const std::string advice = suggest_formats(file, format);
  check_argument(dimension >= 1 && dimension <= ValidatingReader::kMaxColumnCount,
                 "cannot read {}: its header has dimension={}, expected 1 to {}{}", path.string(), dimension,
                 ValidatingReader::kMaxColumnCount, advice);
  const std::uint64_t stride = format.get_stride_bytes(dimension);
  const std::uint64_t expected_size_bytes = kFileHeaderSizeBytes + row_count * stride;
  throw Error(size_bytes < expected_size_bytes ? get_truncation_code() : ErrorCode::kInvalidArgument,
              "cannot read {}: {}: size_bytes={} holds {} rows, expected {} for its header's row_count={} and "
              "dimension={}{}",
              path.string(), size_bytes < expected_size_bytes ? "the file is truncated" : "data follows the rows",
              size_bytes, (size_bytes - kFileHeaderSizeBytes) / stride, expected_size_bytes, row_count, dimension,
              advice);
}

const VectorFormat* find_format(std::string_view extension) {
  const auto* format = std::ranges::find(kFormats, extension, &VectorFormat::extension);
  return format == kFormats.end() ? nullptr : format;
}

}  // namespace

bool is_vector_file_extension(std::string_view extension) { return find_format(extension) != nullptr; }

std::unique_ptr<RowReader> open_vector_file_reader(const std::filesystem::path& path, std::string_view extension,
                                                   const ReaderOptions& options) {
  const VectorFormat& format = *find_format(extension);
  if (format.has_row_headers) return std::make_unique<RowHeaderReader>(path, format, options);
  auto file = std::make_unique<InputFile>(path, options.is_ingested);
  const NpyHeader header = read_file_header(*file, path, format);
  return open_array_reader(path, options, std::move(file), header);
}

}  // namespace coreset
