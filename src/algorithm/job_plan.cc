#include "algorithm/job_plan.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "codec/modulo_codec.h"
#include "codec/residual_codec.h"

namespace coreset {
namespace {

// Rows per center, times ε². docs/accuracy.md has the measurements behind them.
constexpr double kReservoirRowFactor = 3.2;
constexpr double kCoresetRowFactor = 1.7;
constexpr double kMinReservoirRowsPerCenter = 900;
constexpr double kMinCoresetRowsPerCenter = 96;
constexpr double kSolverRowsPerCenter = 160;
constexpr double kFirstStageRowsPerCenter = 56;
// Below this k·d the solver takes too little time to gain from two stages, which can raise the cost by 0.3%.
constexpr std::size_t kMinStagedValueCount = std::size_t{1} << 19;
// Sampling errors average out over centers, so a job with fewer centers is sized as if it had this many.
constexpr std::size_t kMinSizingCenterCount = 20;
constexpr std::uint64_t kMinCoresetRowCount = 4096;
constexpr std::uint64_t kMinSolverRowCount = 32768;

constexpr std::size_t kMaxExactReservoirDimension = 32;
constexpr std::size_t kMaxExactCoresetDimension = 16;
constexpr std::size_t kPageValueCount = std::size_t{4} << 20;
constexpr std::size_t kPartValueCount = std::size_t{12} << 20;

std::uint64_t count_rows(std::size_t k, double rows_per_center) {
  return static_cast<std::uint64_t>(
      std::llround(static_cast<double>(std::max(k, kMinSizingCenterCount)) * rows_per_center));
}

// Quantization raises the worst cost error by about distortion * sqrt(concentration) / 2, where the concentration of
// isotropic noise in many dimensions does not count.
constexpr double kDistortionFactor = 0.24;
constexpr std::size_t kMinIsotropicDimension = 256;
// Tier distortions over ε.
constexpr std::array<double, kTierCount> kTierFactors{0, 1.0 / 32, 1.0 / 6, 0.5, 0.85, 1.3, 1.9, 2.8};
constexpr double kMaxDistortion = 0.25;

}  // namespace

void validate_parameters(std::uint64_t k, double epsilon) {
  check_argument(k >= 1 && k <= kMaxCenterCount, "k={} is out of range, expected 1 to {}", k, kMaxCenterCount);
  check_argument(epsilon >= kMinEpsilon && epsilon <= kMaxEpsilon, "epsilon={} is out of range, expected {} to {}",
                 epsilon, kMinEpsilon, kMaxEpsilon);
}

JobPlan::JobPlan(const proto::JobSetup& setup)
    : JobPlan(JobShape{
          .row_count = setup.row_count(), .dimension = setup.dimension(), .k = setup.k(), .epsilon = setup.epsilon()}) {
  const std::size_t max_message_row_count = setup.max_message_row_count();
  if (max_message_row_count == 0) return;
  sample_page_row_count = std::min(sample_page_row_count, max_message_row_count);
  part_row_count = std::min(part_row_count, max_message_row_count);
  solver_row_count = std::min(solver_row_count, 4 * max_message_row_count);
  first_stage_row_count = std::min(first_stage_row_count, 2 * max_message_row_count);
}

JobPlan::JobPlan(const JobShape& shape) : dimension(shape.dimension), k(shape.k), epsilon(shape.epsilon) {
  validate_parameters(shape.k, shape.epsilon);
  check_argument(dimension > 0, "cannot plan a job: dimension=0, expected at least 1");
  const double inverse_square = 1 / (shape.epsilon * shape.epsilon);
  const std::size_t float_row_size_bytes = dimension * sizeof(float);

  seeding.seed_count = std::max(shape.k + shape.k / 2, shape.k + 32);
  seeding.correction_count = shape.k + 16;
  seeding.round_count = 40;
  seeding.candidate_count = 4 * get_max_cell_count() + 8192;

  reservoir_row_count = count_rows(k, std::max(kMinReservoirRowsPerCenter, kReservoirRowFactor * inverse_square));
  reservoir_row_size_bytes = std::max(ModuloCodec::get_row_size_bytes(dimension),
                                      std::min(dimension, kMaxExactReservoirDimension) * sizeof(float));
  is_reservoir_exact = std::min(shape.row_count, reservoir_row_count) * float_row_size_bytes <=
                       reservoir_row_count * reservoir_row_size_bytes;
  sample_page_row_count = std::max<std::size_t>(1, kPageValueCount / std::max<std::size_t>(dimension, 16));

  anchor_count = k + k / 16 + 1;
  coreset_row_count = std::max(kMinCoresetRowCount,
                               count_rows(k, std::max(kMinCoresetRowsPerCenter, kCoresetRowFactor * inverse_square)));
  solver_row_count = std::max(kMinSolverRowCount, count_rows(k, kSolverRowsPerCenter));
  // If most rows arrive after the solver's, their transfer hides its time.
  const bool is_staged = k * dimension >= kMinStagedValueCount && 2 * solver_row_count > coreset_row_count;
  first_stage_row_count = is_staged ? count_rows(k, kFirstStageRowsPerCenter) : solver_row_count;
  part_row_count = std::max<std::size_t>(1, kPartValueCount / std::max<std::size_t>(dimension, 128));
  if (dimension > kMaxExactCoresetDimension) {
    std::ranges::transform(kTierFactors, tier_distortions.begin(),
                           [&](double factor) { return std::min(factor * epsilon, kMaxDistortion); });
  }
  const double distortion = tier_distortions[kDensestCellTier];
  const auto get_row_size = [&](std::size_t part_size_bytes) {
    return (part_size_bytes + part_row_count - 1) / part_row_count;
  };
  exact_row_size_bytes = get_row_size(get_max_exact_residual_size(part_row_count, dimension));
  residual_row_size_bytes =
      distortion == 0 ? exact_row_size_bytes
                      : get_row_size(get_max_residual_size(part_row_count, dimension, anchor_count, distortion));
}

CellPrecision choose_cell_precision(const JobPlan& plan, const CellStructure& structure) {
  const double concentration = structure.concentration;
  const double isotropic = 1 / static_cast<double>(std::max(plan.dimension, kMinIsotropicDimension));
  const double distortion = kDistortionFactor * plan.epsilon /
                            std::max(structure.subcluster_share, std::sqrt(std::max(concentration - isotropic, 1e-6)));
  // Short rows hide sparsity from the estimates, and are cheap, so they count as more concentrated than they look.
  const double shortness = static_cast<double>(kMinIsotropicDimension) / static_cast<double>(plan.dimension);
  const double sampling_concentration = std::max(concentration, shortness * shortness / kMinIsotropicDimension);
  // The worst sampling error is about 0.75 / sqrt(rows per center) at 256 directions, and 1 / sqrt(rows) at 20 or
  // fewer.
  return {.row_fraction = std::clamp(2.15 * std::sqrt(std::sqrt(sampling_concentration)), 0.5, 1.0),
          .relative_distortion = std::max(plan.tier_distortions[kDensestCellTier], distortion)};
}

CellPrecision choose_coincident_precision(const JobPlan& plan) {
  return {.row_fraction = 1.0 / 3, .relative_distortion = plan.tier_distortions[1]};
}

}  // namespace coreset
