#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <vector>

#include "algorithm/solver/solver_seeding.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "kernels/distance.h"

namespace coreset {

// A mixture of overlapping segments, whose rows have unit length.
struct TestPopulation {
  // The segments' means have `signal_share` of the variance. Their frequencies fall like rank^-`size_exponent`, and the
  // columns' standard deviations like rank^-`spectrum_exponent`.
  TestPopulation(std::size_t segment_count, std::size_t dimension, double signal_share, double size_exponent,
                 double spectrum_exponent, std::uint64_t seed)
      : means(segment_count, dimension, 0) {
    move_segments(std::sqrt(signal_share / (1 - signal_share)), seed);
    for (std::size_t rank = 1; rank <= segment_count; ++rank) frequencies.push_back(std::pow(rank, -size_exponent));
    for (std::size_t rank = 1; rank <= dimension; ++rank) scales.push_back(std::pow(rank, -spectrum_exponent));
  }

  // `distance` is relative to the noise. The same seed gives the same directions.
  void move_segments(double distance, std::uint64_t seed) {
    RandomStream random{seed};
    for (double& value : means.get_mutable_view().get_values()) value += distance * random.draw_normal();
  }

  [[nodiscard]] WeightedPoints draw_rows(std::size_t row_count, std::uint64_t seed) const {
    static const std::vector<double> kNormalValues = [] {
      std::vector<double> values(1 << 16);
      RandomStream random{0};
      for (double& value : values) value = random.draw_normal();
      return values;
    }();
    std::vector<double> ends(frequencies.size());
    std::partial_sum(frequencies.begin(), frequencies.end(), ends.begin());
    WeightedPoints rows{Matrix(row_count, scales.size()), std::vector<double>(row_count, 1)};
    run_parallel(row_count, [&](std::size_t index) {
      RandomStream random{seed, index};
      const auto mean =
          means.get_row(std::ranges::upper_bound(ends, random.draw_uniform() * ends.back()) - ends.begin());
      const std::span<float> row = rows.points.get_row(index);
      for (std::size_t column = 0; column < row.size(); ++column)
        row[column] = static_cast<float>((mean[column] + kNormalValues[random.draw_bits() >> 48]) * scales[column]);
      const float norm = std::sqrt(compute_squared_norm(row));
      for (float& value : row) value /= norm;
    });
    return rows;
  }

  Float64Matrix means;
  std::vector<double> frequencies;
  std::vector<double> scales;
};

// Returns about `row_count` rows, equally many from each of `days`.
inline WeightedPoints draw_window(const std::vector<TestPopulation>& days, std::size_t row_count, std::uint64_t seed) {
  const std::size_t day_row_count = row_count / days.size();
  WeightedPoints rows{Matrix(day_row_count * days.size(), days.front().scales.size()),
                      std::vector<double>(day_row_count * days.size(), 1)};
  for (std::size_t day = 0; day < days.size(); ++day) {
    copy_rows(days[day].draw_rows(day_row_count, RandomStream{seed, day}.draw_bits()).points,
              rows.points.get_mutable_view().slice_rows(day * day_row_count, day_row_count));
  }
  return rows;
}

inline double compute_unweighted_cost(MatrixView points, Float64MatrixView centers) {
  const Buffer<float> costs = find_nearest_centers(points, centers).costs;
  return std::accumulate(costs.begin(), costs.end(), 0.0);
}

// Greedy k-means++ and 25 Lloyd iterations.
inline Float64Matrix solve_by_lloyd(const WeightedPoints& rows, std::size_t k) {
  RandomStream random{k};
  Float64Matrix centers = seed_centers_greedily(rows, k, /*trial_count=*/6, random);
  for (int iteration = 1; iteration < 25; ++iteration)
    centers =
        compute_cluster_moments(rows.points, rows.weights, find_nearest_centers(rows.points, centers), centers).means;
  return centers;
}

}  // namespace coreset
