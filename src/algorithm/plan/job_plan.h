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

// The bit limit of differences that permits exact values.
inline constexpr int kExactBitCount = 32;

// The sizes that every node derives from a job's shape. None depends on the row count.
struct JobPlan {
  explicit JobPlan(const JobShape& shape);
  explicit JobPlan(const proto::JobSetup& setup);

  // Whether reservoirs of `row_count` rows in all are the coreset, as float32, because encoding would save little.
  [[nodiscard]] bool is_reservoir_sent_whole(std::uint64_t row_count, std::size_t region_count) const;

  std::size_t dimension = 0;
  std::size_t k = 0;
  double epsilon = 0;
  ErrorBudget error_budget;
  std::uint64_t reservoir_row_count = 0;
  std::size_t part_row_count = 0;
};

}  // namespace coreset
