#include "codec/row_attributes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "base/hash.h"
#include "base/random.h"
#include "codec/entropy_coder.h"
#include "codec/logarithmic_code.h"

namespace coreset {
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

// A least-squares fit on the rows without large errors, which excludes the first rows of most runs.
std::int8_t fit_slope(std::span<const std::int32_t> norm_errors, std::span<const std::int32_t> weight_errors) {
  std::int64_t product_sum = 0;
  std::int64_t square_sum = 1;
  for (std::size_t index = 0; index < norm_errors.size(); ++index) {
    if (std::abs(norm_errors[index]) > 32 || std::abs(weight_errors[index]) > 64) continue;
    product_sum += std::int64_t{norm_errors[index]} * weight_errors[index];
    square_sum += std::int64_t{norm_errors[index]} * norm_errors[index];
  }
  return static_cast<std::int8_t>(std::clamp<std::int64_t>(kSlopeScale * product_sum / square_sum, -127, 127));
}

std::int32_t check_code(std::int64_t code, std::int32_t max_code, std::string_view name) {
  check_argument(code >= 1 && code <= max_code, "cannot decode residual rows: {}={}, expected 1 to {}", name, code,
                 max_code);
  return static_cast<std::int32_t>(code);
}

}  // namespace

void append_attributes(const RowAttributes& attributes, std::string& bytes) {
  RandomStream random({compute_checksum(attributes.weights), compute_checksum(attributes.squared_norms)});
  std::vector<std::int32_t> anchor_deltas;
  std::vector<std::int32_t> zero_flags;
  std::vector<std::int32_t> norm_errors;
  std::vector<std::int32_t> weight_errors;
  std::vector<double> exact_weights;
  RunPredictor norm_predictor;
  RunPredictor weight_predictor;
  std::uint32_t previous_anchor = 0;
  for (std::size_t row = 0; row < attributes.weights.size(); ++row) {
    const std::uint32_t anchor = attributes.anchor_indexes[row];
    anchor_deltas.push_back(static_cast<std::int32_t>(anchor - std::exchange(previous_anchor, anchor)));
    zero_flags.push_back(attributes.squared_norms[row] == 0 ? 1 : 0);
    if (attributes.squared_norms[row] == 0) {
      exact_weights.push_back(attributes.weights[row]);
      continue;
    }
    const std::int32_t norm = NormCode::encode_randomized(attributes.squared_norms[row], random.draw_bits());
    const std::int32_t weight = std::max(WeightCode::encode_randomized(attributes.weights[row], random.draw_bits()), 1);
    norm_errors.push_back(norm - norm_predictor.get_prediction());
    weight_errors.push_back(weight - weight_predictor.get_prediction());
    norm_predictor.add_code(anchor, norm);
    weight_predictor.add_code(anchor, weight);
  }
  const std::int8_t slope = fit_slope(norm_errors, weight_errors);
  for (std::size_t index = 0; index < weight_errors.size(); ++index) {
    weight_errors[index] -= predict_weight_error(slope, norm_errors[index]);
  }
  append_integers(anchor_deltas, bytes);
  append_integers(zero_flags, bytes);
  append_integers(norm_errors, bytes);
  append_integers(weight_errors, bytes);
  append_value(bytes, slope);
  bytes += view_bytes(exact_weights);
}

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

std::size_t get_max_attribute_bits(std::size_t anchor_count) {
  // The costliest row has an anchor delta, a flag and an exact weight; 2 bits cover the tables' rounding.
  return static_cast<std::size_t>(std::bit_width(anchor_count)) + 1 + 1 + 64 + 2;
}

std::size_t get_attributes_overhead_size() { return 4 * kIntegersOverheadBytes + 1; }

}  // namespace coreset
