#include "algorithm/sampling/plan_inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/plan/stale_plan.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/rounding_check.h"
#include "base/error.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

constexpr const char* kEncodingReason = "the rows need another encoding";
constexpr const char* kTransformReason = "the transform has changed";

void require_fit(bool is_fit, const std::string& reason) {
  if (!is_fit) throw StalePlan(reason);
}

void check_index_growth(double growth) {
  require_fit(growth <= kMaxPlanGrowth,
              fmt::format("the index sample would have {:.3g} times the planned rows", growth));
}

// An origin only has to be near the rows, but whether there is one decides whether centers have unit length.
bool has_equal_units(proto::RowTransform left, proto::RowTransform right) {
  if (left.origin().empty() != right.origin().empty()) return false;
  left.clear_origin();
  right.clear_origin();
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

void check_plan_partitions(const proto::JobSetup& job, std::span<const RegionPartitions> partitions,
                           const proto::StoredPlan& earlier) {
  const proto::JobSetup& planned_job = earlier.plan().job();
  const SamplingLog log(earlier.plan().entries());
  require_fit(std::ranges::equal(partitions, earlier.regions(), {}, &RegionPartitions::region,
                                 &proto::StoredRegionSlices::region),
              "other regions have rows");
  const double new_share = compute_new_weight_share(partitions, std::vector(std::from_range, earlier.regions()));
  require_fit(new_share <= kMaxNewWeightShare, fmt::format("{:.0f}% of the weight is new", 100 * new_share));
  require_fit(job.dimension() == planned_job.dimension() &&
                  compute_value_scale(job.max_magnitude()) == compute_value_scale(planned_job.max_magnitude()) &&
                  SamplingPlan(job).is_exact == SamplingPlan(planned_job).is_exact,
              kEncodingReason);
  // The scales follow every row.
  require_fit(log.get_index_plan().transform().scales().empty() ||
                  (new_share == 0 && job.row_count() == planned_job.row_count()),
              kTransformReason);
  if (std::isinf(log.get_depth()))
    check_index_growth(static_cast<double>(job.row_count()) / static_cast<double>(planned_job.row_count()));
}

MeasureOutcome inherit_transform(const proto::JobSetup& job, const MeasureOutcome& measured, const SamplingLog& log) {
  const proto::IndexPlan& plan = log.get_index_plan();
  require_fit(has_equal_units(measured.index_plan.transform(), plan.transform()), kTransformReason);
  if (std::isfinite(log.get_depth())) {
    check_index_growth(sum_inlier_shares(plan, measured.measurement));
    require_fit(measured.index_plan.has_float32_sketches() || !plan.has_float32_sketches(), kEncodingReason);
  }
  MeasureOutcome inherited = measured;
  *inherited.index_plan.mutable_transform() = plan.transform();
  require_fit(estimate_rounding_cost(job, inherited) <= kMaxPlanGrowth * estimate_rounding_cost(job, measured),
              "the rows have moved away from the origin");
  return inherited;
}

}  // namespace coreset
