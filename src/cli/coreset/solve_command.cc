#include <algorithm>
#include <cmath>
#include <filesystem>
#include <memory>
#include <numeric>
#include <utility>
#include <vector>

#include "algorithm/analytics/original_units.h"
#include "algorithm/analytics/rounding_offsets.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/solver/row_solver.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "formats/npy.h"
#include "model/predictor.h"

namespace coreset {
namespace {

struct SolveArguments {
  std::filesystem::path points_path;
  std::filesystem::path weights_path;
  std::filesystem::path output_path;
  std::int64_t k = 0;
  std::uint64_t seed = 0;
  std::size_t thread_count = 0;
};

void check_output_path(const SolveArguments& arguments) {
  const std::filesystem::path directory = std::filesystem::absolute(arguments.output_path).parent_path();
  check_argument(std::filesystem::is_directory(directory), "cannot write output={}: directory={} does not exist",
                 arguments.output_path.string(), directory.string());
  for (const std::filesystem::path& input_path : {arguments.points_path, arguments.weights_path}) {
    std::error_code error;
    check_argument(!std::filesystem::equivalent(input_path, arguments.output_path, error),
                   "cannot write output={}: it is an input file; choose another path", arguments.output_path.string());
  }
}

// Reads the points and weights, without the rows of weight 0.
WeightedPoints read_problem(const SolveArguments& arguments, std::vector<ColumnRounding>& rounding) {
  WeightedPoints problem{.points = read_npy_matrix(arguments.points_path, &rounding)};
  const std::size_t row_count = problem.points.get_row_count();
  if (arguments.weights_path.empty()) {
    problem.weights.assign(row_count, 1);
    return problem;
  }
  const std::vector<double> weights = read_npy_vector(arguments.weights_path);
  check_argument(weights.size() == row_count, "cannot use weights={}: weight_count={}, expected row_count={} of {}",
                 arguments.weights_path.string(), weights.size(), row_count, arguments.points_path.string());
  for (std::size_t row = 0; row < row_count; ++row) {
    check_argument(weights[row] >= 0 && std::isfinite(weights[row]),
                   "cannot use weights={}: weight={} at row_index={}, expected a finite number of at least 0",
                   arguments.weights_path.string(), weights[row], row);
    if (weights[row] == 0) continue;
    if (problem.weights.size() < row) {
      std::ranges::copy(problem.points.get_row(row), problem.points.get_row(problem.weights.size()).begin());
    }
    problem.weights.push_back(weights[row]);
  }
  problem.points.resize_rows(problem.weights.size());
  return problem;
}

ColumnMoments measure_points(const Matrix& points) {
  ColumnMoments moments;
  ColumnMoments point{.weight = 1, .scatters = std::vector<double>(points.get_dimension())};
  for (std::size_t row = 0; row < points.get_row_count(); ++row) {
    point.means.assign_range(points.get_row(row));
    merge_moments(moments, point);
  }
  return moments;
}

// Adds the rounding offsets to `centers`. Throws kInvalidArgument if the remaining errors are too large.
void correct_rounding(const std::filesystem::path& points_path, std::span<ColumnRounding> rounding,
                      Float64Matrix& centers) {
  constexpr double kMaxRelativeError = 0.025;  // As in a job with the default epsilon.
  if (rounding.empty()) return;
  const Matrix points = read_npy_matrix(points_path);
  Buffer<std::int64_t> labels(points.get_row_count());
  Buffer<double> costs(labels.size());
  Predictor({.centers = centers}).find_labels<float>({points}, labels, costs);
  const double cost = std::reduce(costs.begin(), costs.end());
  const ColumnMoments moments = measure_points(points);
  translate_rows(centers, extract_rounding_offsets(rounding, moments), 1);
  if (cost == 0) infer_merged_values(rounding, moments, points.get_row_count(), {}, centers);
  const std::optional<std::size_t> column = find_unresolved_column(rounding, {}, cost, kMaxRelativeError);
  check_argument(!column,
                 "cannot solve k-means on {}: float32 cannot resolve the spread of column {} within the clusters; "
                 "subtract an offset from it, or lower --k",
                 points_path.string(), column.value_or(0));
}

void run_solve(const SolveArguments& arguments) {
  check_argument(arguments.k > 0, "cannot solve k-means: k={}, expected at least 1", arguments.k);
  check_output_path(arguments);
  set_thread_count(arguments.thread_count);
  const auto k = static_cast<std::size_t>(arguments.k);
  std::vector<ColumnRounding> rounding;
  WeightedPoints problem = read_problem(arguments, rounding);
  check_argument(k <= problem.weights.size(),
                 "cannot solve k-means on {}: k={} exceeds row_count={} (rows of positive weight); lower --k",
                 arguments.points_path.string(), k, problem.weights.size());

  Float64Matrix centers = solve_rows(std::move(problem), {.k = k, .seed = arguments.seed});
  correct_rounding(arguments.points_path, rounding, centers);
  write_npy(arguments.output_path, centers.get_view());
  if (centers.get_row_count() < k) {
    fmt::print(stderr, "warning: distinct_row_count={} is below k={}; the centers are those rows, and the cost is 0\n",
               centers.get_row_count(), k);
  }
}

void define_solve_command(CLI::App& command) {
  const auto arguments = std::make_shared<SolveArguments>();
  command.description("Solve weighted k-means on one .npy file, without a cluster");
  command.add_option("--points", arguments->points_path, ".npy file of shape (n, d)")->required();
  command.add_option("--weights", arguments->weights_path, ".npy file of n non-negative weights (default: all 1)");
  command.add_option("--k", arguments->k, "Number of centers")->required()->transform(make_decimal_validator());
  command.add_option("--seed", arguments->seed, "The same seed gives the same centers")
      ->transform(make_decimal_validator())
      ->capture_default_str();
  command.add_option("--threads", arguments->thread_count, "Compute threads; by default one per core")
      ->check(CLI::Range(0, 4096));
  command.add_option("--output", arguments->output_path, ".npy file for the float64 centers")->required();
  command.callback([arguments] { run_solve(*arguments); });
}

const CommandRegistration kRegistration("solve", define_solve_command);

}  // namespace
}  // namespace coreset
