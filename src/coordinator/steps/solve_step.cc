#include "coordinator/steps/solve_step.h"

#include <algorithm>
#include <cmath>

#include "algorithm/solver/float64_solver.h"
#include "algorithm/solver/refinement.h"
#include "base/matrix_operations.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kSolutionKey = "solution";
constexpr double kFractionCount = 16;
constexpr double kRowsPerCenter = 128;
constexpr double kMinRowCount = 65536;

}  // namespace

proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler,
                                     Float64MatrixView initial_centers) {
  JobContext& context = operation.dependencies.context;
  if (const auto stored = context.load_blob(kSolutionKey)) {
    operation.progress.finish_step("solve");
    return parse_message<proto::CenterSolution>(*stored);
  }
  const double fraction =
      std::max(kMinRowCount, kRowsPerCenter * job.k()) / static_cast<double>(sampler.get_row_count());
  const WeightedPoints sample =
      sampler.read_sample(0, std::min(1.0, std::ceil(fraction * kFractionCount) / kFractionCount));
  operation.progress.start_step("solve");
  const Matrix rounded_centers = convert_matrix<float>(initial_centers);
  const SolverOptions options{
      .k = job.k(), .seed = job.seed(), .initial_centers = rounded_centers, .max_magnitude = job.max_magnitude()};
  proto::CenterSolution solution;
  *solution.mutable_first_update() = encode_first_update(
      resolve_center_rounding(sample.points, sample.weights, solve_clusters(sample.points, sample.weights, options),
                              job.seed(), initial_centers));
  context.store_blob(kSolutionKey, solution.SerializeAsString());
  operation.progress.finish_step("solve");
  return solution;
}

}  // namespace coreset
