// Recognizes table formats whose directories keep superseded or uncommitted files. Only their logs tell which files
// hold the table's rows.
#pragma once

#include <filesystem>
#include <span>

namespace coreset {

// Throws kInvalidArgument, with the format's name, if `directory` is the root of such a table.
void check_directory_is_not_table(const std::filesystem::path& directory);

// Throws likewise if a Parquet file of `files` lies in such a table. The files must exist.
void check_files_are_outside_tables(std::span<const std::filesystem::path> files);

}  // namespace coreset
