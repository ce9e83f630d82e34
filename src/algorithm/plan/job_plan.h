#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/plan/error_budget.h"

namespace coreset {
namespace proto {
class JobSetup;
}

inline constexpr double kDefaultEpsilon = 0.05;
inline constexpr double kMinEpsilon = 0.01;
inline constexpr double kMaxEpsilon = 0.5;
inline constexpr std::uint32_t kMaxCenterCount = 100'000;

// Everything on which a job's sizes, budget and memory depend.
struct JobShape {
  std::uint64_t row_count = 0;
  std::uint32_t dimension = 0;
  std::uint32_t k = 0;
  double epsilon = kDefaultEpsilon;
  std::uint32_t site_count = 0;
  std::uint32_t region_count = 0;
};

// Throws kInvalidArgument, naming the parameter, if k or epsilon is out of range.
void validate_parameters(std::uint64_t k, double epsilon);

struct SeedingLimits {
  std::uint32_t seed_count = 0;
  // Further seeds that repeat an earlier seed at full precision.
  std::uint32_t correction_count = 0;
  std::uint32_t round_count = 0;
  std::uint64_t candidate_count = 0;
};

inline constexpr std::uint32_t kMaxRefinementRoundCount = 8;
// Bit limits of the center and mean differences.
inline constexpr int kExactBitCount = 32;
inline constexpr int kRefinementBitCount = 3;
inline constexpr int kFinalMeanBitCount = 6;
// A distinct reservoir row that stands for this many samples is resent exactly: its noise would not average out.
inline constexpr double kHeavyRowScore = 32;
// The fraction of a reservoir that may be resent exactly because it could not be decoded.
inline constexpr double kResendFraction = 0.02;
inline constexpr std::size_t kMinResendBytes = 3 << 20;  // Per region, beyond that fraction.
// A sampled row's cell, probability and hash.
inline constexpr std::size_t kSampleHeaderSizeBytes = 3 + 2 + 4;

// The share of the reservoir that cells divide equally. The rest follows their cost.
inline constexpr double kEqualShare = 0.3;

// The sizes that every node derives from a job's shape. Only is_reservoir_exact depends on the row count.
struct JobPlan {
  explicit JobPlan(const JobShape& shape);
  explicit JobPlan(const proto::JobSetup& setup);

  // The most cells that seeding can produce.
  [[nodiscard]] std::uint64_t get_max_cell_count() const {
    return std::uint64_t{seeding.seed_count} + seeding.correction_count;
  }

  // The bytes of a sampled row's values on its way to the relay.
  [[nodiscard]] std::size_t get_sample_payload_size_bytes() const;

  // Whether reservoirs of `row_count` rows in all are the coreset, as float32, because encoding would save little.
  [[nodiscard]] bool is_reservoir_sent_whole(std::uint64_t row_count, std::size_t region_count) const;

  std::size_t dimension = 0;
  std::size_t k = 0;
  double epsilon = 0;
  ErrorBudget error_budget;
  SeedingLimits seeding;

  std::uint64_t reservoir_row_count = 0;
  int reservoir_bit_count = 0;  // Per value, unless is_reservoir_exact.
  // The payload bytes that the budget allows per reservoir row.
  std::size_t reservoir_row_size_bytes = 0;
  // Whether sampled rows travel to the relay as float32, because they fit the same bytes.
  bool is_reservoir_exact = false;
  std::size_t sample_page_row_count = 0;

  std::size_t part_row_count = 0;
};

}  // namespace coreset
