#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "algorithm/coreset/cell_structure.h"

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

// Concurrent downloads per region: while one waits for a round trip, the others keep the link full.
inline constexpr int kStreamCount = 3;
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

// The share of the reservoir and of the coreset that cells divide equally. The rest follows their cost.
inline constexpr double kEqualShare = 0.3;

// Each coreset row is quantized at one of this many precisions.
inline constexpr std::size_t kTierCount = 10;
// The finest that a whole cell gets. Only coincident rows and rows that stand for many samples get finer ones.
inline constexpr std::size_t kDensestCellTier = 3;

// The sizes that every node derives from a job's shape. Only is_reservoir_exact depends on the row count.
struct JobPlan {
  explicit JobPlan(const JobShape& shape);
  explicit JobPlan(const proto::JobSetup& setup);

  // The most cells that seeding can produce.
  [[nodiscard]] std::uint64_t get_max_cell_count() const {
    return std::uint64_t{seeding.seed_count} + seeding.correction_count;
  }

  // The most bytes that the parts take.
  [[nodiscard]] std::uint64_t get_max_coreset_size_bytes() const {
    return coreset_row_count * residual_row_size_bytes * 17 / 16;
  }

  // The bytes of a sampled row's values on its way to the relay.
  [[nodiscard]] std::size_t get_sample_payload_size_bytes() const;

  // Whether reservoirs of `row_count` rows in all are the coreset, as float32, because encoding would save little.
  [[nodiscard]] bool is_reservoir_sent_whole(std::uint64_t row_count) const;

  std::size_t dimension = 0;
  std::size_t k = 0;
  double epsilon = 0;
  SeedingLimits seeding;

  std::uint64_t reservoir_row_count = 0;
  int reservoir_bit_count = 0;  // Per value, unless is_reservoir_exact.
  // The payload bytes that the budget allows per reservoir row.
  std::size_t reservoir_row_size_bytes = 0;
  // Whether sampled rows travel to the relay as float32, because they fit the same bytes.
  bool is_reservoir_exact = false;
  std::size_t sample_page_row_count = 0;

  std::size_t anchor_count = 0;
  // For the hardest data. See choose_cell_precision.
  std::uint64_t coreset_row_count = 0;
  std::uint64_t solver_row_count = 0;
  // If this is far fewer, the solver starts on so many rows while the others arrive, and then resumes on all.
  std::uint64_t first_stage_row_count = 0;
  std::size_t part_row_count = 0;
  // Squared error over squared residual norm, ascending. A tier with 0, such as the first, is exact.
  std::array<double, kTierCount> tier_distortions{};
  // See DirectionPrecision. Centers that fit the lost signal, such as a weak one-hot field, err by nearly this much.
  double max_lost_amplitude = 0;
  // Upper bounds on the bytes of a coreset row: per unit of its expected sample count, and as float32.
  std::size_t residual_row_size_bytes = 0;
  std::size_t exact_row_size_bytes = 0;
};

struct CellPrecision {
  double row_fraction = 1;  // Of the cell's share of JobPlan::coreset_row_count.
  double relative_distortion = 0;
};

// Returns how finely to sample and quantize an anchor's cell. If its variance is spread over many directions, no center
// set can exploit much of its sampling noise, and quantization noise resembles the rows' own spread.
CellPrecision choose_cell_precision(const JobPlan& plan, const CellStructure& structure);

// Returns the coarsest distortion at which tied centers stay within ε, for a cell with `exposure` (tie_exposure.h)
// whose rows already have `reservoir_distortion`. The plan leaves room for at least the densest cell tier.
double limit_tie_distortion(const JobPlan& plan, double exposure, double reservoir_distortion);

// Coincident rows need few samples, but share one quantization error. Their bytes are no more than other rows'.
CellPrecision choose_coincident_precision(const JobPlan& plan);

}  // namespace coreset
