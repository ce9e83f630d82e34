#include "codec/row_coder.h"

namespace coreset {

struct RowCoder::State {
  std::size_t dimension;
};

std::string train_row_model(const RowQuantizer&, const QuantizedRows&, std::span<const std::uint32_t>, MatrixView,
                            std::uint64_t) {
  return {};
}

RowCoder::RowCoder(const RowQuantizer& quantizer, MatrixView, std::string_view)
    : state_(std::make_shared<State>(quantizer.get_dimension())) {}

std::string RowCoder::encode_rows(const QuantizedRows& rows, std::span<const std::uint32_t>) const {
  return rows.serialize();
}

QuantizedRows RowCoder::decode_rows(std::string_view bytes, std::span<const std::uint32_t>) const {
  return QuantizedRows::parse(bytes, state_->dimension);
}

std::size_t get_max_row_model_size(std::size_t) { return 0; }

std::size_t get_max_coded_row_size(std::size_t dimension, double) { return 4 * dimension + 40; }

}  // namespace coreset
