#include "algorithm/sampling/plan_inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/plan/stale_plan.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/sampling/sampling_log.h"
#include "base/error.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// With more, a new plan costs little more than the new rows do, and fits them better.
constexpr double kMaxNewWeightShare = 0.26;

void require_fit(bool is_fit, const std::string& reason) {
  if (!is_fit) throw StalePlan(reason);
}

// An origin only has to be near the rows, but whether there is one decides whether centers have unit length.
bool has_equal_units(proto::RowTransform left, proto::RowTransform right) {
  if (left.origin().empty() != right.origin().empty()) return false;
  left.clear_origin();
  right.clear_origin();
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

MeasureOutcome inherit_transform(const proto::JobSetup& job, const MeasureOutcome& measured,
                                 std::span<const RegionPartitions> partitions, const proto::StoredPlan& earlier) {
  const proto::JobSetup& planned_job = earlier.plan().job();
  SamplingLog log;
  for (const proto::SamplingEntry& entry : earlier.plan().entries()) log.append_entry(entry);
  const proto::IndexPlan& plan = log.get_index_plan();

  require_fit(std::ranges::equal(partitions, earlier.regions(), {}, &RegionPartitions::region,
                                 &proto::StoredRegionSlices::region),
              "other regions have rows");
  const double new_share = compute_new_weight_share(partitions, std::vector(std::from_range, earlier.regions()));
  require_fit(new_share <= kMaxNewWeightShare, fmt::format("{:.0f}% of the weight is new", 100 * new_share));
  require_fit(job.dimension() == planned_job.dimension() &&
                  compute_value_scale(job.max_magnitude()) == compute_value_scale(planned_job.max_magnitude()) &&
                  SamplingPlan(job).is_exact == SamplingPlan(planned_job).is_exact &&
                  (measured.index_plan.has_float32_sketches() || !plan.has_float32_sketches()),
              "the rows need another encoding");
  require_fit(has_equal_units(measured.index_plan.transform(), plan.transform()), "the transform has changed");

  const bool has_all_rows = std::isinf(log.get_depth());
  require_fit(has_all_rows || !can_create_zero_vectors(measured.measurement, plan.transform()),
              "only a read of all rows can count the zero vectors");
  const double growth = has_all_rows
                            ? static_cast<double>(job.row_count()) / static_cast<double>(planned_job.row_count())
                            : sum_inlier_shares(plan, measured.measurement);
  require_fit(growth <= kMaxPlanGrowth,
              fmt::format("the index sample would have {:.3g} times the planned rows", growth));

  MeasureOutcome inherited = measured;
  *inherited.index_plan.mutable_transform() = plan.transform();
  require_fit(estimate_rounding_cost(job, inherited) <= kMaxPlanGrowth * estimate_rounding_cost(job, measured),
              "the rows have moved away from the origin");
  return inherited;
}

}  // namespace coreset
