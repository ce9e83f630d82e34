// Checks of a command's input that read its files. Each check throws kInvalidArgument.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "formats/row_reader.h"

namespace coreset {

// Returns the empty string if `path` is no Parquet file that may be read, or has no such key.
[[nodiscard]] std::string read_parquet_metadata(const std::filesystem::path& path, const std::string& key);

// Refuses a directory at or below one of `paths` that has other files than a Parquet summary, _metadata, lists for it.
// The summary may also lie above `paths`.
void check_parquet_summaries(std::span<const std::filesystem::path> paths);

// Refuses two files of the same bytes whose rows have IDs, unless their KEY=VALUE directories differ.
void check_files_are_no_copies(std::span<const std::filesystem::path> files, const ReaderOptions& options);

}  // namespace coreset
