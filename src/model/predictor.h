#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/nearest/center_index.h"
#include "model/model.h"

namespace coreset {

// Raw rows. T is float or double.
template <typename T>
struct PredictorInput {
  BasicMatrixView<const T> rows;
  // The indexes by which errors name zero vectors; by default those in `rows`.
  std::span<const std::uint64_t> row_indexes;
  // Empty, or one entry per row. If all centers cost more, find_labels may give the row the label -1 and an infinite
  // cost.
  std::span<const double> max_costs;
};

// Applies a model on the compute threads, with memory that does not grow with the row count. Thread-safe.
//
// Distances are computed in float64. A label is the center of the least one, whatever the rows' offset and scale, and
// ties go to the lowest index. The methods throw kInvalidArgument for rows of another dimension, a
// value that is not finite, or a zero vector that the model does not skip.
class Predictor {
 public:
  // Throws like check_model.
  explicit Predictor(Model model);

  [[nodiscard]] const Model& get_model() const { return model_; }
  // Between unit vectors, the squared distance is twice the cosine distance.
  [[nodiscard]] double get_cost_factor() const { return model_.transform.is_cosine ? 0.5 : 1; }

  // `labels` has one entry per row, and so has `costs` unless it is empty. A cost is a squared distance or a cosine
  // distance. A skipped zero vector gets the label -1 and the cost NaN.
  template <typename T>
  void find_labels(const PredictorInput<T>& input, std::span<std::int64_t> labels, std::span<double> costs) const;

  // Writes each row's Euclidean or cosine distance to each center. A skipped zero vector gets NaN.
  template <typename T>
  void compute_distances(const PredictorInput<T>& input, BasicMatrixView<double> distances) const;

 private:
  // Calls body(rows, first_row, max_magnitude, zero_rows) for blocks of transformed rows, which are a view of float or
  // double. The last two refer to the raw rows.
  template <typename T, typename Body>
  void visit_blocks(const PredictorInput<T>& input, const Body& body) const;

  template <typename T>
  void search_index(BasicMatrixView<const T> rows, float max_magnitude, std::span<const double> max_costs,
                    std::span<std::int64_t> labels) const;
  // Returns the rows that may have a center within their max_costs. Each is `rounding_error` from its exact value, at
  // most.
  [[nodiscard]] std::vector<std::uint32_t> list_near_rows(MatrixView rows, std::span<const double> max_costs,
                                                          float rounding_error) const;
  template <typename T>
  [[nodiscard]] double compute_cost(std::span<const T> row, std::size_t center) const;

  Model model_;
  // index_ holds (center - origin_) * scale_.
  std::vector<double> origin_;
  double scale_;
  bool has_raw_units_;
  CenterIndex index_;
};

}  // namespace coreset
