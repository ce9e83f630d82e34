#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "migration/version1/reflector_basis.h"

namespace coreset::version1 {

// Receives a finite, non-zero multiple of direction `row`. Called concurrently.
using DirectionSink = std::function<void(std::size_t row, std::span<const float> direction)>;

struct DirectionShape {
  std::size_t row_count = 0;
  std::size_t dimension = 0;
};

// A direction is a row whose mean squared value is 1. Parallel. Throws kInvalidArgument if the bytes are malformed.
void decode_directions(ByteReader& reader, DirectionShape shape, const ReflectorBasis& basis,
                       const DirectionSink& sink);

}  // namespace coreset::version1
