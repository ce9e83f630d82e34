#include "base/fuzz_input.h"
#include "codec/test_rows.h"
#include "migration/version1/residual_decoder.h"
#include "migration/version1/test_message.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  using namespace coreset::version1;
  const FuzzInput input(data, size);
  static const Matrix anchors(2, 4, 0);
  static const std::string message = decode_hex(kModelHex) + decode_hex(kRowsHex);
  const std::string bytes = input.mutate_message(message);
  const std::size_t model_size = std::min(kModelHex.size() / 2, bytes.size());
  try {
    const DecodedRows rows =
        ResidualDecoder(bytes.substr(0, model_size), anchors).decode_rows(bytes.substr(model_size));
    check_invariant(are_values_finite(rows.points));
    for (const double weight : rows.weights) check_invariant(std::isfinite(weight) && weight > 0);
    for (const std::uint32_t anchor : rows.anchor_indexes) check_invariant(anchor < anchors.get_row_count());
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
