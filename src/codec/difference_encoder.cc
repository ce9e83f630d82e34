#include <algorithm>
#include <cmath>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"
#include "codec/difference_format.h"
#include "codec/entropy_coder.h"
#include "codec/ordered_sum.h"

namespace coreset {
namespace {

using namespace difference_format;

constexpr std::size_t kOffsetSampleSize = 31;
constexpr double kMaxInteger = 0x1p30;

std::int32_t get_scale(double mean_magnitude) {
  return std::clamp(ScaleCode::encode_nearest(mean_magnitude) - kUnitScale, -kMaxScale, kMaxScale);
}

class DifferenceEncoder {
 public:
  DifferenceEncoder(MatrixView values, std::span<const float> tolerances, MatrixView predictions)
      : values_(values),
        tolerances_(tolerances),
        predictions_(predictions),
        integers_(values.row_count * values.dimension),
        offset_(values.dimension, 0) {
    select_offset();
  }

  // Returns a kQuantized message in which no step is below `min_relative_step` times its row's RMS difference.
  std::string encode_message(double min_relative_step) {
    const std::size_t row_count = values_.row_count;
    header_.modes.assign(row_count, kUnchangedRow);
    header_.step_codes.assign(row_count, 0);
    header_.row_scales.assign(row_count, 0);
    const std::size_t block_size = get_block_row_count(values_.dimension);
    const std::size_t block_count = (row_count + block_size - 1) / block_size;
    run_parallel_blocks(row_count, block_size, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) quantize_row(row, min_relative_step);
    });
    select_column_scales();

    std::vector<std::array<TokenHistogram, kContextCount>> histograms(block_count);
    run_parallel_blocks(row_count, block_size, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        if (header_.modes[row] != kQuantizedRow) continue;
        for (std::size_t column = 0; column < values_.dimension; ++column) {
          histograms[begin / block_size][header_.get_context(row, column)].add_value(get_integers(row)[column]);
        }
      }
    });
    std::string bytes = encode_header();
    std::vector<EntropyTable> tables;
    for (std::size_t context = 0; context < kContextCount; ++context) {
      TokenHistogram histogram;
      for (const auto& block : histograms) histogram.add_histogram(block[context]);
      tables.emplace_back(histogram).append_to(bytes);
    }
    std::vector<std::string> streams(block_count);
    run_parallel_blocks(row_count, block_size, [&](std::size_t begin, std::size_t end) {
      EntropyEncoder encoder;
      encoder.reserve_values((end - begin) * values_.dimension);
      for (std::size_t row = begin; row < end; ++row) write_row(row, tables, encoder);
      encoder.append_to(streams[begin / block_size]);
    });
    for (const std::string& stream : streams) bytes += stream;
    return bytes;
  }

  // Does what applying the last message would, without decoding it.
  void update_predictions(MutableMatrixView predictions) {
    run_parallel_blocks(values_.row_count, get_block_row_count(values_.dimension),
                        [&](std::size_t begin, std::size_t end) {
                          for (std::size_t row = begin; row < end; ++row) {
                            if (header_.modes[row] == kUnchangedRow) continue;
                            restore_row(get_integers(row), StepCode::decode_value(header_.step_codes[row]), offset_,
                                        predictions.get_row(row), values_.get_row(row), predictions.get_row(row));
                          }
                        });
  }

 private:
  [[nodiscard]] std::span<std::int32_t> get_integers(std::size_t row) {
    return std::span(integers_).subspan(row * values_.dimension, values_.dimension);
  }

  // Uses the median difference of a sample of rows as the offset, if that saves more bits than it costs.
  void select_offset() {
    const std::size_t sample_size = std::min(kOffsetSampleSize, values_.row_count);
    std::vector<float> medians(values_.dimension);
    std::vector<double> differences(sample_size);
    double saved_bits_per_row = 0;
    for (std::size_t column = 0; column < values_.dimension; ++column) {
      for (std::size_t index = 0; index < sample_size; ++index) {
        const std::size_t row = index * values_.row_count / sample_size;
        differences[index] = static_cast<double>(values_.get_row(row)[column]) - predictions_.get_row(row)[column];
      }
      std::ranges::nth_element(differences, differences.begin() + static_cast<std::ptrdiff_t>(sample_size / 2));
      const auto median = static_cast<float>(differences[sample_size / 2]);
      if (median == 0 || !std::isfinite(median)) continue;
      const double floor = std::abs(median) * 0x1p-24;
      const double magnitude = sum_terms(sample_size, [&](std::size_t index) { return std::abs(differences[index]); });
      const double spread =
          sum_terms(sample_size, [&](std::size_t index) { return std::abs(differences[index] - median) + floor; });
      if (magnitude < 1.25 * spread) continue;  // Within the sampling error of the median.
      medians[column] = median;
      saved_bits_per_row += estimate_log2(magnitude / spread);
    }
    if (saved_bits_per_row * static_cast<double>(values_.row_count) > 32.0 * static_cast<double>(values_.dimension)) {
      header_.offset = offset_ = medians;
    }
  }

  void quantize_row(std::size_t row, double min_relative_step) {
    const std::span<const float> value = values_.get_row(row);
    const std::span<const float> prediction = predictions_.get_row(row);
    const std::size_t dimension = value.size();
    const double tolerance = tolerances_[row];
    const auto get_difference = [&](std::size_t column) {
      return static_cast<double>(value[column]) - prediction[column];
    };
    const auto square = [](double difference) { return difference * difference; };
    const double cost = sum_terms(dimension, [&](std::size_t column) { return square(get_difference(column)); });
    check_argument(std::isfinite(cost) && tolerance >= 0,
                   "cannot encode differences: row={} has squared_difference={} and tolerance={}, expected a finite "
                   "difference and a non-negative tolerance",
                   row, cost, tolerance);
    if (tolerance > 0 ? cost <= tolerance : view_bytes(value) == view_bytes(prediction)) return;

    const double offset_cost =
        sum_terms(dimension, [&](std::size_t column) { return square(get_difference(column) - offset_[column]); });
    const double ideal_step = std::max(std::sqrt(12 * tolerance / static_cast<double>(dimension)),
                                       min_relative_step * std::sqrt(offset_cost / static_cast<double>(dimension)));
    if (tolerance == 0 && min_relative_step == 0) {
      header_.modes[row] = kExactRow;
      std::ranges::fill(get_integers(row), kLiteral);
      return;
    }
    const std::int32_t step_code = StepCode::encode_nearest(std::max(ideal_step, 0x1p-200));
    const double step = StepCode::decode_value(step_code);
    const double inverse_step = 1 / step;
    const std::span<std::int32_t> integers = get_integers(row);
    for (std::size_t column = 0; column < dimension; ++column) {
      const double quotient = std::nearbyint((get_difference(column) - offset_[column]) * inverse_step);
      const auto integer = static_cast<std::int32_t>(std::min(std::max(quotient, -kMaxInteger), kMaxInteger));
      // The comparison fails for a clamped integer, for overflow and for cancellation.
      const float restored = restore_value(prediction[column], offset_[column], integer, step);
      const bool is_accurate = std::abs(static_cast<double>(restored) - value[column]) <= step;
      integers[column] = is_accurate ? integer : kLiteral;
    }
    std::int64_t magnitude_sum = 0;
    for (const std::int32_t integer : integers) magnitude_sum += std::abs(integer == kLiteral ? 1 : integer);
    header_.modes[row] = magnitude_sum == 0 ? kOffsetRow : kQuantizedRow;
    if (magnitude_sum == 0) return;
    header_.step_codes[row] = step_code;
    header_.row_scales[row] = get_scale(static_cast<double>(magnitude_sum) / static_cast<double>(dimension));
  }

  // A column's scale is its mean magnitude relative to the row scales, in up to 256 quantized rows.
  void select_column_scales() {
    const auto quantized_count = static_cast<std::size_t>(std::ranges::count(header_.modes, kQuantizedRow));
    std::vector<double> sums(values_.dimension);
    double sample_size = 0;
    for (std::size_t row = 0, index = 0; row < values_.row_count; ++row) {
      if (header_.modes[row] != kQuantizedRow || index++ % (quantized_count / 256 + 1) != 0) continue;
      const double factor = 1 / ScaleCode::decode_value(header_.row_scales[row] + kUnitScale);
      const std::span<const std::int32_t> integers = get_integers(row);
      for (std::size_t column = 0; column < sums.size(); ++column) {
        sums[column] += std::abs(static_cast<double>(integers[column])) * factor;
      }
      ++sample_size;
    }
    // The prior of 8 rows keeps the scales of a short message equal, which is cheaper to send.
    header_.column_scales.clear();
    for (const double sum : sums) header_.column_scales.push_back(get_scale((sum + 8) / (sample_size + 8)));
  }

  [[nodiscard]] std::string encode_header() const {
    std::string bytes;
    append_value(bytes, Layout::kQuantized);
    append_value<std::uint64_t>(bytes, values_.row_count);
    append_value<std::uint64_t>(bytes, values_.dimension);
    append_value<std::uint8_t>(bytes, header_.offset.empty() ? 0 : 1);
    bytes += view_bytes(header_.offset);
    append_integers(header_.modes, bytes);
    std::vector<std::int32_t> step_deltas;
    std::vector<std::int32_t> row_scales;
    std::int32_t previous_code = 0;
    for (std::size_t row = 0; row < values_.row_count; ++row) {
      if (header_.modes[row] != kQuantizedRow) continue;
      step_deltas.push_back(header_.step_codes[row] - std::exchange(previous_code, header_.step_codes[row]));
      row_scales.push_back(header_.row_scales[row]);
    }
    append_integers(step_deltas, bytes);
    append_integers(row_scales, bytes);
    append_integers(header_.column_scales, bytes);
    return bytes;
  }

  void write_row(std::size_t row, std::span<const EntropyTable> tables, EntropyEncoder& encoder) {
    if (header_.modes[row] < kQuantizedRow) return;
    const bool is_exact = header_.modes[row] == kExactRow;
    const std::span<const std::int32_t> integers = get_integers(row);
    for (std::size_t column = 0; column < values_.dimension; ++column) {
      if (!is_exact) encoder.write_value(integers[column], tables[header_.get_context(row, column)]);
      if (is_exact || integers[column] == kLiteral) {
        encoder.write_bits(std::bit_cast<std::uint32_t>(values_.get_row(row)[column]), 32);
      }
    }
  }

  MatrixView values_;
  std::span<const float> tolerances_;
  MatrixView predictions_;
  Buffer<std::int32_t> integers_;
  std::vector<float> offset_;  // header_.offset, or zeros.
  Header header_;
};

}  // namespace

std::size_t get_max_difference_size(std::size_t row_count, std::size_t dimension, int max_bits_per_value) {
  check_argument(max_bits_per_value >= 2 && max_bits_per_value <= 32,
                 "cannot encode differences: max_bits_per_value={}, expected 2 to 32", max_bits_per_value);
  // The other terms allow for headers, so that they do not force coarser steps. A kExact message has none.
  const std::size_t value_count = row_count * dimension;
  const std::size_t size = value_count * static_cast<std::size_t>(max_bits_per_value) / 8 + value_count / 512 +
                           2 * row_count + 5 * dimension + 1024;
  return std::min(size, 1 + value_count * sizeof(float));
}

std::string encode_differences(MatrixView values, std::span<const float> tolerances, int max_bits_per_value,
                               MutableMatrixView predictions) {
  check_argument(values.row_count == predictions.row_count && values.dimension == predictions.dimension &&
                     tolerances.size() == values.row_count,
                 "cannot encode differences: predictions are {} x {} and tolerance_count={}, expected {} x {} and {}",
                 predictions.row_count, predictions.dimension, tolerances.size(), values.row_count, values.dimension,
                 values.row_count);
  const std::size_t max_size = get_max_difference_size(values.row_count, values.dimension, max_bits_per_value);
  const std::string_view exact_values = view_bytes(values.get_values());
  std::string bytes(1, static_cast<char>(Layout::kUnchanged));
  if (exact_values == view_bytes(predictions.get_values())) return bytes;

  DifferenceEncoder encoder(values, tolerances, predictions);
  std::string message = encoder.encode_message(0);
  if (message.size() <= max_size) {
    encoder.update_predictions(predictions);
    return message;
  }
  if (max_size > exact_values.size()) {
    bytes = static_cast<char>(Layout::kExact) + std::string(exact_values);
  } else {
    // Binary search for the finest relative step that fits, in half octaves from 2^-32 to 2^32.
    std::int32_t too_fine_code = kUnitScale - 64;
    std::int32_t fitting_code = kUnitScale + 64;
    while (fitting_code - too_fine_code > 1) {
      const std::int32_t code = (too_fine_code + fitting_code) / 2;
      message = encoder.encode_message(ScaleCode::decode_value(code));
      (message.size() <= max_size ? fitting_code : too_fine_code) = code;
      if (message.size() <= max_size) bytes = message;
    }
  }
  apply_differences(bytes, predictions);
  return bytes;
}

}  // namespace coreset
