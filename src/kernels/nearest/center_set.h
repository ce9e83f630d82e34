#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "kernels/distance.h"

namespace coreset {

// Centers that may lie between float32 values. Each is a float32 origin, its rounded value, plus a float32 offset, so
// that float32 arithmetic resolves the distances of rows near it. Converts implicitly from a matrix. Immutable,
// and copies share their values.
class CenterSet {
 public:
  CenterSet() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  CenterSet(MatrixView centers);
  CenterSet(Float64MatrixView centers);
  template <typename T>
  CenterSet(const BasicMatrix<T>& centers) : CenterSet(centers.get_view()) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] std::size_t get_count() const { return origins_.row_count; }
  [[nodiscard]] std::size_t get_dimension() const { return origins_.dimension; }
  [[nodiscard]] MatrixView get_origins() const { return origins_; }
  // Returns an upper bound on the norm of the offset, which is 0 for a float32 center.
  [[nodiscard]] float get_offset_norm(std::size_t center) const { return offset_norms_[center]; }

  // Returns the squared distance. For a float32 center, that is compute_squared_distance().
  [[nodiscard]] float compute_cost(std::span<const float> row, std::size_t center) const {
    return offset_norms_[center] == 0 ? compute_squared_distance(row, origins_.get_row(center))
                                      : compute_offset_cost(row, center);
  }
  // Sets costs[i] to compute_cost(row, centers[i]), in less time.
  void compute_costs(std::span<const float> row, std::span<const std::uint32_t> centers, std::span<float> costs) const;
  // Returns the squared distance between the centers with index `center` here and in `other`.
  [[nodiscard]] float compute_movement(const CenterSet& other, std::size_t center) const;
  // Equal checksums mean that the two centers give every row the same cost.
  [[nodiscard]] std::uint64_t compute_center_checksum(std::size_t center) const;
  // Writes center - origin to the first origin.size() values of `difference`.
  void subtract_origin(std::size_t center, std::span<const float> origin, std::span<float> difference) const;

  [[nodiscard]] CenterSet gather_centers(std::span<const std::uint32_t> indexes) const;

 private:
  [[nodiscard]] float compute_offset_cost(std::span<const float> row, std::size_t center) const;

  struct Values {
    Matrix origins;
    Matrix offsets;  // Has no rows if all offsets are 0.
    std::vector<float> offset_norms;
  };

  explicit CenterSet(Values values);
  static Values split_centers(Float64MatrixView centers);

  std::shared_ptr<const Values> values_;
  MatrixView origins_;
  MatrixView offsets_;
  std::span<const float> offset_norms_;
};

}  // namespace coreset
