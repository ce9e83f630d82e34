#include "algorithm/coreset/coreset_selection.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/cell_alignment.h"
#include "algorithm/coreset/cell_structure.h"
#include "algorithm/coreset/residual_repetition.h"
#include "algorithm/coreset/tie_exposure.h"
#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/sensitivity.h"
#include "algorithm/solver/refinement.h"
#include "algorithm/solver/solver.h"
#include "base/float_rounding.h"
#include "base/matrix_operations.h"
#include "codec/difference_codec.h"

namespace coreset {
namespace {

constexpr double kRowsPerAnchor = 16;
constexpr double kMinAnchorRowCount = 4096;
// An anchor's squared error over its cell's squared radius. In the directions that the quantizer drops, all rows of the
// cell inherit this error, and a center set can exploit it in proportion to its root.
constexpr double kMaxAnchorDistortion = 0.001;
constexpr double kAnchorDistortionFactor = 0.25;  // Times ε².
constexpr double kPriorityScore = 8;
constexpr double kMinPartRowCount = 12288;
// Of the solver's rows. A larger first stage would delay the solution.
constexpr double kMaxFirstStageShare = 0.6;
// A row that stands for m samples has no sampling noise, but its quantization noise does not average out either. It
// gets this distortion times 1/m, in far fewer bytes than m rows.
constexpr double kScoreDistortion = 0.15;
// Noise is relative to a row's cost, so m is at most this multiple of the samples that its cost alone would get. An
// outlier that is its own anchor then need not travel exactly. The margin covers anchors that are far from optimal.
constexpr double kCostScoreMargin = 64;

// Half of the subsample is spread equally over the region's cells, so that a cell that is rare here has anchors too.
WeightedPoints sample_anchor_rows(const JobPlan& plan, const Reservoir& reservoir, std::size_t cell_count,
                                  std::uint64_t seed) {
  std::vector<double> cell_scores(cell_count);
  for (std::size_t row = 0; row < reservoir.cells.size(); ++row)
    cell_scores[reservoir.cells[row]] += reservoir.sample_counts[row];
  const double total_score = std::accumulate(cell_scores.begin(), cell_scores.end(), 0.0);
  const auto nonempty_count =
      static_cast<double>(std::ranges::count_if(cell_scores, [](double score) { return score > 0; }));
  const double sample_size = std::max(kMinAnchorRowCount, kRowsPerAnchor * static_cast<double>(plan.anchor_count));
  std::vector<double> probabilities(reservoir.cells.size());
  for (std::size_t row = 0; row < probabilities.size(); ++row) {
    probabilities[row] = 0.5 * sample_size * reservoir.sample_counts[row] *
                         (1 / total_score + 1 / (nonempty_count * cell_scores[reservoir.cells[row]]));
  }
  RandomStream random{seed, kSampleAnchorRows};
  const std::vector<std::size_t> rows =
      sample_systematically(group_rows_by_label(reservoir.cells, cell_count).get_all_items(), probabilities, random);
  WeightedPoints sample{.points = gather_rows(reservoir.points, rows)};
  for (const std::size_t row : rows)
    sample.weights.push_back(reservoir.weights[row] / std::min(1.0, probabilities[row]));
  return sample;
}

// Returns what rounding to float32 adds to the cost of a row that is decoded near `anchor` with `error_variance` per
// coordinate: nothing where it restores the original value, and spacing² / 12 where the error is larger than the
// spacing.
float estimate_rounding_cost(std::span<const float> anchor, double error_variance) {
  double cost = 0;
  for (const float value : anchor) {
    const double spacing = get_float_spacing(value);
    const double uniform_cost = spacing * spacing / 12;
    if (uniform_cost > 0)
      cost +=
          uniform_cost * compute_rounded_noise(std::sqrt(error_variance), spacing) / (error_variance + uniform_cost);
  }
  return static_cast<float>(cost);
}

// Returns the reservoir's quantization noise in `rows` over their weighted `cost`.
double measure_distortion(const Reservoir& reservoir, std::span<const std::size_t> rows, double cost) {
  double noise_cost = 0;
  for (const std::size_t row : rows) noise_cost += reservoir.weights[row] * reservoir.noise_costs[row];
  return cost > 0 ? noise_cost / cost : 0;
}

// Connections that share a link finish equal parts together and then all wait a round trip. The first parts grow in
// size, so that one connection is always sending.
void divide_into_parts(proto::CoresetPlan& plan, double row_count, std::span<const double> stage_fractions,
                       double max_part_row_count) {
  double end = 0;
  const auto add_parts = [&](double last, double part_row_count) {
    while (end < last) {
      const double size = part_row_count / row_count * std::min(1.0, (plan.part_ends_size() + 1.0) / kStreamCount);
      end = end + 1.25 * size < last ? end + size : last;
      plan.add_part_ends(end);
    }
  };
  for (const double fraction : stage_fractions) {
    // A stage's last part shares the link with later parts, so it is small.
    add_parts(fraction, std::min(max_part_row_count, std::max(kMinPartRowCount, row_count * fraction / 4)));
    plan.add_stage_part_counts(plan.part_ends_size());
  }
  add_parts(1, max_part_row_count);
}

}  // namespace

std::vector<std::size_t> select_part_rows(const proto::CoresetPlan& plan, int part_index,
                                          std::span<const std::size_t> rows, bool is_priority) {
  const double scale = is_priority ? get_stage_fraction(plan, 0) : 1;
  const double begin = part_index == 0 ? 0 : plan.part_ends(part_index - 1) / scale;
  const double end = plan.part_ends(part_index) / scale;
  std::vector<std::size_t> selected;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    // Multiples of the golden ratio cover [0, 1) evenly over any run of indexes.
    const double position = static_cast<double>((index * 0x9e3779b97f4a7c15) >> 11) * 0x1p-53;
    if (position >= begin && position < end) selected.push_back(rows[index]);
  }
  return selected;
}

std::vector<proto::CoresetPlan> plan_coreset(const JobPlan& plan, std::span<const double> sample_sizes,
                                             std::span<const std::uint64_t> reservoir_row_counts) {
  const double total_size = std::accumulate(sample_sizes.begin(), sample_sizes.end(), 0.0);
  const std::uint64_t row_count =
      std::accumulate(reservoir_row_counts.begin(), reservoir_row_counts.end(), std::uint64_t{0});
  // The second condition covers data with at most k distinct rows. It spends the bytes that anchors would take.
  const bool is_complete = plan.is_reservoir_sent_whole(row_count) || row_count <= plan.k * sample_sizes.size();
  const std::uint64_t coreset_row_count = std::min(plan.coreset_row_count, row_count);
  const auto get_fraction = [&](std::uint64_t count) {
    return is_complete ? 1 : std::min(1.0, static_cast<double>(count) / static_cast<double>(coreset_row_count));
  };
  std::vector stage_fractions{get_fraction(plan.first_stage_row_count), get_fraction(plan.solver_row_count)};
  if (stage_fractions[0] > kMaxFirstStageShare * stage_fractions[1]) stage_fractions.erase(stage_fractions.begin());

  std::vector<proto::CoresetPlan> region_plans(sample_sizes.size());
  for (std::size_t region = 0; region < region_plans.size(); ++region) {
    const auto share = static_cast<std::uint64_t>(
        std::ceil(static_cast<double>(plan.coreset_row_count) * sample_sizes[region] / total_size));
    const std::uint64_t quota = is_complete ? reservoir_row_counts[region] : share;
    proto::CoresetPlan& region_plan = region_plans[region];
    region_plan.set_is_complete(is_complete);
    region_plan.set_row_quota(quota);
    divide_into_parts(region_plan, static_cast<double>(std::min(quota, reservoir_row_counts[region]) + 1),
                      stage_fractions,
                      static_cast<double>(is_complete ? plan.part_row_count / 8 + 1 : plan.part_row_count));
  }
  return region_plans;
}

Anchors compute_anchors(const JobPlan& plan, const Reservoir& reservoir, std::size_t cell_count, std::uint64_t seed) {
  const WeightedPoints sample = sample_anchor_rows(plan, reservoir, cell_count, seed);
  const ClusterMoments moments = solve_clusters(sample.points, sample.weights,
                                                {.k = plan.anchor_count, .seed = seed, .effort = SolverEffort::kRough});
  const Matrix& centers = moments.means;
  Anchors anchors{.points = Matrix(centers.get_row_count(), plan.dimension, 0)};
  anchors.encoded.set_anchor_count(static_cast<std::uint32_t>(centers.get_row_count()));
  const double distortion = std::min(kMaxAnchorDistortion, kAnchorDistortionFactor * plan.epsilon * plan.epsilon);
  anchors.encoded.set_differences(encode_differences(centers, compute_tolerances(moments, distortion), kExactBitCount,
                                                     anchors.points.get_mutable_view()));
  return anchors;
}

CoresetSelection select_coreset(const JobPlan& plan, const Reservoir& reservoir, const Assignment& assignment,
                                MatrixView anchors, const proto::CoresetPlan& coreset_plan, std::uint64_t seed) {
  const std::size_t anchor_count = anchors.row_count;
  const std::size_t row_count = reservoir.weights.size();
  CellTotals totals(anchor_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    totals.weights[assignment.labels[row]] += reservoir.weights[row];
    totals.costs[assignment.labels[row]] += reservoir.weights[row] * assignment.costs[row];
  }
  const std::vector<CellRate> rates =
      compute_cell_rates(totals, static_cast<double>(coreset_plan.row_quota()), kEqualShare);

  std::vector<double> probabilities(row_count);
  const double total_cost = std::accumulate(totals.costs.begin(), totals.costs.end(), 0.0);
  std::vector<CellPrecision> precisions(anchor_count);
  std::vector<float> rounding_costs(anchor_count);
  std::vector<std::uint8_t> coincident_groups(row_count);
  const CellPrecision coincident_precision = choose_coincident_precision(plan);
  const auto get_precision = [&](std::size_t row) {
    return coincident_groups[row] > 0 ? coincident_precision : precisions[assignment.labels[row]];
  };
  ClusterRows groups = group_rows_by_label(assignment.labels, anchor_count);
  const std::vector<double> alignments = estimate_alignments(reservoir, groups, anchors, seed);
  const double repetition = estimate_residual_repetition(reservoir.points, assignment.labels, anchors, plan.k);
  std::vector<double> mean_costs(anchor_count);
  std::ranges::transform(rates, mean_costs.begin(), &CellRate::mean_cost);
  const std::vector<double> exposures = estimate_tie_exposures(anchors, mean_costs, plan.k);
  run_parallel(anchor_count, [&](std::size_t anchor) {
    const std::span<std::size_t> rows = groups.get_mutable_items(anchor);
    // A center set can give a cell about twice the centers that its share of the cost suggests.
    const double cost_share = total_cost > 0 ? totals.costs[anchor] / total_cost : 0;
    const auto center_count = static_cast<std::size_t>(2 * cost_share * static_cast<double>(plan.k));
    const RandomStream cell_random{seed, kEstimateStructure, anchor};
    CellStructure structure =
        estimate_cell_structure(reservoir.points, assignment.costs, rows, center_count, cell_random);
    structure.alignment = alignments[anchor];
    structure.repetition = repetition;
    find_coincident_groups(reservoir.points, assignment.costs, rows, structure, cell_random, coincident_groups);
    const std::span<const float> anchor_row = anchors.get_row(anchor);
    const double variance = rates[anchor].mean_cost / static_cast<double>(plan.dimension);
    // Calibration cannot shift the coordinates that float32 resolves coarsely, so such a cell is of the hardest kind.
    const bool is_coarse =
        10 * static_cast<std::size_t>(std::ranges::count_if(
                 anchor_row, [&](float value) { return is_mean_too_coarse(value, variance, plan.epsilon); })) >
        plan.dimension;
    precisions[anchor] = choose_cell_precision(plan, is_coarse ? CellStructure() : structure);
    precisions[anchor].relative_distortion = std::min(
        precisions[anchor].relative_distortion,
        limit_tie_distortion(plan, exposures[anchor], measure_distortion(reservoir, rows, totals.costs[anchor])));
    if (is_coarse)
      rounding_costs[anchor] = estimate_rounding_cost(anchor_row, variance * precisions[anchor].relative_distortion);
    for (const std::size_t row : rows) {
      probabilities[row] = get_precision(row).row_fraction * reservoir.weights[row] *
                           compute_probability(rates[anchor], assignment.costs[row]);
    }
    std::ranges::stable_sort(rows, {},
                             [&](std::size_t row) { return std::pair(coincident_groups[row], assignment.costs[row]); });
  });

  // A resumed solver cannot find all outliers that its first stage has missed.
  const double priority_score = coreset_plan.stage_part_counts_size() > 1 ? 1 : kPriorityScore;
  RandomStream random{seed, kSampleCoreset};
  CoresetSelection selection{.weights = reservoir.weights, .noise_costs = reservoir.noise_costs};
  for (const std::size_t row : sample_systematically(groups.get_all_items(), probabilities, random)) {
    const double score = probabilities[row];
    selection.weights[row] /= std::min(1.0, score);
    const double row_cost = reservoir.weights[row] * assignment.costs[row];
    const double noise_score =
        row_cost > 0
            ? std::min(score, kCostScoreMargin * static_cast<double>(coreset_plan.row_quota()) * row_cost / total_cost)
            : score;
    const double distortion = std::min(get_precision(row).relative_distortion, kScoreDistortion / noise_score);
    const auto tier = std::ranges::upper_bound(plan.tier_distortions, distortion) - plan.tier_distortions.begin() - 1;
    if (std::cmp_greater_equal(tier, kDensestCellTier))
      selection.noise_costs[row] += rounding_costs[assignment.labels[row]];
    (score >= priority_score ? selection.priority_rows : selection.ordinary_rows)[tier].push_back(row);
  }
  return selection;
}

}  // namespace coreset
