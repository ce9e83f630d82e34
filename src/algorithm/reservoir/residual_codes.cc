#include "algorithm/reservoir/residual_codes.h"

#include <algorithm>
#include <cmath>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "algorithm/reservoir/residual_codes.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kIntegers;
constexpr hn::Rebind<std::int8_t, decltype(kFloats)> kCodes;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);
constexpr float kMaxCode = 127;

float encode_row(std::span<const float> row, std::span<const float> anchor, std::int8_t* codes) {
  const auto load_residuals = [&](std::size_t column) HWY_ATTR {
    const std::size_t count = row.size() - column;
    return hn::Sub(hn::LoadN(kFloats, &row[column], count), hn::LoadN(kFloats, &anchor[column], count));
  };
  auto magnitudes = hn::Zero(kFloats);
  for (std::size_t column = 0; column < row.size(); column += kLanes)
    magnitudes = hn::Max(magnitudes, hn::Abs(load_residuals(column)));
  const float scale = hn::ReduceMax(kFloats, magnitudes) / kMaxCode;
  if (!std::isnormal(scale)) {
    std::fill_n(codes, row.size(), 0);
    return 0;
  }
  for (std::size_t column = 0; column < row.size(); column += kLanes) {
    const auto integers = hn::NearestInt(hn::Mul(load_residuals(column), hn::Set(kFloats, 1 / scale)));
    hn::StoreN(hn::DemoteTo(kCodes, integers), kCodes, codes + column, row.size() - column);
  }
  return scale;
}

void decode_row(const std::int8_t* codes, float scale, const float* anchor, std::span<float> row) {
  std::size_t column = 0;
  for (; column + kLanes <= row.size(); column += kLanes) {
    const auto steps = hn::ConvertTo(kFloats, hn::PromoteTo(kIntegers, hn::LoadU(kCodes, codes + column)));
    hn::StoreU(hn::MulAdd(steps, hn::Set(kFloats, scale), hn::LoadU(kFloats, anchor + column)), kFloats, &row[column]);
  }
  for (; column < row.size(); ++column)
    row[column] = std::fma(static_cast<float>(codes[column]), scale, anchor[column]);
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(encode_row);
HWY_EXPORT(decode_row);

}  // namespace

float encode_residual(std::span<const float> row, std::span<const float> anchor, std::int8_t* codes) {
  return HWY_DYNAMIC_DISPATCH(encode_row)(row, anchor, codes);
}

void decode_residual(const std::int8_t* codes, float scale, const float* anchor, std::span<float> row) {
  HWY_DYNAMIC_DISPATCH(decode_row)(codes, scale, anchor, row);
}

}  // namespace coreset
#endif
