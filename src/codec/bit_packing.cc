#include "codec/bit_packing.h"

#include <hwy/highway.h>

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace coreset {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kGroupSize = 8;
constexpr hn::FixedTag<std::int32_t, kGroupSize> kTag;
constexpr hn::FixedTag<std::uint32_t, kGroupSize> kUnsignedTag;
constexpr hn::FixedTag<std::uint8_t, kGroupSize> kByteTag;
using Group = hn::Vec<decltype(kTag)>;

HWY_INLINE void pack_group(Group group, int width, std::uint8_t* output) {
  if (width >= 8) hn::StoreU(hn::TruncateTo(kByteTag, hn::BitCast(kUnsignedTag, group)), kByteTag, output);
  for (int bit = width >= 8 ? 8 : 0; bit < width; ++bit) {
    output[bit] = static_cast<std::uint8_t>(hn::BitsFromMask(kTag, hn::IsNegative(hn::ShiftLeftSame(group, 31 - bit))));
  }
}

HWY_INLINE Group unpack_group(const std::uint8_t* input, int width) {
  Group group = width >= 8 ? hn::PromoteTo(kTag, hn::LoadU(kByteTag, input)) : hn::Zero(kTag);
  for (int bit = width >= 8 ? 8 : 0; bit < width; ++bit) {
    group |= hn::ShiftLeftSame((hn::Set(kTag, input[bit]) >> hn::Iota(kTag, 0)) & hn::Set(kTag, 1), bit);
  }
  return hn::ShiftRightSame(hn::ShiftLeftSame(group, 32 - width), 32 - width);
}

}  // namespace

int compute_packed_width(std::span<const std::int32_t> values) {
  std::uint32_t bits = 0;
  for (const std::int32_t value : values) bits |= static_cast<std::uint32_t>((value << 1) ^ (value >> 31));
  return bits == 0 ? 0 : std::max(8, std::bit_width(bits));
}

std::size_t get_packed_size(std::size_t value_count, int width) {
  check_argument(width >= 0 && width <= 32, "cannot decode packed integers: width={}, expected 0 to 32", width);
  return (value_count + kGroupSize - 1) / kGroupSize * static_cast<std::size_t>(width);
}

void append_packed(std::span<const std::int32_t> values, int width, std::string& bytes) {
  if (width == 0) return;
  const std::size_t start = bytes.size();
  bytes.resize(start + get_packed_size(values.size(), width));
  auto* output = reinterpret_cast<std::uint8_t*>(&bytes[start]);
  for (; values.size() >= kGroupSize; values = values.subspan(kGroupSize), output += width) {
    pack_group(hn::LoadU(kTag, values.data()), width, output);
  }
  if (!values.empty()) pack_group(hn::LoadN(kTag, values.data(), values.size()), width, output);
}

void read_packed(const char* bytes, int width, std::span<std::int32_t> values) {
  if (width == 0) {
    std::ranges::fill(values, 0);
    return;
  }
  const auto* input = reinterpret_cast<const std::uint8_t*>(bytes);
  for (; values.size() >= kGroupSize; values = values.subspan(kGroupSize), input += width) {
    hn::StoreU(unpack_group(input, width), kTag, values.data());
  }
  if (!values.empty()) hn::StoreN(unpack_group(input, width), kTag, values.data(), values.size());
}

}  // namespace coreset
