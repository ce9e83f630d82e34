#include "site/quantize_handler.h"

#include "base/bytes.h"
#include "codec/low_bit_codec.h"
#include "codec/row_quantizer.h"

namespace coreset {

std::string handle_quantize(SiteJob& job, const proto::SiteRequest& request) {
  const proto::QuantizeRequest& quantize = request.quantize();
  const Matrix rows = job.get_sampler(request).read_sampled_rows(quantize.rows());
  ByteReader reader(quantize.precisions(), "row precisions");
  const auto precisions = reader.read_vector<RowPrecision>(rows.get_row_count());
  reader.check_end();
  const QuantizedRows quantized =
      RowQuantizer(rows.get_dimension(), request.setup().seed()).quantize_rows(rows, precisions);
  if (quantize.low_bit_counts().empty()) return quantized.serialize();
  return encode_low_bits(quantized, std::vector<std::uint8_t>(std::from_range, quantize.low_bit_counts()));
}

}  // namespace coreset
