#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "codec/point_coder.h"
#include "codec/row_quantizer.h"

// Expresses a row's anchor in that row's lattice, which is all that the entropy coder knows about the row beforehand.
namespace coreset {

// Immutable and thread-safe.
class RotatedAnchors {
 public:
  // `anchors` must outlive this object. Throws kInvalidArgument if a value is not finite. Parallel.
  RotatedAnchors(RowQuantizer quantizer, MatrixView anchors);

  [[nodiscard]] const RowQuantizer& get_quantizer() const { return quantizer_; }
  // Returns the anchor's projection on a pseudorandom direction.
  [[nodiscard]] double get_projection(std::uint32_t label, std::size_t direction) const {
    return double{magnitudes_[label]} * rotated_.get_row(label)[direction % anchors_.dimension];
  }

  // Throws kInvalidArgument unless there are `row_count` labels, and each indexes an anchor.
  void check_labels(std::span<const std::uint32_t> labels, std::size_t row_count) const;

  // If false, predict_offsets writes zeros.
  [[nodiscard]] bool may_have_offsets(std::uint32_t label, RowPrecision precision) const;
  // Writes the offsets that the anchor has at `precision`.
  void predict_offsets(std::uint32_t label, RowPrecision precision, std::span<std::int32_t> offsets) const;

 private:
  friend class PointTileLoader;

  RowQuantizer quantizer_;
  MatrixView anchors_;
  std::vector<float> magnitudes_;  // The largest of each anchor.
  Matrix rotated_;                 // Divided by the magnitudes.
};

// Fills one tile at a time with rows that are not exact. Not thread-safe.
class PointTileLoader {
 public:
  explicit PointTileLoader(const RotatedAnchors& anchors);

  // Adds a row to the next tile. Empty `offsets` mean zeros.
  void add_row(RowPrecision precision, std::uint32_t label, std::span<const std::int32_t> offsets);
  // Returns the tile with the origins of the added rows. It is valid until the next call.
  PointTile& load_origins();

  // Returns the tile with the origins, points and residuals of the rows at `row_indexes`, which also index `labels`.
  PointTile& load_rows(const QuantizedRows& rows, std::span<const std::uint32_t> labels,
                       std::span<const std::size_t> row_indexes);

 private:
  const RotatedAnchors& anchors_;
  std::size_t row_count_ = 0;
  TileColumn<const float*> rotated_anchors_{};
  TileColumn<const float*> remainder_rows_{};  // Not null for rows with offsets.
  TileColumn<float> factors_{};
  TileColumn<std::uint32_t> dither_keys_{};
  Matrix remainders_;
  BasicMatrix<std::int32_t> integers_;
  PointTile tile_;
};

}  // namespace coreset
