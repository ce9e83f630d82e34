#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/plan/slices.h"
#include "proto/coreset.pb.h"
#include "proto/plan.pb.h"
#include "proto/result.pb.h"
#include "proto/sampling.pb.h"
#include "proto/setup.pb.h"

// The coordinator's side of the measure, seed, count and sample steps.
namespace coreset {

// How those steps reach the relays.
class RegionChannel {
 public:
  virtual ~RegionChannel() = default;

  // One positive entry per region.
  [[nodiscard]] virtual std::vector<std::size_t> list_site_counts() const = 0;

  // Appends to the log of every site.
  virtual void append_entry(const proto::SamplingEntry& entry) = 0;

  // Sends requests[region] to each region, and returns the replies. All requests have the same operation.
  [[nodiscard]] virtual std::vector<std::string> call_regions(std::span<const proto::SamplingRequest> requests) = 0;

  // Precedes the collection of the reservoirs, with an estimate from above of each one's rows. May wait or throw.
  virtual void prepare_reservoirs(std::span<const RegionSlices> slices, std::span<const double> row_counts,
                                  double mean_cost) = 0;
};

struct MeasureOutcome {
  proto::RowMeasurement measurement;
  proto::IndexPlan index_plan;
};

struct ReservoirOutcome {
  proto::SeedingStatistics seeding;
  // Of the rows that the job clusters, which exclude skipped zero vectors.
  std::uint64_t row_count = 0;
  double total_weight = 0;
  std::uint64_t reservoir_row_count = 0;
  std::vector<std::uint64_t> region_row_counts;  // Of each reservoir.
  proto::CellFactors cell_factors;
  double sketch_rounding_cost = 0;  // See ReservoirTotals; without the value scale.
  bool has_shared_cell = false;     // See ReservoirTotals.
  proto::ReservoirPlan plan;
  proto::RowTransform transform;  // That of the plan.
  std::vector<RegionSlices> slices;
  // Empty unless the plan is inherited. A region whose reservoir was empty has a header without fields.
  std::vector<proto::RegionHeader> inherited_headers;
  std::vector<proto::PlanForecast> forecasts;  // Likewise.
};

// Throws kInvalidArgument if fewer than k rows remain after the transform.
[[nodiscard]] MeasureOutcome measure_rows(RegionChannel& regions, const proto::JobSetup& job,
                                          const proto::JobParameters& parameters);

// Makes a plan, for which it reads the index as deeply as the data needs. Afterwards each relay holds its region's
// reservoir.
[[nodiscard]] ReservoirOutcome sample_reservoirs(RegionChannel& regions, const proto::JobSetup& job,
                                                 const MeasureOutcome& measured,
                                                 std::span<const RegionPartitions> partitions);

// Uses the plan of `earlier`, and measures the rows in the same round trip. Follows check_plan_partitions().
// Sets `measured` as measure_rows() would, and then throws StalePlan if the plan does not fit.
[[nodiscard]] ReservoirOutcome inherit_reservoirs(RegionChannel& regions, const proto::JobSetup& job,
                                                  const proto::JobParameters& parameters,
                                                  std::span<const RegionPartitions> partitions,
                                                  const proto::StoredPlan& earlier,
                                                  std::optional<MeasureOutcome>& measured);

}  // namespace coreset
