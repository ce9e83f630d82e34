#include "kernels/nearest/nearest_quantization.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

struct CodeRange {
  float max_code;
  // On half a chunk, before rounding, which adds at most 2. (252 + 2) * (126 + 2) fits int16.
  float max_norm;
  std::uint8_t offset;
};

constexpr CodeRange get_code_range(CodeRole role) {
  return role == CodeRole::kRow ? CodeRange{127, 252, kRowCodeOffset} : CodeRange{63, 126, 0};
}

// Smaller rows are quantized to zero, so that the inverse scale is finite.
constexpr float kMinMagnitude = 1e-30F;
// Covers the float32 rounding of an estimate, relative to the squared norms.
constexpr float kRoundingError = 0x1p-19F;
// A row's and a center's margins add up.
constexpr double kProbableErrorDeviations = 2.5;

// Returns the median of get_value(row) over a sample of the rows, or 0 if there are none.
template <typename GetValue>
float compute_sample_median(MatrixView values, const GetValue& get_value) {
  std::array<float, 63> sample{};
  const std::size_t sample_size = std::min(values.row_count, sample.size());
  for (std::size_t index = 0; index < sample_size; ++index)
    sample[index] = get_value(values.get_row(index * values.row_count / sample_size));
  std::ranges::nth_element(std::span(sample).first(sample_size), std::span(sample).subspan(sample_size / 2).begin());
  return sample[sample_size / 2];
}

// Returns the margin of ErrorBound::kProbable in quantization steps. Repeated columns have equal rounding errors, which
// add up along the differences between rows, so the standard deviation along those is measured on a sample.
float measure_probable_error(MatrixView values, std::span<const float> origin) {
  constexpr std::size_t kPairCount = 32;
  constexpr double kUniformVariance = 1.0 / 12;
  double variance = 0;
  std::vector<double> point(values.dimension);
  for (std::size_t pair = 0; pair < kPairCount && values.row_count > 0; ++pair) {
    const std::span<const float> first = values.get_row(pair * values.row_count / (2 * kPairCount));
    const std::span<const float> second = values.get_row((pair + kPairCount) * values.row_count / (2 * kPairCount));
    // Like a center, a point between two rows has rounding errors even if the rows have none.
    double magnitude = kMinMagnitude;
    for (std::size_t column = 0; column < point.size(); ++column) {
      point[column] = first[column] + 0.37 * (double{second[column]} - first[column]) - origin[column];
      magnitude = std::max(magnitude, std::abs(point[column]));
    }
    const double inverse_step = (50 + 0.618 * static_cast<double>(pair)) / magnitude;
    double product = 0;
    double squared_length = 0;
    for (std::size_t column = 0; column < point.size(); ++column) {
      const double difference = double{second[column]} - first[column];
      const double code = point[column] * inverse_step;
      product += (code - std::nearbyint(code)) * difference;
      squared_length += difference * difference;
    }
    if (squared_length > 0) variance += product * product / squared_length / kPairCount;
  }
  return static_cast<float>(kProbableErrorDeviations * std::sqrt(std::max(variance, kUniformVariance)));
}

std::int32_t sum_integer_lanes(__m256i lanes) {
  __m128i sums = _mm_add_epi32(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256(lanes, 1));
  sums = _mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums));
  return _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_srli_epi64(sums, 32)));
}

// Returns the product of the stored bytes. A pair of products is at most 2 * 255 * 63, which does not saturate.
std::int32_t multiply_codes(std::span<const std::uint8_t> row, std::span<const std::uint8_t> center) {
  __m256i sums = _mm256_setzero_si256();
  for (std::size_t index = 0; index < row.size(); index += kChunkSize) {
    const __m256i pairs = _mm256_maddubs_epi16(_mm256_load_si256(reinterpret_cast<const __m256i*>(&row[index])),
                                               _mm256_load_si256(reinterpret_cast<const __m256i*>(&center[index])));
    sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
  }
  return sum_integer_lanes(sums);
}

float find_max_lane(__m256 lanes) {
  float maximum = 0;
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) maximum = std::max(maximum, lanes[lane]);
  return maximum;
}

float find_max_difference(std::span<const float> row, std::span<const float> origin) {
  __m256 maxima = _mm256_setzero_ps();
  for (std::size_t index = 0; index < row.size(); index += kLaneCount) {
    const std::size_t count = row.size() - index;
    const __m256 difference = load_lanes(&row[index], count) - load_lanes(&origin[index], count);
    maxima = _mm256_max_ps(maxima, _mm256_andnot_ps(_mm256_set1_ps(-0.0F), difference));
  }
  return find_max_lane(maxima);
}

// Returns the largest norm of (row - origin) * factor on half a chunk.
float find_max_chunk_norm(std::span<const float> row, std::span<const float> origin, float factor) {
  __m256 maxima = _mm256_setzero_ps();
  for (std::size_t begin = 0; begin < row.size(); begin += kChunkSize) {
    __m256 sums = _mm256_setzero_ps();
    for (std::size_t index = begin; index < std::min(begin + kChunkSize, row.size()); index += kLaneCount) {
      const std::size_t count = row.size() - index;
      const __m256 difference = (load_lanes(&row[index], count) - load_lanes(&origin[index], count)) * factor;
      sums = _mm256_fmadd_ps(difference, difference, sums);
    }
    sums += _mm256_permute2f128_ps(sums, sums, 1);
    maxima = _mm256_max_ps(maxima, _mm256_hadd_ps(sums, sums));
  }
  return std::sqrt(find_max_lane(maxima));
}

float compute_scale(std::span<const float> row, std::span<const float> origin, const CodeRange& range) {
  const float magnitude = find_max_difference(row, origin);
  if (magnitude < kMinMagnitude) return 0;
  // The norm is relative to `magnitude`, so that its squares do not underflow. An integer code for `magnitude` keeps
  // two-valued rows exact.
  const float max_code = range.max_norm / find_max_chunk_norm(row, origin, 1 / magnitude);
  return magnitude / std::floor(std::min(range.max_code, max_code));
}

}  // namespace

Int8Rows::ErrorModel Int8Rows::make_error_model(MatrixView values, ErrorBound bound) {
  ErrorModel model{.bound = bound};
  for (std::size_t column = 0; column < values.dimension; ++column)
    model.origin.push_back(compute_sample_median(values, [&](std::span<const float> row) { return row[column]; }));
  model.typical_norm = std::sqrt(compute_sample_median(
      values, [&](std::span<const float> row) { return compute_squared_distance(row, model.origin); }));
  if (bound == ErrorBound::kProbable) model.probable_error_steps = measure_probable_error(values, model.origin);
  return model;
}

Int8Rows::Int8Rows(MatrixView values, ErrorBound bound)
    : Int8Rows(values, CodeRole::kRow, make_error_model(values, bound)) {}

Int8Rows::Int8Rows(MatrixView values, const Int8Rows& reference, CodeRole role)
    : Int8Rows(values, role, reference.error_model_) {}

Int8Rows::Int8Rows(MatrixView values, CodeRole role, ErrorModel error_model)
    : values_(values),
      role_(role),
      error_model_(std::move(error_model)),
      stride_((values.dimension + kChunkSize - 1) / kChunkSize * kChunkSize),
      codes_(values.row_count * stride_),
      terms_(values.row_count) {
  run_parallel_blocks(values.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      if (row + 2 < end) prefetch_values(values_.get_row(row + 2));
      quantize_row(row);
    }
  });
}

void Int8Rows::quantize_row(std::size_t row) {
  const std::span<const float> values = values_.get_row(row);
  const CodeRange range = get_code_range(role_);
  std::uint8_t* codes = codes_.data() + row * stride_;
  std::fill_n(codes + stride_ - kChunkSize, kChunkSize, range.offset);

  const float scale = compute_scale(values, error_model_.origin, range);
  const __m128i offsets = _mm_set1_epi8(static_cast<char>(range.offset));
  const __m256 inverse_scale = _mm256_set1_ps(scale == 0 ? 0 : 1 / scale);
  const float* origin = error_model_.origin.data();
  __m256i code_sums = _mm256_setzero_si256();
  __m128i squared_code_sums = _mm_setzero_si128();
  const float squared_error = sum_terms(values.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 difference = load_lanes(&values[index], count) - load_lanes(origin + index, count);
    const __m256i integers = _mm256_cvtps_epi32(difference * inverse_scale);
    const __m128i words = _mm_packs_epi32(_mm256_castsi256_si128(integers), _mm256_extracti128_si256(integers, 1));
    _mm_storeu_si64(codes + index, _mm_add_epi8(_mm_packs_epi16(words, words), offsets));
    squared_code_sums = _mm_add_epi32(squared_code_sums, _mm_madd_epi16(words, words));
    code_sums = _mm256_add_epi32(code_sums, integers);
    const __m256 error = _mm256_fnmadd_ps(_mm256_cvtepi32_ps(integers), _mm256_set1_ps(scale), difference);
    return _mm256_fmadd_ps(error, error, sums);
  });

  const float squared_norm =
      static_cast<float>(sum_integer_lanes(_mm256_zextsi128_si256(squared_code_sums))) * scale * scale;
  // The last two terms cover the rounding of `difference` and of `squared_error`, and underflow.
  const float error = std::sqrt(squared_error) * 1.001F + std::sqrt(squared_norm) * kRoundingError + 1e-16F;
  QuantizationTerms terms{.scale = scale,
                          .squared_norm = squared_norm * (1 - kRoundingError),
                          .margin = error,
                          .code_sum = sum_integer_lanes(code_sums),
                          .norm = std::sqrt(compute_squared_distance(values, error_model_.origin))};
  if (error_model_.bound == ErrorBound::kProbable) {
    // Independent errors add their squared norms to the expected estimate, and any errors at most twice that. So the
    // estimate for a row that equals the center is never positive.
    terms.squared_norm -= 2 * squared_error;
    terms.margin = std::min(error, error_model_.probable_error_steps * scale);
  }
  terms_[row] = terms;
}

QuantizationTerms Int8Rows::compute_prefix_terms(std::size_t row, std::size_t column_count) const {
  const std::uint8_t offset = get_code_range(role_).offset;
  QuantizationTerms terms = terms_[row];
  terms.code_sum = 0;
  std::int32_t squared_code_sum = 0;
  for (const std::uint8_t stored_code : get_codes(row).first(column_count)) {
    const auto code = static_cast<std::int8_t>(stored_code - offset);
    terms.code_sum += code;
    squared_code_sum += code * code;
  }
  terms.squared_norm = static_cast<float>(squared_code_sum) * terms.scale * terms.scale * (1 - kRoundingError);
  return terms;
}

float Int8Rows::estimate_cost(std::size_t row, const Int8Rows& centers, std::size_t center) const {
  const QuantizationTerms& row_terms = terms_[row];
  const QuantizationTerms& center_terms = centers.terms_[center];
  const auto product = static_cast<float>(multiply_codes(get_codes(row), centers.get_codes(center)) -
                                          kRowCodeOffset * center_terms.code_sum);
  return std::fma(product * center_terms.scale, -2 * row_terms.scale,
                  center_terms.squared_norm + row_terms.squared_norm);
}

}  // namespace coreset
