#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/guarded.h"
#include "kernels/nearest/center_index.h"
#include "kernels/nearest/cost_estimates.h"
#include "kernels/nearest/principal_subspace.h"

namespace coreset {

// The positions in the Int8Table of each center's nearest centers, in ascending order of a lower bound on their
// distance.
struct NeighborLists {
  static constexpr std::size_t kGroupSize = LaneMinima::kCount;

  BasicMatrix<std::uint32_t> neighbors;
  // Per group of kGroupSize neighbors, a lower bound on the distance of all centers after it.
  Matrix outer_distances;

  // Returns whole groups that include every center within `radius` of `center`, or none if the list is too short.
  [[nodiscard]] std::span<const std::uint32_t> list_neighbors(std::size_t center, float radius) const;
};

// The forms of a CenterIndex's centers that its filters read. Thread-safe.
class CenterTables {
 public:
  struct Int8Table {
    std::vector<float> origin;  // Is subtracted before quantizing.
    float probable_margin;      // See Int8Rows.
    // The center at each position of `rows` and of all Int8Panels, and its distance from `origin`, which ascends.
    std::vector<std::uint32_t> order;
    std::vector<float> norms;
    Int8Rows rows;
    Int8Panels panels;
  };
  struct SubspaceTable {
    std::shared_ptr<const PrincipalSubspace> subspace;
    Int8Panels panels;
  };

  CenterTables(CenterSet center_set, SearchAccuracy search_accuracy, const CenterTables* similar_tables,
               std::size_t row_count);

  [[nodiscard]] bool has_neighbor_lists() const;
  // Most searches need neither of these, so the first call builds them.
  [[nodiscard]] const NeighborLists& get_neighbor_lists() const;
  [[nodiscard]] const Float32Panels& get_float32_panels() const;

  CenterSet centers;
  SearchAccuracy accuracy;
  Buffer<float> float32_margins;
  float max_float32_margin = 0;
  // These are absent where their filter would not save time.
  std::optional<Int8Table> int8;
  std::optional<SubspaceTable> reduced;
  // Has half the dimensions of `reduced`, and serves only the search by rank of SearchAccuracy::kCoarsest.
  std::optional<SubspaceTable> coarse;

 private:
  mutable Guarded<std::optional<NeighborLists>> neighbor_lists_;
  mutable Guarded<std::optional<Float32Panels>> float32_panels_;
};

}  // namespace coreset
