#include "codec/row_tile.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/random.h"
#include "codec/trellis_code.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/row_tile.cc"
#include <hwy/foreach_target.h>  // IWYU pragma: keep
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::ScalableTag<float>;

// Applies log2(kRadix) butterfly stages. If kIsScaled, multiplies each column by its factor first.
template <std::size_t kRadix, bool kIsScaled>
HWY_INLINE void apply_butterflies(std::span<TileColumn<float>> block, std::size_t stride, const float* factors) {
  const FloatTag tag;
  for (std::size_t group = 0; group < block.size(); group += kRadix * stride) {
    for (std::size_t first = group; first < group + stride; ++first) {
      for (std::size_t lane = 0; lane < kTileLaneCount; lane += hn::Lanes(tag)) {
        std::array<hn::Vec<FloatTag>, kRadix> values;
#pragma GCC unroll 8
        for (std::size_t index = 0; index < kRadix; ++index) {
          values[index] = hn::Load(tag, &block[first + index * stride][lane]);
          if constexpr (kIsScaled) values[index] *= hn::Set(tag, factors[first + index * stride]);
        }
#pragma GCC unroll 3
        for (int stage = 0; stage < std::countr_zero(kRadix); ++stage) {
#pragma GCC unroll 8
          for (std::size_t index = 0; index < kRadix; ++index) {
            const std::size_t partner = index | std::size_t{1} << stage;
            if (partner == index) continue;
            const auto sum = values[index] + values[partner];
            values[partner] = values[index] - values[partner];
            values[index] = sum;
          }
        }
#pragma GCC unroll 8
        for (std::size_t index = 0; index < kRadix; ++index) {
          hn::Store(values[index], tag, &block[first + index * stride][lane]);
        }
      }
    }
  }
}

void scale_block(std::span<TileColumn<float>> block, const float* factors) {
  apply_butterflies<1, true>(block, 1, factors);
}

// Multiplies the columns by `factors` unless that is null, then applies the unnormalized Walsh-Hadamard transform.
void transform_block(std::span<TileColumn<float>> block, const float* factors) {
  std::size_t stride = 1;
  if (factors != nullptr && block.size() >= 8) {
    apply_butterflies<8, true>(block, stride, factors);
    stride = 8;
  } else if (factors != nullptr) {
    scale_block(block, factors);
  }
  for (; 8 * stride <= block.size(); stride *= 8) apply_butterflies<8, false>(block, stride, nullptr);
  if (4 * stride == block.size()) apply_butterflies<4, false>(block, stride, nullptr);
  if (2 * stride == block.size()) apply_butterflies<2, false>(block, stride, nullptr);
}

void add_dither_lanes(const TileColumn<float>& factors, const TileColumn<std::uint32_t>& keys, RowTile<float>& tile) {
  const FloatTag tag;
  const hn::RebindToUnsigned<FloatTag> bits_tag;
  std::uint32_t counter = 0;
  for (TileColumn<float>& column : tile) {
    counter += 0x9e3779b1;
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += hn::Lanes(tag)) {
      // The MurmurHash3 finalizer, without the last shift, which changes only low bits.
      auto bits = hn::LoadU(bits_tag, &keys[lane]) ^ hn::Set(bits_tag, counter);
      bits = (bits ^ hn::ShiftRight<16>(bits)) * hn::Set(bits_tag, 0x85ebca6b);
      bits = (bits ^ hn::ShiftRight<13>(bits)) * hn::Set(bits_tag, 0xc2b2ae35);
      const auto dither = hn::ConvertTo(tag, hn::BitCast(hn::RebindToSigned<FloatTag>(), bits)) *
                          hn::Set(tag, kTrellisPeriod * 0x1p-32F);
      hn::Store(hn::MulAdd(hn::Load(tag, &column[lane]), hn::LoadU(tag, &factors[lane]), dither), tag, &column[lane]);
    }
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(scale_block);
HWY_EXPORT(transform_block);
HWY_EXPORT(add_dither_lanes);

namespace {

constexpr std::size_t kRoundCount = 3;
constexpr std::size_t kSquareSize = 8;

// Transposes 8 x 8 values of 4 bytes. Both functions return the address of a row.
[[gnu::always_inline]] inline void transpose_square(const auto& get_source, const auto& get_destination) {
#pragma GCC unroll 2
  for (std::size_t half = 0; half < kSquareSize; half += 4) {
    const auto load_pair = [&](std::size_t index) {
      return _mm256_loadu2_m128(reinterpret_cast<const float*>(get_source(index + 4) + half),
                                reinterpret_cast<const float*>(get_source(index) + half));
    };
    const auto store_row = [&](std::size_t index, __m256 values) {
      _mm256_storeu_ps(reinterpret_cast<float*>(get_destination(half + index)), values);
    };
    const __m256 low01 = _mm256_unpacklo_ps(load_pair(0), load_pair(1));
    const __m256 high01 = _mm256_unpackhi_ps(load_pair(0), load_pair(1));
    const __m256 low23 = _mm256_unpacklo_ps(load_pair(2), load_pair(3));
    const __m256 high23 = _mm256_unpackhi_ps(load_pair(2), load_pair(3));
    store_row(0, _mm256_shuffle_ps(low01, low23, 0x44));
    store_row(1, _mm256_shuffle_ps(low01, low23, 0xee));
    store_row(2, _mm256_shuffle_ps(high01, high23, 0x44));
    store_row(3, _mm256_shuffle_ps(high01, high23, 0xee));
  }
}

std::span<TileColumn<float>> get_block(RowTile<float>& tile, std::size_t pass) {
  const std::size_t size = std::bit_floor(tile.size());
  return pass % 2 == 0 ? std::span(tile).first(size) : std::span(tile).last(size);
}

}  // namespace

template <typename T>
void load_tile(const TileColumn<const T*>& rows, RowTile<T>& tile) {
  const std::span columns(tile);
  for (std::size_t first = 0; first < kTileLaneCount; first += kSquareSize) {
    std::array<const T*, kSquareSize> sources;
    std::copy_n(&rows[first], kSquareSize, sources.begin());
    const bool is_full = !std::ranges::contains(sources, nullptr);
    std::size_t column = 0;
    for (; is_full && column + kSquareSize <= columns.size(); column += kSquareSize) {
      transpose_square([&](std::size_t index) { return sources[index] + column; },
                       [&](std::size_t index) { return &columns[column + index][first]; });
    }
    for (; column < columns.size(); ++column) {
      for (std::size_t index = 0; index < kSquareSize; ++index) {
        columns[column][first + index] = sources[index] == nullptr ? 0 : sources[index][column];
      }
    }
  }
}

template <typename T>
void load_tile(const T* rows, std::size_t row_count, RowTile<T>& tile) {
  TileColumn<const T*> pointers{};
  for (std::size_t lane = 0; lane < row_count; ++lane) pointers[lane] = rows + lane * tile.size();
  load_tile(pointers, tile);
}

template <typename T>
void store_tile(const RowTile<T>& tile, std::size_t row_count, T* rows) {
  const std::span columns(tile);
  for (std::size_t first = 0; first < row_count; first += kSquareSize) {
    const std::size_t end = std::min(row_count, first + kSquareSize);
    std::size_t column = 0;
    for (; end - first == kSquareSize && column + kSquareSize <= columns.size(); column += kSquareSize) {
      transpose_square([&](std::size_t index) { return &columns[column + index][first]; },
                       [&](std::size_t index) { return rows + (first + index) * columns.size() + column; });
    }
    for (; column < columns.size(); ++column) {
      for (std::size_t lane = first; lane < end; ++lane) rows[lane * columns.size() + column] = columns[column][lane];
    }
  }
}

template void load_tile(const TileColumn<const float*>&, RowTile<float>&);
template void load_tile(const float*, std::size_t, RowTile<float>&);
template void load_tile(const std::int32_t*, std::size_t, RowTile<std::int32_t>&);
template void store_tile(const RowTile<float>&, std::size_t, float*);
template void store_tile(const RowTile<std::int32_t>&, std::size_t, std::int32_t*);

void add_dither(const TileColumn<float>& factors, const TileColumn<std::uint32_t>& dither_keys, RowTile<float>& tile) {
  HWY_DYNAMIC_DISPATCH(add_dither_lanes)(factors, dither_keys, tile);
}

TileRotation::TileRotation(std::size_t dimension, std::uint64_t seed)
    : pass_factors_(std::has_single_bit(dimension) ? kRoundCount : 2 * kRoundCount,
                    std::vector<float>(std::bit_floor(dimension))) {
  RandomStream random({seed, dimension});
  for (std::vector<float>& factors : pass_factors_) {
    const auto magnitude = static_cast<float>(1 / std::sqrt(static_cast<double>(factors.size())));
    for (float& factor : factors) factor = random.draw_bits() % 2 == 0 ? magnitude : -magnitude;
  }
}

void TileRotation::rotate_tile(RowTile<float>& tile) const {
  for (std::size_t pass = 0; pass < pass_factors_.size(); ++pass) {
    HWY_DYNAMIC_DISPATCH(transform_block)(get_block(tile, pass), pass_factors_[pass].data());
  }
}

void TileRotation::rotate_tile_back(RowTile<float>& tile) const {
  for (std::size_t pass = pass_factors_.size(); pass-- > 0;) {
    HWY_DYNAMIC_DISPATCH(transform_block)(get_block(tile, pass), nullptr);
    HWY_DYNAMIC_DISPATCH(scale_block)(get_block(tile, pass), pass_factors_[pass].data());
  }
}

}  // namespace coreset
#endif
