#pragma once

#include <span>

#include "base/matrix.h"

namespace coreset {

double compute_norm(std::span<const double> values);

// Returns the squared distance.
[[nodiscard]] double compute_float64_cost(std::span<const double> first, std::span<const double> second);

// Returns whether every value equals a float32 value.
[[nodiscard]] bool is_float32(Float64MatrixView centers);

// Rounds `center` to float32 values, unless that moves it by a squared distance above `max_error`. Such centers are
// faster to search, and take half the bytes.
void round_center(std::span<double> center, double max_error);

// Scales `center` to unit length. A zero vector becomes the first axis, since all directions then have the same cost.
void normalize_center(std::span<double> center);

// Returns the squared distance between a cluster's `mean` and its `center`, or under cosine distance between the mean
// and the vector of its length in the direction of the unit-length center.
[[nodiscard]] double compute_mean_offset(std::span<const double> mean, std::span<const double> center, bool is_cosine);

}  // namespace coreset
