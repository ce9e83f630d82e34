#pragma once

#include <filesystem>
#include <memory>

#include "formats/object_store.h"

namespace coreset {

// Implements ObjectStore::open_object. The open files of a process share one cache of blocks, which the last one frees.
[[nodiscard]] std::unique_ptr<ObjectFile> open_s3_object(const std::filesystem::path& uri);

}  // namespace coreset
