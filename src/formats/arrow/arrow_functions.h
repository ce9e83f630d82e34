// Everything that needs Arrow. Its 54 shared libraries triple the start time of a process, so the programs load them
// with libcoreset_readers.so when they first call one of these functions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "formats/arrow/ipc_reader.h"
#include "formats/arrow/parquet_reader.h"
#include "formats/arrow/parquet_writer.h"
#include "formats/arrow/s3_object_store.h"
#include "formats/input_file.h"
#include "formats/table/csv_tokenizer.h"

namespace coreset {

struct ParquetFooter {
  std::int64_t row_count = 0;
  ParquetMetadata metadata;
  // The file of each row group, which is empty except in a summary.
  std::vector<std::filesystem::path> row_group_paths;
};

struct ArrowFunctions {
  decltype(&coreset::open_parquet_reader) open_parquet_reader;
  decltype(&coreset::open_ipc_reader) open_ipc_reader;
  ByteSource (*open_text)(const std::filesystem::path& path, bool is_gzip);
  // Returns nothing if `file`, which is at `path`, is no Parquet file.
  std::optional<ParquetFooter> (*read_parquet_footer)(std::shared_ptr<const InputFile> file,
                                                      const std::filesystem::path& path);
  decltype(&coreset::create_coreset_writer) create_coreset_writer;
  decltype(&coreset::create_assignment_writer) create_assignment_writer;
  decltype(&coreset::write_centers_parquet) write_centers_parquet;
  decltype(&coreset::write_table_parquet) write_table_parquet;
  decltype(&coreset::get_s3_object_store) get_s3_object_store;
};

// Only the module and tests link this.
extern "C" const ArrowFunctions kCoresetArrowFunctions;

// Each program defines it. The first call loads the module from the program's directory, and throws kUnavailable if
// that fails. Thread-safe.
const ArrowFunctions& get_arrow_functions();

// A provider for set_object_store_provider.
inline ObjectStore& load_s3_object_store() { return get_arrow_functions().get_s3_object_store(); }

}  // namespace coreset
