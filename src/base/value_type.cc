#include "base/value_type.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/bfloat16.h"

namespace coreset {
namespace {

constexpr std::size_t kLaneCount = 8;

constexpr std::uint8_t get_bit(ValueType type) { return 1U << static_cast<unsigned>(type); }

// Calls convert(input, output) for kLaneCount values at a time, and for a padded copy of the remaining ones.
template <std::size_t kInputSizeBytes, std::size_t kOutputSizeBytes, typename Convert>
void convert_lanes(const void* input, void* output, std::size_t count, const Convert& convert) {
  const auto* source = static_cast<const char*>(input);
  auto* destination = static_cast<char*>(output);
  for (; count >= kLaneCount; count -= kLaneCount) {
    convert(source, destination);
    source += kLaneCount * kInputSizeBytes;
    destination += kLaneCount * kOutputSizeBytes;
  }
  if (count == 0) return;
  std::array<char, kLaneCount * sizeof(float)> padded{};
  std::copy_n(source, count * kInputSizeBytes, padded.begin());
  convert(padded.data(), padded.data());
  std::copy_n(padded.begin(), count * kOutputSizeBytes, destination);
}

template <typename T, typename Widen>
void widen_each(const char* bytes, std::span<float> output, const Widen& widen) {
  for (std::size_t index = 0; index < output.size(); ++index) {
    T value;
    std::memcpy(&value, bytes + index * sizeof(T), sizeof(T));
    output[index] = widen(value);
  }
}

template <typename Narrow>
void narrow_each(std::span<const float> values, char* bytes, const Narrow& narrow) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    const auto value = narrow(values[index]);
    std::memcpy(bytes + index * sizeof(value), &value, sizeof(value));
  }
}

// Returns the bits of the types that hold all `values`.
std::uint8_t find_exact_types(std::span<const float> values) {
  // Each accumulates bits that are 0 for a value of its type.
  __m256i bfloat16_errors = _mm256_setzero_si256();
  __m256i float16_errors = bfloat16_errors;
  __m256i int8_errors = bfloat16_errors;
  __m256i uint8_errors = bfloat16_errors;
  const auto add_lanes = [&](__m256 lanes) {
    const __m256i bits = _mm256_castps_si256(lanes);
    const __m256i integers = _mm256_cvttps_epi32(lanes);
    const __m256i integer_errors = bits ^ _mm256_castps_si256(_mm256_cvtepi32_ps(integers));
    bfloat16_errors |= _mm256_slli_epi32(bits, 16);
    float16_errors |= bits ^ _mm256_castps_si256(_mm256_cvtph_ps(_mm256_cvtps_ph(lanes, _MM_FROUND_TO_NEAREST_INT)));
    int8_errors |= integer_errors | _mm256_srli_epi32(_mm256_add_epi32(integers, _mm256_set1_epi32(128)), 8);
    uint8_errors |= integer_errors | _mm256_srli_epi32(integers, 8);
  };
  for (; values.size() >= kLaneCount; values = values.subspan(kLaneCount)) add_lanes(_mm256_loadu_ps(values.data()));
  for (const float value : values) add_lanes(_mm256_set1_ps(value));
  const auto select_bit = [](__m256i errors, ValueType type) {
    return _mm256_testz_si256(errors, errors) != 0 ? get_bit(type) : 0;
  };
  return get_bit(ValueType::kFloat32) | select_bit(bfloat16_errors, ValueType::kBfloat16) |
         select_bit(float16_errors, ValueType::kFloat16) | select_bit(int8_errors, ValueType::kInt8) |
         select_bit(uint8_errors, ValueType::kUint8);
}

}  // namespace

void ExactValueTypes::add_values(std::span<const float> values) {
  constexpr std::size_t kBlockSize = 1024;
  for (std::size_t first = 0; first < values.size() && mask_ != get_bit(ValueType::kFloat32); first += kBlockSize)
    mask_ &= find_exact_types(values.subspan(first, std::min(kBlockSize, values.size() - first)));
}

ValueType ExactValueTypes::get_narrowest_type() const { return static_cast<ValueType>(std::bit_width(mask_) - 1); }

void widen_values(ValueType type, const char* bytes, std::span<float> output) {
  const auto convert_integer = [](int value) { return static_cast<float>(value); };
  switch (type) {
    case ValueType::kFloat32:
      std::copy_n(bytes, output.size_bytes(), reinterpret_cast<char*>(output.data()));
      break;
    case ValueType::kBfloat16:
      widen_each<Bfloat16>(bytes, output, [](Bfloat16 value) { return widen_bfloat16(value); });
      break;
    case ValueType::kFloat16:
      convert_lanes<2, 4>(bytes, output.data(), output.size(), [](const char* source, char* destination) {
        _mm256_storeu_ps(reinterpret_cast<float*>(destination),
                         _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(source))));
      });
      break;
    case ValueType::kInt8:
      widen_each<std::int8_t>(bytes, output, convert_integer);
      break;
    case ValueType::kUint8:
      widen_each<std::uint8_t>(bytes, output, convert_integer);
      break;
  }
}

void narrow_values(ValueType type, std::span<const float> values, char* bytes) {
  switch (type) {
    case ValueType::kFloat32:
      std::copy_n(reinterpret_cast<const char*>(values.data()), values.size_bytes(), bytes);
      break;
    case ValueType::kBfloat16:
      narrow_each(values, bytes, [](float value) { return round_to_bfloat16(value); });
      break;
    case ValueType::kFloat16:
      convert_lanes<4, 2>(values.data(), bytes, values.size(), [](const char* source, char* destination) {
        const __m256 lanes = _mm256_loadu_ps(reinterpret_cast<const float*>(source));
        _mm_storeu_si128(reinterpret_cast<__m128i*>(destination), _mm256_cvtps_ph(lanes, _MM_FROUND_TO_NEAREST_INT));
      });
      break;
    case ValueType::kInt8:
    case ValueType::kUint8:
      narrow_each(values, bytes, [](float value) { return static_cast<std::uint8_t>(static_cast<int>(value)); });
      break;
  }
}

}  // namespace coreset
