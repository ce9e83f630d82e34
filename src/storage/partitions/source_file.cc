#include "storage/partitions/source_file.h"

#include <algorithm>
#include <ranges>

#include "base/object_uri.h"
#include "storage/partitions/decoded_file.h"

namespace coreset {
namespace {

bool is_directory_column(const std::filesystem::path& name) { return name.native().contains('='); }

// Whether `resolved` has the KEY=VALUE directories of `given`, and also ends with those that a reader takes as columns.
bool has_same_columns(const std::filesystem::path& resolved, const std::filesystem::path& given) {
  if (!std::ranges::equal(std::views::filter(resolved, is_directory_column),
                          std::views::filter(given, is_directory_column)))
    return false;
  for (auto left = resolved.parent_path(), right = given.parent_path(); is_directory_column(right.filename());
       left = left.parent_path(), right = right.parent_path()) {
    if (left.filename() != right.filename()) return false;
  }
  return true;
}

}  // namespace

std::filesystem::path resolve_source_path(FileSystem& file_system, const std::filesystem::path& path) {
  return is_object_uri(path) ? path : file_system.resolve_path(path);
}

proto::SourceFile describe_source_file(FileSystem& file_system, const std::filesystem::path& path) {
  // A symbolic link may be redirected later.
  const std::filesystem::path resolved = resolve_source_path(file_system, path);
  const std::filesystem::path given = make_absolute_location(path);
  const FileStatus status = read_source_status(file_system, resolved);
  proto::SourceFile file;
  file.set_path(resolved.native());
  if (!has_same_columns(resolved, given) || resolved.extension() != given.extension())
    file.set_link_path(given.native());
  file.set_size_bytes(status.size_bytes);
  file.set_inode(status.inode);
  file.set_change_time_ns(status.change_time_ns);
  return file;
}

}  // namespace coreset
