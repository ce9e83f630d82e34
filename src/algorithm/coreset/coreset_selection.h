#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "algorithm/sampling/reservoir.h"
#include "kernels/nearest/nearest_center.h"
#include "proto/coreset.pb.h"
#include "proto/result.pb.h"

namespace coreset {

// Divides the coreset among regions in proportion to `sample_sizes`, their expected reservoir sizes before capping.
// Leaves cell_factors empty. Every region has at least one part.
std::vector<proto::CoresetPlan> plan_coreset(const JobPlan& plan, std::span<const double> sample_sizes,
                                             std::span<const std::uint64_t> reservoir_row_counts);

// Returns the fraction of the ordinary rows that a stage of the solver uses.
inline double get_stage_fraction(const proto::CoresetPlan& plan, int stage) {
  return plan.part_ends(static_cast<int>(plan.stage_part_counts(stage)) - 1);
}

// Returns those of `rows` that belong to a part. Every part is a stratified sample by itself.
std::vector<std::size_t> select_part_rows(const proto::CoresetPlan& plan, int part_index,
                                          std::span<const std::size_t> rows, bool is_priority);

struct Anchors {
  proto::EncodedAnchors encoded;
  Matrix points;  // As the coordinator will decode them.
};

// Clusters a subsample of a non-empty reservoir roughly. `seed` includes the region.
Anchors compute_anchors(const JobPlan& plan, const Reservoir& reservoir, std::size_t cell_count, std::uint64_t seed);

// One region's coreset rows, as reservoir indexes in ascending order of anchor.
struct CoresetSelection {
  // By tier. A priority row stands for so many samples that the solver must see it.
  std::array<std::vector<std::size_t>, kTierCount> priority_rows;
  std::array<std::vector<std::size_t>, kTierCount> ordinary_rows;
  // Both are indexed like the reservoir, and meaningful for selected rows.
  std::vector<double> weights;
  std::vector<float> noise_costs;  // The reservoir's, and what rounding the decoded row will add.
};

// Samples at most about row_quota() rows by their sensitivity to the anchors. `assignment` excludes quantization noise.
CoresetSelection select_coreset(const JobPlan& plan, const Reservoir& reservoir, const Assignment& assignment,
                                MatrixView anchors, const proto::CoresetPlan& coreset_plan, std::uint64_t seed);

}  // namespace coreset
