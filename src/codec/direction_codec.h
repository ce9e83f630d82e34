#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "codec/reflector_basis.h"

// Lossy coding of directions: rows whose mean squared value is 1. Decoded directions have the same variance as the
// originals along each basis vector. Step, gains and entropy tables are fitted to each message. Parallel.

namespace coreset {

// Writes direction `row` to `output`. Called concurrently, and more than once per row.
using DirectionSource = std::function<void(std::size_t row, std::span<float> output)>;
// Receives a finite, non-zero multiple of direction `row`. Called concurrently.
using DirectionSink = std::function<void(std::size_t row, std::span<const float> direction)>;

struct DirectionShape {
  std::size_t row_count = 0;
  std::size_t dimension = 0;
};

struct DirectionPrecision {
  double relative_distortion = 0;  // The mean squared error.
  // Limits the root of the share of the variance that decodes as noise. See lost_signal.h.
  double max_lost_amplitude = 1;
  double noise_share = 0;  // Of the variance, spread evenly. Losing it does not count.
};

// Meets `precision`, unless the result would exceed `max_size_bytes`, which must be at least
// get_direction_overhead_size.
std::string encode_directions(const DirectionSource& source, DirectionShape shape, const ReflectorBasis& basis,
                              const DirectionPrecision& precision, std::size_t max_size_bytes);

// Throws kInvalidArgument if the bytes are malformed.
void decode_directions(ByteReader& reader, DirectionShape shape, const ReflectorBasis& basis,
                       const DirectionSink& sink);

// The size that suffices for isotropic Gaussian rows, the costliest kind: overhead plus these bits per value.
double get_direction_bits_per_value(double relative_distortion);
std::size_t get_direction_overhead_size(DirectionShape shape);

}  // namespace coreset
