#include "algorithm/solver/trial_search.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "algorithm/solver/solver.h"
#include "algorithm/solver/solver_seeding.h"
#include "base/matrix_operations.h"

namespace coreset {

std::vector<std::size_t> list_used_clusters(const Float64Moments& clusters) {
  std::vector<std::size_t> used_clusters;
  for (std::size_t cluster = 0; cluster < clusters.weights.size(); ++cluster) {
    if (clusters.weights[cluster] > 0) used_clusters.push_back(cluster);
  }
  return used_clusters;
}

Float64Matrix refit_centers(WeightedView rows, Float64MatrixView centers, bool is_cosine) {
  Clustering clustering(rows, is_cosine);
  clustering.update(centers);
  const Float64Moments clusters = clustering.compute_best_centers();
  return gather_rows<double>(clusters.means, list_used_clusters(clusters));
}

Solution search_briefly(WeightedView rows, std::size_t k, RandomStream random, bool is_cosine) {
  Solution seeds{.clusters = {.means = resize_centers(seed_centers_greedily(rows, k, /*trial_count=*/2, random), k)}};
  return LocalSearch(rows, std::move(seeds), random, is_cosine).relocate_centers().get_solution();
}

CostComparison compare_centers(const CoresetSample& validation, Float64MatrixView incumbent, Float64MatrixView rival,
                               double max_row_cost) {
  const auto measure_cost = [&](Float64MatrixView centers) {
    const CenterIndex index(centers, SearchAccuracy::kApproximate, {.row_count = validation.roles.size()});
    Assignment assignment = index.find_nearest(validation.rows.points);
    for (auto [cost, weight] : std::views::zip(assignment.costs, validation.rows.weights))
      cost = static_cast<float>(std::min<double>(cost, max_row_cost / weight));
    return sum_coreset_costs(validation, assignment);
  };
  return compare_costs(measure_cost(incumbent), measure_cost(rival));
}

}  // namespace coreset
