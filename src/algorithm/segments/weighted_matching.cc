#include "algorithm/segments/weighted_matching.h"

#include <functional>
#include <limits>
#include <queue>
#include <tuple>
#include <utility>

namespace coreset {

// The Hungarian method: each source is added along a shortest augmenting path, which Dijkstra's algorithm finds. The
// target `target_count + source`, with weight 0, stands for leaving `source` unmatched.
std::vector<std::size_t> find_max_weight_matching(std::span<const std::vector<WeightedEdge>> edges,
                                                  std::size_t target_count) {
  constexpr std::size_t kNone = std::numeric_limits<std::size_t>::max();
  struct Target {
    std::size_t source = kNone;
    double price = 0;          // Each source has the target with its highest weight minus price.
    std::size_t root = kNone;  // The last search that reached this target.
    std::size_t predecessor = kNone;
  };
  std::vector<Target> targets(target_count + edges.size());
  std::vector<std::size_t> matches(edges.size(), kNone);
  std::vector<double> profits(edges.size());  // The weight minus the price of each source's target.
  for (std::size_t root = 0; root < edges.size(); ++root) {
    // The distance, whether the target is matched, the target and its predecessor. Ties prefer an unmatched target.
    using Step = std::tuple<double, bool, std::size_t, std::size_t>;
    std::priority_queue<Step, std::vector<Step>, std::greater<>> queue;
    std::vector<std::pair<std::size_t, double>> distances;
    const auto expand_source = [&](std::size_t source, double distance) {
      const auto push_step = [&](std::size_t index, double weight) {
        const Target& target = targets[index];
        if (target.root != root)
          queue.emplace(distance + profits[source] + target.price - weight, target.source != kNone, index, source);
      };
      for (const WeightedEdge& edge : edges[source]) push_step(edge.target, edge.weight);
      push_step(target_count + source, 0);
    };
    expand_source(root, 0);
    while (true) {
      const auto [distance, is_matched, index, source] = queue.top();
      queue.pop();
      if (std::exchange(targets[index].root, root) == root) continue;
      targets[index].predecessor = source;
      distances.emplace_back(index, distance);
      if (!is_matched) break;
      expand_source(targets[index].source, distance);
    }
    const auto [end, end_distance] = distances.back();
    distances.pop_back();
    profits[root] = -end_distance;
    for (const auto& [index, distance] : distances) {
      targets[index].price += end_distance - distance;
      profits[targets[index].source] -= end_distance - distance;
    }
    for (std::size_t index = end; index != kNone;) {
      targets[index].source = targets[index].predecessor;
      index = std::exchange(matches[targets[index].source], index);
    }
  }
  return matches;
}

}  // namespace coreset
