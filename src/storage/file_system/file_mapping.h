#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "storage/file_system/file_system.h"

// Both functions map the first `size_bytes` of a file, and throw like check_error_number; `path` is for the message.
namespace coreset {

// If a page cannot be read, because the file was truncated or the disk failed, the whole region becomes zeros and
// reports the fault. The first call installs a SIGBUS handler, which passes every other signal to the previous one.
[[nodiscard]] std::unique_ptr<MappedRegion> map_file_for_reading(const FileDescriptor& file, std::size_t size_bytes,
                                                                 const std::filesystem::path& path);

[[nodiscard]] std::unique_ptr<MappedRegion> map_file_for_writing(const FileDescriptor& file, std::size_t size_bytes,
                                                                 const std::filesystem::path& path);

}  // namespace coreset
