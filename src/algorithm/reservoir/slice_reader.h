#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "algorithm/reservoir/slice_format.h"

namespace coreset {

// A view of what a SliceWriter wrote. The blocks' bytes were intact when it was opened, but may change at any time.
struct EncodedSlice {
  struct Block {
    SliceBlockEntry entry;
    std::string_view bytes;
    std::size_t first_row;
  };

  std::shared_ptr<const void> owner;  // Keeps the bytes valid.
  std::vector<Block> blocks;
  std::string totals;
  std::size_t row_count = 0;
  std::uint64_t checksum = 0;  // Of the key and all bytes.
};

// Reads all `bytes`, in parallel. Returns nothing if they are damaged, or were written with another key, version or
// shape of `anchors`.
[[nodiscard]] std::optional<EncodedSlice> open_slice(std::string_view key, MatrixView anchors, std::string_view bytes,
                                                     std::shared_ptr<const void> owner);

// Returns the rows of `slices` in their order. Copies the columns but not the rows, and shares the slices' owners.
// `anchors` equals that of open_slice(), and outlives the result's points. Parallel.
//
// Every read copies the bytes and verifies the copy. If they have changed, this function or the later read of a row
// calls `report_damage`, on any thread, and throws kDataLoss.
[[nodiscard]] Reservoir open_reservoir(
    std::span<const EncodedSlice> slices, MatrixView anchors, std::function<void()> report_damage = [] {});

}  // namespace coreset
