#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/plan/job_plan.h"

namespace coreset {

struct SeedingLimits {
  std::uint32_t seed_count = 0;
  // Further seeds that repeat an earlier seed at full precision.
  std::uint32_t correction_count = 0;
  std::uint32_t round_count = 0;
  std::uint64_t candidate_count = 0;
};

// A distinct reservoir row that stands for this many samples travels exactly: its noise would not average out.
inline constexpr double kHeavySampleCount = 32;
inline constexpr std::size_t kSampleHeaderSizeBytes = 14;
// The cell totals that all sites send for their slices, per reservoir row.
inline constexpr double kMaxTotalsPerRow = 10;
// A plan is stale once a size that it decides differs by this factor from that in the job which made it.
inline constexpr double kMaxPlanGrowth = 1.25;
// With more new weight, a new plan costs little more than the new rows do, and fits them better. A quarter passes.
inline constexpr double kMaxNewWeightShare = 0.26;
// The depths that one check covers.
inline constexpr std::size_t kCheckedDepthCount = 16;
// The doublings of the sampling rates that it covers.
inline constexpr int kMaxRateDoublingCount = 15;

// The sizes of the measure, seed, count and sample steps.
struct SamplingPlan {
  explicit SamplingPlan(const JobShape& shape);
  explicit SamplingPlan(const proto::JobSetup& setup);

  // The most cells that seeding can produce.
  [[nodiscard]] std::uint64_t get_max_cell_count() const {
    return std::uint64_t{seeding.seed_count} + seeding.correction_count;
  }

  std::size_t dimension = 0;
  SeedingLimits seeding;
  std::uint64_t reservoir_row_count = 0;
  int bit_count = 0;  // Per value of a modulo-coded row.
  // The payload bytes that the budget allows per reservoir row.
  std::size_t row_size_bytes = 0;
  // Whether sampled rows travel to the relay as float32, because they fit the same bytes.
  bool is_exact = false;
  // The most rows that one relay fetches as float32 because it cannot decode them.
  std::uint64_t max_resend_count = 0;
  // The most in one reply.
  std::size_t page_row_count = 0;
  std::size_t page_header_count = 0;
  // A reply with cell totals ends after the slice that reaches this many.
  std::size_t page_cell_count = 0;
};

// Upper bounds on a site's replies.
std::uint64_t bound_measurement_bytes(std::uint64_t dimension);
std::uint64_t bound_candidate_bytes(double expected_draw_count);
std::uint64_t bound_count_bytes(std::uint64_t cell_count);
// `cell_count` is the sum over the slices.
std::uint64_t bound_totals_bytes(std::uint64_t slice_count, std::uint64_t cell_count);

// The payload bytes of the four steps.
struct SamplingBytes {
  std::uint64_t relay_links = 0;  // Between the coordinator and all relays.
  std::uint64_t site_links = 0;
};

// The site links have one allowance for corrections, a second seeding and resent rows, which only unusual data needs.
SamplingBytes bound_sampling_bytes(const JobShape& shape);
// Of an inherited plan that is abandoned after relays with empty stores have fetched all that it permits.
SamplingBytes bound_inheritance_bytes(const JobShape& shape);
// On ordinary data.
SamplingBytes estimate_sampling_bytes(const JobShape& shape);

}  // namespace coreset
