#include "kernels/nearest/center_index.h"

#include "algorithm/clusters/float64_centers.h"

namespace coreset {

struct CenterIndex::State {
  Float64Matrix centers;
};

CenterIndex::CenterIndex(Float64MatrixView centers, SearchAccuracy /*accuracy*/)
    : state_(std::make_unique<State>(Float64Matrix(centers))) {}

CenterIndex::~CenterIndex() = default;

Assignment CenterIndex::find_nearest(MatrixView rows, std::span<const std::uint32_t> /*hints*/) const {
  return find_nearest_centers(rows, state_->centers);
}

}  // namespace coreset
