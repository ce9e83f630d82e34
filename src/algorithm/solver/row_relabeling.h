#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/nearest/center_index.h"

namespace coreset {

std::vector<std::uint64_t> list_center_checksums(const CenterSet& centers);

// A row's nearest center, followed by its alternatives.
using RowCandidates = std::array<std::uint32_t, 1 + std::tuple_size_v<Alternatives>>;

// Finds the approximately nearest centers of rows, some of which have a label among earlier centers. If that center is
// unchanged, only the changed ones can be nearer. Thread-safe.
class RowRelabeler {
 public:
  // `earlier_checksums` is empty, or list_center_checksums() of the earlier centers.
  RowRelabeler(const CenterSet& centers, std::span<const std::uint64_t> earlier_checksums);

  // `earlier_labels` has one entry per row, which may be kNoCenter. See SearchRequest for `hints`. Parallel.
  [[nodiscard]] Assignment label_rows(RowView rows, std::span<const std::uint32_t> earlier_labels,
                                      std::span<const std::uint32_t> hints) const;
  // Compares each row only with its `candidates`, which are from centers that have since moved by the squared distances
  // `movements`. A row whose nearest one has moved far is searched in full. Parallel.
  [[nodiscard]] Assignment label_rows(RowView rows, std::span<const RowCandidates> candidates,
                                      std::span<const double> movements) const;

 private:
  CenterIndex index_;
  // For each earlier center, the equal one or kNoCenter. Empty if so many have changed that a full search is faster.
  std::vector<std::uint32_t> equal_centers_;
  std::vector<std::uint32_t> changed_centers_;
  std::optional<CenterIndex> changed_index_;
};

}  // namespace coreset
