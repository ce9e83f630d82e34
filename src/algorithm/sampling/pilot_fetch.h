#pragma once

#include <optional>
#include <span>
#include <vector>

#include "algorithm/coreset/anchors.h"
#include "algorithm/sampling/row_fetch.h"
#include "algorithm/sampling/sample_listing.h"

namespace coreset {

// Fetches a region's pilot: each cell's row of lowest cost exactly, and then all rows against those. Not thread-safe.
class PilotFetch {
 public:
  // `slices` are all of the region's. They get pointers into `records`, so that no row is sent twice. The references
  // and `slices` must outlive the object.
  PilotFetch(const proto::JobSetup& job, const SampleDirectory& directory, std::span<ListedSlice> slices,
             std::size_t cell_count, Buffer<char>& records);

  // Returns null if too many rows cannot be decoded. If `sites` throws, the next call continues from the rows received.
  [[nodiscard]] const Pilot* fetch_pilot(SiteChannel& sites);

 private:
  const proto::JobSetup& job_;
  std::span<ListedSlice> slices_;
  Pilot pilot_;
  RowFetch row_fetch_;
  RowFetch reference_fetch_;
  std::vector<std::uint32_t> reference_indexes_;  // Per cell.
  Matrix reference_points_;
  std::optional<CellReferences> references_;
};

}  // namespace coreset
