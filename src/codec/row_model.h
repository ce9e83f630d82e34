#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

inline constexpr std::size_t kMaxCovarianceCount = 8;

// Returns 8, 1 or 0. The limits bound a model's size and the time to train and apply it.
std::size_t get_max_covariance_count(std::size_t dimension);

// The stored form of a covariance of rotated residuals: the regression of each column on the earlier ones.
struct CovarianceCodes {
  static constexpr int kCodesPerOctave = 8;
  static constexpr int kMaxVarianceCode = 24 * kCodesPerOctave;
  static constexpr int kMaxCoefficientCode = (1 << 14) - 1;

  // Each column's innovation variance, which is what the regression leaves, is 2^(code / kCodesPerOctave).
  std::vector<std::int32_t> variances;
  // The strict lower triangle by rows, in units of get_coefficient_step.
  std::vector<std::int32_t> coefficients;
  std::uint8_t coefficient_precision = 0;

  [[nodiscard]] double get_coefficient_step(std::size_t column) const;
};

// A covariance in the form that the kernels use.
struct RowPredictor {
  static constexpr std::size_t kBlockSize = 8;

  // Isotropic: predicts zeros.
  RowPredictor() = default;
  explicit RowPredictor(const CovarianceCodes& codes);

  [[nodiscard]] bool is_isotropic() const { return variances.empty(); }
  // Returns the coefficients of the kBlockSize columns from `first_column`, indexed [source][column - first_column].
  [[nodiscard]] const float* get_block(std::size_t first_column) const {
    return &coefficients[get_block_start(first_column)];
  }
  static std::size_t get_block_start(std::size_t first_column) {
    return first_column * (first_column + kBlockSize) / 2;
  }

  std::vector<float> variances;  // Of the innovations, with a geometric mean of 1.
  std::vector<float> coefficients;
};

// Returns no bytes for no covariances.
std::string serialize_row_model(std::span<const CovarianceCodes> covariances);

// Returns the isotropic predictor, then one per covariance. Throws kInvalidArgument if `model` is malformed.
std::vector<RowPredictor> parse_row_model(std::string_view model, std::size_t dimension);

}  // namespace coreset
