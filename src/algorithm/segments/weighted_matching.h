#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace coreset {

struct WeightedEdge {
  std::uint32_t target = 0;
  double weight = 0;
};

// Returns a matching of maximum total weight in a sparse bipartite graph. `edges[source]` has targets below
// `target_count` and finite weights. The result has each source's target, or at least `target_count` if it has none.
[[nodiscard]] std::vector<std::size_t> find_max_weight_matching(std::span<const std::vector<WeightedEdge>> edges,
                                                                std::size_t target_count);

}  // namespace coreset
