#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "base/random.h"
#include "kernels/sketch/projection.h"

// Data for the tests of the sketch kernels.
namespace coreset {

inline constexpr std::array<std::string_view, 11> kSketchDataKinds = {
    "separated", "overlap",      "outliers", "tight", "duplicates", "unclustered",
    "timestamp", "heavy_tailed", "lattice",  "huge",  "tiny"};

// Returns rows from `cluster_count` clusters of Zipf sizes.
inline Matrix make_sketch_test_rows(std::string_view kind, std::size_t row_count, std::size_t dimension,
                                    std::size_t cluster_count) {
  RandomStream random({row_count, dimension});
  std::vector<double> normals(1 << 16);
  for (double& value : normals) value = random.draw_normal();
  std::vector<double> cumulative_sizes(cluster_count);
  for (std::size_t cluster = 0; cluster < cluster_count; ++cluster)
    cumulative_sizes[cluster] = std::pow(cluster + 1, kind == "overlap" ? -0.8 : -1.0);
  std::partial_sum(cumulative_sizes.begin(), cumulative_sizes.end(), cumulative_sizes.begin());
  std::vector<double> column_scales(dimension, kind == "huge" ? 1e37 : kind == "tiny" ? 1e-40 : 1);
  if (kind == "overlap") {
    for (std::size_t column = 0; column < dimension; ++column) column_scales[column] = std::pow(column + 1, -0.5);
  }
  Matrix rows(row_count, dimension);
  for (std::size_t index = 0; index < row_count; ++index) {
    const std::uint64_t cluster =
        std::ranges::upper_bound(cumulative_sizes, random.draw_uniform() * cumulative_sizes.back()) -
        cumulative_sizes.begin();
    double center_scale = kind == "tight" ? 1e4 : kind == "unclustered" ? 0 : kind == "overlap" ? 1 : 2;
    double noise_scale = kind == "duplicates" ? 0 : kind == "overlap" ? std::exp(0.3 * random.draw_normal()) : 1;
    if (kind == "outliers" && random.draw_index(1000) == 0) noise_scale = 70;
    if (kind == "heavy_tailed") center_scale = noise_scale = std::exp(2 * random.draw_normal());
    RandomStream center_random({cluster});
    const auto row = rows.get_row(index);
    for (std::size_t column = 0; column < dimension; ++column) {
      const double center = normals[center_random.draw_index(normals.size())];
      row[column] = static_cast<float>(
          column_scales[column] * (center_scale * center + noise_scale * normals[random.draw_index(normals.size())]));
    }
    if (kind == "timestamp") row[0] = 1.7e9F + 86400.0F * static_cast<float>(random.draw_index(7));
    if (kind == "lattice") {
      for (float& value : row) value = std::round(value / 2);
    }
  }
  return rows;
}

inline Buffer<Sketch> project_test_rows(MatrixView rows, std::uint64_t projection_seed = 1) {
  Buffer<Sketch> sketches(rows.row_count);
  Projection(rows.dimension, projection_seed).project_rows(rows, sketches);
  return sketches;
}

}  // namespace coreset
