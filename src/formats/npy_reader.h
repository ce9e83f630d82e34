#pragma once

#include <filesystem>
#include <memory>

#include "formats/npy_header.h"
#include "formats/row_reader.h"

namespace coreset {

// Reads a one- or two-dimensional array of any real dtype, in either byte order and in C or Fortran order.
std::unique_ptr<RowReader> open_npy_reader(const std::filesystem::path& path, const ReaderOptions& options = {});

// Reads the array that `header` describes, which lies within `file`.
std::unique_ptr<RowReader> open_array_reader(const std::filesystem::path& path, const ReaderOptions& options,
                                             std::unique_ptr<InputFile> file, const NpyHeader& header);

}  // namespace coreset
