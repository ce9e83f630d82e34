#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/matrix.h"

namespace coreset {

inline constexpr std::size_t kTransposedRowCount = 32;

// A float32 scan whose SIMD lanes run across rows, so that it stores no estimates and needs no reduction per row.
class IsolatedCenterScan {
 public:
  // A row's nearest center is isolated if all others are farther than (its distance + `margin`) * `factor`.
  IsolatedCenterScan(MatrixView centers, float factor, float margin);

  // Writes the isolated center, or the center count, for each of 1 to kTransposedRowCount `rows`.
  void find_centers(std::span<const float* const> rows, std::span<std::uint32_t, kTransposedRowCount> labels);

 private:
  MatrixView centers_;
  float factor_;
  float margin_;
  Buffer<float> columns_;  // Indexed by [column][row].
};

}  // namespace coreset
