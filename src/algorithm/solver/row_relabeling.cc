#include "algorithm/solver/row_relabeling.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <unordered_map>

#include "base/parallel.h"

namespace coreset {
namespace {

void search_rows(const CenterIndex& index, RowView rows, std::span<const std::uint32_t> row_indexes,
                 std::span<const std::uint32_t> hints, Assignment& assignment) {
  if (row_indexes.empty()) return;
  index.search_rows({.rows = rows, .row_indexes = row_indexes, .hints = hints, .needs_alternatives = false},
                    [&](std::size_t row, const NearCenters& nearest) {
                      assignment.labels[row] = nearest.label;
                      assignment.costs[row] = nearest.cost;
                    });
}

}  // namespace

std::vector<std::uint64_t> list_center_checksums(const CenterSet& centers) {
  std::vector<std::uint64_t> checksums(centers.get_count());
  for (std::size_t center = 0; center < checksums.size(); ++center)
    checksums[center] = centers.compute_center_checksum(center);
  return checksums;
}

RowRelabeler::RowRelabeler(const CenterSet& centers, std::span<const std::uint64_t> earlier_checksums)
    : index_(centers, SearchAccuracy::kApproximate) {
  std::unordered_map<std::uint64_t, std::uint32_t> first_centers;
  const std::vector<std::uint64_t> checksums = list_center_checksums(centers);
  for (std::uint32_t center = 0; center < centers.get_count(); ++center)
    first_centers.emplace(checksums[center], center);
  std::vector<bool> is_unchanged(centers.get_count());
  for (const std::uint64_t checksum : earlier_checksums) {
    const auto first = first_centers.find(checksum);
    std::uint32_t equal = equal_centers_.size();
    if (equal >= checksums.size() || checksums[equal] != checksum)
      equal = first != first_centers.end() ? first->second : kNoCenter;
    equal_centers_.push_back(equal);
    if (equal != kNoCenter) is_unchanged[equal] = true;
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

Assignment RowRelabeler::label_rows(RowView rows, std::span<const std::uint32_t> earlier_labels,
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
    Matrix buffer = rows.make_buffer();
    for (const std::uint32_t row : std::span(labeled_rows).subspan(begin, end - begin))
      assignment.costs[row] = index_.get_centers().compute_cost(rows.read_row(row, buffer), assignment.labels[row]);
  });
  if (changed_index_ && !labeled_rows.empty()) {
    changed_index_->search_rows({.rows = rows, .row_indexes = labeled_rows, .needs_alternatives = false},
                                [&](std::size_t row, const NearCenters& nearest) {
                                  if (nearest.cost >= assignment.costs[row]) return;
                                  assignment.labels[row] = changed_centers_[nearest.label];
                                  assignment.costs[row] = nearest.cost;
                                });
  }
  search_rows(index_, rows, other_rows, hints, assignment);
  return assignment;
}

Assignment RowRelabeler::label_rows(RowView rows, std::span<const RowCandidates> candidates,
                                    std::span<const double> movements) const {
  // Of the row's cost.
  constexpr double kMaxMovement = 0.1;
  Assignment assignment{Buffer<std::uint32_t>(rows.row_count), Buffer<float>(rows.row_count)};
  run_parallel_blocks(rows.row_count, 256, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = rows.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<const float> values = rows.read_row(row, buffer);
      std::pair nearest(std::numeric_limits<float>::infinity(), candidates[row].front());
      for (const std::uint32_t center : candidates[row]) {
        if (center != kNoCenter)
          nearest = std::min(nearest, {index_.get_centers().compute_cost(values, center), center});
      }
      std::tie(assignment.costs[row], assignment.labels[row]) = nearest;
    }
  });
  std::vector<std::uint32_t> searched_rows;
  for (std::uint32_t row = 0; row < rows.row_count; ++row) {
    if (movements[candidates[row].front()] > kMaxMovement * assignment.costs[row]) searched_rows.push_back(row);
  }
  search_rows(index_, rows, searched_rows, {}, assignment);
  return assignment;
}

}  // namespace coreset
