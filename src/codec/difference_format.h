#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "codec/logarithmic_code.h"

// A message is a Layout, then for kExact the values, and for kQuantized: the shape, the optional offset, the row modes,
// step codes, row scales and column scales, a table per context, and a stream per block of rows. A quantized value is
// prediction + offset + integer * step. The integer's context is its row's scale plus its column's scale.

namespace coreset::difference_format {

enum class Layout : std::uint8_t { kUnchanged, kExact, kQuantized };
enum RowMode : std::uint8_t { kUnchangedRow, kOffsetRow, kQuantizedRow, kExactRow };

using StepCode = LogarithmicCode<3>;
using ScaleCode = LogarithmicCode<1>;  // Half octaves.

inline constexpr std::size_t kBlockValueCount = 32768;
inline constexpr std::int32_t kUnitScale = ScaleCode::encode_nearest(1);
inline constexpr std::int32_t kMinContextScale = -6;
inline constexpr std::int32_t kContextCount = 24;
inline constexpr std::int32_t kMaxScale = 128;
// Precedes a float32 value that no integer represents.
inline constexpr std::int32_t kLiteral = std::numeric_limits<std::int32_t>::min();

struct Header {
  std::vector<float> offset;  // Empty or one value per column.
  std::vector<std::int32_t> modes;
  std::vector<std::int32_t> step_codes;  // This and row_scales are 0 unless the mode is kQuantizedRow.
  std::vector<std::int32_t> row_scales;
  std::vector<std::int32_t> column_scales;

  [[nodiscard]] std::size_t get_context(std::size_t row, std::size_t column) const {
    return static_cast<std::size_t>(
        std::clamp(row_scales[row] + column_scales[column] - kMinContextScale, 0, kContextCount - 1));
  }
};

inline std::size_t get_block_row_count(std::size_t dimension) { return kBlockValueCount / dimension + 1; }

inline float restore_value(float prediction, float offset, std::int32_t integer, double step) {
  return static_cast<float>(static_cast<double>(prediction) + offset + integer * step);
}

// Takes literals[column] where the integer is kLiteral. `output` may be `prediction` or `literals`.
inline void restore_row(std::span<const std::int32_t> integers, double step, std::span<const float> offset,
                        std::span<const float> prediction, std::span<const float> literals, std::span<float> output) {
#pragma GCC ivdep
  for (std::size_t column = 0; column < output.size(); ++column) {
    const float literal = literals[column];
    const float restored = restore_value(prediction[column], offset[column], integers[column], step);
    output[column] = integers[column] == kLiteral ? literal : restored;
  }
}

}  // namespace coreset::difference_format
