#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Reads one list or Spark vector column, or one numeric column per feature.
std::unique_ptr<RowReader> open_parquet_reader(const std::filesystem::path& path, const ReaderOptions& options);

}  // namespace coreset
