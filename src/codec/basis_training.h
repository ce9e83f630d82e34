#pragma once

#include <cstddef>
#include <cstdint>

#include "base/matrix.h"
#include "codec/reflector_basis.h"

namespace coreset {

// Returns the number of sample rows that train_basis should get.
std::size_t get_training_row_count(std::size_t dimension, std::uint64_t total_row_count);

// Returns the leading principal directions of `directions` (rows whose mean squared value is 1), as many as minimize
// the bytes of the basis plus `total_row_count` rows like them; the identity if none pays. Parallel; the result does
// not depend on the host or the thread count.
ReflectorBasis train_basis(MatrixView directions, double relative_distortion, std::uint64_t total_row_count);

}  // namespace coreset
