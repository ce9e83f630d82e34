#include "formats/arrow/open_row_reader.h"

#include <arrow/io/compressed.h>
#include <arrow/util/compression.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "formats/arrow/arrow_input_file.h"
#include "formats/arrow/arrow_status.h"
#include "formats/arrow/ipc_reader.h"
#include "formats/arrow/parquet_reader.h"
#include "formats/input_file.h"
#include "formats/npy_reader.h"
#include "formats/table/csv_reader.h"
#include "formats/vector_files.h"

namespace coreset {
namespace {

ByteSource open_text(const std::filesystem::path& path, bool is_gzip) {
  std::shared_ptr<arrow::io::InputStream> input = make_arrow_file(std::make_shared<InputFile>(path));
  if (is_gzip) {
    const auto codec = unwrap_read_result(arrow::util::Codec::Create(arrow::Compression::GZIP), path);
    input = unwrap_read_result(arrow::io::CompressedInputStream::Make(codec.get(), input), path);
  }
  return [input, path](std::span<char> output) {
    const arrow::Result<std::int64_t> size_bytes = input->Read(std::ssize(output), output.data());
    // Arrow has no code for it.
    if (size_bytes.status().message() == "Truncated compressed stream")
      throw Error(get_truncation_code(), "cannot read {}: the file is truncated: its gzip stream has no end",
                  path.string());
    return static_cast<std::size_t>(unwrap_read_result(size_bytes, path));
  };
}

}  // namespace

std::unique_ptr<RowReader> open_row_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  if (path == kStandardInputPath) return open_ipc_reader(path, options);
  const std::string name =
      boost::algorithm::to_lower_copy((options.link_path.empty() ? path : options.link_path).filename().string());
  if (!options.table_columns.empty() || name.ends_with(".parquet") || name.ends_with(".pq"))
    return open_parquet_reader(path, options);
  if (name.ends_with(".arrow") || name.ends_with(".arrows") || name.ends_with(".feather"))
    return open_ipc_reader(path, options);
  const bool is_gzip = name.ends_with(".gz");
  if (name.ends_with(is_gzip ? ".csv.gz" : ".csv"))
    return open_csv_reader(open_text(path, is_gzip), path, options, ',');
  if (name.ends_with(is_gzip ? ".tsv.gz" : ".tsv"))
    return open_csv_reader(open_text(path, is_gzip), path, options, '\t');

  const std::string extension = name.substr(std::min(name.rfind('.'), name.size()));
  check_argument(
      extension == ".npy" || is_vector_file_extension(extension),
      "cannot read {}: extension={:?}, expected .npy, .fvecs, .bvecs, .fbin, .f16bin, .u8bin, .i8bin, .parquet, .pq, "
      ".arrow, .arrows, .feather, .csv, .tsv, .csv.gz or .tsv.gz",
      path.string(), path.extension().string());
  check_argument(options.feature_columns.empty() && options.ignored_columns.empty() && options.id_column.empty() &&
                     options.weight_column.empty(),
                 "cannot read {}: --feature-columns, --ignore-columns, --id-column and --weight-column apply only to "
                 "Parquet, Arrow and CSV files",
                 path.string());
  return extension == ".npy" ? open_npy_reader(path, options) : open_vector_file_reader(path, extension, options);
}

}  // namespace coreset
