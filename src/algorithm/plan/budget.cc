#include "algorithm/plan/budget.h"

#include <algorithm>
#include <cmath>

#include "algorithm/plan/message_bounds.h"
#include "algorithm/plan/sampling_plan.h"
#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/refinement_messages.h"
#include "codec/difference_codec.h"
#include "codec/row_coder.h"

namespace coreset {
namespace {

// Handshakes, pins and seeding requests of one site, on its own link and on its relay's.
constexpr std::uint64_t kSiteOverheadBytes = 48 << 10;
constexpr std::uint64_t kSiteCrossRegionBytes = 4 << 10;
// Handshakes and envelopes of one region, and the allowance of small jobs for retries.
constexpr std::uint64_t kRegionOverheadBytes = 4 << 20;
constexpr std::uint64_t kRegionRetryBytes = 4 << 20;

// TLS records add under 0.4%.
std::uint64_t add_framing(std::uint64_t size_bytes) { return size_bytes + size_bytes / 256; }

// A coreset row's anchor and weight.
constexpr std::uint64_t kRowAttributeBytes = 2;
// The rows of a larger explained share, at most 18% more, fit the margin of get_max_coded_row_size.
constexpr double kBudgetExplainedShare = 0.8;
// The explained share of embeddings.
constexpr double kTypicalExplainedShare = 0.3;

std::uint64_t count_coreset_rows(const JobPlan& plan, double explained_share) {
  return std::max(plan.reservoir_row_count / 6,
                  static_cast<std::uint64_t>(plan.error_budget.get_effective_row_count(explained_share)));
}

std::uint64_t get_coded_row_size(const JobPlan& plan, double explained_share) {
  return get_max_coded_row_size(plan.dimension, plan.error_budget.get_distortion(explained_share));
}

// Of a coreset row on its way from its site to the relay, with its request. Most rows take 3 bits a value.
std::uint64_t get_fetched_row_size(const JobPlan& plan) { return plan.dimension * 6 / 8 + 20; }

std::uint64_t bound_cross_region_bytes(const JobShape& shape, const JobPlan& plan) {
  const std::uint64_t refinement_bytes = bound_refinement_bytes(plan.k, plan.dimension);
  const std::uint64_t region_bytes = 2 * bound_cell_table_bytes(SamplingPlan(shape).get_max_cell_count()) +
                                     get_max_difference_size(2 * plan.k, plan.dimension, kExactBitCount) +
                                     get_max_row_model_size(plan.dimension) + refinement_bytes + kRegionOverheadBytes;
  return add_framing(shape.site_count * kSiteCrossRegionBytes + bound_sampling_bytes(shape).relay_links +
                     shape.region_count * region_bytes +
                     count_coreset_rows(plan, kBudgetExplainedShare) *
                         (get_coded_row_size(plan, kBudgetExplainedShare) + kRowAttributeBytes));
}

std::uint64_t bound_site_link_bytes(const JobShape& shape, const JobPlan& plan) {
  return add_framing(shape.site_count * kSiteOverheadBytes + bound_sampling_bytes(shape).site_links +
                     count_coreset_rows(plan, kBudgetExplainedShare) * get_fetched_row_size(plan) +
                     shape.region_count * kRegionRetryBytes);
}

}  // namespace

ByteBudget compute_byte_budget(const JobShape& shape) {
  const JobPlan plan(shape);
  const std::uint64_t cross_region = bound_cross_region_bytes(shape, plan);
  return {.total = cross_region + bound_site_link_bytes(shape, plan), .cross_region = cross_region};
}

ByteBudget estimate_bytes(const JobShape& shape) {
  const JobPlan plan(shape);
  const std::uint64_t reservoir_row_count = std::min(shape.row_count, plan.reservoir_row_count);
  const std::uint64_t coreset_row_count =
      std::min(reservoir_row_count, count_coreset_rows(plan, kTypicalExplainedShare));
  const std::uint64_t row_size_bytes = plan.is_reservoir_sent_whole(reservoir_row_count, shape.region_count)
                                           ? get_max_coded_row_size(plan.dimension, 0)
                                           : get_coded_row_size(plan, kTypicalExplainedShare);
  // Anchors, centers and all refinement rounds take about three bytes per coordinate of a center.
  const std::uint64_t coreset_bytes =
      coreset_row_count * row_size_bytes + 3 * plan.k * plan.dimension * shape.region_count;
  const SamplingBytes sampling = estimate_sampling_bytes(shape);
  const std::uint64_t relay_link_bytes =
      coreset_bytes + shape.site_count * kSiteCrossRegionBytes / 8 + sampling.relay_links;
  const std::uint64_t site_link_bytes =
      sampling.site_links + coreset_row_count * get_fetched_row_size(plan) + shape.site_count * kSiteOverheadBytes / 8;
  return {.total = relay_link_bytes + site_link_bytes,
          .cross_region = relay_link_bytes * (shape.region_count - 1) / shape.region_count};
}

MemoryEstimate estimate_memory(const JobShape& shape, double largest_region_share) {
  const JobPlan plan(shape);
  const auto dimension = static_cast<double>(shape.dimension);
  const auto reservoir_row_count = static_cast<double>(std::min(shape.row_count, plan.reservoir_row_count));
  const std::uint64_t coreset_row_count = std::min(shape.row_count, count_coreset_rows(plan, kTypicalExplainedShare));
  // float32 rows, the quantized coreset rows, and per-row tables.
  const double row_size_bytes = 4.5 * dimension + 160;
  const double center_bytes = static_cast<double>(SamplingPlan(shape).get_max_cell_count()) * dimension * 16;
  return {.relay_bytes =
              static_cast<std::uint64_t>(reservoir_row_count * largest_region_share * row_size_bytes + center_bytes),
          .coordinator_bytes = estimate_solver_bytes(coreset_row_count, plan.k, plan.dimension) +
                               coreset_row_count * plan.dimension / 2};
}

}  // namespace coreset
