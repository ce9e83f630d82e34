#include "codec/seed_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

namespace coreset {
namespace {

enum class SeedKind : std::uint8_t { kOffset, kFloat32, kFloat64 };

using OffsetCodes = std::array<std::int8_t, kSketchDimension>;

// A step is the upper 16 bits of a float64.
Sketch apply_offset(Sketch parent, std::uint16_t step_bits, const OffsetCodes& codes) {
  const auto step = std::bit_cast<double>(std::uint64_t{step_bits} << 48);
  for (std::size_t index = 0; index < kSketchDimension; ++index) parent[index] += step * codes[index];
  return parent;
}

Sketch read_seed(ByteReader& reader, const std::vector<Sketch>& seeds) {
  const auto kind = reader.read_value<SeedKind>();
  if (kind == SeedKind::kFloat64) return reader.read_value<Sketch>();
  if (kind == SeedKind::kFloat32) {
    Sketch sketch;
    std::ranges::copy(reader.read_value<std::array<float, kSketchDimension>>(), sketch.begin());
    return sketch;
  }
  check_argument(kind == SeedKind::kOffset, "cannot decode seeds: kind={}, expected at most 2", static_cast<int>(kind));
  std::uint32_t parent_index = reader.read_value<std::uint16_t>();
  parent_index |= std::uint32_t{reader.read_value<std::uint8_t>()} << 16;
  check_argument(parent_index < seeds.size(), "cannot decode seeds: parent_index={}, expected below {}", parent_index,
                 seeds.size());
  const auto step_bits = reader.read_value<std::uint16_t>();
  return apply_offset(seeds[parent_index], step_bits, reader.read_value<OffsetCodes>());
}

}  // namespace

void append_exact_sketch(std::string& bytes, const Sketch& sketch) {
  std::array<float, kSketchDimension> narrow{};
  std::ranges::transform(sketch, narrow.begin(), [](double value) { return static_cast<float>(value); });
  if (std::ranges::equal(narrow, sketch)) {
    append_value(bytes, SeedKind::kFloat32);
    append_value(bytes, narrow);
  } else {
    append_value(bytes, SeedKind::kFloat64);
    append_value(bytes, sketch);
  }
}

Sketch append_offset_seed(std::string& bytes, const Sketch& sketch, const std::vector<Sketch>& seeds,
                          std::uint32_t parent_index) {
  const Sketch& parent = seeds[parent_index];
  double max_offset = 0;
  for (std::size_t index = 0; index < kSketchDimension; ++index) {
    max_offset = std::max(max_offset, std::abs(sketch[index] - parent[index]));
  }
  const auto step_bits = static_cast<std::uint16_t>((std::bit_cast<std::uint64_t>(max_offset / 127) >> 48) + 1);
  const auto step = std::bit_cast<double>(std::uint64_t{step_bits} << 48);
  OffsetCodes codes{};
  for (std::size_t index = 0; index < kSketchDimension; ++index) {
    codes[index] = static_cast<std::int8_t>(std::nearbyint((sketch[index] - parent[index]) / step));
  }
  append_value(bytes, SeedKind::kOffset);
  append_value(bytes, static_cast<std::uint16_t>(parent_index));
  append_value(bytes, static_cast<std::uint8_t>(parent_index >> 16));
  append_value(bytes, step_bits);
  append_value(bytes, codes);
  return apply_offset(parent, step_bits, codes);
}

void decode_seeds(std::string_view bytes, std::vector<Sketch>& seeds) {
  ByteReader reader(bytes, "seeds");
  while (reader.get_remaining_size() > 0) {
    const Sketch seed = read_seed(reader, seeds);
    check_argument(std::ranges::all_of(seed, [](double value) { return std::isfinite(value); }),
                   "cannot decode seeds: seed_index={} is not finite", seeds.size());
    seeds.push_back(seed);
  }
}

}  // namespace coreset
