#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Reads rows that each consist of a little-endian int32 dimension and that many float32 values.
std::unique_ptr<RowReader> open_fvecs_reader(const std::filesystem::path& path, const ReaderOptions& options = {});

}  // namespace coreset
