#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"

namespace coreset {

inline constexpr double kMinRelativeDistortion = 1e-4;

// The rows points[row_indexes[i]]. The last three members are indexed like `points`.
struct ResidualRows {
  MatrixView points;
  std::span<const std::size_t> row_indexes;
  std::span<const std::uint32_t> anchor_indexes;
  std::span<const double> weights;     // Positive and finite.
  std::span<const float> noise_costs;  // Known squared error, subtracted from the squared residual norm; may be empty.
};

struct ResidualOptions {
  // The mean over rows of squared error over squared residual norm, from 1e-4 to 0.5. Rounding the norm adds 1e-4.
  // Rows of low rank get less: no direction has much more error than it would for isotropic rows.
  double relative_distortion = 0;
  bool is_exact = false;              // Keep rows and weights bit for bit; ignores the distortion and noise_costs.
  std::uint64_t total_row_count = 0;  // Rows that will use the model; decides whether a principal basis pays.
};

// Returns the model (options and basis) for rows like `sample`, of which it reads at most 16,384,
// evenly spaced. Any model encodes any rows. Parallel.
std::string train_residual_model(const ResidualRows& sample, MatrixView anchors, const ResidualOptions& options);

// Rows that would lose weak structure at the model's distortion get a finer step.
struct SignalLimits {
  double max_lost_amplitude = 1;  // See DirectionPrecision.
  // The message may grow to get_max_residual_size at this distortion, if that is lower than the model's.
  double size_distortion = 1;
};

struct DecodedRows {
  Matrix points;
  std::vector<double> weights;
  std::vector<std::uint32_t> anchor_indexes;
  double relative_distortion = 0;  // Of the model; 0 if the rows are exact.
};

struct ResidualModel;

// Encodes weighted rows as residuals from their anchors, in the stored format of docs/encodings.md.
// Immutable and thread-safe; both methods are parallel.
class ResidualCodec {
 public:
  // `anchors` must outlive the codec. Throws kInvalidArgument if `model` is malformed.
  ResidualCodec(std::string_view model, MatrixView anchors);

  // Keeps the order of row_indexes. Ascending anchor indexes are the cheapest. A row equal to its anchor decodes
  // exactly.
  [[nodiscard]] std::string encode_rows(const ResidualRows& rows, const SignalLimits& limits = {}) const;

  // Returns finite rows and positive weights, or throws kInvalidArgument.
  [[nodiscard]] DecodedRows decode_rows(std::string_view bytes) const;

 private:
  MatrixView anchors_;
  std::shared_ptr<const ResidualModel> model_;
};

// Upper bounds that hold for any data: on a model, and on the result of one encode_rows call in lossy or exact mode.
std::size_t get_max_residual_model_size(std::size_t dimension);
std::size_t get_max_residual_size(std::size_t row_count, std::size_t dimension, std::size_t anchor_count,
                                  double relative_distortion);
std::size_t get_max_exact_residual_size(std::size_t row_count, std::size_t dimension);

}  // namespace coreset
