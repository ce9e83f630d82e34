#include "relay/region_coreset.h"

#include <algorithm>
#include <limits>

#include "algorithm/coreset/coreset_plan.h"
#include "base/bytes.h"

namespace coreset {
namespace {

constexpr std::size_t kPageValueCount = 1 << 18;

template <typename GetGroup>
ClusterRows group_selection(const CoresetSelection& selection, std::size_t group_count, const GetGroup& get_group) {
  std::vector<std::uint32_t> groups(selection.rows.size());
  std::ranges::transform(selection.rows, groups.begin(), get_group);
  return group_rows_by_label(groups, group_count);
}

}  // namespace

RegionCoreset::RegionCoreset(const RegionSites& sites, const AnchoredReservoir& anchored,
                             const proto::CoresetPlan& plan)
    : sites_(sites),
      anchored_(anchored),
      layout_(plan.layout()),
      quantizer_(sites.get_plan().dimension, sites.get_setup().job().seed()),
      selection_(anchored.selector.select_rows(plan, quantizer_)),
      site_indexes_(group_selection(
          selection_, sites.get_site_count(),
          [&](const SelectedRow& row) { return anchored.reservoir.origins[row.reservoir_index].site_index; })),
      part_indexes_(group_selection(
          selection_, get_part_count(layout_),
          [&](const SelectedRow& row) { return get_part_index(layout_, row.is_priority, row.precision.dither_seed); })),
      site_rows_(sites.get_site_count()),
      site_row_indexes_(selection_.rows.size()) {
  for (std::size_t site = 0; site < site_rows_.size(); ++site) {
    for (std::uint32_t row = 0; const std::size_t index : site_indexes_.get_items(site))
      site_row_indexes_[index] = row++;
  }
}

void RegionCoreset::fetch_page(SiteAccess& access, std::size_t site) {
  const JobPlan& plan = sites_.get_plan();
  std::span<const std::size_t> indexes = site_indexes_.get_items(site).subspan(site_rows_[site].get_row_count());
  indexes = indexes.first(std::min({indexes.size(), plan.part_row_count, kPageValueCount / plan.dimension + 1}));
  proto::SiteRequest request;
  proto::QuantizeRequest& quantize = *request.mutable_quantize();
  for (const std::size_t index : indexes) {
    const SelectedRow& row = selection_.rows[index];
    quantize.add_sample_indexes(anchored_.reservoir.origins[row.reservoir_index].sample_index);
    append_value(*quantize.mutable_precisions(), row.precision);
  }
  const QuantizedRows rows =
      QuantizedRows::parse(sites_.call_site(access, "coreset", site, std::move(request),
                                            QuantizedRows::get_max_serialized_size(indexes.size(), plan.dimension)),
                           plan.dimension);
  check_argument(rows.get_row_count() == indexes.size(), "cannot use quantized rows: row_count={}, expected {}",
                 rows.get_row_count(), indexes.size());
  site_rows_[site].append_rows(rows);
}

void RegionCoreset::fetch_rows(SiteAccess& access) {
  if (codec_) return;
  sites_.fill_slots(access, has_site_rows_, [&](std::size_t site) {
    while (site_rows_[site].get_row_count() < site_indexes_.get_items(site).size()) fetch_page(access, site);
    return true;
  });
  codec_.emplace(make_header());
}

PartRows RegionCoreset::gather_rows(std::span<const std::size_t> selected_indexes) const {
  PartRows part;
  for (const std::size_t index : selected_indexes) {
    const SelectedRow& row = selection_.rows[index];
    part.rows.append_row(site_rows_[anchored_.reservoir.origins[row.reservoir_index].site_index],
                         site_row_indexes_[index]);
    part.attributes.labels.push_back(anchored_.anchors.assignment.labels[row.reservoir_index]);
    part.attributes.weights.push_back(row.weight);
  }
  return part;
}

// An anchor's error costs each of its rows bits, and its precision costs bits once. The sum is least if the squared
// error is the decoded rows' mean cost over their number.
std::vector<float> RegionCoreset::choose_anchor_tolerances() const {
  std::vector<double> row_counts(selection_.anchor_factors.size());
  std::vector<double> costs(row_counts.size());
  for (const SelectedRow& row : selection_.rows) {
    if (row.precision.is_exact()) continue;
    const std::uint32_t anchor = anchored_.anchors.assignment.labels[row.reservoir_index];
    ++row_counts[anchor];
    costs[anchor] += anchored_.selector.get_mean_cost(anchor) + quantizer_.get_noise_cost(row.precision);
  }
  std::vector<float> tolerances(row_counts.size());
  std::ranges::transform(costs, row_counts, tolerances.begin(), [](double cost, double row_count) {
    return row_count > 0 ? static_cast<float>(cost / row_count / row_count) : std::numeric_limits<float>::max();
  });
  return tolerances;
}

proto::RegionHeader RegionCoreset::make_header() const {
  proto::RegionHeader header;
  header.set_format_version(kRegionFormatVersion);
  header.set_dimension(quantizer_.get_dimension());
  header.set_quantizer_seed(quantizer_.get_seed());
  *header.mutable_layout() = layout_;
  *header.mutable_anchors() =
      encode_anchors(anchored_.anchors.points, choose_anchor_tolerances(), anchored_.initial_centers);
  header.mutable_anchor_factors()->Assign(selection_.anchor_factors.begin(), selection_.anchor_factors.end());
  header.set_anchor_cost(selection_.error.anchor_cost);
  header.set_variance(selection_.error.variance);
  header.set_noise_cost(selection_.error.noise_cost);

  std::vector<std::size_t> indexes(std::min(kMaxTrainingRowCount, selection_.rows.size()));
  for (std::size_t index = 0; index < indexes.size(); ++index)
    indexes[index] = index * selection_.rows.size() / indexes.size();
  const PartRows sample = gather_rows(indexes);
  header.set_row_model(train_row_model(quantizer_, sample.rows, sample.attributes.labels,
                                       decode_anchors(header.anchors(), header.dimension(), anchored_.initial_centers),
                                       selection_.rows.size()));
  *header.mutable_initial_centers() = anchored_.encoded_centers;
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
