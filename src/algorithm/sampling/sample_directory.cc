#include "algorithm/sampling/sample_directory.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace coreset {

void SampleDirectory::add_slice(const proto::Slice& slice, std::span<const std::uint32_t> sample_sizes) {
  check_argument(std::cmp_equal(slice.sites_size(), sample_sizes.size()),
                 "cannot use a slice's sample: site_count={}, expected {}", sample_sizes.size(), slice.sites_size());
  std::vector<RowOrigin>& origins = first_origins_.emplace_back();
  for (const auto [site, size] : std::views::zip(slice.sites(), sample_sizes)) {
    std::vector<SiteSlice>& slices = site_slices_.at(site.site_index());
    const std::uint32_t begin = slices.empty() ? 0 : slices.back().end;
    check_argument(size <= UINT32_MAX - begin, "cannot use a slice's sample: sample_size={}, expected at most {}", size,
                   UINT32_MAX - begin);
    slices.push_back({&site, begin, begin + size});
    origins.push_back({site.site_index(), begin});
  }
}

RowOrigin SampleDirectory::locate_row(std::size_t slice, RowOrigin origin) const {
  check_argument(origin.site_index < first_origins_[slice].size(), "cannot locate site_index={}, expected below {}",
                 origin.site_index, first_origins_[slice].size());
  const RowOrigin first = first_origins_[slice][origin.site_index];
  return {first.site_index, first.sample_index + origin.sample_index};
}

proto::SampledRowList SampleDirectory::name_rows(std::size_t site,
                                                 std::span<const std::uint32_t> sample_indexes) const {
  const std::vector<SiteSlice>& slices = site_slices_[site];
  proto::SampledRowList list;
  for (auto index = sample_indexes.begin(); index != sample_indexes.end();) {
    const auto slice = std::ranges::upper_bound(slices, *index, {}, &SiteSlice::end);
    check_argument(slice != slices.end(), "cannot name sample_index={} of site_index={}", *index, site);
    proto::SampledRows& rows = *list.add_slices();
    *rows.mutable_index_runs() = slice->partitions->index_runs();
    for (; index != sample_indexes.end() && *index >= slice->begin && *index < slice->end; ++index)
      rows.add_sample_indexes(*index - slice->begin);
  }
  return list;
}

}  // namespace coreset
