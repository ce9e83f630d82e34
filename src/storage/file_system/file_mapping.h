#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "storage/file_system/file_system.h"

// Shared mappings of the first `size_bytes` of a file. `path` only serves error messages.
namespace coreset {

// If a page cannot be read, as after a truncation or a disk error, the whole region becomes zeros instead of raising
// SIGBUS. Installs a handler of that signal.
[[nodiscard]] std::unique_ptr<MappedRegion> map_read_only(const FileDescriptor& file, std::size_t size_bytes,
                                                          const std::filesystem::path& path);

[[nodiscard]] std::unique_ptr<MappedRegion> map_writable(const FileDescriptor& file, std::size_t size_bytes,
                                                         const std::filesystem::path& path);

}  // namespace coreset
