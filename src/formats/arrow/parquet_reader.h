#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Reads one list or Spark vector column, or one numeric column per feature.
std::unique_ptr<RowReader> open_parquet_reader(const std::filesystem::path& path, const ReaderOptions& options);

// Returns a value of the file's key-value metadata, or nothing if `path` is not a Parquet file that has `key`.
std::optional<std::string> find_parquet_metadata(const std::filesystem::path& path, std::string_view key);

}  // namespace coreset
