#include "kernels/sketch/sketch_pivots.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/buffer.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch/sketch_pivots.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<double> kDoubleTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kDoubleTag);
constexpr double kMaxBisectorRatio = 0.2;  // journal 0110 has the cost and speed of other values.

struct alignas(64) PivotValues : std::array<double, kPivotCount> {};

using PivotMask = std::array<std::uint64_t, kPivotCount / 64>;

// Sets the squared distances from `point` to the pivots, and returns the smallest. Each is one chain of fused
// multiply-adds in axis order, so the vector width has no effect.
HWY_INLINE double compute_pivot_distances(const Buffer<PivotValues>& axes, const Sketch& point, PivotValues& output) {
  constexpr std::size_t kPartCount = 8;
  auto minimums = hn::Inf(kDoubleTag);
  for (std::size_t first = 0; first < kPivotCount; first += kPartCount * kLaneCount) {
    hn::Vec<decltype(kDoubleTag)> sums[kPartCount];
    for (auto& sum : sums) sum = hn::Zero(kDoubleTag);
    HWY_UNROLL(1)
    for (std::size_t axis = 0; axis < kSketchDimension; ++axis) {
      for (std::size_t part = 0; part < kPartCount; ++part) {
        const auto difference =
            hn::Sub(hn::Set(kDoubleTag, point[axis]), hn::Load(kDoubleTag, &axes[axis][first + part * kLaneCount]));
        sums[part] = hn::MulAdd(difference, difference, sums[part]);
      }
    }
    for (std::size_t part = 0; part < kPartCount; ++part) {
      hn::Store(sums[part], kDoubleTag, &output[first + part * kLaneCount]);
      minimums = hn::Min(minimums, sums[part]);
    }
  }
  return hn::ReduceMin(kDoubleTag, minimums);
}

// Returns the pivots that `seed` applies to. `spacings` has the squared distances between pivots.
PivotMask select_pivots(const Buffer<PivotValues>& axes, const Buffer<PivotValues>& spacings, const Sketch& seed,
                        double cost_scale) {
  PivotValues distances;
  const double nearest_distance = compute_pivot_distances(axes, seed, distances);
  std::size_t nearest = 0;
  for (;; nearest += kLaneCount) {
    const auto is_nearest = hn::Eq(hn::Load(kDoubleTag, &distances[nearest]), hn::Set(kDoubleTag, nearest_distance));
    if (hn::AllFalse(kDoubleTag, is_nearest)) continue;
    nearest += hn::FindKnownFirstTrue(kDoubleTag, is_nearest);
    break;
  }
  // The bisector is (distance - nearest_distance) / (2 * sqrt(spacing)) from the seed.
  const auto tied_distance = hn::Set(kDoubleTag, nearest_distance * (1 + 0x1p-20) + 0x1p-148 / cost_scale);
  const auto factor = hn::Set(kDoubleTag, 4 * kMaxBisectorRatio * kMaxBisectorRatio * nearest_distance);
  PivotMask mask{};
  for (std::size_t word = 0; word < mask.size(); ++word) {
    for (std::size_t bit = 0; bit < 64; bit += kLaneCount) {
      const std::size_t first = 64 * word + bit;
      const auto excess = hn::ZeroIfNegative(hn::Sub(hn::Load(kDoubleTag, &distances[first]), tied_distance));
      const auto limit = hn::Mul(factor, hn::Load(kDoubleTag, &spacings[nearest][first]));
      mask[word] |= hn::BitsFromMask(kDoubleTag, hn::Le(hn::Mul(excess, excess), limit)) << bit;
    }
  }
  return mask;
}

PivotSeedLists list_seeds(std::span<const Sketch, kPivotCount> pivots, std::span<const Sketch> seeds,
                          double cost_scale) {
  Buffer<PivotValues> axes(kSketchDimension);
  for (std::size_t pivot = 0; pivot < kPivotCount; ++pivot) {
    for (std::size_t axis = 0; axis < kSketchDimension; ++axis) axes[axis][pivot] = pivots[pivot][axis];
  }
  Buffer<PivotValues> spacings(kPivotCount);
  for (std::size_t pivot = 0; pivot < kPivotCount; ++pivot)
    compute_pivot_distances(axes, pivots[pivot], spacings[pivot]);
  PivotSeedLists lists;
  for (std::uint32_t seed = 0; seed < seeds.size(); ++seed) {
    const PivotMask mask = select_pivots(axes, spacings, seeds[seed], cost_scale);
    for (std::size_t word = 0; word < mask.size(); ++word) {
      for (std::uint64_t bits = mask[word]; bits != 0; bits &= bits - 1)
        lists[64 * word + std::countr_zero(bits)].push_back(seed);
    }
  }
  return lists;
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(list_seeds);

PivotSeedLists list_seeds_by_pivot(std::span<const Sketch, kPivotCount> pivots, std::span<const Sketch> seeds,
                                   double cost_scale) {
  return HWY_DYNAMIC_DISPATCH(list_seeds)(pivots, seeds, cost_scale);
}

}  // namespace coreset
#endif
