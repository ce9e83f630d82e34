#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "algorithm/coreset/sample_assembly.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

// Searches samples as a warm start does, and can search a sample's stored parts before its new ones have arrived.
// The search is approximate, so a row's result depends on the rows that are searched with it. These are always the
// sample's rows of the same age, so no result depends on the earlier calls. Parallel, and not thread-safe.
class PartSearches {
 public:
  // Searches those groups of `parts` with one age that it has not cached for `centers`.
  void add_parts(std::span<const SampledPart> parts, Float64MatrixView centers);

  // Returns the result for `rows`, which are those of assemble_sample(parts), and removes their groups from the cache.
  [[nodiscard]] SearchResult search_sample(std::span<const SampledPart> parts, RowView rows, Float64MatrixView centers);

 private:
  std::optional<CenterIndex> index_;
  std::uint64_t centers_checksum_ = 0;
  // By the checksum of a group's part identifiers and row indexes.
  std::map<std::uint64_t, Buffer<NearCenters>> groups_;
};

}  // namespace coreset
