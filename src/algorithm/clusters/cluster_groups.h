#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/parallel.h"

namespace coreset {

// Items sorted by group with a stable parallel counting sort.
template <typename Item>
class Groups {
 public:
  // enumerate(begin, end, emit) calls emit(group, item) for the items of sources [begin, end), the same on every call.
  template <typename Enumerate>
  Groups(std::size_t group_count, std::size_t source_count, std::size_t min_chunk_size, const Enumerate& enumerate)
      : offsets_(group_count + 1) {
    constexpr std::size_t kMaxChunkCount = 32;
    const std::size_t chunk_size = std::max(min_chunk_size, source_count / kMaxChunkCount + 1);
    std::vector<std::vector<std::size_t>> cursors((source_count + chunk_size - 1) / chunk_size);
    run_parallel_blocks(source_count, chunk_size, [&](std::size_t begin, std::size_t end) {
      std::vector<std::size_t> counts(group_count);
      enumerate(begin, end, [&](std::size_t group, const Item& /*item*/) { ++counts[group]; });
      cursors[begin / chunk_size] = std::move(counts);
    });
    std::size_t item_count = 0;
    for (std::size_t group = 0; group < group_count; ++group) {
      for (std::vector<std::size_t>& chunk : cursors) {
        const std::size_t count = std::exchange(chunk[group], item_count);
        item_count += count;
      }
      offsets_[group + 1] = item_count;
    }
    items_.resize(item_count);
    run_parallel_blocks(source_count, chunk_size, [&](std::size_t begin, std::size_t end) {
      std::vector<std::size_t> chunk = std::move(cursors[begin / chunk_size]);
      enumerate(begin, end, [&](std::size_t group, const Item& item) { items_[chunk[group]++] = item; });
    });
  }

  [[nodiscard]] std::span<const Item> get_items(std::size_t group) const {
    return std::span(items_).subspan(offsets_[group], offsets_[group + 1] - offsets_[group]);
  }

 private:
  std::vector<std::size_t> offsets_;
  Buffer<Item> items_;
};

// The row indexes of each cluster, ascending.
using ClusterRows = Groups<std::size_t>;

inline ClusterRows group_rows_by_label(std::span<const std::uint32_t> labels, std::size_t cluster_count) {
  return {cluster_count, labels.size(), 16384, [&](std::size_t begin, std::size_t end, const auto& emit) {
            for (std::size_t row = begin; row < end; ++row) emit(labels[row], row);
          }};
}

}  // namespace coreset
