#include "kernels/nearest/int8_rows.h"

#include <algorithm>
#include <cmath>
#include <vector>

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

// Smaller vectors are quantized to zero, so that the squares that set the scale do not underflow.
constexpr float kMinMagnitude = 1e-15F;
// Covers the float32 rounding of an estimate, relative to the squared norms.
constexpr float kRoundingError = 0x1p-19F;
// A row's and a center's margins add up.
constexpr double kProbableErrorDeviations = 2.5;

std::int32_t sum_integer_lanes(__m256i lanes) {
  __m128i sums = _mm_add_epi32(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256(lanes, 1));
  sums = _mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums));
  return _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_srli_epi64(sums, 32)));
}

float find_max_lane(__m256 lanes) {
  __m128 maxima = _mm_max_ps(_mm256_castps256_ps128(lanes), _mm256_extractf128_ps(lanes, 1));
  maxima = _mm_max_ps(maxima, _mm_movehl_ps(maxima, maxima));
  return std::max(maxima[0], maxima[1]);
}

float compute_scale(std::span<const float> values, const CodeRange& range) {
  __m256 magnitudes = _mm256_setzero_ps();
  __m256 squared_norms = _mm256_setzero_ps();
  for (std::size_t begin = 0; begin < values.size(); begin += kChunkSize) {
    const auto load_magnitudes = [&](std::size_t index) {
      return _mm256_andnot_ps(_mm256_set1_ps(-0.0F), _mm256_loadu_ps(&values[begin + index * kLaneCount]));
    };
    const __m256 first = load_magnitudes(0);
    const __m256 second = load_magnitudes(1);
    const __m256 third = load_magnitudes(2);
    const __m256 fourth = load_magnitudes(3);
    magnitudes = _mm256_max_ps(magnitudes, _mm256_max_ps(_mm256_max_ps(first, second), _mm256_max_ps(third, fourth)));
    __m256 sums = _mm256_fmadd_ps(first, first, second * second) + _mm256_fmadd_ps(third, third, fourth * fourth);
    sums += _mm256_permute2f128_ps(sums, sums, 1);
    squared_norms = _mm256_max_ps(squared_norms, sums + _mm256_permute_ps(sums, 0xb1));
  }
  const float magnitude = find_max_lane(magnitudes);
  if (magnitude < kMinMagnitude) return 0;
  // An integer code for `magnitude` keeps two-valued rows exact.
  const float max_code = range.max_norm * magnitude / std::sqrt(find_max_lane(squared_norms));
  return magnitude / std::floor(std::min(range.max_code, max_code));
}

}  // namespace

// Repeated columns have equal rounding errors, which add up along the differences between vectors, so the standard
// deviation along those is measured on a sample.
float measure_probable_margin(RowView vectors) {
  constexpr std::size_t kPairCount = 32;
  constexpr double kUniformVariance = 1.0 / 12;
  double variance = 0;
  Matrix buffer = vectors.make_buffer(2);
  std::vector<double> point(vectors.dimension);
  for (std::size_t pair = 0; pair < kPairCount; ++pair) {
    const std::span<const float> first = vectors.read_row(pair * vectors.row_count / (2 * kPairCount), buffer, 0);
    const std::span<const float> second =
        vectors.read_row((pair + kPairCount) * vectors.row_count / (2 * kPairCount), buffer, 1);
    // A point between two vectors has rounding errors even if they have none.
    double magnitude = kMinMagnitude;
    for (std::size_t column = 0; column < point.size(); ++column) {
      point[column] = first[column] + 0.37 * (double{second[column]} - first[column]);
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

Int8Rows::Int8Rows(std::size_t row_count, std::size_t dimension, CodeRole role, float probable_margin)
    : dimension_(dimension),
      stride_(pad_to_multiple(dimension, 64)),
      role_(role),
      probable_margin_(probable_margin),
      codes_(row_count * stride_, 0),
      terms_(row_count, Int8Terms{}),
      remainders_(row_count, 0) {}

void Int8Rows::quantize_row(std::size_t row, std::span<const float> values, float error) {
  round_row(row, values, compute_scale(values, get_code_range(role_)), error);
}

// A scale ends with a chain of divisions, which separate loops let the processor overlap with other rows.
void Int8Rows::quantize_rows(MatrixView values) {
  const CodeRange range = get_code_range(role_);
  for (std::size_t row = 0; row < values.row_count; ++row)
    terms_[row].scale = compute_scale(values.get_row(row), range);
  for (std::size_t row = 0; row < values.row_count; ++row) round_row(row, values.get_row(row), terms_[row].scale, 0);
}

void Int8Rows::round_row(std::size_t row, std::span<const float> values, float scale, float error) {
  const CodeRange range = get_code_range(role_);
  std::uint8_t* codes = codes_.data() + row * stride_;
  const __m256 inverse_scale = _mm256_set1_ps(scale == 0 ? 0 : 1 / scale);
  const __m256i all_offsets = _mm256_set1_epi8(static_cast<char>(range.offset));
  // The padding gets no offset.
  const __m256i last_offsets =
      all_offsets & _mm256_cmpgt_epi8(_mm256_set1_epi8(static_cast<char>((dimension_ - 1) % kChunkSize + 1)),
                                      _mm256_setr_epi64x(0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x1716151413121110,
                                                         0x1f1e1d1c1b1a1918));
  __m256i code_sums = _mm256_setzero_si256();
  __m256i squared_code_sums = _mm256_setzero_si256();
  __m256 squared_errors = _mm256_setzero_ps();
  for (std::size_t begin = 0; begin < values.size(); begin += kChunkSize) {
    __m256 chunk_errors = _mm256_setzero_ps();
    const auto round_lanes = [&](std::size_t index) {
      const __m256 lanes = _mm256_loadu_ps(&values[begin + index * kLaneCount]);
      const __m256i integers = _mm256_cvtps_epi32(lanes * inverse_scale);
      const __m256 errors = _mm256_fnmadd_ps(_mm256_cvtepi32_ps(integers), _mm256_set1_ps(scale), lanes);
      chunk_errors = _mm256_fmadd_ps(errors, errors, chunk_errors);
      return integers;
    };
    const auto round_half = [&](std::size_t index) {
      const __m256i first = round_lanes(index);
      const __m256i words = _mm256_packs_epi32(first, round_lanes(index + 1));
      squared_code_sums = _mm256_add_epi32(squared_code_sums, _mm256_madd_epi16(words, words));
      return words;
    };
    const __m256i low = round_half(0);
    const __m256i high = round_half(2);
    code_sums = _mm256_add_epi32(code_sums, _mm256_madd_epi16(_mm256_add_epi16(low, high), _mm256_set1_epi16(1)));
    const __m256i bytes =
        _mm256_permutevar8x32_epi32(_mm256_packs_epi16(low, high), _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
    const __m256i offsets = begin + kChunkSize < dimension_ ? all_offsets : last_offsets;
    _mm256_store_si256(reinterpret_cast<__m256i*>(codes + begin), _mm256_add_epi8(bytes, offsets));
    squared_errors += chunk_errors;
  }

  const float squared_error = sum_lanes(squared_errors);
  const float squared_norm = static_cast<float>(sum_integer_lanes(squared_code_sums)) * scale * scale;
  // The last terms cover the rounding of `values` and of `squared_error`, and underflow.
  Int8Terms terms{
      .scale = scale,
      .squared_norm = squared_norm * (1 - kRoundingError),
      .margin = error + std::sqrt(squared_error) * 1.001F + std::sqrt(squared_norm) * kRoundingError + 1e-16F,
      .initial_sum = -kRowCodeOffset * sum_integer_lanes(code_sums)};
  if (probable_margin_ > 0) {
    // Independent errors add their squared norms to the expected estimate, and any errors at most twice that. So the
    // estimate for a row that equals the center is never positive.
    terms.squared_norm -= 2 * squared_error;
    terms.margin = std::min(terms.margin, probable_margin_ * std::max(scale, kMinMagnitude));
  }
  terms_[row] = terms;
}

}  // namespace coreset
