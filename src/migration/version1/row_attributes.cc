#include "migration/version1/row_attributes.h"

#include <algorithm>
#include <bit>

#include "codec/entropy_coder.h"
#include "codec/logarithmic_code.h"

namespace coreset::version1 {
namespace {

using NormCode = LogarithmicCode<4>;
using WeightCode = LogarithmicCode<5>;

constexpr std::int32_t kSlopeScale = 16;

// Predicts a code as the mean of the earlier codes in a run of rows with one anchor, and a run's first code as the
// mean of the previous run.
class RunPredictor {
 public:
  [[nodiscard]] std::int32_t get_prediction() const { return prediction_; }

  void add_code(std::uint32_t anchor_index, std::int32_t code) {
    if (anchor_index != anchor_index_) sum_ = count_ = 0;
    anchor_index_ = anchor_index;
    sum_ += code;
    ++count_;
    prediction_ = static_cast<std::int32_t>((sum_ + count_ / 2) / count_);
  }

 private:
  std::uint32_t anchor_index_ = 0;
  std::int64_t sum_ = 0;
  std::int64_t count_ = 0;
  std::int32_t prediction_ = 0;
};

// Sampling by sensitivity gives distant rows low weights, so a weight's prediction error follows its norm's.
std::int32_t predict_weight_error(std::int8_t slope, std::int32_t norm_error) {
  return (slope * std::clamp(norm_error, -256, 256) + kSlopeScale / 2) >> std::countr_zero(unsigned{kSlopeScale});
}

std::int32_t check_code(std::int64_t code, std::int32_t max_code, std::string_view name) {
  check_argument(code >= 1 && code <= max_code, "cannot decode residual rows: {}={}, expected 1 to {}", name, code,
                 max_code);
  return static_cast<std::int32_t>(code);
}

}  // namespace

RowAttributes read_attributes(ByteReader& reader, std::size_t row_count, std::size_t anchor_count) {
  const std::vector<std::int32_t> anchor_deltas = read_integers(reader, row_count);
  const std::vector<std::int32_t> zero_flags = read_integers(reader, row_count);
  const auto nonzero_count = static_cast<std::size_t>(std::ranges::count(zero_flags, 0));
  const std::vector<std::int32_t> norm_errors = read_integers(reader, nonzero_count);
  const std::vector<std::int32_t> weight_errors = read_integers(reader, nonzero_count);
  const auto slope = reader.read_value<std::int8_t>();

  RowAttributes attributes{std::vector<std::uint32_t>(row_count), std::vector<double>(row_count),
                           std::vector<double>(row_count)};
  RunPredictor norm_predictor;
  RunPredictor weight_predictor;
  std::uint32_t anchor = 0;
  for (std::size_t row = 0, index = 0; row < row_count; ++row) {
    anchor += static_cast<std::uint32_t>(anchor_deltas[row]);
    check_argument(anchor < anchor_count, "cannot decode residual rows: anchor_index={}, expected less than {}", anchor,
                   anchor_count);
    attributes.anchor_indexes[row] = anchor;
    if (zero_flags[row] != 0) {
      attributes.weights[row] = reader.read_value<double>();
      continue;
    }
    const std::int32_t norm =
        check_code(std::int64_t{norm_predictor.get_prediction()} + norm_errors[index], NormCode::kMaxCode, "norm_code");
    const std::int32_t weight = check_code(std::int64_t{weight_predictor.get_prediction()} + weight_errors[index] +
                                               predict_weight_error(slope, norm_errors[index]),
                                           WeightCode::kMaxCode, "weight_code");
    ++index;
    norm_predictor.add_code(anchor, norm);
    weight_predictor.add_code(anchor, weight);
    attributes.squared_norms[row] = NormCode::decode_value(norm);
    attributes.weights[row] = WeightCode::decode_value(weight);
  }
  return attributes;
}

}  // namespace coreset::version1
