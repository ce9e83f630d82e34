#include <algorithm>
#include <cmath>
#include <filesystem>
#include <memory>
#include <utility>
#include <vector>

#include "algorithm/solver/row_solver.h"
#include "base/error.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "formats/npy.h"
#include "formats/npy_reader.h"
#include "formats/source_rows.h"
#include "model/memory_fit.h"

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
  check_output_is_local(arguments.output_path);
  const std::filesystem::path directory = std::filesystem::absolute(arguments.output_path).parent_path();
  check_argument(std::filesystem::is_directory(directory), "cannot write output={}: directory={} does not exist",
                 arguments.output_path.string(), directory.string());
  for (const std::filesystem::path& input_path : {arguments.points_path, arguments.weights_path}) {
    std::error_code error;
    check_argument(!std::filesystem::equivalent(input_path, arguments.output_path, error),
                   "cannot write output={}: it is an input file; choose another path", arguments.output_path.string());
  }
}

// Returns the positive weights, and removes the other rows from `points`.
template <typename T>
std::vector<double> read_weights(const SolveArguments& arguments, BasicMatrix<T>& points) {
  const std::size_t row_count = points.get_row_count();
  if (arguments.weights_path.empty()) return std::vector<double>(row_count, 1);
  std::vector<double> weights = read_npy_vector(arguments.weights_path);
  check_argument(weights.size() == row_count, "cannot use weights={}: weight_count={}, expected row_count={} of {}",
                 arguments.weights_path.string(), weights.size(), row_count, arguments.points_path.string());
  std::size_t kept_count = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    check_argument(weights[row] >= 0 && std::isfinite(weights[row]),
                   "cannot use weights={}: weight={} at row_index={}, expected a finite number of at least 0",
                   arguments.weights_path.string(), weights[row], row);
    if (weights[row] == 0) continue;
    if (kept_count < row) std::ranges::copy(points.get_row(row), points.get_row(kept_count).begin());
    weights[kept_count++] = weights[row];
  }
  points.resize_rows(kept_count);
  weights.resize(kept_count);
  return weights;
}

template <typename T>
Float64Matrix solve_points(const SolveArguments& arguments, std::size_t k, BasicMatrix<T> points) {
  std::vector<double> weights = read_weights(arguments, points);
  check_argument(k <= weights.size(),
                 "cannot solve k-means on {}: k={} exceeds row_count={} (rows of positive weight); lower --k",
                 arguments.points_path.string(), k, weights.size());
  if constexpr (std::is_same_v<T, float>) {
    return solve_rows({std::move(points), std::move(weights)}, {.k = k, .seed = arguments.seed});
  } else {
    constexpr double kMaxRelativeError = 0.025;  // As in a job with the default epsilon.
    const FitOptions options{.k = k, .seed = arguments.seed, .max_rounding_error = kMaxRelativeError};
    return fit_in_memory(points.get_view(), weights, options).model.centers;
  }
}

void run_solve(const SolveArguments& arguments) {
  check_argument(arguments.k > 0, "cannot solve k-means: k={}, expected at least 1", arguments.k);
  check_output_path(arguments);
  set_thread_count(arguments.thread_count);
  const auto k = static_cast<std::size_t>(arguments.k);
  const std::unique_ptr<RowReader> reader = open_npy_reader(arguments.points_path, {.suggests_options = false});
  const auto solve = [&](auto points) { return solve_points(arguments, k, std::move(points)); };
  const Float64Matrix centers = reader->get_flat_layout() ? solve(read_npy_matrix(arguments.points_path))
                                                          : std::visit(solve, read_source_rows(*reader, SIZE_MAX).rows);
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
