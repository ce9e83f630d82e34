#include "kernels/sketch/sketch_grid.h"

#include <algorithm>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch/sketch_grid.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "kernels/sketch/sketch_simd-inl.h"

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
  if (indexes.empty()) return;
  visit_sketches(sketches, [&]<typename StoredSketch>(const StoredSketch* data) HWY_ATTR {
    const hn::ScalableTag<typename StoredSketch::value_type> tag;
    constexpr std::size_t kStep = hn::MaxLanes(tag);
    hn::Vec<decltype(tag)> lower[kSketchDimension / kStep];
    hn::Vec<decltype(tag)> upper[kSketchDimension / kStep];
    for (std::size_t part = 0; part < std::size(lower); ++part)
      lower[part] = upper[part] = hn::LoadU(tag, &data[indexes[0]][part * kStep]);
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      __builtin_prefetch(&data[indexes[std::min(index + kPrefetchDistance, indexes.size() - 1)]]);
      for (std::size_t part = 0; part < std::size(lower); ++part) {
        const auto values = hn::LoadU(tag, &data[indexes[index]][part * kStep]);
        lower[part] = hn::Min(lower[part], values);
        upper[part] = hn::Max(upper[part], values);
      }
    }
    StoredSketch lower_values;
    StoredSketch upper_values;
    for (std::size_t part = 0; part < std::size(lower); ++part) {
      hn::StoreU(lower[part], tag, &lower_values[part * kStep]);
      hn::StoreU(upper[part], tag, &upper_values[part * kStep]);
    }
    for (std::size_t axis = 0; axis < kSketchDimension; ++axis) {
      bounds.lower[axis] = std::min<double>(bounds.lower[axis], lower_values[axis]);
      bounds.upper[axis] = std::max<double>(bounds.upper[axis], upper_values[axis]);
    }
  });
}

// For the first tile of `indexes`, writes each sketch's coordinates and one vector of its squared errors.
// scale_values(sketch, axis) returns the vector of unrounded coordinates that starts at `axis`.
template <typename StoredSketch, typename UnsignedCoordinate, typename ScaleValues>
HWY_INLINE void round_coordinates(const StoredSketch* sketches, std::span<const std::uint32_t> indexes,
                                  const ScaleValues& scale_values, UnsignedCoordinate* coordinates,
                                  float* squared_errors) {
  const hn::Rebind<UnsignedCoordinate, decltype(kIntTag)> coordinate_tag;
  const auto shift = hn::Set(kFloatTag, 0x1.8p23F);  // Adding it rounds to an integer, which it leaves in the low bits.
  for (std::size_t index = 0; index < std::min(kSketchTileSize, indexes.size()); ++index) {
    if constexpr (std::is_same_v<StoredSketch, Sketch>) {  // Ordering a segment reads these at random.
      const Sketch& upcoming = sketches[indexes[std::min(index + kPrefetchDistance, indexes.size() - 1)]];
      __builtin_prefetch(&upcoming.front());
      __builtin_prefetch(&upcoming.back());
    }
    auto squares = hn::Zero(kFloatTag);
    for (std::size_t axis = 0; axis < kSketchDimension; axis += kLaneCount) {
      const auto values = scale_values(sketches[indexes[index]], axis);
      const auto shifted = hn::Add(values, shift);
      const auto errors = hn::Sub(values, hn::Sub(shifted, shift));
      squares = hn::MulAdd(errors, errors, squares);
      const auto truncated = hn::TruncateTo(coordinate_tag, hn::BitCast(hn::ScalableTag<std::uint32_t>(), shifted));
      hn::StoreU(truncated, coordinate_tag, coordinates + index * kSketchDimension + axis);
    }
    hn::Store(squares, kFloatTag, squared_errors + index * kLaneCount);
  }
}

// Calls round_coordinates with float32 arithmetic if the sketches and the grid allow it, otherwise with float64.
template <typename UnsignedCoordinate>
HWY_INLINE void quantize_tile(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                              UnsignedCoordinate* coordinates, float* squared_errors) {
  const auto upper = hn::Set(kFloatTag, grid.max_coordinate);
  const auto lower = hn::Neg(upper);
  if (sketches.is_float32() && grid.inverse_step > 0x1p-100 && grid.inverse_step < 0x1p100 &&
      is_float32_exact(grid.origin)) {
    Float32Sketch origin;
    std::ranges::copy(grid.origin, origin.begin());
    const auto inverse_step = hn::Set(kFloatTag, static_cast<float>(grid.inverse_step));
    const auto scale_values = [&](const Float32Sketch& sketch, std::size_t axis) HWY_ATTR {
      return hn::Clamp(
          hn::Mul(hn::Sub(hn::LoadU(kFloatTag, &sketch[axis]), hn::LoadU(kFloatTag, &origin[axis])), inverse_step),
          lower, upper);
    };
    round_coordinates(sketches.get_float32_sketches().data(), indexes, scale_values, coordinates, squared_errors);
    return;
  }
  const SketchVectors origin = load_sketch(grid.origin);
  const auto inverse_step = hn::Set(kDoubleTag, grid.inverse_step);
  const auto scale_half = [&](const auto& sketch, std::size_t axis) HWY_ATTR {
    const auto offsets = hn::Sub(load_doubles(kDoubleTag, &sketch[axis]), origin.parts[axis / kDoubleLaneCount]);
    return hn::DemoteTo(hn::Half<decltype(kFloatTag)>(), hn::Mul(offsets, inverse_step));
  };
  const auto scale_values = [&](const auto& sketch, std::size_t axis) HWY_ATTR {
    return hn::Clamp(hn::Combine(kFloatTag, scale_half(sketch, axis + kDoubleLaneCount), scale_half(sketch, axis)),
                     lower, upper);
  };
  visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
    round_coordinates(data, indexes, scale_values, coordinates, squared_errors);
  });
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
  auto max_errors = hn::Zero(kFloatTag);
  for (std::size_t first = 0; first < indexes.size(); first += kSketchTileSize) {
    const std::size_t count = std::min(kSketchTileSize, indexes.size() - first);
    HWY_ALIGN std::int32_t coordinates[kSketchTileSize * Traits::kWordCount];
    HWY_ALIGN float squared_errors[kSketchTileSize * kLaneCount];
    quantize_tile(sketches, indexes.subspan(first), grid,
                  reinterpret_cast<std::make_unsigned_t<Coordinate>*>(coordinates), squared_errors);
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

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(compute_distances);
HWY_EXPORT(extend);
HWY_EXPORT(quantize);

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

}  // namespace coreset
#endif
