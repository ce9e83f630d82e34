#include "kernels/nearest/nearest_filter.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/nearest/nearest_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<std::int32_t> kIntegers;
constexpr hn::ScalableTag<std::uint8_t> kBytes;
using FloatVector = hn::Vec<decltype(kFloats)>;
using IntegerVector = hn::Vec<decltype(kIntegers)>;
using ByteVector = hn::Vec<decltype(kBytes)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);

// A tile's accumulators stay in registers: 24 of 32, or 12 of 16.
constexpr std::size_t kTileRowCount = 6;
constexpr std::size_t kTileVectorCount = HWY_TARGET <= HWY_AVX3_DL ? 4 : 2;
constexpr std::size_t kTileCenterCount = kTileVectorCount * kLanes;
static_assert(kFilterRowCount % kTileRowCount == 0 && kPanelSize % kTileCenterCount == 0);

// A partial tile repeats the last row.
HWY_INLINE std::size_t get_row_offset(const FilterInput& input, std::size_t index) {
  return input.row_offsets[std::min(index, input.row_offsets.size() - 1)];
}

HWY_INLINE void store_results(FloatVector estimates, FloatVector radii, std::size_t index, std::size_t center,
                              FilterOutput& output) {
  hn::Store(estimates, kFloats, &output.estimates[index][center]);
  auto* mask_bytes = reinterpret_cast<std::uint8_t*>(&output.masks[index]);
  hn::StoreMaskBits(kFloats, hn::Le(estimates, hn::Mul(radii, radii)), mask_bytes + center / 8);
}

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of vector types.
using TileSums = IntegerVector[kTileRowCount][kTileVectorCount];
using TileCodes = const std::uint8_t* [kTileRowCount];

// Adds four products to each int32 lane with VNNI, and otherwise two to each int16 lane. With intrinsics, GCC copies or
// spills the accumulators in every iteration.
HWY_INLINE void add_products(IntegerVector row, ByteVector centers, IntegerVector& sums) {
#if HWY_TARGET <= HWY_AVX3_DL
  asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(row.raw), "v"(centers.raw));
#else
  IntegerVector pairs;
  asm("vpmaddubsw %3, %2, %1\n\tvpaddw %1, %0, %0" : "+x"(sums.raw), "=&x"(pairs.raw) : "x"(row.raw), "x"(centers.raw));
#endif
}

// Sets each row's `sums` to the vectors at `initial_sums` plus the products on columns [column, end_column).
HWY_INLINE void multiply_columns(const TileCodes& row_codes, const std::uint8_t* center_codes, std::size_t column,
                                 std::size_t end_column, const void* initial_sums, TileSums& sums) {
#pragma GCC unroll 8
  for (auto& row_sums : sums) {
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kTileVectorCount; ++vector) {
      row_sums[vector] = hn::Load(kIntegers, static_cast<const std::int32_t*>(initial_sums) + vector * kLanes);
    }
  }
  do {
    ByteVector centers[kTileVectorCount];
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kTileVectorCount; ++vector) {
      centers[vector] = hn::Load(kBytes, center_codes + column * kPanelSize + 4 * vector * kLanes);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
      std::int32_t four_codes = 0;
      std::memcpy(&four_codes, row_codes[row] + column, sizeof(four_codes));
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kTileVectorCount; ++vector) {
        add_products(hn::Set(kIntegers, four_codes), centers[vector], sums[row][vector]);
      }
    }
    column += 4;
  } while (column < end_column);
}

// Sets `sums` to the products of the codes.
HWY_INLINE void multiply_tile(const TileCodes& row_codes, const CenterPanel& panel, std::size_t first_center,
                              TileSums& sums) {
  const std::uint8_t* center_codes = panel.codes.data() + 4 * first_center;
  const std::size_t column_count = panel.column_count;
#if HWY_TARGET <= HWY_AVX3_DL
  multiply_columns(row_codes, center_codes, 0, column_count, &panel.initial_sums[first_center], sums);
#else
  const auto multiply_chunk = [&](std::size_t column, bool is_first) HWY_ATTR __attribute__((always_inline)) {
    TileSums chunk_sums;
    multiply_columns(row_codes, center_codes, column, std::min(column + kChunkSize, column_count),
                     &panel.initial_chunk_sums[2 * (column / kChunkSize * kPanelSize + first_center)], chunk_sums);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kTileVectorCount; ++vector) {
        const IntegerVector sum{_mm256_madd_epi16(chunk_sums[row][vector].raw, _mm256_set1_epi16(1))};
        sums[row][vector] = is_first ? sum : hn::Add(sums[row][vector], sum);
      }
    }
  };
  multiply_chunk(0, true);
  for (std::size_t column = kChunkSize; column < column_count; column += kChunkSize) multiply_chunk(column, false);
#endif
}

// Calls finish(row, center, estimates) for each vector of the tile.
template <typename Finish>
HWY_INLINE void estimate_tile(const TileCodes& row_codes, const QuantizationTerms* const (&row_terms)[kTileRowCount],
                              const CenterPanel& panel, std::size_t first_center, const Finish& finish) {
  TileSums sums;
  multiply_tile(row_codes, panel, first_center, sums);
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row) {
    const FloatVector factor = hn::Set(kFloats, -2 * row_terms[row]->scale);
    const FloatVector row_norm = hn::Set(kFloats, row_terms[row]->squared_norm);
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kTileVectorCount; ++vector) {
      const std::size_t center = first_center + vector * kLanes;
      const FloatVector products =
          hn::Mul(hn::ConvertTo(kFloats, sums[row][vector]), hn::Load(kFloats, &panel.scales[center]));
      const FloatVector norms = hn::Add(hn::Load(kFloats, &panel.squared_norms[center]), row_norm);
      finish(row, center, hn::MulAdd(products, factor, norms));
    }
  }
}

HWY_INLINE void filter_int8_tile(const FilterInput& input, const CenterPanel& panel, std::size_t first_index,
                                 std::size_t first_center, FilterOutput& output) {
  TileCodes row_codes;
  const QuantizationTerms* row_terms[kTileRowCount];
  float radii[kTileRowCount];
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row) {
    const std::size_t offset = get_row_offset(input, first_index + row);
    row_codes[row] = input.rows.get_codes(input.row_indexes[offset]).data();
    row_terms[row] = &input.rows.get_terms(input.row_indexes[offset]);
    radii[row] = input.radii[offset];
  }
  estimate_tile(row_codes, row_terms, panel, first_center,
                [&](std::size_t row, std::size_t center, FloatVector estimates) HWY_ATTR {
                  const FloatVector radius =
                      hn::Add(hn::Set(kFloats, radii[row]), hn::Load(kFloats, &panel.margins[center]));
                  store_results(estimates, radius, first_index + row, center, output);
                });
}

HWY_INLINE void estimate_prefix_tiles(const PrefixRow* rows, const CenterPanel& panel, std::size_t panel_index) {
  TileCodes row_codes;
  const QuantizationTerms* row_terms[kTileRowCount];
  float* outputs[kTileRowCount];
  FloatVector minima[kTileRowCount];
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row) {
    row_codes[row] = rows[row].codes;
    row_terms[row] = &rows[row].terms;
    outputs[row] = rows[row].estimates + panel_index * kPanelSize;
    minima[row] = hn::Inf(kFloats);
  }
  for (std::size_t first_center = 0; first_center < kPanelSize; first_center += kTileCenterCount) {
    estimate_tile(row_codes, row_terms, panel, first_center,
                  [&](std::size_t row, std::size_t center, FloatVector estimates) HWY_ATTR {
                    hn::Store(estimates, kFloats, outputs[row] + center);
                    minima[row] = hn::Min(minima[row], estimates);
                  });
  }
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row)
    rows[row].panel_minima[panel_index] = hn::ReduceMin(kFloats, minima[row]);
}

// Calls finish(row, vector, estimates) for each vector of the tile.
template <std::size_t kVectorCount, typename Finish>
HWY_INLINE void estimate_float32_tile(const float* const (&row_values)[kTileRowCount], const float* center_values,
                                      std::size_t dimension, const Finish& finish) {
  FloatVector sums[kTileRowCount][kVectorCount];
#pragma GCC unroll 8
  for (auto& row_sums : sums) {
#pragma GCC unroll 8
    for (FloatVector& sum : row_sums) sum = hn::Zero(kFloats);
  }
  std::size_t column = 0;
  do {
    FloatVector centers[kVectorCount];
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      centers[vector] = hn::Load(kFloats, center_values + column * kPanelSize + vector * kLanes);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
      const FloatVector value = hn::Set(kFloats, row_values[row][column]);
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const FloatVector difference = hn::Sub(value, centers[vector]);
        sums[row][vector] = hn::MulAdd(difference, difference, sums[row][vector]);
      }
    }
  } while (++column < dimension);
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row) {
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) finish(row, vector, sums[row][vector]);
  }
}

HWY_INLINE void filter_float32_tile(const FilterInput& input, const CenterPanel& panel, std::size_t first_index,
                                    std::size_t first_center, FilterOutput& output) {
  const MatrixView points = input.rows.get_values();
  const float* row_values[kTileRowCount];
  float radii[kTileRowCount];
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileRowCount; ++row) {
    const std::size_t offset = get_row_offset(input, first_index + row);
    row_values[row] = points.get_row(input.row_indexes[offset]).data();
    radii[row] = input.radii[offset];
  }
  estimate_float32_tile<kTileVectorCount>(row_values, panel.values.data() + first_center, points.dimension,
                                          [&](std::size_t row, std::size_t vector, FloatVector estimates) HWY_ATTR {
                                            store_results(estimates, hn::Set(kFloats, radii[row]), first_index + row,
                                                          first_center + vector * kLanes, output);
                                          });
}

void estimate_float32_tiles(MatrixView rows, const float* center_values, std::size_t center_count,
                            FilterOutput& output) {
  for (std::size_t first_row = 0; first_row < rows.row_count; first_row += kTileRowCount) {
    const float* row_values[kTileRowCount];
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTileRowCount; ++row) {
      row_values[row] = rows.get_row(std::min(first_row + row, rows.row_count - 1)).data();
    }
    for (std::size_t center = 0; center < center_count; center += 2 * kLanes) {
      const auto store_estimates = [&](std::size_t row, std::size_t vector, FloatVector estimates) HWY_ATTR {
        hn::Store(estimates, kFloats, &output.estimates[first_row + row][center + vector * kLanes]);
      };
      if (center + kLanes < center_count) {
        estimate_float32_tile<2>(row_values, center_values + center, rows.dimension, store_estimates);
      } else {
        estimate_float32_tile<1>(row_values, center_values + center, rows.dimension, store_estimates);
      }
    }
  }
}
// NOLINTEND(modernize-avoid-c-arrays)

void estimate_prefix_panels(const PrefixRow* rows, std::span<const CenterPanel> panels) {
  static_assert(kPrefixRowCount % kTileRowCount == 0);
  for (std::size_t index = 0; index < panels.size(); ++index) {
    for (std::size_t row = 0; row < kPrefixRowCount; row += kTileRowCount)
      estimate_prefix_tiles(rows + row, panels[index], index);
  }
}

void filter_int8_tiles(const FilterInput& input, const CenterPanel& panel, FilterOutput& output) {
  for (std::size_t center = 0; center < panel.center_indexes.size(); center += kTileCenterCount) {
    for (std::size_t index = 0; index < input.row_offsets.size(); index += kTileRowCount) {
      filter_int8_tile(input, panel, index, center, output);
    }
  }
}

void filter_float32_tiles(const FilterInput& input, const CenterPanel& panel, FilterOutput& output) {
  for (std::size_t center = 0; center < panel.center_indexes.size(); center += kTileCenterCount) {
    for (std::size_t index = 0; index < input.row_offsets.size(); index += kTileRowCount) {
      filter_float32_tile(input, panel, index, center, output);
    }
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

constexpr float kFarNormFactor = 4;

HWY_EXPORT(estimate_prefix_panels);
HWY_EXPORT(estimate_float32_tiles);
HWY_EXPORT(filter_int8_tiles);
HWY_EXPORT(filter_float32_tiles);

void store_initial_chunk_sums(const std::uint8_t* chunk, std::int16_t* initial_sums) {
  const __m256i pairs = _mm256_maddubs_epi16(_mm256_set1_epi8(static_cast<char>(kRowCodeOffset)),
                                             _mm256_load_si256(reinterpret_cast<const __m256i*>(chunk)));
  __m128i sums = _mm_add_epi16(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
  sums = _mm_add_epi16(sums, _mm_unpackhi_epi64(sums, sums));
  sums = _mm_add_epi16(sums, _mm_srli_epi64(sums, 32));
  _mm_storeu_si32(initial_sums, _mm_sub_epi16(_mm_setzero_si128(), sums));
}

void fill_panel(const Int8Rows& centers, CenterPanel& panel) {
  const std::size_t padded_dimension = (panel.column_count + 3) / 4 * 4;
  const bool is_prefix = panel.column_count < centers.get_values().dimension;
  panel.squared_norms.fill(std::numeric_limits<float>::infinity());
  panel.min_norm = std::numeric_limits<float>::infinity();
  panel.codes.assign(padded_dimension * kPanelSize, 0);
  panel.initial_chunk_sums.assign(2 * kPanelSize * ((padded_dimension + kChunkSize - 1) / kChunkSize), 0);
  for (std::size_t lane = 0; lane < panel.center_indexes.size(); ++lane) {
    const std::uint32_t center = panel.center_indexes[lane];
    const QuantizationTerms terms =
        is_prefix ? centers.compute_prefix_terms(center, panel.column_count) : centers.get_terms(center);
    panel.scales[lane] = terms.scale;
    panel.squared_norms[lane] = terms.squared_norm;
    panel.margins[lane] = terms.margin;
    panel.min_norm = std::min(panel.min_norm, terms.norm);
    panel.initial_sums[lane] = -kRowCodeOffset * terms.code_sum;
    const std::span<const std::uint8_t> codes = centers.get_codes(center);
    for (std::size_t column = 0; column < padded_dimension; column += 4) {
      std::memcpy(&panel.codes[column * kPanelSize + 4 * lane], &codes[column], 4);
    }
    for (std::size_t column = 0; column < padded_dimension; column += kChunkSize) {
      store_initial_chunk_sums(&codes[column],
                               &panel.initial_chunk_sums[2 * (column / kChunkSize * kPanelSize + lane)]);
    }
  }
}

}  // namespace

std::vector<std::uint32_t> list_centers(std::size_t begin, std::size_t end) {
  std::vector<std::uint32_t> indexes(end - begin);
  std::ranges::iota(indexes, static_cast<std::uint32_t>(begin));
  return indexes;
}

std::vector<std::uint32_t> order_far_centers_last(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes) {
  const auto far_centers = std::ranges::stable_partition(center_indexes, [&](std::uint32_t center) {
    return centers.get_terms(center).norm <= kFarNormFactor * centers.get_typical_norm();
  });
  std::ranges::stable_sort(far_centers, {},
                           [&](std::uint32_t center) { return std::ilogb(centers.get_terms(center).norm); });
  return center_indexes;
}

CenterPanels::CenterPanels(const Int8Rows& centers) : CenterPanels(centers, centers.get_values().dimension) {}

CenterPanels::CenterPanels(const Int8Rows& centers, std::size_t column_count)
    : CenterPanels(centers, order_far_centers_last(centers, list_centers(0, centers.get_values().row_count)),
                   column_count) {}

CenterPanels::CenterPanels(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes)
    : CenterPanels(centers, std::move(center_indexes), centers.get_values().dimension) {}

CenterPanels::CenterPanels(const Int8Rows& centers, std::vector<std::uint32_t> center_indexes, std::size_t column_count)
    : centers_(centers),
      center_indexes_(std::move(center_indexes)),
      panels_((center_indexes_.size() + kPanelSize - 1) / kPanelSize) {
  run_parallel_blocks(center_indexes_.size(), kPanelSize, [&](std::size_t begin, std::size_t end) {
    CenterPanel& panel = panels_[begin / kPanelSize];
    panel.center_indexes = std::span(center_indexes_).subspan(begin, end - begin);
    panel.column_count = column_count;
    fill_panel(centers, panel);
  });
  for (std::size_t index = panels_.size(); index > 1; --index)
    panels_[index - 2].min_norm = std::min(panels_[index - 2].min_norm, panels_[index - 1].min_norm);
}

void estimate_prefix_costs(std::span<const PrefixRow, kPrefixRowCount> rows, std::span<const CenterPanel> panels) {
  HWY_DYNAMIC_DISPATCH(estimate_prefix_panels)(rows.data(), panels);
}

void filter_int8(const FilterInput& input, const CenterPanel& panel, FilterOutput& output) {
  HWY_DYNAMIC_DISPATCH(filter_int8_tiles)(input, panel, output);
}

Buffer<float> transpose_centers(MatrixView centers) {
  Buffer<float> values(centers.dimension * kPanelSize, std::numeric_limits<float>::infinity());
  for (std::size_t lane = 0; lane < centers.row_count; ++lane) {
    const std::span<const float> center = centers.get_row(lane);
    for (std::size_t column = 0; column < center.size(); ++column) values[column * kPanelSize + lane] = center[column];
  }
  return values;
}

void estimate_float32_costs(MatrixView rows, std::span<const float> transposed_centers, std::size_t center_count,
                            FilterOutput& output) {
  HWY_DYNAMIC_DISPATCH(estimate_float32_tiles)(rows, transposed_centers.data(), center_count, output);
}

void filter_float32(const FilterInput& input, const CenterPanel& panel, MatrixView centers, FilterOutput& output) {
  std::call_once(panel.values_flag,
                 [&] { panel.values = transpose_centers(gather_rows(centers, panel.center_indexes)); });
  HWY_DYNAMIC_DISPATCH(filter_float32_tiles)(input, panel, output);
}

}  // namespace coreset
#endif
