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

void compute_distances(SketchSpan sketches, std::span<const std::uint32_t> indexes, const Sketch& center,
                       std::span<double> output) {
  visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
    const SketchVectors center_vectors = load_sketch(center);
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      prefetch_upcoming(data, indexes, index);
      const SketchVectors vectors = load_sketch(data[indexes[index]]);
      auto sum = hn::Zero(kDoubleTag);
      for (std::size_t part = 0; part < kPartCount; ++part) {
        const auto difference = hn::Sub(vectors.parts[part], center_vectors.parts[part]);
        sum = hn::MulAdd(difference, difference, sum);
      }
      output[index] = hn::ReduceSum(kDoubleTag, sum);
    }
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

// Writes the kSketchDimension coordinates of `sketch` and returns the squared quantization error.
HWY_INLINE float quantize_sketch(const SketchVectors& sketch, const SketchVectors& origin, double inverse_step,
                                 std::int8_t* coordinates) {
  const hn::Half<decltype(kFloatTag)> half_tag;
  const hn::Rebind<std::int8_t, decltype(kIntTag)> byte_tag;
  const auto scale_part = [&](std::size_t part) HWY_ATTR {
    return hn::DemoteTo(half_tag,
                        hn::Mul(hn::Sub(sketch.parts[part], origin.parts[part]), hn::Set(kDoubleTag, inverse_step)));
  };
  auto squared_errors = hn::Zero(kFloatTag);
  for (std::size_t part = 0; part < kPartCount; part += 2) {
    const auto values = hn::Clamp(hn::Combine(kFloatTag, scale_part(part + 1), scale_part(part)),
                                  hn::Set(kFloatTag, -127), hn::Set(kFloatTag, 127));
    // Adding 1.5 * 2^23 rounds to an integer and leaves it in the low bits.
    const auto shifted = hn::Add(values, hn::Set(kFloatTag, 0x1.8p23F));
    const auto errors = hn::Sub(values, hn::Sub(shifted, hn::Set(kFloatTag, 0x1.8p23F)));
    squared_errors = hn::MulAdd(errors, errors, squared_errors);
    const auto bytes = hn::TruncateTo(hn::RebindToUnsigned<decltype(byte_tag)>(),
                                      hn::BitCast(hn::ScalableTag<std::uint32_t>(), shifted));
    hn::StoreU(hn::BitCast(byte_tag, bytes), byte_tag, coordinates + part * kDoubleLaneCount);
  }
  return hn::ReduceSum(kFloatTag, squared_errors);
}

float quantize(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
               QuantizedSketches& output) {
  output.resize(indexes.size());
  std::ranges::copy(indexes, output.get_array(QuantizedSketches::kIndexArray));
  auto max_errors = hn::Zero(kFloatTag);
  for (std::size_t first = 0; first < indexes.size(); first += kSketchTileSize) {
    const std::size_t count = std::min(kSketchTileSize, indexes.size() - first);
    HWY_ALIGN std::int32_t coordinates[kSketchTileSize * kQuadCount];
    HWY_ALIGN float squared_errors[kSketchTileSize];
    visit_sketches(sketches, [&](const auto* data) HWY_ATTR {
      const SketchVectors origin = load_sketch(grid.origin);
      const double inverse_step = grid.inverse_step;
      for (std::size_t index = 0; index < count; ++index) {
        prefetch_upcoming(data, indexes, first + index);
        squared_errors[index] = quantize_sketch(load_sketch(data[indexes[first + index]]), origin, inverse_step,
                                                reinterpret_cast<std::int8_t*>(coordinates + index * kQuadCount));
      }
    });
    std::fill(coordinates + count * kQuadCount, std::end(coordinates), 0);
    std::fill(squared_errors + count, std::end(squared_errors), 0);
    for (std::size_t index = 0; index < kSketchTileSize; index += kLaneCount) {
      const auto store = [&](std::size_t array, IntVector vector)
                             HWY_ATTR { hn::Store(vector, kIntTag, output.get_array(array) + first + index); };
      Quads quads;
      hn::LoadInterleaved4(kIntTag, coordinates + index * kQuadCount, quads.vectors[0], quads.vectors[1],
                           quads.vectors[2], quads.vectors[3]);
      for (std::size_t quad = 0; quad < kQuadCount; ++quad) store(quad, quads.vectors[quad]);
      const IntVector zero = hn::Zero(kIntTag);
      const IntVector offsets = hn::Neg(compute_scores(make_unsigned({zero, zero, zero, zero}), quads, zero));
      const IntVector norms = compute_scores(make_unsigned(quads), quads, offsets);
      const auto is_used = hn::Lt(hn::Iota(kIntTag, index), hn::Set(kIntTag, count));
      store(QuantizedSketches::kBiasArray,
            hn::IfThenElse(is_used, hn::Sub(offsets, hn::ShiftRight<1>(norms)), hn::Set(kIntTag, kPaddingBias)));
      store(QuantizedSketches::kNormArray, norms);
      const auto errors = hn::Sqrt(hn::Load(kFloatTag, squared_errors + index));
      store(QuantizedSketches::kErrorArray, hn::BitCast(kIntTag, errors));
      max_errors = hn::Max(max_errors, errors);
    }
  }
  return hn::ReduceMax(kFloatTag, max_errors);
}

void find_nearest(const QuantizedSketches& rows, const QuantizedSketches& centers, std::span<std::uint32_t> output) {
  constexpr int kIndexBitCount = 10;
  static_assert(kMaxQuantizedCenterCount == 1 << kIndexBitCount);
  for (std::size_t first = 0; first < rows.get_size(); first += kResidentVectorCount * kLaneCount) {
    Quads row_quads[kResidentVectorCount];
    IntVector best_keys[kResidentVectorCount];
    for (std::size_t part = 0; part < kResidentVectorCount; ++part) {
      row_quads[part] = make_unsigned(load_quads(rows, first + part * kLaneCount));
      best_keys[part] = hn::Set(kIntTag, kPaddingBias);
    }
    for (std::size_t center = 0; center < centers.get_size(); ++center) {
      const Quads center_quads = broadcast_quads(centers, center);
      const IntVector bias = hn::Set(kIntTag, centers.get_array(QuantizedSketches::kBiasArray)[center]);
      for (std::size_t part = 0; part < kResidentVectorCount; ++part) {
        const IntVector scores = compute_scores(row_quads[part], center_quads, bias);
        best_keys[part] =
            hn::Max(best_keys[part], hn::Or(hn::ShiftLeft<kIndexBitCount>(scores), hn::Set(kIntTag, center)));
      }
    }
    for (std::size_t part = 0; part < kResidentVectorCount; ++part) {
      const std::size_t row = first + part * kLaneCount;
      const IntVector norms = hn::Load(kIntTag, rows.get_array(QuantizedSketches::kNormArray) + row);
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
