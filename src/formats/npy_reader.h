#pragma once

#include <filesystem>
#include <memory>

#include "formats/row_reader.h"

namespace coreset {

// Reads a one- or two-dimensional array of any real dtype, in either byte order and in C or Fortran order.
std::unique_ptr<RowReader> open_npy_reader(const std::filesystem::path& path, const ReaderOptions& options = {});

}  // namespace coreset
