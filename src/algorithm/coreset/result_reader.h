#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "algorithm/solver/coreset_sampler.h"
#include "base/matrix.h"

namespace coreset {

// Passes consecutive rows of a part to its argument. It holds them in a compact form, and expands a few at a time.
using PartVisitor = std::function<void(const std::function<void(MatrixView rows)>&)>;

// Decodes the stored coreset of a done job, in the data's units. Thread-safe. Throws kDataLoss if a blob is missing or
// damaged.
class ResultReader : public CoresetSampler {
 public:
  // The coreset's rows are the concatenation of its parts.
  [[nodiscard]] virtual std::size_t get_part_count() const = 0;
  // Does most of the work. The result refers to the reader.
  [[nodiscard]] virtual PartVisitor decode_part(std::size_t part_index) const = 0;
  [[nodiscard]] virtual std::vector<double> decode_weights(std::size_t part_index) const = 0;

  // Returns all parts in float32, which only a small coreset allows. Unlike a sample, it adds no rounding error.
  [[nodiscard]] WeightedPoints decode_coreset(std::size_t dimension) const;
};

}  // namespace coreset
