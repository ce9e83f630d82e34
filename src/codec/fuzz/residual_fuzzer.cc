#include <numeric>
#include <vector>

#include "codec/fuzz/fuzz_input.h"
#include "codec/residual_codec.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 11;

struct Message {
  std::size_t model_size;
  std::string bytes;  // The model, then the rows.
};

std::vector<Message> make_messages(MatrixView anchors) {
  constexpr std::size_t kTrainingRowCount = 300;
  std::vector<std::size_t> row_indexes(kTrainingRowCount);
  std::iota(row_indexes.begin(), row_indexes.end(), 0);
  std::vector<std::uint32_t> anchor_indexes(kTrainingRowCount, 1);
  anchor_indexes[0] = 0;
  const std::vector<double> weights(kTrainingRowCount, 70.5);
  std::vector<float> noise_costs(kTrainingRowCount);
  noise_costs[1] = 1e30F;
  std::vector<Message> messages;
  for (const RowKind kind : kRowKinds) {
    const Matrix points = generate_rows(kind, kTrainingRowCount, kDimension, 1);
    for (const double distortion : {0.0, 1e-4, 0.3}) {
      ResidualRows rows{points, row_indexes, anchor_indexes, weights, noise_costs};
      const std::string model = train_residual_model(rows, anchors, {distortion, distortion == 0, 1'000'000});
      rows.row_indexes = rows.row_indexes.first(distortion == 0.3 ? 3 : 20);
      messages.push_back({model.size(), model + ResidualCodec(model, anchors).encode_rows(rows)});
    }
  }
  return messages;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const Matrix anchors(2, kDimension, 0);
  static const std::vector<Message> messages = make_messages(anchors);
  const Message& message = messages[input.message_index % messages.size()];
  const std::string bytes = input.mutate_message(message.bytes);
  const std::size_t model_size = std::min(message.model_size, bytes.size());
  try {
    const DecodedRows rows = ResidualCodec(bytes.substr(0, model_size), anchors).decode_rows(bytes.substr(model_size));
    check_invariant(are_values_finite(rows.points));
    for (const double weight : rows.weights) check_invariant(std::isfinite(weight) && weight > 0);
    for (const std::uint32_t anchor : rows.anchor_indexes) check_invariant(anchor < anchors.get_row_count());
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
