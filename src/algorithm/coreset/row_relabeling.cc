#include "algorithm/coreset/row_relabeling.h"

#include <algorithm>
#include <unordered_map>

#include "base/parallel.h"

namespace coreset {

RowRelabeler::RowRelabeler(const CenterSet& centers, std::span<const std::uint64_t> earlier_checksums)
    : index_(centers, SearchAccuracy::kApproximate) {
  std::unordered_map<std::uint64_t, std::uint32_t> first_centers;
  for (std::uint32_t center = 0; center < centers.get_count(); ++center)
    first_centers.emplace(checksums_.emplace_back(centers.compute_center_checksum(center)), center);
  std::vector<bool> is_unchanged(centers.get_count());
  for (const std::uint64_t checksum : earlier_checksums) {
    const auto equal = first_centers.find(checksum);
    equal_centers_.push_back(equal != first_centers.end() ? equal->second : kNoCenter);
    if (equal != first_centers.end()) is_unchanged[equal->second] = true;
  }
  for (std::uint32_t center = 0; center < centers.get_count(); ++center) {
    if (!is_unchanged[center]) changed_centers_.push_back(center);
  }
  if (2 * changed_centers_.size() > centers.get_count()) {
    equal_centers_.clear();
  } else if (!changed_centers_.empty()) {
    changed_index_.emplace(centers.gather_centers(changed_centers_), SearchAccuracy::kApproximate);
  }
}

Assignment RowRelabeler::label_rows(MatrixView rows, std::span<const std::uint32_t> earlier_labels,
                                    std::span<const std::uint32_t> hints) const {
  constexpr std::size_t kBlockRowCount = 1024;
  Assignment assignment{Buffer<std::uint32_t>(rows.row_count), Buffer<float>(rows.row_count)};
  std::vector<std::uint32_t> labeled_rows;
  std::vector<std::uint32_t> other_rows;
  for (std::uint32_t row = 0; row < rows.row_count; ++row) {
    assignment.labels[row] =
        earlier_labels[row] < equal_centers_.size() ? equal_centers_[earlier_labels[row]] : kNoCenter;
    (assignment.labels[row] != kNoCenter ? labeled_rows : other_rows).push_back(row);
  }
  run_parallel_blocks(labeled_rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (const std::uint32_t row : std::span(labeled_rows).subspan(begin, end - begin))
      assignment.costs[row] = index_.get_centers().compute_cost(rows.get_row(row), assignment.labels[row]);
  });
  if (changed_index_ && !labeled_rows.empty()) {
    changed_index_->search_rows({.rows = rows, .row_indexes = labeled_rows, .needs_alternatives = false},
                                [&](std::size_t row, const NearCenters& nearest) {
                                  if (nearest.cost >= assignment.costs[row]) return;
                                  assignment.labels[row] = changed_centers_[nearest.label];
                                  assignment.costs[row] = nearest.cost;
                                });
  }
  if (!other_rows.empty()) {
    index_.search_rows({.rows = rows, .row_indexes = other_rows, .hints = hints, .needs_alternatives = false},
                       [&](std::size_t row, const NearCenters& nearest) {
                         assignment.labels[row] = nearest.label;
                         assignment.costs[row] = nearest.cost;
                       });
  }
  return assignment;
}

}  // namespace coreset
