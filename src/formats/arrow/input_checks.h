// Checks of a command's input that read its files. Each check throws kInvalidArgument.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "formats/input_listing.h"
#include "formats/row_reader.h"

namespace coreset {

// Returns a value of the file's key-value metadata, or nothing if `path` is not a readable Parquet file that has `key`.
[[nodiscard]] std::optional<std::string> find_parquet_metadata(const std::filesystem::path& path, std::string_view key);

// The predicate also holds for a file that cannot be decoded, which its reader refuses later.
[[nodiscard]] RowPredicate make_row_predicate(ReaderOptions options);

// Refuses a directory at or below one of `paths` that has other files than a Parquet summary, _metadata, lists for it.
// The summary may also lie above `paths`.
void check_parquet_summaries(std::span<const std::filesystem::path> paths);

// Refuses two files of the same bytes whose rows have IDs, unless their KEY=VALUE directories differ.
void check_files_are_no_copies(std::span<const std::filesystem::path> files, const ReaderOptions& options);

}  // namespace coreset
