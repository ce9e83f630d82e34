#include <vector>

#include "base/fuzz_input.h"
#include "codec/row_coder.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 11;

std::vector<std::string> make_messages(const RowQuantizer& quantizer) {
  std::vector<std::string> messages;
  for (const RowKind kind : kRowKinds) {
    for (const double noise_cost : {0.0, 1e-9, 0.3}) {
      messages.push_back(quantize_evenly(quantizer, generate_rows(kind, 3, kDimension, 1), noise_cost).serialize());
    }
  }
  return messages;
}

}  // namespace
}  // namespace coreset

// Any rows that parse must have finite values, and pass through the coder unchanged.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::vector<std::string> messages = make_messages(RowQuantizer(kDimension, 1));
  QuantizedRows rows;
  try {
    rows = QuantizedRows::parse(input.mutate_message(messages[input.message_index % messages.size()]), kDimension);
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
    return 0;
  }
  const RowQuantizer quantizer(kDimension, rows.get_seed());
  check_invariant(are_values_finite(dequantize_all(quantizer, rows)));
  const Matrix anchors(1, kDimension, 0.5F);
  const std::vector<std::uint32_t> labels(rows.get_row_count());
  const RowCoder coder(quantizer, anchors, "");
  check_invariant(coder.decode_rows(coder.encode_rows(rows, labels), labels) == rows);
  return 0;
}
