#include "storage/file_system/file_set.h"

namespace coreset {

void publish_file_set(FileSystem& file_system, std::span<const StagedFile> files,
                      std::span<const std::filesystem::path> obsolete_paths) {
  const StagedFile& marker = files.back();
  const std::filesystem::path directory = marker.target.parent_path();
  for (const StagedFile& file : files) file_system.open_file(file.source)->sync_contents();
  // Only a directory sync orders changes to the directory's entries.
  file_system.remove_file(marker.target);
  file_system.sync_directory(directory);
  for (const std::filesystem::path& path : obsolete_paths) file_system.remove_file(path);
  for (const StagedFile& file : files.first(files.size() - 1)) file_system.rename_file(file.source, file.target);
  file_system.sync_directory(directory);
  file_system.rename_file(marker.source, marker.target);
  file_system.sync_directory(directory);
}

}  // namespace coreset
