#pragma once

#include <cstdint>

namespace coreset {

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

}  // namespace coreset
