#include "algorithm/plan/job_plan.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "proto/setup.pb.h"

namespace coreset {
namespace {

// Small regions have few anchors, so all regions together have those of about this many large ones.
constexpr std::size_t kMaxAnchorSetCount = 4;
constexpr std::uint64_t kMaxCompleteSizeBytes = 1 << 20;
constexpr std::size_t kPartValueCount = std::size_t{8} << 20;

}  // namespace

void validate_parameters(std::uint64_t k, double epsilon) {
  check_argument(k >= 1 && k <= kMaxCenterCount, "k={} is out of range, expected 1 to {}", k, kMaxCenterCount);
  check_argument(epsilon >= kMinEpsilon && epsilon <= kMaxEpsilon, "epsilon={} is out of range, expected {} to {}",
                 epsilon, kMinEpsilon, kMaxEpsilon);
}

JobPlan::JobPlan(const proto::JobSetup& setup)
    : JobPlan(JobShape{
          .row_count = setup.row_count(), .dimension = setup.dimension(), .k = setup.k(), .epsilon = setup.epsilon()}) {
  const std::size_t max_message_row_count = setup.max_message_row_count();
  if (max_message_row_count == 0) return;
  part_row_count = std::min(part_row_count, max_message_row_count);
}

JobPlan::JobPlan(const JobShape& shape)
    : dimension(shape.dimension), k(shape.k), epsilon(shape.epsilon), error_budget(k, dimension, epsilon) {
  validate_parameters(shape.k, shape.epsilon);
  check_argument(dimension > 0, "cannot plan a job: dimension=0, expected at least 1");
  reservoir_row_count = error_budget.get_reservoir_row_count();
  part_row_count = std::max<std::size_t>(1, kPartValueCount / std::max<std::size_t>(dimension, 128));
}

// The second condition covers data with at most k distinct rows. It spends about the bytes that anchors would take.
bool JobPlan::is_reservoir_sent_whole(std::uint64_t row_count, std::size_t region_count) const {
  return row_count * dimension * sizeof(float) <= kMaxCompleteSizeBytes ||
         row_count <= 2 * k * std::min(region_count, kMaxAnchorSetCount);
}

}  // namespace coreset
