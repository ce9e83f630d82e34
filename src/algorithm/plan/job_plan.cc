#include "algorithm/plan/job_plan.h"

#include <algorithm>
#include <cmath>

#include "algorithm/coreset/tie_exposure.h"
#include "base/error.h"
#include "codec/modulo_codec.h"
#include "codec/residual_codec.h"
#include "proto/setup.pb.h"

namespace coreset {
namespace {

// Rows per center, times ε². docs/accuracy.md has the measurements behind them.
constexpr double kReservoirRowFactor = 2.9;
constexpr double kCoresetRowFactor = 2.6;
constexpr double kMinReservoirRowsPerCenter = 750;
constexpr double kMinCoresetRowsPerCenter = 144;
// In few dimensions, centers fitted to few rows are over 1% worse at any ε. Short rows are cheap, so they get more.
constexpr double kMinCoresetValuesPerCenter = 12288;
constexpr double kShortRowsPerCenter = 512;
constexpr double kMinReservoirRatio = 3;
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
// Sending the reservoirs exactly may add this many bytes, or this fraction of the hardest data's coreset.
constexpr std::uint64_t kMinExactSizeBytes = 4 << 20;
constexpr std::uint64_t kExactSizeDivisor = 8;
constexpr std::size_t kPageValueCount = std::size_t{4} << 20;
constexpr std::size_t kPartValueCount = std::size_t{12} << 20;

std::uint64_t count_rows(std::size_t k, double rows_per_center) {
  return static_cast<std::uint64_t>(
      std::llround(static_cast<double>(std::max(k, kMinSizingCenterCount)) * rows_per_center));
}

// Quantization raises the worst cost error by about half of the distortion times the share of the residuals that
// centers can remove. What they remove from isotropic noise in many dimensions does not count.
constexpr double kDistortionFactor = 0.22;
constexpr double kIsotropicDimension = 256;
// That share is about this factor times the root of the alignment. Weak structure is underestimated most, because
// anchors do not find it. What the minimum leaves out is covered by calibration's kDistortionBias.
constexpr double kAlignmentFactor = 1.35;
constexpr double kMinAlignment = 0.025;
// Two centers remove this share of the variance along an axis.
constexpr double kAxisFactor = 0.64;
// The repetition that the principal axes of separate clusters cause. kAxisFactor covers them.
constexpr double kMinRepetition = 0.12;
// Shares of ε for the error on tied centers: in all, from the reservoir's noise, and from the densest cell tier. The
// squares of the last two add.
constexpr double kTieShare = 0.76;
constexpr double kReservoirTieShare = 0.36;
constexpr double kCoresetTieShare = 0.66;
// Above this ε, a cell's limit grows as ε, not ε². Shared centers can also fit structure that the anchors miss, which
// every row loses in proportion to the distortion.
constexpr double kLinearLimitEpsilon = 0.05;
// The reservoir's distortion at the fewest bits, times its exposure. More centers raise the exposure, but their seeds
// lower the sketch costs that set the step by as much.
constexpr double kReservoirExposedDistortion = 0.066;
// The least ε for the fewest bits. Their distortion reaches 4% of a cell's cost if the seeds miss structure that the
// anchors find, and centers that fit the cell's remaining structure err by as much.
constexpr double kCoarseReservoirEpsilon = 0.2;
constexpr double kLostAmplitudeShare = 0.15;  // Of ε. Sampling errors add to this one.
// Tier distortions over ε, unless ties need finer ones.
constexpr std::array<double, kTierCount> kTierFactors{0, 1.0 / 32, 0.1, 0.25, 0.37, 0.55, 0.85, 1.3, 1.9, 2.8};
constexpr double kMaxDistortion = 0.25;
// Shares of the hardest data's rows that keep the worst sampling error constant. Between the minimum and 1, the share
// is the factor times the root of the concentration relative to isotropic rows.
constexpr double kMinRowFraction = 0.47;
constexpr double kAlignedRowFraction = 0.575;
constexpr double kRepeatedRowFactor = 1.3;
constexpr double kRowFractionFactor = 0.27;
constexpr double kMaxShortnessRoot = 3.2;

// Returns the distortion at which tied centers lower a cell's cost by `share` of ε.
double compute_tie_distortion(const JobPlan& plan, double share, double exposure) {
  return share * share * plan.epsilon * plan.epsilon * static_cast<double>(plan.dimension) / exposure;
}

int choose_reservoir_bit_count(const JobPlan& plan) {
  int bit_count = ModuloCodec::kMinBitCount;
  double headroom = std::min(compute_tie_distortion(plan, kReservoirTieShare, 1) / kReservoirExposedDistortion,
                             plan.epsilon / kCoarseReservoirEpsilon);
  while (headroom < 1 && bit_count < ModuloCodec::kMaxBitCount) {
    ++bit_count;
    headroom *= 4;
  }
  return bit_count;
}

std::array<double, kTierCount> choose_tier_distortions(const JobPlan& plan) {
  std::array<double, kTierCount> distortions{};
  if (plan.dimension <= kMaxExactCoresetDimension) return distortions;
  const double limit =
      compute_tie_distortion(plan, kCoresetTieShare, compute_tie_exposure(static_cast<double>(plan.k)));
  const double scale = std::min(plan.epsilon, limit / kTierFactors[kDensestCellTier]);
  for (std::size_t tier = 1; tier < kTierCount; ++tier)
    distortions[tier] = std::clamp(kTierFactors[tier] * scale, kMinRelativeDistortion, kMaxDistortion);
  return distortions;
}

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

  const double min_rows_per_center = std::clamp(kMinCoresetValuesPerCenter / static_cast<double>(dimension),
                                                kMinCoresetRowsPerCenter, kShortRowsPerCenter);
  reservoir_row_count = count_rows(k, std::max({kMinReservoirRowsPerCenter, kMinReservoirRatio * min_rows_per_center,
                                                kReservoirRowFactor * inverse_square}));
  reservoir_bit_count = choose_reservoir_bit_count(*this);
  reservoir_row_size_bytes = std::max(ModuloCodec::get_row_size_bytes(dimension, reservoir_bit_count),
                                      std::min(dimension, kMaxExactReservoirDimension) * sizeof(float));
  is_reservoir_exact = std::min(shape.row_count, reservoir_row_count) * float_row_size_bytes <=
                       reservoir_row_count * reservoir_row_size_bytes;
  sample_page_row_count = std::max<std::size_t>(1, kPageValueCount / std::max<std::size_t>(dimension, 16));

  anchor_count = k + k / 16 + 1;
  coreset_row_count =
      std::max(kMinCoresetRowCount, count_rows(k, std::max(min_rows_per_center, kCoresetRowFactor * inverse_square)));
  solver_row_count = std::max(kMinSolverRowCount, count_rows(k, std::max(kSolverRowsPerCenter, min_rows_per_center)));
  // If most rows arrive after the solver's, their transfer hides its time.
  const bool is_staged = k * dimension >= kMinStagedValueCount && 2 * solver_row_count > coreset_row_count;
  first_stage_row_count = is_staged ? count_rows(k, kFirstStageRowsPerCenter) : solver_row_count;
  part_row_count = std::max<std::size_t>(1, kPartValueCount / std::max<std::size_t>(dimension, 128));
  tier_distortions = choose_tier_distortions(*this);
  max_lost_amplitude = kLostAmplitudeShare * epsilon;
  const double distortion = tier_distortions[kDensestCellTier];
  const auto get_row_size = [&](std::size_t part_size_bytes) {
    return (part_size_bytes + part_row_count - 1) / part_row_count;
  };
  exact_row_size_bytes = get_row_size(get_max_exact_residual_size(part_row_count, dimension));
  residual_row_size_bytes =
      distortion == 0 ? exact_row_size_bytes
                      : get_row_size(get_max_residual_size(part_row_count, dimension, anchor_count, distortion));
}

std::size_t JobPlan::get_sample_payload_size_bytes() const {
  return is_reservoir_exact ? dimension * sizeof(float)
                            : ModuloCodec::get_row_size_bytes(dimension, reservoir_bit_count);
}

bool JobPlan::is_reservoir_sent_whole(std::uint64_t row_count) const {
  const std::uint64_t max_size_bytes = coreset_row_count * residual_row_size_bytes;
  const std::uint64_t extra_size_bytes =
      row_count * (exact_row_size_bytes - std::min(exact_row_size_bytes, residual_row_size_bytes));
  return row_count * exact_row_size_bytes <= max_size_bytes &&
         extra_size_bytes <= std::max(kMinExactSizeBytes, max_size_bytes / kExactSizeDivisor);
}

CellPrecision choose_cell_precision(const JobPlan& plan, const CellStructure& structure) {
  // Short rows hide sparsity from the estimates, and are cheap, so they count as harder than they look.
  const double shortness = kIsotropicDimension / static_cast<double>(plan.dimension);
  const double isotropic_concentration = std::min(1.0, shortness) / kIsotropicDimension;
  const double aligned_share = kAlignmentFactor * std::sqrt(std::max(0.0, structure.alignment - kMinAlignment));
  const double repeated_share = (structure.repetition - kMinRepetition) / (1 - kMinRepetition);
  const double removable_share =
      std::max({structure.subcluster_share, aligned_share, kAxisFactor * structure.axis_share, repeated_share,
                std::sqrt(std::max(structure.concentration - isotropic_concentration, 1e-6))});
  const double distortion = kDistortionFactor * plan.epsilon / (removable_share * std::sqrt(std::max(1.0, shortness)));

  const double root =
      std::max(std::sqrt(structure.concentration * kIsotropicDimension), std::min(shortness, kMaxShortnessRoot));
  const double min_row_fraction = std::clamp(kRepeatedRowFactor * repeated_share,
                                             std::min(kMinRowFraction + aligned_share / 2, kAlignedRowFraction), 1.0);
  return {.row_fraction = std::clamp(kRowFractionFactor * root, min_row_fraction, 1.0),
          .relative_distortion = std::max(plan.tier_distortions[kDensestCellTier], distortion)};
}

double limit_tie_distortion(const JobPlan& plan, double exposure, double reservoir_distortion) {
  const double limit =
      compute_tie_distortion(plan, kTieShare, exposure) * std::min(1.0, kLinearLimitEpsilon / plan.epsilon);
  return std::max(plan.tier_distortions[kDensestCellTier], limit - reservoir_distortion);
}

CellPrecision choose_coincident_precision(const JobPlan& plan) {
  return {.row_fraction = 0.5, .relative_distortion = plan.tier_distortions[1]};
}

}  // namespace coreset
