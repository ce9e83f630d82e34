#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "algorithm/reservoir/reservoir.h"
#include "base/hash.h"

// What the writer and the reader of a slice share. docs/encodings.md describes the bytes.
namespace coreset {

inline constexpr std::uint32_t kSliceFormatVersion = 2;
// A block fits the L2 cache, so that it is read from memory once for its checksum and its validation.
inline constexpr std::size_t kMaxSliceBlockRowCount = 1024;
// Of a block and of each of its arrays.
inline constexpr std::size_t kSliceAlignment = 64;
// The scale of a row that is stored as float32.
inline constexpr float kFloat32Scale = -1;

struct SliceBlockEntry {
  // Of the block before its rows, and of the rest.
  std::uint64_t column_checksum;
  std::uint64_t row_checksum;
  std::uint32_t row_count;
  std::uint32_t float32_row_count;
};

struct SliceFooter {
  std::uint64_t block_count;
  std::uint64_t totals_size_bytes;
  std::uint64_t anchor_count;
  std::uint32_t dimension;
  std::uint32_t version;
  // Of everything from the end of the last block to here, seeded with the checksum of the slice's key.
  std::uint64_t checksum;
};

inline std::uint32_t compute_row_checksum(std::string_view bytes) {
  return static_cast<std::uint32_t>(compute_checksum(bytes));
}

constexpr std::size_t align_slice_size(std::size_t size_bytes) {
  return (size_bytes + kSliceAlignment - 1) / kSliceAlignment * kSliceAlignment;
}

// The offsets in a block. It starts with the columns of for_each_column().
struct SliceBlockLayout {
  SliceBlockLayout(const SliceBlockEntry& entry, std::size_t dimension) {
    const Reservoir columns;
    for_each_column([&](auto column) { scales += align_slice_size(entry.row_count * sizeof((columns.*column)[0])); });
    row_checksums = scales + align_slice_size(entry.row_count * sizeof(float));
    rows = row_checksums + align_slice_size(entry.row_count * sizeof(std::uint32_t));
    end = rows + align_slice_size((entry.row_count + (sizeof(float) - 1) * entry.float32_row_count) * dimension);
  }

  std::size_t scales = 0;
  std::size_t row_checksums = 0;
  std::size_t rows = 0;
  std::size_t end = 0;
};

// Returns the size of full blocks, without their entries.
inline std::uint64_t estimate_slice_size(std::uint64_t row_count, std::uint64_t float32_row_count,
                                         std::size_t dimension) {
  const SliceBlockLayout block({.row_count = kMaxSliceBlockRowCount}, dimension);
  return row_count * block.end / kMaxSliceBlockRowCount + float32_row_count * (sizeof(float) - 1) * dimension;
}

}  // namespace coreset
