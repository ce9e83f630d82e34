#include "algorithm/plan/seed_list.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/bytes.h"

namespace coreset {
namespace {

enum class SeedKind : std::uint8_t { kOffset, kFloat32, kFloat64 };

using OffsetCodes = std::array<std::int8_t, kSketchDimension>;

struct DecodedSeed {
  Sketch sketch{};
  double max_error = 0;
};

// A step is the upper 16 bits of a float64.
double decode_step(std::uint16_t step_bits) { return std::bit_cast<double>(std::uint64_t{step_bits} << 48); }

DecodedSeed read_offset(ByteReader& reader, const std::vector<Sketch>& seeds) {
  std::uint32_t parent_index = reader.read_value<std::uint16_t>();
  parent_index |= std::uint32_t{reader.read_value<std::uint8_t>()} << 16;
  check_argument(parent_index < seeds.size(), "cannot decode seeds: parent_index={}, expected below {}", parent_index,
                 seeds.size());
  const double step = decode_step(reader.read_value<std::uint16_t>());
  const auto codes = reader.read_value<OffsetCodes>();
  DecodedSeed seed{seeds[parent_index], kSketchDimension * step * step / 4};
  for (std::size_t index = 0; index < kSketchDimension; ++index) seed.sketch[index] += step * codes[index];
  return seed;
}

DecodedSeed read_seed(ByteReader& reader, const std::vector<Sketch>& seeds) {
  const auto kind = reader.read_value<SeedKind>();
  DecodedSeed seed;
  if (kind == SeedKind::kFloat64) {
    seed.sketch = reader.read_value<Sketch>();
  } else if (kind == SeedKind::kFloat32) {
    std::ranges::copy(reader.read_value<std::array<float, kSketchDimension>>(), seed.sketch.begin());
  } else {
    check_argument(kind == SeedKind::kOffset, "cannot decode seeds: kind={}, expected at most 2",
                   static_cast<int>(kind));
    seed = read_offset(reader, seeds);
  }
  check_argument(std::ranges::all_of(seed.sketch, [](double value) { return std::isfinite(value); }),
                 "cannot decode seeds: seed_index={} is not finite", seeds.size());
  return seed;
}

}  // namespace

std::string encode_exact_sketch(const Sketch& sketch) {
  std::array<float, kSketchDimension> narrow{};
  std::ranges::transform(sketch, narrow.begin(), [](double value) { return static_cast<float>(value); });
  std::string bytes;
  if (std::ranges::equal(narrow, sketch)) {
    append_value(bytes, SeedKind::kFloat32);
    append_value(bytes, narrow);
  } else {
    append_value(bytes, SeedKind::kFloat64);
    append_value(bytes, sketch);
  }
  return bytes;
}

std::string SeedList::encode_offset(const Sketch& sketch, std::uint32_t parent_index) const {
  const Sketch& parent = sketches_[parent_index];
  double max_offset = 0;
  for (std::size_t index = 0; index < kSketchDimension; ++index) {
    max_offset = std::max(max_offset, std::abs(sketch[index] - parent[index]));
  }
  const auto step_bits = static_cast<std::uint16_t>((std::bit_cast<std::uint64_t>(max_offset / 127) >> 48) + 1);
  OffsetCodes codes{};
  for (std::size_t index = 0; index < kSketchDimension; ++index) {
    codes[index] = static_cast<std::int8_t>(std::nearbyint((sketch[index] - parent[index]) / decode_step(step_bits)));
  }
  std::string bytes;
  append_value(bytes, SeedKind::kOffset);
  append_value(bytes, static_cast<std::uint16_t>(parent_index));
  append_value(bytes, static_cast<std::uint8_t>(parent_index >> 16));
  append_value(bytes, step_bits);
  append_value(bytes, codes);
  return bytes;
}

bool SeedList::needs_correction(std::uint32_t cell, float cost) const {
  // At kMinSketchCost the nearest seed is unknown.
  return cost <= std::max<double>(kMinSketchCost, max_errors_[cell] * cost_scale_);
}

Sketch SeedList::decode_sketch(std::string_view bytes) const {
  ByteReader reader(bytes, "a sketch");
  const Sketch sketch = read_seed(reader, sketches_).sketch;
  reader.check_end();
  return sketch;
}

void SeedList::append_seeds(std::string_view bytes) {
  ByteReader reader(bytes, "seeds");
  while (reader.get_remaining_size() > 0) {
    const DecodedSeed seed = read_seed(reader, sketches_);
    sketches_.push_back(seed.sketch);
    max_errors_.push_back(seed.max_error);
  }
}

}  // namespace coreset
