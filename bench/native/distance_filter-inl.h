// Finds the pairs of a row and a center that are within the row's distance limit. Compiled once per Highway target.
#if defined(HARNESS_DISTANCE_FILTER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HARNESS_DISTANCE_FILTER_INL_H
#undef HARNESS_DISTANCE_FILTER_INL_H
#else
#define HARNESS_DISTANCE_FILTER_INL_H
#endif

#include <hwy/aligned_allocator.h>
#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <vector>

HWY_BEFORE_NAMESPACE();
namespace harness::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Index = std::int64_t;

constexpr hn::ScalableTag<double> kDoubleTag;
constexpr Index kDoubleLaneCount = hn::MaxLanes(kDoubleTag);
// A chunk of rows stays in the cache while it is compared with all centers.
constexpr Index kChunkRowCount = 96;

HWY_INLINE auto load_doubles(const double* values) { return hn::LoadU(kDoubleTag, values); }

HWY_INLINE auto load_doubles(const float* values) {
  return hn::PromoteTo(kDoubleTag, hn::LoadU(hn::Rebind<float, decltype(kDoubleTag)>(), values));
}

template <typename Value>
double compute_squared_distance(const Value* row, const double* center, Index dimension) {
  auto even = hn::Zero(kDoubleTag);
  auto odd = even;
  Index column = 0;
  for (; column + 2 * kDoubleLaneCount <= dimension; column += 2 * kDoubleLaneCount) {
    const auto low = load_doubles(row + column) - load_doubles(center + column);
    const auto high = load_doubles(row + column + kDoubleLaneCount) - load_doubles(center + column + kDoubleLaneCount);
    even = hn::MulAdd(low, low, even);
    odd = hn::MulAdd(high, high, odd);
  }
  double sum = hn::ReduceSum(kDoubleTag, even + odd);
  for (; column < dimension; ++column) sum += (row[column] - center[column]) * (row[column] - center[column]);
  return sum;
}

template <typename UnsignedBytes, typename SignedBytes, typename Sums>
HWY_INLINE void add_code_products(UnsignedBytes left, SignedBytes right, Sums& sums) {
#if HWY_TARGET == HWY_AVX3_DL
  // With the intrinsic, GCC 15 copies and spills the sums in every iteration.
  asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(left.raw), "v"(right.raw));
#else
  sums = hn::SumOfMulQuadAccumulate(hn::DFromV<Sums>(), left, right, sums);
#endif
}

// Relative to an origin, a row is step * (p + e) and a center is step' * (q + f), where p and q hold 8-bit integers and
// no value of e or f exceeds 1/2 in magnitude. Their product is therefore at most
// step * step' * (p.q + |p|_1 / 2 + |q|_1 / 2 + dimension / 4), which bounds their distance from below.
//
// Not thread-safe.
class DistanceFilter {
 public:
  explicit DistanceFilter(Index dimension)
      : dimension_(dimension),
        group_count_((dimension + 3) / 4),
        offsets_(hwy::RoundUpTo(dimension, kDoubleLaneCount)),
        codes_(offsets_.size()),
        row_groups_(kChunkRowCount * group_count_) {}

  // Removes all centers. `origin` and the centers must outlive the later calls. `length` is about the largest distance
  // of a center from `origin`; it keeps the bounds within float32's range.
  void reset(const double* origin, double length) {
    origin_ = origin;
    scale_ = length > 0 ? 1 / length : 0;
    centers_.clear();
    panels_.clear();
    center_groups_.clear();
  }

  void add_center(const double* center) {
    const Index lane = std::ssize(centers_) % kPanelWidth;
    if (lane == 0) {
      panels_.emplace_back();
      center_groups_.resize(center_groups_.size() + group_count_ * kPanelWidth);
    }
    const Encoding encoding = encode_vector(center);
    std::uint32_t* groups = &center_groups_[center_groups_.size() - group_count_ * kPanelWidth + lane];
    for (Index group = 0; group < group_count_; ++group) groups[group * kPanelWidth] = get_code_group(group);
    Panel& panel = panels_.back();
    panel.norms[lane] = static_cast<float>(encoding.norm * scale_ * scale_);
    panel.steps[lane] = static_cast<float>(2 * encoding.step * scale_);
    panel.margins[lane] = encoding.margin - 128 * encoding.code_sum;  // The rows' codes are offset by 128.
    panel.lane_mask |= std::uint32_t{1} << lane;
    centers_.push_back(center);
  }

  // `limit` is a squared distance. `values` must outlive the next search.
  void set_row(Index index, const float* values, double limit) {
    const Encoding encoding = encode_vector(values);
    std::uint32_t* groups = &row_groups_[(index - index % kTileRowCount) * group_count_ + index % kTileRowCount];
    for (Index group = 0; group < group_count_; ++group) {
      groups[group * kTileRowCount] = get_code_group(group) ^ 0x80808080U;
    }
    rows_[index] = {.values = values,
                    .norm = encoding.norm,
                    .step = static_cast<float>(encoding.step * scale_),
                    .margin = encoding.margin};
    set_limit(index, limit);
  }

  void set_limit(Index index, double limit) {
    Row& row = rows_[index];
    row.limit = limit;
    row.threshold = static_cast<float>((limit / kRoundingFactor - row.norm) * scale_ * scale_ + kUnderflowMargin);
  }

  // Calls visit(row index, center index, squared distance) for each pair of the first `row_count` rows and at least the
  // first `center_count` centers that is below the row's limit, in ascending order of centers. It may call set_limit.
  template <typename Visitor>
  void search_pairs(Index row_count, Index center_count, const Visitor& visit) {
    for (Index first_center = 0; first_center < center_count; first_center += kPanelWidth) {
      for (Index first_row = 0; first_row < row_count; first_row += kTileRowCount) {
        std::array<std::uint32_t, kTileRowCount> masks;
        if (!filter_tile(first_row, first_center / kPanelWidth, masks)) continue;
        for (Index row = first_row; row < std::min(row_count, first_row + kTileRowCount); ++row) {
          for (std::uint32_t mask = masks[row - first_row]; mask != 0; mask &= mask - 1) {
            const Index center = first_center + std::countr_zero(mask);
            const double cost = compute_squared_distance(rows_[row].values, centers_[center], dimension_);
            if (cost < rows_[row].limit) visit(row, center, cost);
          }
        }
      }
    }
  }

 private:
  static constexpr hn::ScalableTag<float> kFloatTag{};
  static constexpr hn::ScalableTag<std::int32_t> kIntegerTag{};
  static constexpr Index kLaneCount = hn::MaxLanes(kFloatTag);
  // The products of a tile of rows and a panel of centers stay in the vector registers.
  static constexpr Index kPanelWidth = 2 * kLaneCount;
  static constexpr Index kTileRowCount = kLaneCount == 16 ? 12 : 4;
  // These two keep the bounds valid in float32.
  static constexpr double kRoundingFactor = 1 - 1e-5;
  static constexpr double kUnderflowMargin = 1e-30;

  struct Encoding {
    double norm;  // Squared, and multiplied by kRoundingFactor.
    double step;
    std::int32_t margin;  // At least |codes|_1 / 2 + dimension / 8.
    std::int32_t code_sum;
  };

  struct Row {
    const float* values;
    double norm;
    double limit;
    float step;
    float threshold;
    std::int32_t margin;
  };

  struct Panel {
    std::array<float, kPanelWidth> norms{};
    std::array<float, kPanelWidth> steps{};
    std::array<std::int32_t, kPanelWidth> margins{};
    std::uint32_t lane_mask = 0;
  };

  // Writes codes_.
  template <typename Value>
  Encoding encode_vector(const Value* values) {
    const Index dimension = dimension_;
    const Index padded_dimension = std::ssize(offsets_);
    double* HWY_RESTRICT offsets = offsets_.data();
    std::int8_t* HWY_RESTRICT codes = codes_.data();
    for (Index column = 0; column < dimension; ++column) offsets[column] = values[column] - origin_[column];
    auto norms = hn::Zero(kDoubleTag);
    auto magnitudes = norms;
    for (Index column = 0; column < padded_dimension; column += kDoubleLaneCount) {
      const auto offset = load_doubles(offsets + column);
      norms = hn::MulAdd(offset, offset, norms);
      magnitudes = hn::Max(magnitudes, hn::Abs(offset));
    }
    const double step = hn::ReduceMax(kDoubleTag, magnitudes) / 127;
    const auto factor = hn::Set(kDoubleTag, std::isnormal(step) ? 1 / step : 0);
    constexpr hn::Rebind<std::int32_t, decltype(kDoubleTag)> kCodeTag;
    constexpr hn::Rebind<std::int8_t, decltype(kDoubleTag)> kByteTag;
    auto sums = hn::Zero(kCodeTag);
    auto absolute_sums = sums;
    for (Index column = 0; column < padded_dimension; column += kDoubleLaneCount) {
      const auto code = hn::DemoteInRangeTo(kCodeTag, hn::Round(load_doubles(offsets + column) * factor));
      sums = sums + code;
      absolute_sums = absolute_sums + hn::Abs(code);
      hn::StoreU(hn::DemoteTo(kByteTag, code), kByteTag, codes + column);
    }
    return {.norm = hn::ReduceSum(kDoubleTag, norms) * kRoundingFactor,
            .step = step,
            .margin = static_cast<std::int32_t>(hn::ReduceSum(kCodeTag, absolute_sums) / 2 + dimension / 8 + 2),
            .code_sum = hn::ReduceSum(kCodeTag, sums)};
  }

  [[nodiscard]] std::uint32_t get_code_group(Index group) const {
    std::uint32_t codes = 0;
    std::memcpy(&codes, &codes_[4 * group], sizeof codes);
    return codes;
  }

  // Sets a bit of `masks` for each center that the bound does not rule out. Returns whether there is any.
  HWY_NOINLINE bool filter_tile(Index first_row, Index panel_index,
                                std::array<std::uint32_t, kTileRowCount>& masks) const {
    const Index group_count = group_count_;
    const Panel& panel = panels_[panel_index];
    const Row* rows = &rows_[first_row];
    const std::uint32_t* row_groups = &row_groups_[first_row * group_count];
    const std::uint32_t* center_groups = &center_groups_[panel_index * group_count * kPanelWidth];
    constexpr hn::ScalableTag<std::uint32_t> kGroupTag;
    constexpr hn::ScalableTag<std::uint8_t> kRowTag;
    constexpr hn::ScalableTag<std::int8_t> kCenterTag;

    std::array<std::array<hn::Vec<decltype(kIntegerTag)>, 2>, kTileRowCount> products;
    HWY_UNROLL(24)
    for (Index index = 0; index < 2 * kTileRowCount; ++index) {
      products[index / 2][index % 2] =
          hn::LoadU(kIntegerTag, &panel.margins[index % 2 * kLaneCount]) + hn::Set(kIntegerTag, rows[index / 2].margin);
    }
    Index group = 0;
    do {
      HWY_UNROLL(24)
      for (Index index = 0; index < 2 * kTileRowCount; ++index) {
        const auto row_codes = hn::Set(kGroupTag, row_groups[group * kTileRowCount + index / 2]);
        const auto center_codes = hn::Load(kGroupTag, center_groups + (2 * group + index % 2) * kLaneCount);
        auto& product = products[index / 2][index % 2];
        add_code_products(hn::BitCast(kRowTag, row_codes), hn::BitCast(kCenterTag, center_codes), product);
      }
    } while (++group < group_count);

    std::uint32_t any_mask = 0;
    HWY_UNROLL(12)
    for (Index row = 0; row < kTileRowCount; ++row) {
      std::uint32_t excluded_mask = 0;
      HWY_UNROLL(2)
      for (Index half = 0; half < 2; ++half) {
        const auto product =
            hn::ConvertTo(kFloatTag, products[row][half]) * hn::LoadU(kFloatTag, &panel.steps[half * kLaneCount]);
        const auto bound = hn::NegMulAdd(product, hn::Set(kFloatTag, rows[row].step),
                                         hn::LoadU(kFloatTag, &panel.norms[half * kLaneCount]));
        // A bound that overflows to NaN excludes nothing.
        excluded_mask |= hn::BitsFromMask(kFloatTag, bound > hn::Set(kFloatTag, rows[row].threshold))
                         << half * kLaneCount;
      }
      masks[row] = panel.lane_mask & ~excluded_mask;
      any_mask |= masks[row];
    }
    return any_mask != 0;
  }

  Index dimension_;
  Index group_count_;  // A group is the codes of four columns.
  const double* origin_ = nullptr;
  double scale_ = 0;
  std::vector<double> offsets_;
  std::vector<std::int8_t> codes_;
  std::array<Row, kChunkRowCount> rows_{};
  std::vector<std::uint32_t> row_groups_;  // Ordered by tile, group and row.
  std::vector<const double*> centers_;
  std::vector<Panel> panels_;
  hwy::AlignedVector<std::uint32_t> center_groups_;  // Ordered by panel, group and center.
};

}  // namespace harness::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
