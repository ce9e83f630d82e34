// The rules by which every command finds the input files of a directory; docs/input-formats.md states them.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

namespace coreset {

// Orders runs of digits by their value, so that shard_2 precedes shard_10. A strict total order.
[[nodiscard]] bool precedes_naturally(std::string_view left, std::string_view right);

// Whether a reader exists for the extension of `path`.
[[nodiscard]] bool has_data_extension(const std::filesystem::path& path);

struct DirectoryListing {
  // Both in natural order of name.
  std::vector<std::filesystem::path> directories;
  std::vector<std::filesystem::path> files;
};

// Lists one level, following symbolic links. Omits what holds no committed rows: hidden entries, markers such as
// _SUCCESS and _temporary/, and documentation. Throws kInvalidArgument for an unreadable entry, and for a table
// that keeps superseded files, such as Delta Lake or Iceberg.
[[nodiscard]] DirectoryListing list_input_directory(const std::filesystem::path& directory);

// Whether a file that is not empty has a row. Without a predicate, each such file counts as having one.
using RowPredicate = std::function<bool(const std::filesystem::path&)>;

// Replaces each directory of `paths` by its files and those of its subdirectories, in natural order of path, and keeps
// the other paths. A file that symbolic links repeat within one directory is listed once. Skips `excluded_directory`.
// Throws like list_input_directory and check_files_are_distinct, and for a missing path or shard. Throws kUnavailable
// for a directory that has no rows and shows an unfinished write.
[[nodiscard]] std::vector<std::filesystem::path> list_input_files(std::span<const std::filesystem::path> paths,
                                                                  const std::filesystem::path& excluded_directory = {},
                                                                  const RowPredicate& has_rows = {});

// Like list_input_files, with one list per element of `paths`.
[[nodiscard]] std::vector<std::vector<std::filesystem::path>> list_files_by_path(
    std::span<const std::filesystem::path> paths, const std::filesystem::path& excluded_directory,
    const RowPredicate& has_rows);

// Throws kInvalidArgument if two paths reach one file, by name, symbolic link, hard link or bind mount.
void check_files_are_distinct(std::span<const std::filesystem::path> files);

}  // namespace coreset
