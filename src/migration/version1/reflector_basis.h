#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "migration/version1/tile.h"

namespace coreset::version1 {

// An orthogonal basis, stored as a product of Householder reflections. Reflector i is zero before coordinate i, is
// get_leading_value(dimension - i) at i, and has stored integers after it. Unlike a quantized matrix, the product is
// orthogonal whatever the integers are, and it takes half the bytes. Immutable and thread-safe.
class ReflectorBasis {
 public:
  static constexpr std::size_t kMaxReflectorCount = 256;
  static constexpr std::size_t kPanelWidth = 8;

  // Consecutive reflectors, applied together in one pair of passes over a tile.
  struct Panel {
    Buffer<std::array<float, kPanelWidth>> entries;                      // From the first reflector's coordinate on.
    std::array<std::array<float, kPanelWidth>, kPanelWidth> products{};  // Inner products of the reflectors.
    std::array<float, kPanelWidth> factors{};                            // 2 / squared norm; 0 for padding.
  };

  // The identity.
  ReflectorBasis() = default;
  // `integers` starts with get_integer_count(dimension, reflector_count) values, by reflector.
  ReflectorBasis(std::size_t dimension, std::size_t reflector_count, std::span<const std::int32_t> integers);
  // Throws kInvalidArgument if the bytes are malformed.
  ReflectorBasis(std::size_t dimension, ByteReader& reader);

  // Replaces coordinates in this basis with their rows.
  void restore_tile(Tile& tile) const;

  static std::int32_t get_leading_value(std::size_t length);
  static std::size_t get_integer_count(std::size_t dimension, std::size_t reflector_count);
  static std::size_t get_max_reflector_count(std::size_t dimension);

 private:
  std::vector<Panel> panels_;
};

}  // namespace coreset::version1
