#pragma once

#include <filesystem>
#include <span>

#include "storage/file_system/file_system.h"

namespace coreset {

struct StagedFile {
  std::filesystem::path source;
  std::filesystem::path target;
};

// Syncs each source and renames it to its target, and returns once all are durable. The targets share one directory,
// on the file system of the sources. `files` must not be empty.
//
// The last target marks a complete set: if it exists after a crash or power loss, the targets are all old or all new.
// `obsolete_paths` are members of the old set only, and are removed. The caller excludes concurrent publishers.
void publish_file_set(FileSystem& file_system, std::span<const StagedFile> files,
                      std::span<const std::filesystem::path> obsolete_paths = {});

}  // namespace coreset
