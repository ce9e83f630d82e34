#pragma once

#include <filesystem>
#include <memory>

#include "formats/object_store.h"
#include "formats/row_reader.h"

namespace coreset {

// Like open_row_reader. The first call loads libcoreset_readers.so from this program's directory, and with it Arrow.
// Throws kUnavailable if that fails. Thread-safe.
std::unique_ptr<RowReader> open_row_reader_in_module(const std::filesystem::path& path, const ReaderOptions& options);
// The same for get_s3_object_store.
ObjectStore& get_object_store_in_module();

}  // namespace coreset
