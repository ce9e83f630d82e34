#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Selects the reader by the extension of `path`. Throws kInvalidArgument if the extension is not supported.
std::unique_ptr<RowReader> open_row_reader(const std::filesystem::path& path, const ReaderOptions& options);

}  // namespace coreset
