#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

enum class SearchAccuracy : std::uint8_t {
  kExact,
  // The expected total cost is within 0.01% of the minimum, and a row that equals a center has cost 0.
  kApproximate,
};

// Labels any number of batches of rows with one set of centers. Thread-safe.
class CenterIndex {
 public:
  // Copies `centers`, of which there is at least one.
  CenterIndex(Float64MatrixView centers, SearchAccuracy accuracy);
  ~CenterIndex();

  // Runs on the compute threads. `hints` is empty, or has the index of a center that is probably near each row, such as
  // the center that is nearest to the row's anchor. Hints affect the time, but not the accuracy.
  [[nodiscard]] Assignment find_nearest(MatrixView rows, std::span<const std::uint32_t> hints = {}) const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace coreset
