#include "migration/version1/reflector_basis.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "codec/entropy_coder.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "migration/version1/reflector_basis.cc"
#include <hwy/foreach_target.h>  // IWYU pragma: keep
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::version1::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

void apply_panel(const ReflectorBasis::Panel& panel, Tile& tile) {
  constexpr std::size_t kWidth = ReflectorBasis::kPanelWidth;
  constexpr auto get_reflector = [](std::size_t order) { return kWidth - 1 - order; };
  const hn::CappedTag<float, kTileRowCount> tag;
  const std::span entries(panel.entries);
  const std::span values = std::span(tile).last(entries.size());
  for (std::size_t lane = 0; lane < kTileRowCount; lane += hn::Lanes(tag)) {
    std::array<hn::Vec<decltype(tag)>, kWidth> coefficients;
    coefficients.fill(hn::Zero(tag));
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const auto value = hn::Load(tag, &values[index][lane]);
      for (std::size_t reflector = 0; reflector < kWidth; ++reflector) {
        coefficients[reflector] = hn::MulAdd(value, hn::Set(tag, entries[index][reflector]), coefficients[reflector]);
      }
    }
#pragma GCC unroll 8
    for (std::size_t order = 0; order < kWidth; ++order) {
      const std::size_t reflector = get_reflector(order);
      for (std::size_t earlier = 0; earlier < order; ++earlier) {
        const auto product = hn::Set(tag, panel.products[reflector][get_reflector(earlier)]);
        coefficients[reflector] = hn::NegMulAdd(product, coefficients[get_reflector(earlier)], coefficients[reflector]);
      }
      coefficients[reflector] *= hn::Set(tag, panel.factors[reflector]);
    }
    for (std::size_t index = 0; index < entries.size(); ++index) {
      auto value = hn::Load(tag, &values[index][lane]);
      for (std::size_t reflector = 0; reflector < kWidth; ++reflector) {
        value = hn::NegMulAdd(coefficients[reflector], hn::Set(tag, entries[index][reflector]), value);
      }
      hn::Store(value, tag, &values[index][lane]);
    }
  }
}

void apply_panels(std::span<const ReflectorBasis::Panel> panels, Tile& tile) {
  for (const auto& panel : panels | std::views::reverse) apply_panel(panel, tile);
}

}  // namespace
}  // namespace coreset::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset::version1 {
namespace {

HWY_EXPORT(apply_panels);

void compute_products(ReflectorBasis::Panel& panel) {
  constexpr std::size_t kWidth = ReflectorBasis::kPanelWidth;
  for (std::size_t left = 0; left < kWidth; ++left) {
    std::array<double, kWidth> sums{};
    for (const auto& entry : panel.entries) {
      for (std::size_t right = 0; right < kWidth; ++right) sums[right] += double{entry[left]} * entry[right];
    }
    std::ranges::transform(sums, panel.products[left].begin(), [](double sum) { return static_cast<float>(sum); });
    panel.factors[left] = sums[left] > 0 ? static_cast<float>(2 / sums[left]) : 0;
  }
}

}  // namespace

ReflectorBasis::ReflectorBasis(std::size_t dimension, std::size_t reflector_count,
                               std::span<const std::int32_t> integers) {
  auto integer = integers.begin();
  for (std::size_t first = 0; first < reflector_count; first += kPanelWidth) {
    Panel& panel = panels_.emplace_back();
    const std::size_t length = dimension - first;
    panel.entries.assign(length, {});
    for (std::size_t reflector = 0; reflector < std::min(kPanelWidth, reflector_count - first); ++reflector) {
      panel.entries[reflector][reflector] = static_cast<float>(get_leading_value(length - reflector));
      for (std::size_t index = reflector + 1; index < length; ++index) {
        panel.entries[index][reflector] = static_cast<float>(*integer++);
      }
    }
    compute_products(panel);
  }
}

ReflectorBasis::ReflectorBasis(std::size_t dimension, ByteReader& reader) {
  const std::size_t count = reader.read_value<std::uint16_t>();
  check_argument(count <= get_max_reflector_count(dimension),
                 "cannot decode residual model: reflector_count={}, expected at most {}", count,
                 get_max_reflector_count(dimension));
  *this = ReflectorBasis(dimension, count, read_integers(reader, get_integer_count(dimension, count)));
}

void ReflectorBasis::restore_tile(Tile& tile) const { HWY_DYNAMIC_DISPATCH(apply_panels)(panels_, tile); }

std::int32_t ReflectorBasis::get_leading_value(std::size_t length) {
  return static_cast<std::int32_t>(32 * std::sqrt(static_cast<double>(length)));
}

std::size_t ReflectorBasis::get_integer_count(std::size_t dimension, std::size_t reflector_count) {
  return reflector_count * dimension - reflector_count * (reflector_count + 1) / 2;
}

std::size_t ReflectorBasis::get_max_reflector_count(std::size_t dimension) {
  return std::min(dimension - 1, kMaxReflectorCount);
}

}  // namespace coreset::version1
#endif
