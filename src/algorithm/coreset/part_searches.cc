#include "algorithm/coreset/part_searches.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/parallel.h"

namespace coreset {
namespace {

struct PartGroup {
  std::uint64_t checksum = 0;
  std::vector<const SampledPart*> parts;
  std::vector<std::size_t> first_rows;  // Of each part, in the sample.
};

std::vector<PartGroup> group_parts(std::span<const SampledPart> parts) {
  std::map<double, PartGroup> groups;
  for (std::size_t first_row = 0; const SampledPart& sampled : parts) {
    if (sampled.row_indexes.empty()) continue;
    PartGroup& group = groups[sampled.age];
    group.checksum =
        compute_checksum(sampled.row_indexes, compute_checksum(std::array{sampled.part->identifier, group.checksum}));
    group.parts.push_back(&sampled);
    group.first_rows.push_back(std::exchange(first_row, first_row + sampled.row_indexes.size()));
  }
  return {std::from_range, groups | std::views::values | std::views::as_rvalue};
}

void search_rows(const CenterIndex& index, RowView rows, std::span<NearCenters> output) {
  index.search_rows({.rows = rows}, [&](std::size_t row, const NearCenters& nearest) { output[row] = nearest; });
}

}  // namespace

void PartSearches::add_parts(std::span<const SampledPart> parts, Float64MatrixView centers) {
  if (const std::uint64_t checksum = compute_checksum(centers.get_values()); !index_ || checksum != centers_checksum_) {
    groups_.clear();
    index_.emplace(centers, choose_search_accuracy(centers.row_count, centers.dimension));
    centers_checksum_ = checksum;
  }
  std::vector<PartGroup> groups = group_parts(parts);
  std::erase_if(groups, [&](const PartGroup& group) { return groups_.contains(group.checksum); });
  std::vector<Buffer<NearCenters>> results(groups.size());
  const CenterIndex& index = *index_;
  run_parallel(groups.size(), [&](std::size_t group) {
    std::vector<CompactRows> selected;
    for (const SampledPart* sampled : groups[group].parts)
      selected.push_back(sampled->part->rows.select_rows(sampled->row_indexes));
    const CompactRows rows = CompactRows::concatenate_rows(selected, centers.dimension);
    results[group].resize(rows.get_row_count());
    search_rows(index, rows, results[group]);
  });
  for (auto [group, result] : std::views::zip(groups, results)) groups_[group.checksum] = std::move(result);
}

SearchResult PartSearches::search_sample(std::span<const SampledPart> parts, RowView rows, Float64MatrixView centers) {
  add_parts(parts, centers);
  SearchResult result{index_.value(), Buffer<NearCenters>(rows.row_count)};
  std::size_t first_anchor = 0;
  for (const PartGroup& group : group_parts(parts)) {
    const Buffer<NearCenters> cached = std::move(groups_.extract(group.checksum).mapped());
    for (const NearCenters* next = cached.data();
         const auto [sampled, first_row] : std::views::zip(group.parts, group.first_rows))
      next = std::ranges::copy_n(next, std::ssize(sampled->row_indexes), &result.rows[first_row]).in;
    first_anchor += cached.size();
  }
  search_rows(result.index, rows.slice_rows(first_anchor, rows.row_count - first_anchor),
              std::span(result.rows).subspan(first_anchor));
  return result;
}

}  // namespace coreset
