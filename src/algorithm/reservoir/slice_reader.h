#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "algorithm/reservoir/slice_format.h"

namespace coreset {

// A verified view of what a SliceWriter wrote.
struct EncodedSlice {
  struct Block {
    SliceBlockEntry entry;
    std::string_view bytes;
    std::size_t first_row;
  };

  std::shared_ptr<const void> owner;  // Keeps the bytes valid.
  std::vector<Block> blocks;
  std::string_view totals;
  std::size_t row_count = 0;
  std::uint64_t checksum = 0;  // Of the key and all bytes.
};

// Reads all `bytes`, in parallel. Returns nothing if they are damaged, or were written with another key, version or
// shape of `anchors`.
[[nodiscard]] std::optional<EncodedSlice> open_slice(std::string_view key, MatrixView anchors, std::string_view bytes,
                                                     std::shared_ptr<const void> owner);

// Returns the rows of `slices` in their order. Copies the columns but not the rows, and shares the slices' owners.
// `anchors` equals that of open_slice(), and outlives the result's points. Parallel.
[[nodiscard]] Reservoir open_reservoir(std::span<const EncodedSlice> slices, MatrixView anchors);

}  // namespace coreset
