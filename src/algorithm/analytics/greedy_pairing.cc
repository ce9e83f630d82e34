#include "algorithm/analytics/greedy_pairing.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 256;

// Returns the first of `indexes` whose row of `rows` is nearest to `query`.
std::size_t find_nearest_row(std::span<const double> query, Float64MatrixView rows,
                             std::span<const std::size_t> indexes) {
  std::vector<double> costs(indexes.size());
  run_parallel_blocks(indexes.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index)
      costs[index] = compute_float64_cost(query, rows.get_row(indexes[index]));
  });
  return indexes[std::ranges::min_element(costs) - costs.begin()];
}

}  // namespace

std::vector<std::size_t> pair_closest_rows(Float64MatrixView sources, Float64MatrixView targets) {
  const std::array sides{sources, targets};
  std::array open_rows{std::vector<std::size_t>(sources.row_count), std::vector<std::size_t>(targets.row_count)};
  for (std::vector<std::size_t>& rows : open_rows) std::ranges::iota(rows, 0);
  std::vector<std::size_t> paired_targets(sources.row_count);
  // A nearest-neighbor chain: sources and targets alternate, and each is the nearest to its predecessor.
  std::vector<std::size_t> chain;
  while (!open_rows[0].empty()) {
    if (chain.empty()) chain.push_back(open_rows[0].front());
    const std::size_t last = chain.size() - 1;
    const std::size_t side = last % 2;
    const std::size_t nearest =
        find_nearest_row(sides.at(side).get_row(chain[last]), sides.at(1 - side), open_rows.at(1 - side));
    if (last == 0 || nearest != chain[last - 1]) {
      chain.push_back(nearest);
      continue;
    }
    const std::size_t source = chain[last - side];
    paired_targets[source] = chain[last - 1 + side];
    std::erase(open_rows[0], source);
    std::erase(open_rows[1], paired_targets[source]);
    chain.resize(last - 1);
  }
  return paired_targets;
}

}  // namespace coreset
