// Feeds each input to the readers of .npy and vector files. They must return finite rows or throw Error.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "base/error.h"
#include "formats/npy.h"
#include "formats/npy_reader.h"
#include "formats/vector_files.h"

namespace coreset {
namespace {

void check_invariant(bool condition) {
  if (!condition) std::abort();
}

void check_rows(RowReader& reader, std::size_t file_size_bytes) {
  std::uint64_t row_count = 0;
  for (RowBatch batch; reader.read_batch(batch);) {
    check_invariant(batch.rows.get_row_count() > 0 && batch.rows.get_dimension() == reader.get_dimension());
    check_invariant(
        std::ranges::all_of(batch.rows.get_view().get_values(), [](float value) { return std::isfinite(value); }));
    row_count += batch.rows.get_row_count();
  }
  const std::optional<FlatLayout> layout = reader.get_flat_layout();
  if (!layout || row_count == 0) return;
  check_invariant(layout->row_count == row_count);
  const std::uint64_t last_row_offset = layout->offset_bytes + (row_count - 1) * layout->row_stride_bytes;
  check_invariant(last_row_offset + reader.get_dimension() * get_value_size_bytes(layout->value_type) ==
                  file_size_bytes);
}

template <typename Operation>
void ignore_refusal(const Operation& operation) {
  try {
    operation();
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
  }
}

void read_file(const std::filesystem::path& path, std::size_t size_bytes) {
  for (const bool skip_invalid_rows : {false, true}) {
    const ReaderOptions options{.skip_invalid_rows = skip_invalid_rows};
    ignore_refusal([&] { check_rows(*open_npy_reader(path, options), size_bytes); });
    for (const char* extension : {".fvecs", ".bvecs", ".fbin", ".f16bin", ".u8bin", ".i8bin"})
      ignore_refusal([&] { check_rows(*open_vector_file_reader(path, extension, options), size_bytes); });
  }
  ignore_refusal([&] { read_npy_matrix(path); });
  ignore_refusal([&] { read_npy_vector(path); });
}

void read_bytes(std::string_view bytes) {
  static const int descriptor = ::memfd_create("input", 0);
  check_invariant(::ftruncate(descriptor, 0) == 0);
  check_invariant(::pwrite(descriptor, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  read_file(fmt::format("/proc/self/fd/{}", descriptor), bytes.size());
}

// Mutation rarely finds a header that matches the file size, so the first two bytes also select a valid one.
std::string prepend_valid_header(std::string_view bytes) {
  constexpr std::string_view kTypeCodes[] = {"f2", "f4", "f8", "f16", "b1", "i1", "u2", "i4", "u4", "i8", "u8"};
  const auto type_byte = static_cast<std::uint8_t>(bytes[0]);
  const auto layout_byte = static_cast<std::uint8_t>(bytes[1]);
  const std::string_view type_code = kTypeCodes[type_byte % std::size(kTypeCodes)];
  const std::size_t dimension = 1 + layout_byte / 4;
  const std::size_t row_size_bytes = dimension * std::stoul(std::string(type_code.substr(1)));
  const std::size_t row_count = (bytes.size() - 2) / row_size_bytes;
  std::string header =
      make_npy_header(fmt::format("{}{}", (layout_byte & 1) != 0 ? '>' : '<', type_code), {row_count, dimension});
  if ((layout_byte & 2) != 0) header.replace(header.find("False"), 5, "True ");
  return header.append(bytes.substr(2, row_count * row_size_bytes));
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  coreset::read_bytes(bytes);
  if (size >= 2) coreset::read_bytes(coreset::prepend_valid_header(bytes));
  return 0;
}
