#include "algorithm/solver/solver.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <unordered_map>
#include <utility>
#include <vector>

#include "algorithm/solver/solver_seeding.h"
#include "algorithm/solver/solver_starts.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kPerturbationRoundCount = 6;
constexpr std::size_t kAnnealingIterationCount = 20;
constexpr std::size_t kFinalIterationCount = 3;

// A search from scratch takes the higher number of rows per center while that is between these row counts.
constexpr std::size_t kMinSearchRowsPerCenter = 32;
constexpr std::size_t kSearchRowsPerCenter = 256;
constexpr std::size_t kMinSearchRowCount = 8192;
constexpr std::size_t kMaxSearchRowCount = 65536;
// A solution for a sample is refined on at most this multiple of its rows.
constexpr std::size_t kSampleGrowthFactor = 8;

// A row is near a boundary if its second center costs less than this multiple of its own.
constexpr float kBoundaryCostRatio = 1.5F;
// Clusters are unseparated if such rows have more than this share of the cost. They then have many poor local optima.
constexpr double kMaxSeparatedBoundaryShare = 0.7;

// Growth takes longer than all other stages together. With many centers, it runs only if it gains kMinGrowthGain with
// kTrialK centers. That gain is at least 1.1% on hierarchies, and at most 0.5% on other data.
constexpr std::size_t kTrialK = 64;
constexpr double kMinGrowthGain = 0.006;

// Small problems are solved several times, up to about 0.2 s of CPU time.
constexpr std::size_t kRestartWork = 2'500'000;
constexpr std::size_t kMaxRestartCount = 4;

// Seeding without greedy selection and many rounds make the starts on a summary differ more.
constexpr std::size_t kSummaryRoundCount = 24;
constexpr std::size_t kMaxSummaryStartCount = 64;
// Keeps the time of those starts proportional to the row count.
constexpr std::size_t kRowsPerSummaryCenter = 24;

// Returns the indexes of the first distinct rows, at most `max_row_count`. 0 and -0 are equal.
template <typename T>
std::vector<std::size_t> find_distinct_rows(std::size_t row_count, std::size_t dimension, std::size_t max_row_count,
                                            const auto& copy_row) {
  std::vector<T> values(dimension);
  std::vector<T> other_values(dimension);
  std::unordered_multimap<std::uint64_t, std::size_t> rows_by_checksum;
  std::vector<std::size_t> distinct_rows;
  for (std::size_t row = 0; row < row_count && distinct_rows.size() < max_row_count; ++row) {
    copy_row(row, std::span(values));
    for (T& value : values) value += T{0};
    const std::uint64_t checksum = compute_checksum(values);
    const auto [first, last] = rows_by_checksum.equal_range(checksum);
    if (std::any_of(first, last, [&](const auto& entry) {
          copy_row(entry.second, std::span(other_values));
          return values == other_values;
        }))
      continue;
    rows_by_checksum.emplace(checksum, row);
    distinct_rows.push_back(row);
  }
  return distinct_rows;
}

std::vector<std::size_t> find_distinct_rows(RowView points, std::size_t max_row_count) {
  return find_distinct_rows<float>(points.row_count, points.dimension, max_row_count,
                                   std::bind_front(&RowView::copy_row, points));
}

std::vector<std::size_t> find_distinct_centers(Float64MatrixView centers, std::size_t max_center_count) {
  return find_distinct_rows<double>(centers.row_count, centers.dimension, max_center_count,
                                    [&](std::size_t center, std::span<double> output) {
                                      std::ranges::copy(centers.get_row(center), output.begin());
                                    });
}

// Replaces the centers that equal an earlier one with distinct rows.
Float64Matrix replace_duplicate_centers(Float64Matrix centers, RowView points) {
  const std::size_t k = centers.get_row_count();
  const Matrix rows = list_distinct_rows(points, k);
  centers.resize_rows(2 * k);
  std::ranges::copy(rows.get_view().get_values(), centers.get_row(k).data());
  return gather_rows<double>(centers, find_distinct_centers(centers, k));
}

std::vector<double> scale_weights(std::span<const double> weights, double scale) {
  std::vector<double> scaled(weights.size());
  std::ranges::transform(weights, scaled.begin(), [&](double weight) { return weight * scale; });
  return scaled;
}

void replace_centers(WeightedView rows, Float64Matrix centers, Solution& solution) {
  solution.clusters =
      compute_cluster_moments(rows.points, rows.weights, NearestCenterTracker(rows.points).assign(centers), centers);
  solution.clusters.means = std::move(centers);
  solution.cost = sum_values(solution.clusters.costs);
}

void check_problem(WeightedView rows, std::size_t k) {
  const auto [points, weights] = rows;
  check_argument(k > 0, "cannot solve k-means: k=0, expected at least 1");
  check_argument(points.row_count <= std::numeric_limits<std::uint32_t>::max(),
                 "cannot solve k-means: row_count={}, expected fewer than 2^32", points.row_count);
  check_argument(weights.size() == points.row_count, "cannot solve k-means: weight_count={}, expected row_count={}",
                 weights.size(), points.row_count);
  for (std::size_t row = 0; row < weights.size(); ++row) {
    check_argument(weights[row] > 0 && std::isfinite(weights[row]),
                   "cannot solve k-means: weight={} at row_index={}, expected a positive finite number", weights[row],
                   row);
  }
}

// Samples about `row_count` rows: a third equally, a third by weight, and a third by cost around a typical row.
WeightedSubset draw_sample(WeightedView rows, std::size_t row_count, RandomStream random) {
  const auto [points, weights] = rows;
  std::vector<float> origin(points.dimension);
  Matrix origin_buffer = points.make_buffer();
  for (std::size_t index = 0; index < 64; ++index) {
    std::ranges::transform(origin, points.read_row(index * points.row_count / 64, origin_buffer), origin.begin(),
                           [](float sum, float value) { return sum + value / 64; });
  }
  Buffer<float> costs(points.row_count);
  run_parallel_blocks(points.row_count, 4096, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = points.make_buffer();
    for (std::size_t row = begin; row < end; ++row)
      costs[row] = compute_squared_distance(points.read_row(row, buffer), origin);
  });
  const double total_weight = sum_values(weights);
  const double total_cost = std::inner_product(weights.begin(), weights.end(), costs.begin(), 0.0);
  std::vector<std::size_t> row_indexes;
  WeightedSubset sample;
  for (std::size_t row = 0; row < points.row_count; ++row) {
    const double share = 1 / static_cast<double>(points.row_count) + weights[row] / total_weight +
                         (total_cost > 0 ? weights[row] * costs[row] / total_cost : 0);
    const double probability = std::min(1.0, share * static_cast<double>(row_count) / 3);
    if (random.draw_uniform() >= probability) continue;
    row_indexes.push_back(row);
    sample.weights.push_back(weights[row] / probability);
  }
  sample.points = {points, row_indexes};
  return sample;
}

Solution seed_solution(WeightedView rows, std::size_t k, std::size_t trial_count, RandomStream& random) {
  return {.clusters = {.means = resize_centers(seed_centers_greedily(rows, k, trial_count, random), k)}};
}

bool has_separated_clusters(const Clustering& clustering) {
  const std::span<const double> weights = clustering.get_rows().weights;
  const Buffer<float>& costs = clustering.get_tracker().get_assignment().costs;
  std::vector<float> boundary_costs(costs.size());
  run_parallel_blocks(costs.size(), 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      if (clustering.get_tracker().compute_second_cost(row) < kBoundaryCostRatio * costs[row])
        boundary_costs[row] = costs[row];
    }
  });
  return std::inner_product(weights.begin(), weights.end(), boundary_costs.begin(), 0.0) <=
         kMaxSeparatedBoundaryShare * std::inner_product(weights.begin(), weights.end(), costs.begin(), 0.0);
}

Solution choose_better(Solution first, Solution second) { return std::move(second.cost < first.cost ? second : first); }

// Returns whether growth finds better centers than seeding on a small instance of the problem.
bool has_hierarchy(WeightedView rows, bool is_cosine, RandomStream random) {
  const WeightedSubset sample = draw_sample(rows, count_search_rows(kTrialK), {random.draw_bits()});
  std::array<double, 2> costs{};
  run_parallel(costs.size(), [&](std::size_t index) {
    const bool is_grown = index == 0;
    RandomStream start_random = random;
    Solution start = is_grown ? grow_centers(sample, kTrialK, is_cosine, start_random)
                              : seed_solution(sample, kTrialK, /*trial_count=*/2, start_random);
    LocalSearch search(sample, std::move(start), start_random, is_cosine);
    search.relocate_centers();
    // Growth anneals in each step.
    if (!is_grown) search.anneal_centers(kAnnealingIterationCount / 2);
    costs[index] = search.get_cost();
  });
  return costs[0] < (1 - kMinGrowthGain) * costs[1];
}

Solution finish_search(LocalSearch& search, bool needs_perturbation = true) {
  while (needs_perturbation) needs_perturbation = search.try_perturbation(kPerturbationRoundCount);
  return search.run_iterations(kFinalIterationCount).move_boundaries().get_solution();
}

// Where clusters are unseparated, may also try grown centers, and then anneals the better solution.
Solution search_from_seeds(WeightedView rows, std::size_t k, bool is_cosine, bool may_anneal, RandomStream random) {
  Solution best = seed_solution(rows, k, /*trial_count=*/2, random);
  {
    LocalSearch search(rows, std::move(best), random, is_cosine);
    search.relocate_centers();
    if (!may_anneal || k == 1 || has_separated_clusters(search.get_clustering())) return finish_search(search);
    best = search.get_solution();
    bool should_grow = k <= LocalSearch::kMaxFewCenterCount;
    bool needs_perturbation = true;
    // A trial is too small to occupy many threads. With outliers, up to a quarter of them succeed by chance.
    run_parallel(should_grow ? 0 : 2, [&](std::size_t task) {
      if (task == 0) needs_perturbation = search.try_perturbation(kPerturbationRoundCount);
      if (task == 1)
        should_grow = has_hierarchy(rows, is_cosine, random) &&
                      has_hierarchy(rows, is_cosine, {RandomStream(random).draw_bits(), 1});
    });
    if (!should_grow) return finish_search(search, needs_perturbation);
  }
  Solution grown = grow_centers(rows, k, is_cosine, random);
  grown = LocalSearch(rows, std::move(grown), random, is_cosine).relocate_centers().get_solution();
  LocalSearch search(rows, choose_better(std::move(best), std::move(grown)), random, is_cosine);
  return finish_search(search.anneal_centers(kAnnealingIterationCount));
}

Solution search_from_summary(WeightedView rows, std::size_t k, bool is_cosine, RandomStream random) {
  const auto solve = [&](WeightedView means, RandomStream start_random) {
    Solution seeds = seed_solution(means, k, /*trial_count=*/1, start_random);
    return LocalSearch(means, std::move(seeds), start_random, is_cosine)
        .relocate_centers()
        .perturb_centers(kSummaryRoundCount)
        .get_solution();
  };
  const std::size_t start_count =
      std::min(kMaxSummaryStartCount, rows.weights.size() / (kRowsPerSummaryCenter * k) + 1);
  Solution best = search_summary(rows, k, start_count, solve, random);
  return LocalSearch(rows, std::move(best), random, is_cosine)
      .relocate_centers()
      .run_iterations(kFinalIterationCount)
      .move_boundaries()
      .get_solution();
}

// The number of starts depends on the problem's shape alone, so that the result is reproducible.
Solution search_from_scratch(WeightedView rows, const SolverOptions& options) {
  const std::size_t k = options.k;
  // Of one search, in units of about 0.1 µs of CPU time.
  const std::size_t work = rows.points.row_count * (rows.points.dimension + 96) * (1 + k / 256);
  const std::size_t restart_count = std::clamp<std::size_t>(kRestartWork / work, 1, kMaxRestartCount);
  std::vector<Solution> solutions(restart_count + (k > 1 && k <= kMaxSummaryK ? 1 : 0));
  run_parallel(solutions.size(), [&](std::size_t start) {
    solutions[start] = start < restart_count ? search_from_seeds(rows, k, options.is_cosine, /*may_anneal=*/start == 0,
                                                                 {options.seed, start})
                                             : search_from_summary(rows, k, options.is_cosine, {options.seed, start});
  });
  return std::move(*std::ranges::min_element(solutions, {}, &Solution::cost));
}

// Returns k centers, which may coincide.
Solution find_solution(WeightedView rows, const SolverOptions& options, Solution start) {
  const std::size_t k = options.k;
  const std::size_t row_count = rows.weights.size();
  if (start.clusters.weights.size() < k) {
    if (row_count <= 3 * count_search_rows(k)) return search_from_scratch(rows, options);
    const std::size_t sample_size = std::max(count_search_rows(k), row_count / kSampleGrowthFactor);
    const bool is_last = sample_size <= 4 * count_search_rows(k);
    start = find_solution(draw_sample(rows, is_last ? count_search_rows(k) : sample_size, {options.seed, row_count}),
                          options, {});
  }
  return LocalSearch(rows, std::move(start), {options.seed, row_count, 0}, options.is_cosine)
      .relocate_centers()
      .get_solution();
}

// Throws if the distances that underflowed may outweigh the others.
void check_underflow(WeightedView rows, const Solution& solution, const SolverOptions& options) {
  const double min_cost = compute_min_resolved_cost(rows.points.dimension);
  if (options.max_magnitude == 0 || solution.cost >= min_cost * sum_values(rows.weights)) return;
  const Assignment assignment = find_nearest_centers(rows.points, solution.clusters.means);
  double underflow_weight = 0;
  Matrix buffer = rows.points.make_buffer();
  for (std::size_t row = 0; row < rows.weights.size(); ++row) {
    if (assignment.costs[row] < min_cost &&
        !std::ranges::equal(rows.points.read_row(row, buffer), solution.clusters.means.get_row(assignment.labels[row])))
      underflow_weight += rows.weights[row];
  }
  if (solution.cost < min_cost * underflow_weight) throw_underflow_error(options.max_magnitude, options.k);
}

}  // namespace

Matrix list_distinct_rows(RowView points, std::size_t max_row_count) {
  return points.gather_rows(find_distinct_rows(points, max_row_count));
}

std::size_t count_distinct_rows(RowView points, std::size_t max_row_count) {
  return find_distinct_rows(points, max_row_count).size();
}

std::size_t count_search_rows(std::size_t k) {
  return std::max(kMinSearchRowsPerCenter * k,
                  std::clamp(kSearchRowsPerCenter * k, kMinSearchRowCount, kMaxSearchRowCount));
}

Solution solve_kmeans(WeightedView rows, const SolverOptions& options, Solution start) {
  const std::size_t k = options.k;
  check_problem(rows, k);
  if (count_distinct_rows(rows.points, std::min(k, rows.weights.size()) + 1) <= k) {
    replace_centers(rows, convert_matrix<double>(list_distinct_rows(rows.points, k).get_view()), start);
    return start;
  }

  // A power of two that brings the largest weight near 1, so that no weighted cost overflows.
  const double scale = std::ldexp(1.0, std::min(-std::ilogb(std::ranges::max(rows.weights)), 1023));
  const std::vector<double> scaled_weights = scale_weights(rows.weights, scale);
  rows.weights = scaled_weights;
  const bool has_start = start.clusters.weights.size() >= k;
  Solution solution = find_solution(rows, options, std::move(start));
  // The weights of the start's sample may have ranked nearly equal optima wrongly.
  if (has_start && k > 1 && k <= kMaxSummaryK)
    solution = choose_better(std::move(solution), search_from_summary(rows, k, options.is_cosine, {options.seed}));
  // Centers coincide only if float32 cannot resolve the distances between distinct rows.
  if (!are_centers_distinct(solution.clusters.means)) {
    replace_centers(rows, replace_duplicate_centers(std::move(solution.clusters.means), rows.points), solution);
  }
  check_underflow(rows, solution, options);
  solution.clusters.weights = scale_weights(solution.clusters.weights, 1 / scale);
  solution.clusters.costs = scale_weights(solution.clusters.costs, 1 / scale);
  solution.cost /= scale;
  return solution;
}

Float64Matrix resize_centers(Float64MatrixView centers, std::size_t k) {
  std::vector<std::size_t> row_indexes(k, 0);
  std::ranges::iota(std::span(row_indexes).first(std::min(k, centers.row_count)), 0);
  return gather_rows<double>(centers, row_indexes);
}

bool are_centers_distinct(Float64MatrixView centers) {
  return find_distinct_centers(centers, centers.row_count).size() == centers.row_count;
}

}  // namespace coreset
