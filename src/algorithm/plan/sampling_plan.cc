#include "algorithm/plan/sampling_plan.h"

#include <algorithm>
#include <cmath>

#include "algorithm/plan/seed_list.h"
#include "codec/modulo_codec.h"
#include "proto/setup.pb.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxExactDimension = 32;
constexpr std::size_t kPageValueCount = std::size_t{1} << 19;
constexpr std::size_t kPageHeaderCount = std::size_t{1} << 14;
constexpr std::uint64_t kMinResendBytes = std::uint64_t{4} << 20;
// A candidate's cost, cell, draw count, key and framing.
constexpr std::uint64_t kCandidateHeaderSizeBytes = 4 + 3 + 4 + 8 + 3;
// A site's entries in one round's request to its relay and in the reply.
constexpr std::uint64_t kSiteRoundSizeBytes = 32;
// Per cell: counts, rates and mean costs, and between regions also the reservoir's weights and totals.
constexpr std::uint64_t kCountSizeBytes = 1 + 8 + 4;
constexpr std::uint64_t kSiteCellSizeBytes = kCountSizeBytes + 4;
constexpr std::uint64_t kRelayCellSizeBytes = kSiteCellSizeBytes + 16 + 12;
// A sampled row's header, and its index in a request.
constexpr std::uint64_t kRowOverheadBytes = kSampleHeaderSizeBytes + 3;
// A cell's total in one slice at one site. Only that of all rows with fractional weights takes more.
constexpr std::uint64_t kTotalSizeBytes = 6;
constexpr std::uint64_t kRowTotalsBytes =
    static_cast<std::uint64_t>(kMaxTotalsPerRow / kMaxPlanGrowth) * kTotalSizeBytes;

// Noise of distortion D lowers the measured cost of tied centers by about √(2·ln(k)·D/d). At the fewest bits, that is
// below 0.36·ε if ε²·d is at least 1/2. Each further bit divides D by four.
int choose_bit_count(const JobShape& shape) {
  int bit_count = ModuloCodec::kMinBitCount;
  double headroom = 2 * shape.epsilon * shape.epsilon * shape.dimension;
  while (headroom < 1 && bit_count < ModuloCodec::kMaxBitCount) {
    ++bit_count;
    headroom *= 4;
  }
  return bit_count;
}

}  // namespace

SamplingPlan::SamplingPlan(const JobShape& shape)
    : dimension(shape.dimension),
      seeding{.seed_count = std::max(shape.k + shape.k / 2, shape.k + 32),
              .correction_count = shape.k + 16,
              .round_count = 40},
      reservoir_row_count(JobPlan(shape).reservoir_row_count),
      bit_count(choose_bit_count(shape)),
      row_size_bytes(std::max(ModuloCodec::get_row_size_bytes(dimension, bit_count),
                              std::min(dimension, kMaxExactDimension) * sizeof(float))),
      page_row_count(1 + kPageValueCount / std::max<std::size_t>(dimension, 16)),
      page_header_count(kPageHeaderCount),
      page_cell_count(4 * kPageHeaderCount) {
  seeding.candidate_count = 4 * get_max_cell_count() + 8192;
  const std::size_t float_row_size_bytes = dimension * sizeof(float);
  const std::uint64_t size_bytes = reservoir_row_count * row_size_bytes;
  const std::uint64_t coded_size_bytes = reservoir_row_count * ModuloCodec::get_row_size_bytes(dimension, bit_count);
  is_exact = dimension <= kMaxExactDimension || shape.row_count <= coded_size_bytes / float_row_size_bytes;
  max_resend_count = (size_bytes / 3 + kMinResendBytes) / float_row_size_bytes;
}

SamplingPlan::SamplingPlan(const proto::JobSetup& setup)
    : SamplingPlan(JobShape{
          .row_count = setup.row_count(), .dimension = setup.dimension(), .k = setup.k(), .epsilon = setup.epsilon()}) {
  if (setup.max_message_row_count() == 0) return;
  page_row_count = std::min<std::size_t>(page_row_count, setup.max_message_row_count());
  page_header_count = std::min<std::size_t>(page_header_count, setup.max_message_row_count());
  page_cell_count = std::min<std::size_t>(page_cell_count, setup.max_message_row_count());
}

std::uint64_t bound_measurement_bytes(std::uint64_t dimension) { return 104 * dimension + 256; }

std::uint64_t bound_candidate_bytes(double expected_draw_count) {
  // Exceeded with probability below 1e-20 (Bernstein's inequality).
  const auto count = static_cast<std::uint64_t>(expected_draw_count + 10 * std::sqrt(expected_draw_count)) + 32;
  return count * (kMaxExactSketchSizeBytes + kCandidateHeaderSizeBytes);
}

std::uint64_t bound_count_bytes(std::uint64_t cell_count) { return cell_count * kCountSizeBytes + 128; }

std::uint64_t bound_totals_bytes(std::uint64_t slice_count, std::uint64_t cell_count) {
  return cell_count * (3 + 10) + (slice_count + 1) * 64;
}

SamplingBytes bound_sampling_bytes(const JobShape& shape) {
  const SamplingPlan plan(shape);
  const SeedingLimits& seeding = plan.seeding;
  const std::uint64_t plan_bytes = bound_measurement_bytes(plan.dimension) + 3 * plan.dimension * sizeof(double);
  const std::uint64_t seed_bytes = seeding.seed_count * (kOffsetSeedSizeBytes + kSiteCellSizeBytes);
  const std::uint64_t correction_bytes = seeding.correction_count * (kMaxExactSketchSizeBytes + kSiteCellSizeBytes);
  const std::uint64_t candidate_bytes = bound_candidate_bytes(static_cast<double>(seeding.candidate_count));
  const std::uint64_t reservoir_bytes =
      plan.reservoir_row_count * (kRowOverheadBytes + sizeof(double) + plan.row_size_bytes) +
      shape.region_count * plan.get_max_cell_count() * plan.dimension * sizeof(float);
  const std::uint64_t relay_bytes =
      plan_bytes + 2 * (seed_bytes + correction_bytes) + plan.get_max_cell_count() * kRelayCellSizeBytes;
  const std::uint64_t allowance =
      std::max(reservoir_bytes / 3, shape.site_count * std::max(seed_bytes, correction_bytes)) +
      shape.region_count * kMinResendBytes;
  return {.relay_links = shape.region_count * relay_bytes + 2 * candidate_bytes +
                         shape.site_count * (seeding.round_count * kSiteRoundSizeBytes),
          .site_links = shape.site_count * (plan_bytes + seed_bytes) + 2 * candidate_bytes + reservoir_bytes +
                        plan.reservoir_row_count * kRowTotalsBytes + allowance};
}

SamplingBytes bound_inheritance_bytes(const JobShape& shape) {
  const SamplingPlan plan(shape);
  const std::uint64_t plan_bytes =
      3 * plan.dimension * sizeof(double) + plan.seeding.seed_count * kOffsetSeedSizeBytes +
      plan.seeding.correction_count * kMaxExactSketchSizeBytes + plan.get_max_cell_count() * 3 * sizeof(std::uint16_t);
  const std::uint64_t row_bytes = kRowOverheadBytes + sizeof(double) + plan.row_size_bytes + kRowTotalsBytes;
  // The regions' limits sum to this many reservoirs.
  const auto row_count =
      static_cast<std::uint64_t>((2 * kMaxPlanGrowth - 1) * static_cast<double>(plan.reservoir_row_count));
  return {.relay_links = shape.region_count * (plan_bytes + plan.get_max_cell_count() * kRelayCellSizeBytes),
          .site_links = shape.site_count * plan_bytes + row_count * row_bytes +
                        plan.reservoir_row_count * plan.row_size_bytes / 3 + shape.region_count * kMinResendBytes};
}

SamplingBytes estimate_sampling_bytes(const JobShape& shape) {
  const SamplingPlan plan(shape);
  const std::uint64_t seed_count = std::min<std::uint64_t>(shape.row_count, plan.seeding.seed_count);
  const std::uint64_t plan_bytes = 3 * plan.dimension * sizeof(double) + seed_count * kOffsetSeedSizeBytes;
  const std::uint64_t candidate_bytes = (2 * seed_count + 640) * (kOffsetSeedSizeBytes + kCandidateHeaderSizeBytes);
  const std::uint64_t float_row_size_bytes = plan.dimension * sizeof(float);
  const std::uint64_t reservoir_bytes =
      std::min(shape.row_count, plan.reservoir_row_count) *
          (kRowOverheadBytes +
           (plan.is_exact ? float_row_size_bytes : plan.dimension * plan.bit_count / 8 + kSampleHeaderSizeBytes)) +
      (plan.is_exact ? 0 : shape.region_count * seed_count * float_row_size_bytes);
  return {.relay_links = shape.region_count * (plan_bytes + seed_count * kRelayCellSizeBytes) + candidate_bytes +
                         shape.site_count * (3 * kSiteRoundSizeBytes),
          .site_links =
              shape.site_count * (plan_bytes + seed_count * kSiteCellSizeBytes) + candidate_bytes + reservoir_bytes};
}

}  // namespace coreset
