#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/row_view.h"
#include "codec/row_quantizer.h"

namespace coreset {

// train_row_model reads at most this many rows, drawn at random. 8 covariances need 64 rows per dimension.
inline constexpr std::size_t kMaxTrainingRowCount = 49'152;

// Returns the model of 0, 1 or 8 covariances that minimizes its own size plus that of `planned_row_count` rows like
// `sample`. It is empty for 0 covariances. labels[row] indexes `anchors`. Any model encodes any rows. Parallel.
std::string train_row_model(const RowQuantizer& quantizer, const QuantizedRows& sample,
                            std::span<const std::uint32_t> labels, RowView anchors, std::uint64_t planned_row_count);

// Compresses quantized rows without loss, given an anchor near each, in the stored format of docs/encodings.md.
// Immutable, cheap to copy and thread-safe; both methods are parallel.
class RowCoder {
 public:
  // `anchors` must outlive the coder, and be the same bit for bit in the encoder and the decoder. An empty `model` is
  // valid and the fastest. Throws kInvalidArgument if `model` is malformed or an anchor is not finite.
  RowCoder(const RowQuantizer& quantizer, RowView anchors, std::string_view model);

  // labels[row] indexes the anchors. The result has the precisions, but not the labels. A dither seed takes the bits
  // of the range of the call's seeds, at least 8.
  [[nodiscard]] std::string encode_rows(const QuantizedRows& rows, std::span<const std::uint32_t> labels) const;

  // Throws kInvalidArgument if `bytes` is corrupt, or if other anchors, labels or another model changed the rows.
  [[nodiscard]] QuantizedRows decode_rows(std::string_view bytes, std::span<const std::uint32_t> labels) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

std::size_t get_max_row_model_size(std::size_t dimension);

// The results of encode_rows take at most kCodedRowsOverheadBytes per call, plus get_max_coded_row_size per row on
// average. `distortion` is the harmonic mean over the rows of choose_precision's noise_cost over the squared distance
// to the anchor; if all rows have the same weighted noise cost, that is the total noise cost over the anchors' cost.
// Distortion 0 gives the bound for exact rows.
inline constexpr std::size_t kCodedRowsOverheadBytes = 2'048;
std::size_t get_max_coded_row_size(std::size_t dimension, double distortion);

}  // namespace coreset
