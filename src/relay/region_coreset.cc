#include "relay/region_coreset.h"

#include <algorithm>

#include "algorithm/coreset/sample_assembly.h"
#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

std::vector<std::size_t> choose_training_rows(std::size_t row_count, bool is_provisional) {
  // A provisional model serves fewer rows, and the relay's other slices wait for it.
  std::vector<std::size_t> indexes(std::min(kMaxTrainingRowCount / (is_provisional ? 2 : 1), row_count));
  for (std::size_t index = 0; index < indexes.size(); ++index) indexes[index] = index * row_count / indexes.size();
  return indexes;
}

}  // namespace

RegionCoreset::RegionCoreset(const RegionSites& sites, const AnchoredReservoir& anchored,
                             const proto::CoresetPlan& plan, bool is_provisional)
    : sites_(sites),
      sample_(anchored.sample),
      reservoir_(anchored.reservoir),
      plan_(anchored.selector.freeze_plan(plan)),
      selection_(is_provisional ? anchored.selector.select_stable_rows(plan_, quantizer_)
                                : anchored.selector.select_rows(plan_, quantizer_)),
      training_indexes_(choose_training_rows(selection_.rows.size(), is_provisional)) {}

RegionCoreset::RegionCoreset(const RegionSites& sites, const RegionSample& sample,
                             const proto::RegionHeader& inherited_header, CoresetSelection selection)
    : sites_(sites),
      sample_(sample),
      reservoir_(sample.reservoir),
      inherited_header_(&inherited_header),
      plan_(inherited_header.plan()),
      selection_(std::move(selection)) {}

ClusterRows RegionCoreset::group_parts() const {
  const std::vector<std::size_t>& slice_offsets = reservoir_.slice_offsets;
  const std::size_t slice_part_count = get_part_count(plan_.layout());
  std::vector<std::uint32_t> part_numbers;
  part_numbers.reserve(selection_.rows.size());
  for (std::size_t slice = 0; const SelectedRow& row : selection_.rows) {
    while (row.reservoir_index >= slice_offsets[slice + 1]) ++slice;
    part_numbers.push_back(slice * slice_part_count +
                           get_part_index(plan_.layout(), row.is_priority, row.precision.dither_seed));
  }
  return group_rows_by_label(part_numbers, part_count_);
}

QuantizedRowFetch RegionCoreset::prepare_fetch(std::span<const std::size_t> selected_indexes) const {
  std::vector<SelectedRow> rows;
  rows.reserve(selected_indexes.size());
  for (const std::size_t index : selected_indexes) rows.push_back(selection_.rows[index]);
  return {sites_, sample_, reservoir_, quantizer_, std::move(rows)};
}

RowAttributes RegionCoreset::list_attributes(std::span<const std::size_t> selected_indexes) const {
  RowAttributes attributes;
  for (const std::size_t index : selected_indexes) {
    const SelectedRow& row = selection_.rows[index];
    attributes.labels.push_back(reservoir_.anchor_labels[row.reservoir_index]);
    attributes.weights.push_back(row.weight);
    attributes.strata.push_back(get_stratum(reservoir_, row.reservoir_index, row.is_priority, row.is_subsampled));
  }
  return attributes;
}

std::optional<std::size_t> RegionCoreset::find_training_row(std::size_t selected_index) const {
  const std::size_t row =
      (selected_index * training_indexes_.size() + selection_.rows.size() - 1) / selection_.rows.size();
  return row < training_indexes_.size() && training_indexes_[row] == selected_index ? std::optional(row) : std::nullopt;
}

proto::RegionHeader RegionCoreset::make_header() const {
  proto::RegionHeader header;
  header.set_format_version(kRegionFormatVersion);
  header.set_dimension(quantizer_.get_dimension());
  header.set_quantizer_seed(quantizer_.get_seed());
  *header.mutable_plan() = plan_;
  *header.mutable_anchors() = sample_.inputs.anchors.value();
  *header.mutable_initial_centers() = sample_.inputs.predictions;
  return header;
}

std::string RegionCoreset::train_model() const {
  std::vector<QuantizedRows::RowReference> references(training_indexes_.size());
  for (std::size_t row = 0; row < references.size(); ++row) references[row] = training_rows_.get_row(row);
  QuantizedRows sample;
  sample.append_scattered_rows(references);
  return train_row_model(quantizer_, sample, list_attributes(training_indexes_).labels, sample_.anchors,
                         selection_.rows.size());
}

const PartCodec& RegionCoreset::fetch_codec(SiteAccess& access) {
  const auto codec = codec_.lock();
  if (codec->has_value()) return codec->value();
  if (inherited_header_ != nullptr) return codec->emplace(*inherited_header_);
  training_rows_.fetch_rows(access);
  proto::RegionHeader header = make_header();
  header.set_row_model(train_model());
  return codec->emplace(std::move(header));
}

std::vector<PartRows> RegionCoreset::fetch_parts(SiteAccess& access, const std::vector<std::uint32_t>& part_numbers,
                                                 bool waits_for_model) {
  const auto find_shared_row = [&](std::size_t index) {
    return waits_for_model ? find_training_row(index) : std::nullopt;
  };
  std::vector<std::size_t> fetched_indexes;
  std::vector<std::size_t> first_fetched_rows;
  for (const std::uint32_t number : part_numbers) {
    check_argument(number < part_count_, "cannot encode part_number={}: expected below {}", number, part_count_);
    first_fetched_rows.push_back(fetched_indexes.size());
    std::ranges::copy_if(part_indexes_.get_items(number), std::back_inserter(fetched_indexes),
                         [&](std::size_t index) { return !find_shared_row(index); });
  }
  auto new_fetch = std::make_shared<Guarded<QuantizedRowFetch>>(prepare_fetch(fetched_indexes));
  const auto shared_fetch = open_fetches_.lock()->try_emplace(part_numbers, std::move(new_fetch)).first->second;
  const auto fetch = shared_fetch->lock();
  fetch->fetch_rows(access);
  if (waits_for_model) std::ignore = fetch_codec(access);
  open_fetches_.lock()->erase(part_numbers);

  std::vector<PartRows> parts(part_numbers.size());
  run_parallel(parts.size(), [&](std::size_t position) {
    const std::span<const std::size_t> selected_indexes = part_indexes_.get_items(part_numbers[position]);
    std::vector<QuantizedRows::RowReference> references;
    for (std::size_t fetched_row = first_fetched_rows[position]; const std::size_t index : selected_indexes) {
      const std::optional<std::size_t> training_row = find_shared_row(index);
      references.push_back(training_row ? training_rows_.get_row(*training_row) : fetch->get_row(fetched_row++));
    }
    parts[position].rows.append_scattered_rows(references);
    parts[position].attributes = list_attributes(selected_indexes);
    parts[position].sort_rows();
  });
  return parts;
}

}  // namespace coreset
