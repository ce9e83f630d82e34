#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

// Centers cost less on the rows that they were fitted to than on others. So an eighth of the sampled rows is never
// fitted, on any night, and solutions are compared on those.
namespace coreset {

enum class RowRole : std::uint8_t {
  kCertain,     // In every sample, or merged from several sampled rows. It is both fitted and scored.
  kTraining,    // Fitted.
  kValidation,  // Scored.
};

// One in this many rows that are not certain is a validation row.
inline constexpr std::uint32_t kValidationPeriod = 8;

// The arguments are a reservoir row's. Without a row that stands for itself or for many samples, such as an outlier,
// the fit could be arbitrarily bad.
constexpr bool is_certain_row(float relative_variance, float sample_count) {
  return relative_variance == 0 || sample_count > 1;
}

// Uses the low bits of `dither_seed`. The ranges of the coreset's parts use the high ones.
constexpr RowRole get_row_role(bool is_certain, std::uint16_t dither_seed) {
  if (is_certain) return RowRole::kCertain;
  return dither_seed % kValidationPeriod == 0 ? RowRole::kValidation : RowRole::kTraining;
}

// Returns the factor on a row's weight with which the fitted rows stand for all rows.
constexpr double get_training_factor(RowRole role) {
  if (role == RowRole::kValidation) return 0;
  return role == RowRole::kCertain ? 1 : kValidationPeriod / (kValidationPeriod - 1.0);
}

// An estimate of one solution's cost on all rows that its overfit does not bias.
struct ValidatedCost {
  static constexpr std::size_t kGroupCount = 32;

  // A training row counts only for itself, and the validation rows count for all rows that were not fitted. A row's
  // `sampling_probability` is 1 - its relative variance. `group_key` is uniform, and the same for every solution.
  void add_row(RowRole role, double sampling_probability, std::size_t group_key, double weighted_cost) {
    if (role == RowRole::kValidation) {
      group_costs[group_key % kGroupCount] +=
          (kValidationPeriod - (kValidationPeriod - 1) * sampling_probability) * weighted_cost;
    } else {
      fitted_cost += (role == RowRole::kCertain ? 1 : sampling_probability) * weighted_cost;
    }
  }

  void add_part(const ValidatedCost& part) {
    fitted_cost += part.fitted_cost;
    for (std::size_t group = 0; group < kGroupCount; ++group) group_costs[group] += part.group_costs[group];
  }

  double fitted_cost = 0;
  // Of disjoint groups of validation rows, whose spread gives the standard error of a comparison.
  std::array<double, kGroupCount> group_costs{};
};

}  // namespace coreset
