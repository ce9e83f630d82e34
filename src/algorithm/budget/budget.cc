#include "algorithm/budget/budget.h"

#include <algorithm>
#include <cmath>

#include "algorithm/budget/coordinator_resources.h"
#include "algorithm/budget/message_bounds.h"
#include "algorithm/budget/relay_memory.h"
#include "algorithm/plan/sampling_plan.h"
#include "algorithm/refinement/refinement_messages.h"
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

// No row's probability exceeds its reservoir rate, which leaves a coreset somewhat smaller than planned.
double estimate_coreset_rows(const JobShape& shape, const JobPlan& plan) {
  return std::min(static_cast<double>(shape.row_count),
                  0.92 * static_cast<double>(count_coreset_rows(plan, kTypicalExplainedShare)));
}

std::uint64_t get_coded_row_size(const JobPlan& plan, double explained_share) {
  return get_max_coded_row_size(plan.dimension, plan.error_budget.get_distortion(explained_share));
}

// Of a coreset row on its way from its site to the relay, with its request. Most rows take 3 bits a value.
std::uint64_t get_fetched_row_size(const JobPlan& plan) { return plan.dimension * 6 / 8 + 20; }

std::uint64_t bound_cross_region_bytes(const JobShape& shape, const JobPlan& plan) {
  const std::uint64_t refinement_bytes = bound_comparison_bytes(plan.k, plan.dimension);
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

ByteBudget compute_inheritance_budget(const JobShape& shape) {
  const JobPlan plan(shape);
  const SamplingBytes sampling = bound_inheritance_bytes(shape);
  // The header has the anchors and their predictions. A new plan sends the initial centers again.
  const std::uint64_t region_bytes = 2 * bound_cell_table_bytes(SamplingPlan(shape).get_max_cell_count()) +
                                     get_max_difference_size(3 * plan.k, plan.dimension, kExactBitCount) +
                                     get_max_row_model_size(plan.dimension);
  const std::uint64_t cross_region =
      add_framing(shape.site_count * kSiteCrossRegionBytes + sampling.relay_links + shape.region_count * region_bytes);
  return {.total = cross_region + add_framing(shape.site_count * kSiteOverheadBytes + sampling.site_links),
          .cross_region = cross_region};
}

// The factors of the estimates are fitted to the measurements in journals 0251 and 1962.

RegionEstimate estimate_region(const JobShape& shape, double region_share, const SampleHistory& history) {
  const JobPlan plan(shape);
  const auto dimension = static_cast<double>(plan.dimension);
  const auto k = static_cast<double>(plan.k);
  const std::uint64_t reservoir_row_count = std::min(shape.row_count, plan.reservoir_row_count);
  const bool is_whole = plan.is_reservoir_sent_whole(reservoir_row_count, shape.region_count);
  const double coreset_fraction = is_whole ? 1 : history.coreset_fraction;
  const double row_count =
      region_share * (coreset_fraction > 0 ? coreset_fraction * static_cast<double>(reservoir_row_count)
                                           : estimate_coreset_rows(shape, plan));
  const double coreset_bytes =
      row_count * (is_whole ? 4 * dimension + 8 : estimate_coded_row_bytes(plan, kTypicalExplainedShare));
  const double round_count = is_whole ? 0 : std::min(2 + k / 100, 3.5) + (history.is_plan_inherited ? 0.4 : 0);
  const double refinement_bytes = round_count * k * (0.55 * dimension + 14);
  const double fetched_bytes = SamplingPlan(shape).is_exact ? 0
                               : is_whole                   ? coreset_bytes
                                                            : row_count * (0.26 * dimension + 13);
  const SamplingBytes sampling = estimate_sampling_bytes(shape);
  const std::uint64_t relay_overhead_bytes = sampling.relay_links + shape.site_count * kSiteCrossRegionBytes / 8;
  const std::uint64_t site_overhead_bytes = shape.site_count * kSiteOverheadBytes / 8;
  return {
      .relay_link_bytes = static_cast<std::uint64_t>((1 - history.reused_fraction) * coreset_bytes + refinement_bytes) +
                          relay_overhead_bytes / shape.region_count,
      .site_link_bytes =
          static_cast<std::uint64_t>(history.get_sampled_fraction() *
                                     (region_share * static_cast<double>(sampling.site_links) + fetched_bytes)) +
          site_overhead_bytes / shape.region_count,
      .reused_row_count = static_cast<std::uint64_t>(history.reused_fraction * row_count),
      .reused_bytes = static_cast<std::uint64_t>(history.reused_fraction * coreset_bytes)};
}

ComputationEstimate estimate_computation(const JobShape& shape, double largest_region_share,
                                         const SampleHistory& history) {
  constexpr double kCoreCount = 8;
  const JobPlan plan(shape);
  const auto dimension = static_cast<double>(plan.dimension);
  const auto k = static_cast<double>(plan.k);
  const double sampled_fraction = history.get_sampled_fraction();
  const double site_share = std::min(1.0, largest_region_share * shape.region_count / shape.site_count);
  const auto index_row_count = static_cast<double>(std::min(shape.row_count, 4 * plan.reservoir_row_count));
  const auto reservoir_row_count = static_cast<double>(std::min(shape.row_count, plan.reservoir_row_count));
  // The rest are core seconds.
  const double search_seconds = 3e-12 * k * dimension;
  // Every row is read and compared with the centers that have moved. A new one is searched for anchors and centers.
  const double relay_row_seconds =
      4e-9 * dimension + search_seconds / 20 + sampled_fraction * (30e-9 * dimension + 4 * search_seconds);
  const double coreset_row_count = estimate_coreset_rows(shape, plan);
  const double solver_seconds = std::min(coreset_row_count, 100 * k) * (1.5e-7 * dimension + 2 * search_seconds);
  const double decoding_seconds = sampled_fraction * coreset_row_count * 2e-8 * dimension;
  ComputationEstimate seconds{.site = sampled_fraction * site_share * index_row_count * (10e-9 * dimension + 4e-10 * k),
                              .relay = largest_region_share * reservoir_row_count * relay_row_seconds / kCoreCount};
  if (history.is_plan_inherited) {
    seconds.coordinator_after_transfer = (0.6 * solver_seconds + 2 * decoding_seconds) / kCoreCount;
  } else {
    seconds.coordinator = (2 * solver_seconds + coreset_row_count * search_seconds) / kCoreCount;
    seconds.coordinator_after_transfer = decoding_seconds / kCoreCount;
  }
  return seconds;
}

MemoryEstimate estimate_memory(const JobShape& shape, double largest_region_share) {
  const JobPlan plan(shape);
  const std::uint64_t coreset_row_count = std::min(shape.row_count, count_coreset_rows(plan, kTypicalExplainedShare));
  const RelayMemory relay = estimate_relay_memory(shape, largest_region_share);
  return {.relay_bytes = relay.peak_bytes,
          .movable_relay_bytes = relay.movable_bytes,
          .coordinator_bytes = estimate_coordinator_memory(shape, coreset_row_count)};
}

}  // namespace coreset
