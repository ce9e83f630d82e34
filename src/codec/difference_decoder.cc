#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>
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

Header read_header(ByteReader& reader, std::size_t expected_row_count, std::size_t expected_dimension) {
  const auto row_count = reader.read_value<std::uint64_t>();
  const auto dimension = reader.read_value<std::uint64_t>();
  check_argument(row_count == expected_row_count && dimension == expected_dimension && dimension > 0,
                 "cannot decode differences: row_count={} and dimension={}, expected {} and {}", row_count, dimension,
                 expected_row_count, expected_dimension);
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

// Calls visit_row(row, integers, literals) concurrently for each row that is not kUnchangedRow. It may overwrite the
// literals.
void decode_quantized(ByteReader& reader, const Header& header, const auto& visit_row) {
  std::vector<EntropyTable> tables;
  tables.reserve(kContextCount);
  for (std::int32_t context = 0; context < kContextCount; ++context) tables.emplace_back(reader);
  const std::size_t dimension = header.offset.size();
  const std::size_t block_size = get_block_row_count(dimension);
  std::vector<EntropyDecoder> decoders;
  for (std::size_t first = 0; first < header.modes.size(); first += block_size) decoders.emplace_back(reader);
  run_parallel_blocks(header.modes.size(), block_size, [&](std::size_t begin, std::size_t end) {
    EntropyDecoder decoder = decoders[begin / block_size];
    Buffer<std::int32_t> integers(dimension);
    Buffer<float> literals(dimension);
    for (std::size_t row = begin; row < end; ++row) {
      const std::int32_t mode = header.modes[row];
      if (mode == kUnchangedRow) continue;
      for (std::size_t column = 0; column < dimension; ++column) {
        std::int32_t integer = mode == kExactRow ? kLiteral : 0;
        if (mode == kQuantizedRow) integer = decoder.read_value(tables[header.get_context(row, column)]);
        integers[column] = integer;
        literals[column] =
            integer == kLiteral ? std::bit_cast<float>(static_cast<std::uint32_t>(decoder.read_bits(32))) : 0;
      }
      visit_row(row, std::span<const std::int32_t>(integers), std::span<float>(literals));
    }
    decoder.check_end();
  });
}

Layout read_layout(ByteReader& reader) {
  const auto layout = reader.read_value<Layout>();
  check_argument(layout <= Layout::kQuantized, "cannot decode differences: layout={}, expected 0 to 2",
                 std::to_underlying(layout));
  return layout;
}

void check_finite(std::span<const float> values) {
  const auto non_finite_count = std::ranges::count_if(values, [](float value) { return !std::isfinite(value); });
  check_argument(non_finite_count == 0, "cannot decode differences: non_finite_count={}, expected 0", non_finite_count);
}

}  // namespace

void apply_differences(std::string_view bytes, MutableMatrixView predictions) {
  const PackedDifferences decoded(bytes, predictions.row_count, predictions);
  decoded.get_view().read_rows(0, predictions.row_count, predictions);
}

PackedDifferences::PackedDifferences(std::string_view bytes, std::size_t row_count, MatrixView predictions)
    : predictions_(predictions), zeros_(predictions.dimension), rows_(row_count) {
  const std::size_t dimension = predictions.dimension;
  ByteReader reader(bytes, "differences");
  const Layout layout = read_layout(reader);
  for (std::size_t row = 0; layout == Layout::kExact && row < row_count; ++row) {
    rows_[row].values = reader.read_vector<float>(dimension);
    check_finite(rows_[row].values);
  }
  if (layout == Layout::kQuantized) {
    const Header header = read_header(reader, row_count, dimension);
    offset_ = header.offset;
    std::vector<std::size_t> slots{0};
    for (const std::int32_t mode : header.modes)
      slots.push_back(slots.back() + (mode == kOffsetRow || mode == kQuantizedRow ? 1 : 0));
    integers_.resize(slots.back() * dimension);
    decode_quantized(reader, header, [&](std::size_t index, auto integers, std::span<float> values) {
      Row& row = rows_[index];
      row.step = StepCode::decode_value(header.step_codes[index]);
      restore_row(integers, row.step, offset_, get_prediction(index), values, values);
      check_finite(values);
      if (std::ranges::count_if(integers, std::in_range<std::int8_t, std::int32_t>) < std::ssize(integers)) {
        row.values.assign_range(values);
        return;
      }
      std::int8_t* packed = &integers_[slots[index] * dimension];
      std::ranges::copy(integers, packed);
      row.integers = packed;
    });
  }
  reader.check_end();
}

// `output` may be the row's prediction.
void PackedDifferences::decode_row(std::size_t index, std::span<float> output) const {
  const std::int8_t* const integers = rows_[index].integers;
  const std::vector<float>& values = rows_[index].values;
  const std::span<const float> prediction = get_prediction(index);
  if (integers == nullptr) {
    std::memmove(output.data(), values.empty() ? prediction.data() : values.data(), output.size_bytes());
    return;
  }
  const float* const offset = offset_.data();
  const double step = rows_[index].step;
#pragma GCC ivdep
  for (std::size_t column = 0; column < output.size(); ++column)
    output[column] = restore_value(prediction[column], offset[column], integers[column], step);
}

}  // namespace coreset
