#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/matrix.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/instruction_set.h"

// Test data for nearest-center search and the solver.
namespace coreset {

enum class PointKind : std::uint8_t {
  kUnclustered,
  kMixture,
  kTightFarClusters,
  kTimestampColumn,
  kSparseCounts,
  kSmallIntegers,  // Many duplicates and ties.
  kMixedScales,
};

inline constexpr std::array kPointKinds = {
    PointKind::kUnclustered,  PointKind::kMixture,       PointKind::kTightFarClusters, PointKind::kTimestampColumn,
    PointKind::kSparseCounts, PointKind::kSmallIntegers, PointKind::kMixedScales};

inline double draw_point_value(PointKind kind, std::uint64_t component, std::size_t column, RandomStream& random) {
  const auto get_mean = [&](std::uint64_t cluster) { return RandomStream{cluster, column}.draw_uniform() * 2 - 1; };
  const double noise = random.draw_uniform() + random.draw_uniform() - 1;
  switch (kind) {
    case PointKind::kUnclustered:
      return noise;
    case PointKind::kMixture:
      return noise + 2 * get_mean(component % 100);
    case PointKind::kTightFarClusters:
      return 0.01 * noise + 1e4 * get_mean(component % 3);
    case PointKind::kTimestampColumn:
      return column == 0 ? 1.7e9 + 1e7 * noise : noise;
    case PointKind::kSparseCounts:
      return noise > 0.6 ? static_cast<double>(1000 / (1 + random.draw_index(1000))) : 0;  // NOLINT
    case PointKind::kSmallIntegers:
      return static_cast<double>(random.draw_index(2));
    case PointKind::kMixedScales:
      return noise * std::array{1e-30, 1e-18, 1e-6, 1.0, 1e12}[component % 5];
  }
  return 0;
}

// Different seeds draw from the same distribution.
inline Matrix make_points(PointKind kind, std::size_t row_count, std::size_t dimension, std::uint64_t seed) {
  Matrix points(row_count, dimension);
  RandomStream random{seed};
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::uint64_t component = random.draw_bits();
    for (std::size_t column = 0; column < dimension; ++column) {
      points.get_row(row)[column] = static_cast<float>(draw_point_value(kind, component, column, random));
    }
  }
  return points;
}

// Calls body() on each supported instruction set, with one thread and with several.
template <typename Body>
void run_in_each_configuration(const Body& body) {
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    for (const std::size_t thread_count : {1, 4}) {
      set_instruction_set(instruction_set);
      set_thread_count(thread_count);
      body();
    }
  }
  set_instruction_set(get_default_instruction_set());
  set_thread_count(0);
}

}  // namespace coreset
