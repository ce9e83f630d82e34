// The binary formats of vector search, whose extension gives the type of their little-endian values.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "formats/row_reader.h"

namespace coreset {

// .fvecs and .bvecs: each row is an int32 dimension and that many values.
// .fbin, .f16bin, .u8bin and .i8bin: a uint32 row count, a uint32 dimension, and the rows.
bool is_vector_file_extension(std::string_view extension);

// Requires is_vector_file_extension(extension).
std::unique_ptr<RowReader> open_vector_file_reader(const std::filesystem::path& path, std::string_view extension,
                                                   const ReaderOptions& options = {});

}  // namespace coreset
