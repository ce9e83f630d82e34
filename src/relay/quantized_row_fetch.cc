#include "relay/quantized_row_fetch.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "codec/low_bit_codec.h"

namespace coreset {
namespace {

constexpr std::size_t kPageValueCount = 1 << 18;

std::vector<RowOrigin> list_origins(std::span<const SelectedRow> rows, const Reservoir& reservoir) {
  std::vector<RowOrigin> origins(rows.size());
  std::ranges::transform(rows, origins.begin(),
                         [&](const SelectedRow& row) { return reservoir.origins[row.reservoir_index]; });
  return origins;
}

}  // namespace

QuantizedRowFetch::QuantizedRowFetch(const RegionSites& sites, const RegionSample& sample, const Reservoir& reservoir,
                                     const RowQuantizer& quantizer, std::vector<SelectedRow> rows)
    : sites_(sites),
      sample_(sample),
      reservoir_(reservoir),
      quantizer_(quantizer),
      rows_(std::move(rows)),
      page_row_count_(std::min(sites.get_plan().part_row_count, kPageValueCount / sites.get_plan().dimension + 1)),
      streams_(plan_row_streams(list_origins(rows_, reservoir), page_row_count_)),
      stream_pages_(streams_.size()),
      positions_(rows_.size()) {}

std::vector<RowPrecision> QuantizedRowFetch::list_precisions(std::span<const std::size_t> selected_indexes) const {
  std::vector<RowPrecision> precisions(selected_indexes.size());
  std::ranges::transform(selected_indexes, precisions.begin(),
                         [&](std::size_t index) { return rows_[index].precision; });
  return precisions;
}

proto::SiteRequest QuantizedRowFetch::make_request(std::span<const std::size_t> selected_indexes) const {
  proto::SiteRequest request;
  proto::QuantizeRequest& quantize = *request.mutable_quantize();
  std::vector<std::uint32_t> sample_indexes;
  RowOrigin origin{};
  for (const std::size_t index : selected_indexes) {
    origin = reservoir_.origins[rows_[index].reservoir_index];
    sample_indexes.push_back(origin.sample_index);
  }
  *quantize.mutable_rows() = sample_.directory.name_rows(origin.site_index, sample_indexes);
  quantize.set_precisions(view_bytes(list_precisions(selected_indexes)));
  return request;
}

void QuantizedRowFetch::quantize_known_rows(std::span<const std::size_t> selected_indexes, Page& page) const {
  Matrix rows(selected_indexes.size(), quantizer_.get_dimension());
  for (std::size_t row = 0; const std::size_t index : selected_indexes) {
    reservoir_.points.copy_row(rows_[index].reservoir_index, rows.get_row(row++));
  }
  page.rows.append_rows(quantizer_.quantize_rows(rows, list_precisions(selected_indexes)));
  page.selected_indexes.append_range(selected_indexes);
}

std::vector<std::size_t> QuantizedRowFetch::fetch_low_bits(SiteAccess& access, std::size_t site,
                                                           std::span<const std::size_t> selected_indexes,
                                                           std::span<const std::uint8_t> bit_counts, Page& page) const {
  if (selected_indexes.empty()) return {};
  proto::SiteRequest request = make_request(selected_indexes);
  request.mutable_quantize()->set_low_bit_counts(view_bytes(bit_counts));
  const std::string reply = sites_.call_site(access, "coreset", site, std::move(request),
                                             get_low_bits_size(quantizer_.get_dimension(), bit_counts));
  std::vector<const float*> estimates(selected_indexes.size());
  const RowView points = reservoir_.points;
  Matrix buffer = points.make_buffer(estimates.size());
  for (std::size_t row = 0; row < estimates.size(); ++row)
    estimates[row] = points.read_row(rows_[selected_indexes[row]].reservoir_index, buffer, row).data();
  const std::vector<bool> is_restored =
      decode_low_bits(quantizer_, reply, estimates, list_precisions(selected_indexes), bit_counts, page.rows);
  std::vector<std::size_t> failed_indexes;
  for (std::size_t row = 0; row < selected_indexes.size(); ++row) {
    (is_restored[row] ? page.selected_indexes : failed_indexes).push_back(selected_indexes[row]);
  }
  return failed_indexes;
}

void QuantizedRowFetch::fetch_whole_rows(SiteAccess& access, std::size_t site,
                                         std::span<const std::size_t> selected_indexes, Page& page) const {
  if (selected_indexes.empty()) return;
  const std::size_t dimension = quantizer_.get_dimension();
  const std::size_t max_size_bytes = QuantizedRows::get_max_serialized_size(selected_indexes.size(), dimension);
  const QuantizedRows rows = QuantizedRows::parse(
      sites_.call_site(access, "coreset", site, make_request(selected_indexes), max_size_bytes), dimension);
  check_argument(rows.get_row_count() == selected_indexes.size(),
                 "cannot use quantized rows: row_count={}, expected {}", rows.get_row_count(), selected_indexes.size());
  page.rows.append_rows(rows);
  page.selected_indexes.append_range(selected_indexes);
}

// The reservoir already has each row up to a known noise, so the site sends only what that leaves open.
void QuantizedRowFetch::fetch_page(SiteAccess& access, std::size_t stream_index) {
  const auto& [site, rows] = streams_[stream_index];
  const std::size_t first_row = stream_pages_[stream_index].size() * page_row_count_;
  const auto indexes = std::span(rows).subspan(first_row, std::min(rows.size() - first_row, page_row_count_));
  // The rows are scattered, and the cache misses of a short loop overlap.
  for (const std::size_t index : indexes) {
    __builtin_prefetch(&reservoir_.noise_costs[rows_[index].reservoir_index]);
    __builtin_prefetch(&reservoir_.origins[rows_[index].reservoir_index]);
  }
  reservoir_.points.request_rows(
      indexes | std::views::transform([&](std::size_t index) { return rows_[index].reservoir_index; }));
  std::vector<std::size_t> known_indexes;
  std::vector<std::size_t> estimated_indexes;
  std::vector<std::size_t> unknown_indexes;
  std::vector<std::uint8_t> bit_counts;
  for (const std::size_t index : indexes) {
    const SelectedRow& row = rows_[index];
    const float noise_cost = reservoir_.noise_costs[row.reservoir_index];
    if (noise_cost == 0) {
      known_indexes.push_back(index);
    } else if (const auto bit_count = choose_low_bit_count(quantizer_, row.precision, noise_cost)) {
      estimated_indexes.push_back(index);
      bit_counts.push_back(*bit_count);
    } else {
      unknown_indexes.push_back(index);
    }
  }
  Page page{QuantizedRows(quantizer_.get_dimension(), quantizer_.get_seed())};
  unknown_indexes.append_range(fetch_low_bits(access, site, estimated_indexes, bit_counts, page));
  fetch_whole_rows(access, site, unknown_indexes, page);
  quantize_known_rows(known_indexes, page);
  for (auto row = static_cast<std::uint32_t>(first_row); const std::size_t index : page.selected_indexes) {
    positions_[index] = {static_cast<std::uint32_t>(stream_index), row++};
  }
  stream_pages_[stream_index].push_back(page.rows);  // A copy has no spare capacity.
}

void QuantizedRowFetch::fetch_rows(SiteAccess& access) {
  sites_.run_streams(access, streams_, [&](std::size_t index) {
    while (stream_pages_[index].size() * page_row_count_ < streams_[index].rows.size()) fetch_page(access, index);
  });
}

QuantizedRows::RowReference QuantizedRowFetch::get_row(std::size_t index) const {
  const auto [stream_index, row_index] = positions_[index];
  return {&stream_pages_[stream_index][row_index / page_row_count_], row_index % page_row_count_};
}

}  // namespace coreset
