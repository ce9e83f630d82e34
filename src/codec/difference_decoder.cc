#include <algorithm>
#include <cmath>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"
#include "codec/difference_format.h"
#include "codec/entropy_coder.h"

namespace coreset {
namespace {

using namespace difference_format;

std::vector<std::int32_t> read_bounded_integers(ByteReader& reader, std::size_t count, std::int32_t min_value,
                                                std::int32_t max_value, std::string_view name) {
  std::vector<std::int32_t> values = read_integers(reader, count);
  for (const std::int32_t value : values) {
    check_argument(value >= min_value && value <= max_value, "cannot decode differences: {}={}, expected {} to {}",
                   name, value, min_value, max_value);
  }
  return values;
}

Header read_header(ByteReader& reader, MatrixView predictions) {
  const auto row_count = reader.read_value<std::uint64_t>();
  const auto dimension = reader.read_value<std::uint64_t>();
  check_argument(row_count == predictions.row_count && dimension == predictions.dimension && dimension > 0,
                 "cannot decode differences: row_count={} and dimension={}, expected {} and {}", row_count, dimension,
                 predictions.row_count, predictions.dimension);
  Header header;
  header.offset.resize(dimension);
  if (reader.read_value<std::uint8_t>() != 0) reader.read_values<float>(header.offset);
  header.modes = read_bounded_integers(reader, row_count, kUnchangedRow, kExactRow, "row_mode");
  const auto count = static_cast<std::size_t>(std::ranges::count(header.modes, kQuantizedRow));
  const auto deltas = read_bounded_integers(reader, count, -StepCode::kMaxCode, StepCode::kMaxCode, "step_delta");
  const auto scales = read_bounded_integers(reader, count, -kMaxScale, kMaxScale, "row_scale");
  header.column_scales = read_bounded_integers(reader, dimension, -kMaxScale, kMaxScale, "column_scale");
  header.step_codes.resize(row_count);
  header.row_scales.resize(row_count);
  std::int32_t step_code = 0;
  for (std::size_t row = 0, index = 0; row < row_count; ++row) {
    if (header.modes[row] != kQuantizedRow) continue;
    step_code += deltas[index];
    check_argument(step_code >= 0 && step_code <= StepCode::kMaxCode,
                   "cannot decode differences: step_code={}, expected 0 to {}", step_code, StepCode::kMaxCode);
    header.step_codes[row] = step_code;
    header.row_scales[row] = scales[index++];
  }
  return header;
}

void decode_quantized(ByteReader& reader, MatrixView predictions, MutableMatrixView output) {
  const Header header = read_header(reader, predictions);
  std::vector<EntropyTable> tables;
  tables.reserve(kContextCount);
  for (std::int32_t context = 0; context < kContextCount; ++context) tables.emplace_back(reader);
  const std::size_t block_size = get_block_row_count(output.dimension);
  std::vector<EntropyDecoder> decoders;
  for (std::size_t first = 0; first < output.row_count; first += block_size) decoders.emplace_back(reader);
  run_parallel_blocks(output.row_count, block_size, [&](std::size_t begin, std::size_t end) {
    EntropyDecoder decoder = decoders[begin / block_size];
    Buffer<std::int32_t> integers(output.dimension);
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<const float> prediction = predictions.get_row(row);
      const std::span<float> value = output.get_row(row);
      const std::int32_t mode = header.modes[row];
      if (mode == kUnchangedRow) {
        std::ranges::copy(prediction, value.begin());
        continue;
      }
      for (std::size_t column = 0; column < value.size(); ++column) {
        std::int32_t integer = mode == kExactRow ? kLiteral : 0;
        if (mode == kQuantizedRow) integer = decoder.read_value(tables[header.get_context(row, column)]);
        integers[column] = integer;
        value[column] =
            integer == kLiteral ? std::bit_cast<float>(static_cast<std::uint32_t>(decoder.read_bits(32))) : 0;
      }
      restore_row(integers, StepCode::decode_value(header.step_codes[row]), header.offset, prediction, value, value);
    }
    decoder.check_end();
  });
}

}  // namespace

void apply_differences(std::string_view bytes, MutableMatrixView predictions) {
  ByteReader reader(bytes, "differences");
  const auto layout = reader.read_value<Layout>();
  if (layout == Layout::kUnchanged) {
    reader.check_end();
    return;
  }
  check_argument(layout == Layout::kExact || layout == Layout::kQuantized,
                 "cannot decode differences: layout={}, expected 0 to 2", std::to_underlying(layout));
  Matrix decoded(predictions.row_count, predictions.dimension);
  const std::span<float> values = decoded.get_mutable_view().get_values();
  if (layout == Layout::kExact) {
    reader.read_values(values);
  } else {
    decode_quantized(reader, predictions, decoded.get_mutable_view());
  }
  reader.check_end();
  const auto non_finite_count = std::ranges::count_if(values, [](float value) { return !std::isfinite(value); });
  check_argument(non_finite_count == 0, "cannot decode differences: non_finite_count={}, expected 0", non_finite_count);
  std::ranges::copy(values, predictions.data);
}

}  // namespace coreset
