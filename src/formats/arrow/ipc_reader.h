#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Reads an Arrow IPC file or stream, or the stream on standard input if `path` is kStandardInputPath. A stream without
// its end-of-stream marker is refused, since its writer may have failed.
std::unique_ptr<RowReader> open_ipc_reader(const std::filesystem::path& path, const ReaderOptions& options);

}  // namespace coreset
