#include "formats/arrow/arrow_functions.h"

#include <arrow/io/compressed.h>
#include <arrow/util/compression.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include <ranges>

#include "formats/arrow/arrow_input_file.h"
#include "formats/arrow/arrow_status.h"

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

std::optional<ParquetFooter> read_parquet_footer(std::shared_ptr<const InputFile> file,
                                                 const std::filesystem::path& path) {
  try {
    const auto source = parquet::ParquetFileReader::Open(make_arrow_file(std::move(file)))->metadata();
    ParquetFooter footer{.row_count = source->num_rows()};
    if (const auto& key_values = source->key_value_metadata())
      footer.metadata.insert_range(std::views::zip(key_values->keys(), key_values->values()));
    for (int index = 0; source->num_columns() > 0 && index < source->num_row_groups(); ++index)
      footer.row_group_paths.emplace_back(source->RowGroup(index)->ColumnChunk(0)->file_path());
    return footer;
  } catch (const parquet::ParquetException& error) {
    rethrow_io_error(error, path);
    return std::nullopt;
  }
}

}  // namespace

const ArrowFunctions kCoresetArrowFunctions{
    .open_parquet_reader = open_parquet_reader,
    .open_ipc_reader = open_ipc_reader,
    .open_text = open_text,
    .read_parquet_footer = read_parquet_footer,
    .create_coreset_writer = create_coreset_writer,
    .create_assignment_writer = create_assignment_writer,
    .write_centers_parquet = write_centers_parquet,
    .write_table_parquet = write_table_parquet,
    .get_s3_object_store = get_s3_object_store,
};

}  // namespace coreset
