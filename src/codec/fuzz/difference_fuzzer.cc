#include <vector>

#include "base/fuzz_input.h"
#include "codec/difference_codec.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 40;
constexpr std::size_t kDimension = 11;

std::vector<std::string> make_messages() {
  std::vector<std::string> messages;
  std::vector<float> tolerances(kRowCount, 0.01F);
  tolerances[3] = 0;
  for (const RowKind kind : kRowKinds) {
    for (const int max_bits : {2, 32}) {
      Matrix predictions(kRowCount, kDimension, 1);
      messages.push_back(encode_differences(generate_rows(kind, kRowCount, kDimension, 1), tolerances, max_bits,
                                            predictions.get_mutable_view()));
    }
  }
  return messages;
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::vector<std::string> messages = make_messages();
  Matrix predictions(kRowCount, kDimension, 1);
  try {
    apply_differences(input.mutate_message(messages[input.message_index % messages.size()]),
                      predictions.get_mutable_view());
    check_invariant(are_values_finite(predictions));
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument && predictions == Matrix(kRowCount, kDimension, 1));
  }
  return 0;
}
