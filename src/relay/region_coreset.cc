#include "relay/region_coreset.h"

#include <algorithm>

#include "algorithm/coreset/coreset_plan.h"
#include "base/bytes.h"
#include "codec/low_bit_codec.h"

namespace coreset {
namespace {

constexpr std::size_t kPageValueCount = 1 << 18;

template <typename GetGroup>
ClusterRows group_selection(const CoresetSelection& selection, std::size_t group_count, const GetGroup& get_group) {
  std::vector<std::uint32_t> groups(selection.rows.size());
  std::ranges::transform(selection.rows, groups.begin(), get_group);
  return group_rows_by_label(groups, group_count);
}

std::vector<RowOrigin> list_origins(const CoresetSelection& selection, const Reservoir& reservoir) {
  std::vector<RowOrigin> origins(selection.rows.size());
  std::ranges::transform(selection.rows, origins.begin(),
                         [&](const SelectedRow& row) { return reservoir.origins[row.reservoir_index]; });
  return origins;
}

}  // namespace

RegionCoreset::RegionCoreset(const RegionSites& sites, const AnchoredReservoir& anchored,
                             const proto::CoresetPlan& plan)
    : sites_(sites),
      anchored_(anchored),
      plan_(anchored.selector.freeze_plan(plan)),
      layout_(plan.layout()),
      quantizer_(sites.get_plan().dimension, sites.get_setup().job().seed()),
      selection_(anchored.selector.select_rows(plan_, quantizer_)),
      page_row_count_(std::min(sites.get_plan().part_row_count, kPageValueCount / sites.get_plan().dimension + 1)),
      streams_(plan_row_streams(list_origins(selection_, anchored.reservoir), page_row_count_)),
      part_indexes_(group_selection(
          selection_, get_part_count(layout_),
          [&](const SelectedRow& row) { return get_part_index(layout_, row.is_priority, row.precision.dither_seed); })),
      stream_pages_(streams_.size()),
      positions_(selection_.rows.size()) {}

std::vector<RowPrecision> RegionCoreset::list_precisions(std::span<const std::size_t> selected_indexes) const {
  std::vector<RowPrecision> precisions(selected_indexes.size());
  std::ranges::transform(selected_indexes, precisions.begin(),
                         [&](std::size_t index) { return selection_.rows[index].precision; });
  return precisions;
}

proto::SiteRequest RegionCoreset::make_request(std::span<const std::size_t> selected_indexes) const {
  proto::SiteRequest request;
  proto::QuantizeRequest& quantize = *request.mutable_quantize();
  std::vector<std::uint32_t> sample_indexes;
  RowOrigin origin{};
  for (const std::size_t index : selected_indexes) {
    origin = anchored_.reservoir.origins[selection_.rows[index].reservoir_index];
    sample_indexes.push_back(origin.sample_index);
  }
  *quantize.mutable_rows() = anchored_.sample.directory.name_rows(origin.site_index, sample_indexes);
  quantize.set_precisions(view_bytes(list_precisions(selected_indexes)));
  return request;
}

void RegionCoreset::quantize_known_rows(std::span<const std::size_t> selected_indexes, Page& page) const {
  Matrix rows(selected_indexes.size(), quantizer_.get_dimension());
  for (std::size_t row = 0; const std::size_t index : selected_indexes) {
    anchored_.reservoir.points.copy_row(selection_.rows[index].reservoir_index, rows.get_row(row++));
  }
  page.rows.append_rows(quantizer_.quantize_rows(rows, list_precisions(selected_indexes)));
  page.selected_indexes.append_range(selected_indexes);
}

std::vector<std::size_t> RegionCoreset::fetch_low_bits(SiteAccess& access, std::size_t site,
                                                       std::span<const std::size_t> selected_indexes,
                                                       std::span<const std::uint8_t> bit_counts, Page& page) const {
  if (selected_indexes.empty()) return {};
  proto::SiteRequest request = make_request(selected_indexes);
  request.mutable_quantize()->set_low_bit_counts(view_bytes(bit_counts));
  const std::string reply = sites_.call_site(access, "coreset", site, std::move(request),
                                             get_low_bits_size(quantizer_.get_dimension(), bit_counts));
  std::vector<const float*> estimates(selected_indexes.size());
  const RowView points = anchored_.reservoir.points;
  Matrix buffer = points.make_buffer(estimates.size());
  for (std::size_t row = 0; row < estimates.size(); ++row)
    estimates[row] = points.read_row(selection_.rows[selected_indexes[row]].reservoir_index, buffer, row).data();
  const std::vector<bool> is_restored =
      decode_low_bits(quantizer_, reply, estimates, list_precisions(selected_indexes), bit_counts, page.rows);
  std::vector<std::size_t> failed_indexes;
  for (std::size_t row = 0; row < selected_indexes.size(); ++row) {
    (is_restored[row] ? page.selected_indexes : failed_indexes).push_back(selected_indexes[row]);
  }
  return failed_indexes;
}

void RegionCoreset::fetch_whole_rows(SiteAccess& access, std::size_t site,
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
void RegionCoreset::fetch_page(SiteAccess& access, std::size_t stream_index) {
  const auto& [site, rows] = streams_[stream_index];
  const std::size_t first_row = stream_pages_[stream_index].size() * page_row_count_;
  const auto indexes = std::span(rows).subspan(first_row, std::min(rows.size() - first_row, page_row_count_));
  // The rows are scattered, and the cache misses of a short loop overlap.
  for (const std::size_t index : indexes) {
    __builtin_prefetch(&anchored_.reservoir.noise_costs[selection_.rows[index].reservoir_index]);
    __builtin_prefetch(&anchored_.reservoir.origins[selection_.rows[index].reservoir_index]);
  }
  std::vector<std::size_t> known_indexes;
  std::vector<std::size_t> estimated_indexes;
  std::vector<std::size_t> unknown_indexes;
  std::vector<std::uint8_t> bit_counts;
  for (const std::size_t index : indexes) {
    const SelectedRow& row = selection_.rows[index];
    const float noise_cost = anchored_.reservoir.noise_costs[row.reservoir_index];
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

void RegionCoreset::fetch_rows(SiteAccess& access) {
  if (codec_) return;
  sites_.run_streams(access, streams_, [&](std::size_t index) {
    while (stream_pages_[index].size() * page_row_count_ < streams_[index].rows.size()) fetch_page(access, index);
  });
  codec_.emplace(make_header());
}

PartRows RegionCoreset::gather_rows(std::span<const std::size_t> selected_indexes) const {
  PartRows part;
  std::vector<QuantizedRows::RowReference> references;
  for (const std::size_t index : selected_indexes) {
    const SelectedRow& row = selection_.rows[index];
    const auto [stream_index, row_index] = positions_[index];
    references.push_back({&stream_pages_[stream_index][row_index / page_row_count_], row_index % page_row_count_});
    part.attributes.labels.push_back(anchored_.anchors.assignment.labels[row.reservoir_index]);
    part.attributes.weights.push_back(row.is_priority ? anchored_.reservoir.weights[row.reservoir_index] : row.weight);
  }
  part.rows.append_scattered_rows(references);
  return part;
}

proto::RegionHeader RegionCoreset::make_header() const {
  proto::RegionHeader header;
  header.set_format_version(kRegionFormatVersion);
  header.set_dimension(quantizer_.get_dimension());
  header.set_quantizer_seed(quantizer_.get_seed());
  *header.mutable_layout() = layout_;
  *header.mutable_anchors() = anchored_.sample.inputs.anchors.value();
  *header.mutable_plan() = plan_;
  *header.mutable_anchor_factors() = selection_.totals.anchor_weights().factors();
  *header.mutable_anchor_weights() = selection_.totals.anchor_weights().totals();
  const proto::CoresetOutcome& outcome = selection_.totals.outcome();
  header.set_anchor_cost(outcome.anchor_cost());
  header.set_variance(outcome.variance());
  header.set_noise_cost(outcome.noise_cost());

  std::vector<std::size_t> indexes(std::min(kMaxTrainingRowCount, selection_.rows.size()));
  for (std::size_t index = 0; index < indexes.size(); ++index)
    indexes[index] = index * selection_.rows.size() / indexes.size();
  const PartRows sample = gather_rows(indexes);
  header.set_row_model(train_row_model(quantizer_, sample.rows, sample.attributes.labels, anchored_.anchors.points,
                                       selection_.rows.size()));
  *header.mutable_initial_centers() = anchored_.sample.inputs.predictions;
  return header;
}

PartRows RegionCoreset::gather_part(std::size_t part_index) const {
  check_argument(part_index < get_part_count(layout_), "cannot encode part_index={}: expected below {}", part_index,
                 get_part_count(layout_));
  PartRows part = gather_rows(part_indexes_.get_items(part_index));
  part.sort_rows();
  return part;
}

}  // namespace coreset
