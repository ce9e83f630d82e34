// Whole-file reading and writing of NumPy's .npy format. npy_reader.h streams rows instead.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// Accepts any real dtype and layout; a one-dimensional array is one column. Validates like RowReader.
Matrix read_npy_matrix(const std::filesystem::path& path);

// Reads an array in C order at float64 precision. The values are not validated.
Float64Matrix read_npy_float64_matrix(const std::filesystem::path& path);

// Reads an array of shape (n,) or (n, 1) at float64 precision. The values are not validated.
std::vector<double> read_npy_vector(const std::filesystem::path& path);

// Returns the bytes that precede C-order values, a multiple of 64. `dtype` is NumPy's type string, such as "<f4".
std::string make_npy_header(std::string_view dtype, const std::vector<std::uint64_t>& shape);

// These replace `path` atomically, and throw like OutputFile.
void write_npy(const std::filesystem::path& path, MatrixView values);
void write_npy(const std::filesystem::path& path, Float64MatrixView values);
void write_npy(const std::filesystem::path& path, std::span<const double> values);

}  // namespace coreset
