#pragma once

#include <memory>
#include <ranges>
#include <string>
#include <utility>

#include "algorithm/reservoir/slice_reader.h"
#include "algorithm/reservoir/slice_writer.h"
#include "base/random.h"

namespace coreset {

inline Matrix draw_test_anchors(std::size_t anchor_count, std::size_t dimension, RandomStream& random) {
  Matrix anchors(anchor_count, dimension);
  for (float& value : anchors.get_mutable_view().get_values()) value = static_cast<float>(2 * random.draw_normal());
  return anchors;
}

// Returns Gaussian rows around `anchors`. Each one's sample_index is its index, and every fifth is exact.
inline Reservoir draw_test_rows(MatrixView anchors, std::uint32_t row_count, RandomStream& random) {
  Reservoir rows;
  Matrix points(row_count, anchors.dimension);
  for (std::uint32_t row = 0; row < row_count; ++row) {
    rows.anchor_labels.push_back(random.draw_index(anchors.row_count));
    for (std::size_t column = 0; column < anchors.dimension; ++column)
      points.get_row(row)[column] =
          anchors.get_row(rows.anchor_labels[row])[column] + static_cast<float>(random.draw_normal());
    rows.weights.push_back(1 + random.draw_uniform());
    rows.sample_counts.push_back(static_cast<float>(1 + row % 2));
    rows.relative_variances.push_back(row % 2 == 0 ? 0.5F : 0);
    rows.noise_costs.push_back(row % 5 == 0 ? 0 : 0.01F * static_cast<float>(anchors.dimension));
    rows.cells.push_back(row % 7);
    rows.relative_keys.push_back(static_cast<float>(random.draw_uniform()));
    rows.dither_seeds.push_back(static_cast<std::uint16_t>(random.draw_bits()));
    rows.origins.push_back({.sample_index = row});
  }
  rows.points = std::move(points);
  return rows;
}

inline std::string write_test_slice(std::string_view key, MatrixView anchors, const Reservoir& rows) {
  std::string bytes;
  SliceWriter writer(key, anchors, [&](std::string_view added) { bytes.append(added); });
  writer.append_rows(rows);
  writer.finish_slice("totals");
  return bytes;
}

inline EncodedSlice encode_test_slice(std::string_view key, MatrixView anchors, const Reservoir& rows) {
  const auto bytes = std::make_shared<const std::string>(write_test_slice(key, anchors, rows));
  return open_slice(key, anchors, *bytes, bytes).value();
}

inline Matrix read_all_rows(RowView rows) { return rows.gather_rows(std::views::iota(0UZ, rows.row_count)); }

}  // namespace coreset
