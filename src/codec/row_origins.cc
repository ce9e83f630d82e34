#include "codec/row_origins.h"

#include <cstring>

#include "base/parallel.h"
#include "codec/row_lattice.h"

namespace coreset {

RowAnchors::RowAnchors(RowQuantizer quantizer, RowView anchors)
    : quantizer_(std::move(quantizer)), anchors_(anchors), magnitudes_(anchors.row_count) {
  check_argument(anchors.dimension == quantizer_.get_dimension() || anchors.row_count == 0,
                 "cannot use anchors: dimension={}, expected {}", anchors.dimension, quantizer_.get_dimension());
  run_parallel_blocks(anchors.row_count, 8 * kTileLaneCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = anchors.make_buffer();
    for (std::size_t label = begin; label < end; ++label) {
      const float magnitude = magnitudes_[label] = find_max_magnitude(anchors.read_row(label, buffer));
      check_argument(std::isfinite(magnitude), "cannot use anchor={}: value={}, expected a finite value", label,
                     magnitude);
    }
  });
}

void RowAnchors::read_unit_anchor(std::uint32_t label, std::span<float> output) const {
  const float magnitude = magnitudes_[label];
  if (magnitude == 0) {
    std::ranges::fill(output, 0);
    return;
  }
  anchors_.copy_row(label, output);
  for (float& value : output) value /= magnitude;
}

Float64Matrix RowAnchors::project_anchors(std::size_t direction_count) const {
  Float64Matrix projections(anchors_.row_count, direction_count);
  run_parallel_blocks(anchors_.row_count, kTileLaneCount, [&](std::size_t begin, std::size_t end) {
    Matrix rows(end - begin, anchors_.dimension);
    for (std::size_t label = begin; label < end; ++label) read_unit_anchor(label, rows.get_row(label - begin));
    RowTile<float> tile(anchors_.dimension);
    load_tile(rows.get_row(0).data(), end - begin, tile);
    quantizer_.get_rotation().rotate_tile(tile);
    for (std::size_t label = begin; label < end; ++label) {
      for (std::size_t direction = 0; direction < direction_count; ++direction)
        projections.get_row(label)[direction] =
            double{magnitudes_[label]} * tile[direction % tile.size()][label - begin];
    }
  });
  return projections;
}

void RowAnchors::check_labels(std::span<const std::uint32_t> labels, std::size_t row_count) const {
  check_argument(labels.size() == row_count, "cannot code rows: label_count={}, expected row_count={}", labels.size(),
                 row_count);
  for (const std::uint32_t label : labels) {
    check_argument(label < anchors_.row_count, "cannot code rows: label={}, expected less than anchor_count={}", label,
                   anchors_.row_count);
  }
}

bool RowAnchors::may_have_offsets(std::uint32_t label, RowPrecision precision) const {
  return precision.is_exact() || !OffsetGrid(precision).is_near_origin(magnitudes_[label]);
}

void RowAnchors::predict_offsets(std::uint32_t label, RowPrecision precision, std::span<std::int32_t> offsets) const {
  Matrix buffer = anchors_.make_buffer();
  const std::span<const float> anchor = anchors_.read_row(label, buffer);
  if (precision.is_exact()) {
    std::memcpy(offsets.data(), anchor.data(), anchor.size_bytes());
    return;
  }
  const OffsetGrid grid(precision);
  std::ranges::transform(anchor, offsets.begin(), [&](float value) { return grid.encode_offset(value); });
}

PointTileLoader::PointTileLoader(const RowAnchors& anchors)
    : anchors_(anchors),
      remainders_(kTileLaneCount, anchors.get_quantizer().get_dimension()),
      integers_(kTileLaneCount, remainders_.get_dimension()),
      tile_(remainders_.get_dimension()) {}

void PointTileLoader::add_row(RowPrecision precision, std::uint32_t label, std::span<const std::int32_t> offsets) {
  const std::size_t lane = row_count_++;
  const double inverse_step = 1.0 / compute_step(precision);
  dither_keys_[lane] = compute_dither_key(anchors_.quantizer_.get_seed(), precision);
  const std::span<float> remainders = remainders_.get_row(lane);
  if (offsets.empty() && !anchors_.may_have_offsets(label, precision)) {
    anchors_.read_unit_anchor(label, remainders);
    factors_[lane] = static_cast<float>(anchors_.magnitudes_[label] * inverse_step);
    return;
  }
  // In a column where the anchor is far from the row's offset, it says nothing about the remainder.
  const OffsetGrid grid(precision);
  anchors_.anchors_.copy_row(label, remainders);
  for (std::size_t column = 0; column < remainders.size(); ++column) {
    const double remainder = remainders[column] - grid.decode_offset(offsets.empty() ? 0 : offsets[column]);
    remainders[column] = std::abs(remainder) < grid.get_unit() ? static_cast<float>(remainder * inverse_step) : 0;
  }
  factors_[lane] = 1;
}

PointTile& PointTileLoader::load_origins() {
  load_tile(remainders_.get_row(0).data(), row_count_, tile_.origins);
  anchors_.quantizer_.get_rotation().rotate_tile(tile_.origins);
  add_dither(factors_, dither_keys_, tile_.origins);
  tile_.row_count = std::exchange(row_count_, 0);
  return tile_;
}

PointTile& PointTileLoader::load_rows(const QuantizedRows& rows, std::span<const std::uint32_t> labels,
                                      std::span<const std::size_t> row_indexes) {
  for (const std::size_t row : row_indexes) {
    const std::span<std::int32_t> integers = integers_.get_row(row_count_);
    const std::span<std::int32_t> offsets = integers.first(rows.has_offsets(row) ? integers.size() : 0);
    if (!offsets.empty()) rows.read_offsets(row, offsets);
    add_row(rows.get_precision(row), labels[row], offsets);
    rows.read_points(row, integers);
  }
  load_origins();
  load_tile(integers_.get_row(0).data(), tile_.row_count, tile_.points);
  tile_.compute_residuals();
  return tile_;
}

}  // namespace coreset
