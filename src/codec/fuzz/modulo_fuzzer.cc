#include "base/fuzz_input.h"
#include "codec/modulo_codec.h"
#include "codec/test_rows.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  const std::size_t dimension = input.message_index / kRowKinds.size() + 1;
  const Matrix rows = generate_rows(kRowKinds[input.message_index % kRowKinds.size()], 2, dimension, 1);
  constexpr int kBitCountRange = ModuloCodec::kMaxBitCount - ModuloCodec::kMinBitCount + 1;
  const int bit_count = ModuloCodec::kMinBitCount + static_cast<int>(dimension % kBitCountRange);
  const ModuloCodec codec(dimension, bit_count, 1);
  std::string bytes(ModuloCodec::get_row_size_bytes(dimension, bit_count), 0);
  codec.encode_row(rows.get_row(0), measure_squared_error(rows.get_row(0), rows.get_row(1)), 0, bytes);
  Matrix output(1, dimension);
  try {
    const std::optional<float> error = codec.decode_row(input.mutate_message(bytes), 0, rows.get_row(1),
                                                        codec.prepare_reference(rows.get_row(1)), output.get_row(0));
    check_invariant(!error || (std::isfinite(*error) && are_values_finite(output)));
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
