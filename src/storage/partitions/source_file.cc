#include "storage/partitions/source_file.h"

#include <algorithm>
#include <ranges>

#include "base/object_uri.h"
#include "storage/partitions/decoded_file.h"

namespace coreset {
namespace {

auto list_directory_columns(const std::filesystem::path& path) {
  return std::views::filter(path, [](const std::filesystem::path& name) { return name.native().contains('='); });
}

}  // namespace

std::filesystem::path resolve_source_path(FileSystem& file_system, const std::filesystem::path& path) {
  return is_object_uri(path) ? path : file_system.resolve_path(path);
}

proto::SourceFile describe_source_file(FileSystem& file_system, const std::filesystem::path& path) {
  // A symbolic link may be redirected later. But readers take columns from key=value directories, so those must stay.
  const std::filesystem::path resolved = resolve_source_path(file_system, path);
  const std::filesystem::path given = make_absolute_location(path);
  const bool has_same_columns = std::ranges::equal(list_directory_columns(resolved), list_directory_columns(given));
  const FileStatus status = read_source_status(file_system, resolved);
  proto::SourceFile file;
  file.set_path(has_same_columns && resolved.extension() == given.extension() ? resolved.native() : given.native());
  file.set_size_bytes(status.size_bytes);
  file.set_inode(status.inode);
  file.set_change_time_ns(status.change_time_ns);
  return file;
}

}  // namespace coreset
