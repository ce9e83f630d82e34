#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "model/model.h"

namespace coreset {

struct FitOptions {
  std::size_t k = 0;
  std::uint64_t seed = 0;
  bool should_standardize = false;
  bool is_cosine = false;
  bool skips_zero_vectors = false;
  // The fraction by which rounding the rows to float32 may change the cost. Unset accepts any.
  std::optional<double> max_rounding_error;
  // Empty, or centers in the units of the raw rows, whose indexes the result keeps.
  Float64MatrixView initial_centers;
  // Empty, or one name per column.
  std::vector<std::string> feature_names;
};

struct Fit {
  Model model;
  // The rows that were clustered, in the units of the centers, and their weights. They are never rounded.
  std::variant<Matrix, Float64Matrix> points;
  std::vector<double> weights;
  std::vector<double> cluster_weights;
  double cost = 0;  // As in Predictor::find_labels.
  // With initial centers, as in a job's report.
  std::vector<std::uint32_t> relocated_ids;
  std::optional<std::string> segment_warning;
};

// Clusters all `rows` in this process, on the compute threads. T is float or double. `weights` is empty, or has one
// positive value per row. Throws kInvalidArgument for input that a job would refuse.
template <typename T>
[[nodiscard]] Fit fit_in_memory(BasicMatrixView<const T> rows, std::span<const double> weights,
                                const FitOptions& options);

}  // namespace coreset
