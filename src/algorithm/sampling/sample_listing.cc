#include "algorithm/sampling/sample_listing.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/sample_totals.h"
#include "base/bytes.h"
#include "base/message.h"
#include "base/parallel.h"

namespace coreset {
namespace {

SiteHeaders parse_page(const proto::SamplePage& page, std::size_t row_count, std::size_t cell_count) {
  ByteReader reader(page.headers(), "sample headers");
  SiteHeaders parsed{reader.read_vector<SampleHeader>(row_count), {std::from_range, page.weights()}};
  reader.check_end();
  if (parsed.weights.empty()) parsed.weights.assign(row_count, 1);
  check_argument(parsed.weights.size() == row_count, "cannot use a sample page: weight_count={}, expected 0 or {}",
                 parsed.weights.size(), row_count);
  for (const auto [header, weight] : std::views::zip(parsed.headers, parsed.weights)) {
    check_argument(header.cell < cell_count && weight > 0 && std::isfinite(weight),
                   "cannot use a sampled row: cell={} of {} and weight={}, expected a positive finite value",
                   +header.cell, cell_count, weight);
  }
  return parsed;
}

}  // namespace

SampleListing::SampleListing(const proto::RegionSetup& setup, std::span<const proto::Slice* const> slices,
                             std::size_t cell_count)
    : setup_(setup), plan_(setup.job()), cell_count_(cell_count), sites_(setup.versions_size()) {
  for (const proto::Slice* slice : slices) {
    for (std::size_t index = 0; const proto::SliceSite& site : slice->sites()) {
      check_argument(site.site_index() < sites_.size(), "cannot sample a slice: site_index={}, expected below {}",
                     site.site_index(), sites_.size());
      sites_[site.site_index()].positions.push_back({slices_.size(), index++});
    }
    slices_.emplace_back(*slice, std::vector<proto::SampleTotals>(slice->sites_size()),
                         std::vector<SiteHeaders>(slice->sites_size()));
  }
}

proto::SampledRows& SampleListing::add_slice_name(Position position, proto::SampledRowList& list) const {
  proto::SampledRows& rows = *list.add_slices();
  *rows.mutable_index_runs() = slices_[position.slice].slice.sites(static_cast<int>(position.slice_site)).index_runs();
  return rows;
}

void SampleListing::fetch_totals_page(SiteChannel& sites, std::size_t site) {
  SiteState& state = sites_[site];
  const auto positions = std::span(state.positions).subspan(state.totals_count);
  proto::SamplingRequest request;
  for (const Position position : positions) add_slice_name(position, *request.mutable_totals());
  const std::uint64_t max_cell_count = std::min({plan_.page_cell_count + cell_count_, positions.size() * cell_count_,
                                                 setup_.versions(static_cast<int>(site)).row_count()});
  auto reply = parse_message<proto::SampleTotalsReply>(
      sites.call_site(site, request, bound_totals_bytes(positions.size(), max_cell_count)));
  check_argument(!reply.slices().empty() && std::cmp_less_equal(reply.slices_size(), positions.size()),
                 "cannot use a site's totals: slice_count={}, expected 1 to {}", reply.slices_size(), positions.size());
  for (auto [position, totals] : std::views::zip(positions, *reply.mutable_slices()))
    slices_[position.slice].totals[position.slice_site] = std::move(totals);
  state.totals_count += reply.slices_size();
  state.read_size_bytes = reply.read_size_bytes();
}

std::uint64_t SampleListing::fetch_totals(SiteChannel& sites) {
  SiteSlots slots;
  sites.fill_slots(slots, [&](std::size_t site) {
    while (sites_[site].totals_count < sites_[site].positions.size()) fetch_totals_page(sites, site);
    return std::string();
  });
  std::uint64_t sample_size = 0;
  for (const SliceState& state : slices_) {
    for (const proto::SampleTotals& totals : state.totals) sample_size += totals.sample_size();
  }
  return sample_size;
}

bool SampleListing::fetch_header_page(SiteChannel& sites, std::size_t site) {
  proto::SamplingRequest request;
  std::vector<SiteHeaders*> destinations;
  std::size_t row_count = 0;
  for (const Position position : sites_[site].positions) {
    SiteHeaders& received = slices_[position.slice].headers[position.slice_site];
    const std::uint64_t sample_size = slices_[position.slice].totals[position.slice_site].sample_size();
    const std::size_t size = std::min(sample_size - received.headers.size(), plan_.page_header_count - row_count);
    if (size == 0) continue;
    proto::SampledRows& rows = add_slice_name(position, *request.mutable_headers());
    rows.set_range_start(received.headers.size());
    rows.set_range_size(size);
    destinations.push_back(&received);
    row_count += size;
  }
  if (row_count == 0) return false;
  const std::string reply = sites.call_site(site, request, (row_count + 1) * (sizeof(SampleHeader) + sizeof(double)));
  const SiteHeaders page = parse_page(parse_message<proto::SamplePage>(reply), row_count, cell_count_);
  for (std::size_t first = 0; const auto [received, rows] : std::views::zip(destinations, request.headers().slices())) {
    received->headers.append_range(std::span(page.headers).subspan(first, rows.range_size()));
    received->weights.append_range(std::span(page.weights).subspan(first, rows.range_size()));
    first += rows.range_size();
  }
  return true;
}

ListedSlice SampleListing::assemble_slice(const SliceState& state) const {
  ListedSlice listed{
      assemble_reservoir(state.headers, cell_count_, RandomStream{setup_.job().seed(), kChooseRepresentatives})};
  TotalsSum sum(cell_count_);
  for (const auto [totals, site] : std::views::zip(state.totals, state.headers)) {
    sum.add_totals(totals);
    sum.totals.add_sample_sizes(site.headers.size());
    for (const auto [header, weight] : std::views::zip(site.headers, site.weights)) {
      if (decode_rate(header.rate_code) >= 1) sum.cell_weights[header.cell] += weight;
    }
  }
  const auto& cells = listed.rows.reservoir.cells;
  sum.totals.set_has_shared_cell(std::ranges::adjacent_find(cells) != cells.end());
  listed.totals = sum.encode_totals();
  return listed;
}

std::vector<ListedSlice> SampleListing::fetch_headers(SiteChannel& sites) {
  SiteSlots slots;
  sites.fill_slots(slots, [&](std::size_t site) {
    while (fetch_header_page(sites, site)) {
    }
    return std::string();
  });
  std::vector<ListedSlice> listed(slices_.size());
  run_parallel(listed.size(), [&](std::size_t index) {
    listed[index] = assemble_slice(slices_[index]);
    slices_[index].totals.clear();
    slices_[index].headers.clear();
  });
  slices_.clear();
  return listed;
}

std::uint64_t SampleListing::get_read_size_bytes() const {
  return std::ranges::fold_left(sites_ | std::views::transform(&SiteState::read_size_bytes), std::uint64_t{0},
                                std::plus());
}

}  // namespace coreset
