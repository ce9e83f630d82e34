#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "base/matrix.h"

namespace coreset {

// The extension of a file that holds the description of a RowSource instead of rows.
inline constexpr std::string_view kRowSourceExtension = ".synthetic";

// Random access to finite rows that are computed on read. Thread-safe; each call runs on the calling thread only.
class RowSource {
 public:
  virtual ~RowSource() = default;

  [[nodiscard]] virtual std::uint64_t get_row_count() const = 0;
  [[nodiscard]] virtual std::size_t get_dimension() const = 0;

  // Writes row `row_indexes[i]` to row i of `output`. Indexes may repeat and be in any order.
  virtual void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const = 0;
};

// Throws kInvalidArgument if `description` is malformed.
using RowSourceFactory = std::function<std::unique_ptr<RowSource>(std::string_view description)>;

}  // namespace coreset
