#include <vector>

#include "base/fuzz_input.h"
#include "codec/row_coder.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 11;
constexpr std::size_t kRowCount = 40;

struct Message {
  std::size_t model_size;
  std::string bytes;  // The model, then the rows.
};

std::vector<Message> make_messages(const RowQuantizer& quantizer, MatrixView anchors) {
  const std::vector<std::uint32_t> labels(1'000);
  std::vector<Message> messages;
  for (const RowKind kind : kRowKinds) {
    const Matrix values = generate_rows(kind, labels.size(), kDimension, 1);
    for (const double noise_cost : {0.0, 1e-9, 0.3}) {
      const std::string model =
          train_row_model(quantizer, quantize_evenly(quantizer, values, noise_cost), labels, anchors, 1'000'000);
      const QuantizedRows rows = quantize_evenly(quantizer, values.get_view().slice_rows(0, kRowCount), noise_cost);
      const RowCoder coder(quantizer, anchors, model);
      messages.push_back({model.size(), model + coder.encode_rows(rows, std::span(labels).first(kRowCount))});
    }
  }
  return messages;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const RowQuantizer quantizer(kDimension, 1);
  static const Matrix anchors(1, kDimension, 0.5F);
  static const std::vector<Message> messages = make_messages(quantizer, anchors);
  const Message& message = messages[input.message_index % messages.size()];
  const std::string bytes = input.mutate_message(message.bytes);
  const std::size_t model_size = std::min(message.model_size, bytes.size());
  try {
    const RowCoder coder(quantizer, anchors, bytes.substr(0, model_size));
    const QuantizedRows rows = coder.decode_rows(bytes.substr(model_size), std::vector<std::uint32_t>(kRowCount));
    check_invariant(are_values_finite(dequantize_all(quantizer, rows)));
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
