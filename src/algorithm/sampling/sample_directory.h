#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "proto/sampling.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

// Numbers each site's sampled rows through all of a job's slices. A stored slice numbers its own sites and rows, which
// is the same in every job. Const methods are thread-safe.
class SampleDirectory {
 public:
  SampleDirectory() = default;
  explicit SampleDirectory(std::size_t site_count) : site_slices_(site_count) {}

  // Appends a slice, which must outlive the object. Throws kInvalidArgument unless `sample_sizes` has an entry for each
  // of its sites.
  void add_slice(const proto::Slice& slice, std::span<const std::uint32_t> sample_sizes);

  // Converts an origin within a slice to one within the job. Throws kInvalidArgument if the slice has no such site.
  [[nodiscard]] RowOrigin locate_row(std::size_t slice, RowOrigin origin) const;

  // Names rows by their origins within the job, for a request to `site`. Ascending indexes take the fewest bytes.
  [[nodiscard]] proto::SampledRowList name_rows(std::size_t site, std::span<const std::uint32_t> sample_indexes) const;

 private:
  struct SiteSlice {
    const proto::SliceSite* partitions;
    std::uint32_t begin;
    std::uint32_t end;
  };

  std::vector<std::vector<SiteSlice>> site_slices_;
  std::vector<std::vector<RowOrigin>> first_origins_;  // Of each site of each slice.
};

}  // namespace coreset
