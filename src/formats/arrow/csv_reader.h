#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

struct CsvDialect {
  char default_delimiter = ',';  // Used unless ReaderOptions::delimiter is set.
  bool is_gzip = false;
};

// Reads UTF-8 text with one numeric column per feature. IDs are strings.
std::unique_ptr<RowReader> open_csv_reader(const std::filesystem::path& path, const ReaderOptions& options,
                                           CsvDialect dialect);

}  // namespace coreset
