#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/nearest/center_index.h"

namespace coreset {

// Finds the approximately nearest centers of rows, some of which have a label among earlier centers. If that center is
// unchanged, only the changed ones can be nearer. Thread-safe.
class RowRelabeler {
 public:
  // `earlier_checksums` is empty, or get_checksums() of the earlier centers.
  RowRelabeler(const CenterSet& centers, std::span<const std::uint64_t> earlier_checksums);

  [[nodiscard]] const std::vector<std::uint64_t>& get_checksums() const { return checksums_; }
  [[nodiscard]] const CenterIndex& get_index() const { return index_; }

  // Both spans have one entry per row. An earlier label may be kNoCenter. See SearchRequest for `hints`. Parallel.
  [[nodiscard]] Assignment label_rows(MatrixView rows, std::span<const std::uint32_t> earlier_labels,
                                      std::span<const std::uint32_t> hints) const;

 private:
  CenterIndex index_;
  std::vector<std::uint64_t> checksums_;
  // For each earlier center, the equal one or kNoCenter. Empty if so many have changed that a full search is faster.
  std::vector<std::uint32_t> equal_centers_;
  std::vector<std::uint32_t> changed_centers_;
  std::optional<CenterIndex> changed_index_;
};

}  // namespace coreset
