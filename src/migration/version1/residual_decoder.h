#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/matrix.h"

namespace coreset::version1 {

struct DecodedRows {
  Matrix points;
  std::vector<double> weights;
  std::vector<std::uint32_t> anchor_indexes;
};

struct ResidualModel;

// Decodes weighted rows that are stored as residuals from their anchors; README.md has the format. Immutable and
// thread-safe; decode_rows is parallel.
class ResidualDecoder {
 public:
  // `anchors` must outlive the codec. Throws kInvalidArgument if `model` is malformed.
  ResidualDecoder(std::string_view model, MatrixView anchors);

  // Returns finite rows and positive weights, or throws kInvalidArgument.
  [[nodiscard]] DecodedRows decode_rows(std::string_view bytes) const;

 private:
  MatrixView anchors_;
  std::shared_ptr<const ResidualModel> model_;
};

}  // namespace coreset::version1
