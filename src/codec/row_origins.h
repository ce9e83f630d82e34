#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "base/row_view.h"
#include "codec/point_coder.h"
#include "codec/row_quantizer.h"

// Expresses a row's anchor in that row's lattice, which is all that the entropy coder knows about the row beforehand.
namespace coreset {

// Holds no copy of the anchors: each is rotated when a row needs it. Immutable and thread-safe.
class RowAnchors {
 public:
  // `anchors` must outlive this object. Throws kInvalidArgument if a value is not finite. Parallel.
  RowAnchors(RowQuantizer quantizer, RowView anchors);

  [[nodiscard]] const RowQuantizer& get_quantizer() const { return quantizer_; }
  // Returns each anchor's projections on `direction_count` pseudorandom directions. Parallel.
  [[nodiscard]] Float64Matrix project_anchors(std::size_t direction_count) const;

  // Throws kInvalidArgument unless there are `row_count` labels, and each indexes an anchor.
  void check_labels(std::span<const std::uint32_t> labels, std::size_t row_count) const;

  // If false, predict_offsets writes zeros.
  [[nodiscard]] bool may_have_offsets(std::uint32_t label, RowPrecision precision) const;
  // Writes the offsets that the anchor has at `precision`.
  void predict_offsets(std::uint32_t label, RowPrecision precision, std::span<std::int32_t> offsets) const;

 private:
  friend class PointTileLoader;

  // Writes the anchor divided by its magnitude.
  void read_unit_anchor(std::uint32_t label, std::span<float> output) const;

  RowQuantizer quantizer_;
  RowView anchors_;
  std::vector<float> magnitudes_;  // The largest of each anchor.
};

// Fills one tile at a time with rows that are not exact. Not thread-safe.
class PointTileLoader {
 public:
  explicit PointTileLoader(const RowAnchors& anchors);

  // Adds a row to the next tile. Empty `offsets` mean zeros.
  void add_row(RowPrecision precision, std::uint32_t label, std::span<const std::int32_t> offsets);
  // Returns the tile with the origins of the added rows. It is valid until the next call.
  PointTile& load_origins();

  // Returns the tile with the origins, points and residuals of the rows at `row_indexes`, which also index `labels`.
  PointTile& load_rows(const QuantizedRows& rows, std::span<const std::uint32_t> labels,
                       std::span<const std::size_t> row_indexes);

 private:
  const RowAnchors& anchors_;
  std::size_t row_count_ = 0;
  TileColumn<float> factors_{};
  TileColumn<std::uint32_t> dither_keys_{};
  Matrix remainders_;  // Per lane, what is rotated and then multiplied by its factor.
  BasicMatrix<std::int32_t> integers_;
  PointTile tile_;
};

}  // namespace coreset
