#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/matrix.h"
#include "formats/row_reader.h"

namespace coreset {

// Consecutive batches, without their rounding to float32. The other members are as in RowBatch.
struct SourceRows {
  std::variant<Matrix, Float64Matrix> rows;
  // Source values minus `rows`. It has no rows unless float64 rounds a value, as it does integers above 2^53.
  Matrix errors;
  std::vector<std::string> ids;
  std::vector<double> weights;
  std::vector<std::uint64_t> file_row_indexes;
};

// Reads until the result has `min_value_count` values or the reader ends. At the end, the result has no rows.
[[nodiscard]] SourceRows read_source_rows(RowReader& reader, std::size_t min_value_count);

}  // namespace coreset
