#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/reservoir_assembly.h"
#include "algorithm/sampling/site_channel.h"
#include "proto/setup.pb.h"

namespace coreset {

struct ListedSlice {
  ReservoirAssembly rows;
  proto::ReservoirTotals totals;  // Without what depends on the rows' values.
};

// Fetches the totals and the headers of some slices. Each request to a site covers as many of them as fit a page.
// If `sites` throws, the next call continues from what was received. Not thread-safe.
class SampleListing {
 public:
  // `setup` and `slices` must outlive the object.
  SampleListing(const proto::RegionSetup& setup, std::span<const proto::Slice* const> slices, std::size_t cell_count);

  // Returns the slices' sample size, before equal rows are merged.
  std::uint64_t fetch_totals(SiteChannel& sites);
  // Follows fetch_totals, and may succeed only once. Returns one entry per slice.
  [[nodiscard]] std::vector<ListedSlice> fetch_headers(SiteChannel& sites);

  [[nodiscard]] std::uint64_t get_read_size_bytes() const;

 private:
  struct Position {
    std::size_t slice;
    std::size_t slice_site;
  };

  struct SliceState {
    const proto::Slice& slice;
    // Per site of the slice.
    std::vector<proto::SampleTotals> totals;
    std::vector<SiteHeaders> headers;
  };

  struct SiteState {
    std::vector<Position> positions;
    std::size_t totals_count = 0;  // The positions whose totals have arrived.
    std::uint64_t read_size_bytes = 0;
  };

  proto::SampledRows& add_slice_name(Position position, proto::SampledRowList& list) const;
  void fetch_totals_page(SiteChannel& sites, std::size_t site);
  // Returns false if the site has no more headers.
  bool fetch_header_page(SiteChannel& sites, std::size_t site);
  [[nodiscard]] ListedSlice assemble_slice(const SliceState& state) const;

  const proto::RegionSetup& setup_;
  SamplingPlan plan_;
  std::size_t cell_count_;
  std::vector<SliceState> slices_;
  std::vector<SiteState> sites_;
};

}  // namespace coreset
