// Recognizes by their names the directories that keep superseded files or lack some. Each function throws an Error.
#pragma once

#include <filesystem>
#include <span>

namespace coreset {

// Refuses the root of a table, such as Delta Lake, in which only a log tells which files hold the rows.
void check_directory_is_not_table(const std::filesystem::path& directory);

// Refuses a directory that Databricks is writing, or has written more than once.
void check_single_databricks_write(const std::filesystem::path& directory);

// Refuses a Parquet file that lies in such a table. The files must exist.
void check_files_are_outside_tables(std::span<const std::filesystem::path> files);

// Returns the KEY=VALUE directories of `file`.
[[nodiscard]] std::filesystem::path get_directory_columns(const std::filesystem::path& file);

// Refuses files of one directory that no single write has made: a cache file and its source, or shards such as
// t-00001-of-00002 and t-00002-of-00003.
void check_parts_are_of_one_write(std::span<const std::filesystem::path> files);

// For all files of directories. Refuses cache files, and a series of shards that lacks one. A series may span
// directories, such as sites, but not the values of a KEY=VALUE directory.
void check_parts_are_complete(std::span<const std::filesystem::path> files);

}  // namespace coreset
