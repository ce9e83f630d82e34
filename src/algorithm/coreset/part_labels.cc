#include "algorithm/coreset/part_labels.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/hash.h"
#include "base/parallel.h"

namespace coreset {
namespace {

Assignment compute_costs(RowView rows, Buffer<std::uint32_t> labels, const CenterSet& centers) {
  Buffer<float> costs(labels.size());
  Matrix buffer = rows.make_buffer();
  for (std::size_t row = 0; row < labels.size(); ++row)
    costs[row] = centers.compute_cost(rows.read_row(row, buffer), labels[row]);
  return {std::move(labels), std::move(costs)};
}

}  // namespace

void PartLabels::restore_labels(const proto::StoredLabels& stored) {
  restored_checksum_ = stored.centers_checksum();
  restored_labels_.clear();
  for (const proto::StoredLabels::Part& part : stored.parts())
    restored_labels_[part.identifier()].assign_range(part.labels());
}

std::optional<Buffer<std::uint32_t>> PartLabels::take_restored_labels(const CompactPart& part, std::size_t k) {
  auto entry = restored_labels_.extract(part.identifier);
  if (!entry || restored_checksum_ != centers_checksum_ || entry.mapped().size() != part.rows.get_row_count() ||
      std::ranges::any_of(entry.mapped(), [&](std::uint32_t label) { return label >= k; }))
    return std::nullopt;
  return std::move(entry.mapped());
}

void PartLabels::add_parts(std::span<const std::shared_ptr<const CompactPart>> parts, MatrixView centers) {
  if (!index_ || !std::ranges::equal(index_->get_centers().get_origins().get_values(), centers.get_values())) {
    assignments_.clear();
    sampled_parts_.clear();
    index_.emplace(centers, SearchAccuracy::kExact);
    centers_checksum_ = compute_checksum(centers.get_values());
  }
  std::vector<std::pair<const CompactPart*, Assignment>> restored_parts;
  std::vector<const CompactPart*> new_parts;
  std::vector<CompactRows> new_rows;
  for (const std::shared_ptr<const CompactPart>& part : parts) {
    if (assignments_.contains(part->identifier)) continue;
    if (auto labels = take_restored_labels(*part, centers.row_count)) {
      restored_parts.emplace_back(part.get(), Assignment{*std::move(labels)});
    } else {
      new_parts.push_back(part.get());
      new_rows.push_back(part->rows);
    }
  }
  const CenterIndex& index = *index_;
  run_parallel(restored_parts.size(), [&](std::size_t position) {
    auto& [part, assignment] = restored_parts[position];
    assignment = compute_costs(part->rows, std::move(assignment.labels), index.get_centers());
  });
  for (auto& [part, assignment] : restored_parts) assignments_[part->identifier] = std::move(assignment);

  const Assignment nearest = index.find_nearest(CompactRows::concatenate_rows(new_rows, centers.dimension));
  for (std::size_t first_row = 0; const CompactPart* part : new_parts) {
    const std::size_t row_count = part->rows.get_row_count();
    assignments_[part->identifier] = {{std::from_range, std::span(nearest.labels).subspan(first_row, row_count)},
                                      {std::from_range, std::span(nearest.costs).subspan(first_row, row_count)}};
    first_row += row_count;
  }
}

Assignment PartLabels::label_sample(std::span<const SampledPart> parts, RowView rows, MatrixView centers) {
  add_parts(std::vector(std::from_range, parts | std::views::transform(&SampledPart::part)), centers);
  Assignment assignment;
  for (const SampledPart& sampled : parts) {
    sampled_parts_.insert(sampled.part->identifier);
    const Assignment& cached = assignments_.at(sampled.part->identifier);
    for (const std::size_t row : sampled.row_indexes) {
      assignment.labels.push_back(cached.labels[row]);
      assignment.costs.push_back(cached.costs[row]);
    }
  }
  const std::size_t first_anchor = assignment.labels.size();
  const Assignment anchors = index_.value().find_nearest(rows.slice_rows(first_anchor, rows.row_count - first_anchor));
  assignment.labels.append_range(anchors.labels);
  assignment.costs.append_range(anchors.costs);
  return assignment;
}

proto::StoredLabels PartLabels::encode_labels() const {
  proto::StoredLabels stored;
  stored.set_centers_checksum(centers_checksum_);
  for (const std::uint64_t identifier : sampled_parts_) {
    proto::StoredLabels::Part& part = *stored.add_parts();
    part.set_identifier(identifier);
    const Buffer<std::uint32_t>& labels = assignments_.at(identifier).labels;
    part.mutable_labels()->Assign(labels.begin(), labels.end());
  }
  return stored;
}

}  // namespace coreset
