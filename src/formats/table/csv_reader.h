#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"
#include "formats/table/csv_tokenizer.h"

namespace coreset {

// Reads UTF-8 text with one numeric column per feature. IDs are strings. `source` yields the decompressed bytes of
// `path`. `default_delimiter` applies if neither the options nor the first line give one.
std::unique_ptr<RowReader> open_csv_reader(ByteSource source, const std::filesystem::path& path,
                                           const ReaderOptions& options, char default_delimiter);

}  // namespace coreset
