#include "kernels/sketch_grid.h"

#include <algorithm>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch_grid.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "kernels/sketch_simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

using namespace sketch_simd;

constexpr hn::ScalableTag<double> kDoubleTag;
constexpr std::size_t kDoubleLaneCount = hn::MaxLanes(kDoubleTag);
constexpr std::size_t kPartCount = kSketchDimension / kDoubleLaneCount;
constexpr std::size_t kPrefetchDistance = 24;

// One sketch in registers.
struct SketchVectors {
  hn::Vec<decltype(kDoubleTag)> parts[kPartCount];
};

template <typename StoredSketch>
HWY_INLINE SketchVectors load_sketch(const StoredSketch& sketch) {
  SketchVectors vectors;
  for (std::size_t part = 0; part < kPartCount; ++part)
    vectors.parts[part] = load_doubles(kDoubleTag, &sketch[part * kDoubleLaneCount]);
  return vectors;
}

template <typename StoredSketch>
HWY_INLINE void prefetch_upcoming(const StoredSketch* sketches, std::span<const std::uint32_t> indexes,
                                  std::size_t index) {
  const StoredSketch& upcoming = sketches[indexes[std::min(index + kPrefetchDistance, indexes.size() - 1)]];
  __builtin_prefetch(&upcoming.front());
  if constexpr (sizeof(StoredSketch) > 64) __builtin_prefetch(&upcoming.back());
}

HWY_FLATTEN void compute_distances(SketchSpan sketches, std::span<const std::uint32_t> indexes, const Sketch& center,
                                   std::span<double> output) {
  visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
    const SketchVectors center_vectors = load_sketch(center);
    const auto get_squares = [&](std::size_t index) HWY_ATTR {
      const SketchVectors vectors = load_sketch(data[indexes[index]]);
      auto squares = hn::Zero(kDoubleTag);
      for (std::size_t part = 0; part < kPartCount; ++part) {
        const auto difference = hn::Sub(vectors.parts[part], center_vectors.parts[part]);
        squares = hn::MulAdd(difference, difference, squares);
      }
      return squares;
    };
    std::size_t index = 0;
    for (; index + kDoubleLaneCount <= indexes.size(); index += kDoubleLaneCount) {
      hn::StoreU(sum_each_vector<kDoubleLaneCount>(kDoubleTag, index, get_squares), kDoubleTag, &output[index]);
    }
    for (; index < indexes.size(); ++index) output[index] = hn::ReduceSum(kDoubleTag, get_squares(index));
  });
}

void extend(SketchSpan sketches, std::span<const std::uint32_t> indexes, SketchBounds& bounds) {
  visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
    SketchVectors lower = load_sketch(bounds.lower);
    SketchVectors upper = load_sketch(bounds.upper);
    for (const std::uint32_t index : indexes) {
      const SketchVectors vectors = load_sketch(data[index]);
      for (std::size_t part = 0; part < kPartCount; ++part) {
        lower.parts[part] = hn::Min(lower.parts[part], vectors.parts[part]);
        upper.parts[part] = hn::Max(upper.parts[part], vectors.parts[part]);
      }
    }
    for (std::size_t part = 0; part < kPartCount; ++part) {
      hn::StoreU(lower.parts[part], kDoubleTag, &bounds.lower[part * kDoubleLaneCount]);
      hn::StoreU(upper.parts[part], kDoubleTag, &bounds.upper[part * kDoubleLaneCount]);
    }
  });
}

// Writes each sketch's coordinates to `coordinates`, and one vector of squared errors to `squared_errors`.
template <typename StoredSketch, typename UnsignedCoordinate>
HWY_INLINE void quantize_tile(const StoredSketch* sketches, std::span<const std::uint32_t> indexes, std::size_t count,
                              const SketchGrid& grid, UnsignedCoordinate* coordinates, float* squared_errors) {
  const hn::Half<decltype(kFloatTag)> half_tag;
  const hn::Rebind<UnsignedCoordinate, decltype(kIntTag)> coordinate_tag;
  const SketchVectors origin = load_sketch(grid.origin);
  const auto inverse_step = hn::Set(kDoubleTag, grid.inverse_step);
  const auto upper = hn::Set(kFloatTag, grid.max_coordinate);
  const auto lower = hn::Neg(upper);
  const auto shift = hn::Set(kFloatTag, 0x1.8p23F);  // Adding it rounds to an integer, which it leaves in the low bits.
  for (std::size_t index = 0; index < count; ++index) {
    prefetch_upcoming(sketches, indexes, index);
    const SketchVectors sketch = load_sketch(sketches[indexes[index]]);
    const auto scale_part = [&](std::size_t part) HWY_ATTR {
      return hn::DemoteTo(half_tag, hn::Mul(hn::Sub(sketch.parts[part], origin.parts[part]), inverse_step));
    };
    auto squares = hn::Zero(kFloatTag);
    for (std::size_t part = 0; part < kPartCount; part += 2) {
      const auto values = hn::Clamp(hn::Combine(kFloatTag, scale_part(part + 1), scale_part(part)), lower, upper);
      const auto shifted = hn::Add(values, shift);
      const auto errors = hn::Sub(values, hn::Sub(shifted, shift));
      squares = hn::MulAdd(errors, errors, squares);
      const auto truncated = hn::TruncateTo(coordinate_tag, hn::BitCast(hn::ScalableTag<std::uint32_t>(), shifted));
      hn::StoreU(truncated, coordinate_tag, coordinates + index * kSketchDimension + part * kDoubleLaneCount);
    }
    hn::Store(squares, kFloatTag, squared_errors + index * kLaneCount);
  }
}

// Returns the words of kLaneCount sketches that lie one after another.
template <typename Coordinate>
HWY_INLINE Words<Coordinate> load_transposed(const std::int32_t* values) {
  Words<Coordinate> words;
  IntVector* vectors = words.vectors;
  hn::LoadInterleaved4(kIntTag, values, vectors[0], vectors[1], vectors[2], vectors[3]);
  if constexpr (!GridTraits<Coordinate>::kIsInt8) {
    hn::LoadInterleaved4(kIntTag, values + 4 * kLaneCount, vectors[4], vectors[5], vectors[6], vectors[7]);
    for (std::size_t word = 0; word < 4; ++word) {
      const IntVector even = hn::ConcatEven(kIntTag, vectors[word + 4], vectors[word]);
      vectors[word + 4] = hn::ConcatOdd(kIntTag, vectors[word + 4], vectors[word]);
      vectors[word] = even;
    }
  }
  return words;
}

template <typename Coordinate>
HWY_FLATTEN float quantize_as(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                              QuantizedSketches& output) {
  using Traits = GridTraits<Coordinate>;
  output.resize(indexes.size());
  std::ranges::copy(indexes, output.get_array(QuantizedSketches::kIndexArray));
  auto max_errors = hn::Zero(kFloatTag);
  for (std::size_t first = 0; first < indexes.size(); first += kSketchTileSize) {
    const std::size_t count = std::min(kSketchTileSize, indexes.size() - first);
    HWY_ALIGN std::int32_t coordinates[kSketchTileSize * Traits::kWordCount];
    HWY_ALIGN float squared_errors[kSketchTileSize * kLaneCount];
    visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
      quantize_tile(data, indexes.subspan(first), count, grid,
                    reinterpret_cast<std::make_unsigned_t<Coordinate>*>(coordinates), squared_errors);
    });
    std::fill(coordinates + count * Traits::kWordCount, std::end(coordinates), 0);
    std::fill(squared_errors + count * kLaneCount, std::end(squared_errors), 0);
    for (std::size_t index = 0; index < kSketchTileSize; index += kLaneCount) {
      const auto store = [&](std::size_t array, IntVector vector)
                             HWY_ATTR { hn::Store(vector, kIntTag, output.get_array(array) + first + index); };
      const auto words = load_transposed<Coordinate>(coordinates + index * Traits::kWordCount);
      for (std::size_t word = 0; word < Traits::kWordCount; ++word)
        store(QuantizedSketches::kFirstWordArray + word, words.vectors[word]);
      const IntVector offsets = hn::Neg(compute_scores(add_row_offset(Words<Coordinate>{}), words, hn::Zero(kIntTag)));
      const IntVector norms = compute_scores(add_row_offset(words), words, offsets);
      const auto is_used = hn::Lt(hn::Iota(kIntTag, index), hn::Set(kIntTag, count));
      store(QuantizedSketches::kBiasArray,
            hn::IfThenElse(is_used, hn::Sub(offsets, hn::ShiftRight<1>(norms)), hn::Set(kIntTag, kPaddingBias)));
      store(QuantizedSketches::kNormArray, norms);
      const auto errors = hn::Sqrt(sum_each_vector<kLaneCount>(kFloatTag, index, [&](std::size_t sketch) HWY_ATTR {
        return hn::Load(kFloatTag, squared_errors + sketch * kLaneCount);
      }));
      store(QuantizedSketches::kErrorArray, hn::BitCast(kIntTag, errors));
      max_errors = hn::Max(max_errors, errors);
    }
  }
  return hn::ReduceMax(kFloatTag, max_errors);
}

float quantize(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
               QuantizedSketches& output) {
  return grid.max_coordinate <= kMaxInt8Coordinate ? quantize_as<std::int8_t>(sketches, indexes, grid, output)
                                                   : quantize_as<std::int16_t>(sketches, indexes, grid, output);
}

void find_nearest(const QuantizedSketches& quantized_rows, const QuantizedSketches& quantized_centers,
                  std::span<std::uint32_t> output) {
  using Coordinate = std::int8_t;
  using Traits = GridTraits<Coordinate>;
  const QuantizedArrays<Coordinate> rows(quantized_rows);
  const QuantizedArrays<Coordinate> centers(quantized_centers);
  constexpr int kIndexBitCount = 10;
  static_assert(kMaxQuantizedCenterCount == 1 << kIndexBitCount);
  for (std::size_t first = 0; first < rows.size; first += Traits::kResidentVectorCount * kLaneCount) {
    Words<Coordinate> row_words[Traits::kResidentVectorCount];
    IntVector best_keys[Traits::kResidentVectorCount];
    for (std::size_t part = 0; part < Traits::kResidentVectorCount; ++part) {
      row_words[part] = add_row_offset(rows.load_words(first + part * kLaneCount));
      best_keys[part] = hn::Set(kIntTag, kPaddingBias);
    }
    for (std::size_t center = 0; center < centers.size; ++center) {
      const Words<Coordinate> center_words = centers.broadcast_words(center);
      const IntVector bias = centers.broadcast_value(QuantizedSketches::kBiasArray, center);
      for (std::size_t part = 0; part < Traits::kResidentVectorCount; ++part) {
        const IntVector scores = compute_scores(row_words[part], center_words, bias);
        best_keys[part] =
            hn::Max(best_keys[part], hn::Or(hn::ShiftLeft<kIndexBitCount>(scores), hn::Set(kIntTag, center)));
      }
    }
    for (std::size_t part = 0; part < Traits::kResidentVectorCount; ++part) {
      const std::size_t row = first + part * kLaneCount;
      const IntVector norms = rows.load_vector(QuantizedSketches::kNormArray, row);
      const IntVector distances =
          hn::Max(hn::Sub(norms, hn::ShiftLeft<1>(hn::ShiftRight<kIndexBitCount>(best_keys[part]))), hn::Zero(kIntTag));
      const IntVector keys = hn::OrAnd(hn::ShiftLeft<kIndexBitCount>(distances), best_keys[part],
                                       hn::Set(kIntTag, kMaxQuantizedCenterCount - 1));
      hn::StoreU(keys, kIntTag, reinterpret_cast<std::int32_t*>(output.data() + row));
    }
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(compute_distances);
HWY_EXPORT(extend);
HWY_EXPORT(quantize);
HWY_EXPORT(find_nearest);

void compute_center_distances(SketchSpan sketches, std::span<const std::uint32_t> indexes, const Sketch& center,
                              std::span<double> output) {
  HWY_DYNAMIC_DISPATCH(compute_distances)(sketches, indexes, center, output);
}

void extend_bounds(SketchSpan sketches, std::span<const std::uint32_t> indexes, SketchBounds& bounds) {
  HWY_DYNAMIC_DISPATCH(extend)(sketches, indexes, bounds);
}

float quantize_sketches(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                        QuantizedSketches& output) {
  return HWY_DYNAMIC_DISPATCH(quantize)(sketches, indexes, grid, output);
}

void find_nearest_quantized(const QuantizedSketches& rows, const QuantizedSketches& centers,
                            std::span<std::uint32_t> output) {
  HWY_DYNAMIC_DISPATCH(find_nearest)(rows, centers, output);
}

}  // namespace coreset
#endif
