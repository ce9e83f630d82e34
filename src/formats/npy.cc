#include "formats/npy.h"

#include <fmt/ranges.h>

#include "base/bytes.h"
#include "formats/npy_header.h"
#include "formats/npy_reader.h"
#include "formats/output_file.h"

namespace coreset {
namespace {

void write_array(const std::filesystem::path& path, std::string_view header, std::string_view values) {
  OutputFile file(path);
  file.append_bytes(header);
  file.append_bytes(values);
  file.commit();
}

void read_float64_values(const InputFile& file, const NpyHeader& header, std::span<double> output) {
  visit_npy_type(header.type_code, [&]<typename T>(T /*value*/) {
    Buffer<T> values(output.size());
    read_npy_values<T>(file, header, 0, values);
    std::ranges::transform(values, output.begin(), [](T value) { return static_cast<double>(value); });
  });
}

}  // namespace

Matrix read_npy_matrix(const std::filesystem::path& path) {
  const std::unique_ptr<RowReader> reader = open_npy_reader(path, {.suggests_options = false});
  Matrix matrix(read_npy_header(InputFile(path), path).row_count, reader->get_dimension());
  std::span<float> remainder = matrix.get_mutable_view().get_values();
  for (RowBatch batch; reader->read_batch(batch);) {
    const std::span<const float> values = batch.rows.get_view().get_values();
    check_argument(values.size() <= remainder.size(), "cannot read {}: the file changed during the read",
                   path.string());
    std::ranges::copy(values, remainder.begin());
    remainder = remainder.subspan(values.size());
  }
  check_argument(remainder.empty(), "cannot read {}: the file changed during the read", path.string());
  return matrix;
}

Float64Matrix read_npy_float64_matrix(const std::filesystem::path& path) {
  const InputFile file(path);
  const NpyHeader header = read_npy_header(file, path);
  check_argument(!header.is_fortran_order, "cannot read {}: fortran_order=True, expected False", path.string());
  Float64Matrix matrix(header.row_count, header.column_count);
  read_float64_values(file, header, matrix.get_mutable_view().get_values());
  return matrix;
}

std::vector<double> read_npy_vector(const std::filesystem::path& path) {
  const InputFile file(path);
  const NpyHeader header = read_npy_header(file, path);
  check_argument(header.column_count == 1, "cannot read {}: shape=({}, {}), expected one column", path.string(),
                 header.row_count, header.column_count);
  std::vector<double> result(header.row_count);
  read_float64_values(file, header, result);
  return result;
}

std::string make_npy_header(std::string_view dtype, const std::vector<std::uint64_t>& shape) {
  constexpr std::size_t kAlignment = 64;
  std::string header("\x93NUMPY\x01\x00", 8);
  std::string text = fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}{}), }}", dtype,
                                 fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
  text.append(kAlignment - 1 - (header.size() + sizeof(std::uint16_t) + text.size()) % kAlignment, ' ');
  text += '\n';
  append_value(header, static_cast<std::uint16_t>(text.size()));
  return header + text;
}

void write_npy(const std::filesystem::path& path, MatrixView values) {
  write_array(path, make_npy_header("<f4", {values.row_count, values.dimension}), view_bytes(values.get_values()));
}

void write_npy(const std::filesystem::path& path, Float64MatrixView values) {
  write_array(path, make_npy_header("<f8", {values.row_count, values.dimension}), view_bytes(values.get_values()));
}

void write_npy(const std::filesystem::path& path, std::span<const double> values) {
  write_array(path, make_npy_header("<f8", {values.size()}), view_bytes(values));
}

}  // namespace coreset
