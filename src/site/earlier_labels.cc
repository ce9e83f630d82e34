#include "site/earlier_labels.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "base/error.h"
#include "model/label_updater.h"

namespace coreset {
namespace {

// Estimates the distances that `earlier_header` saves, in arbitrary units.
double estimate_saving(const proto::LabelHeader& header, const proto::LabelHeader& earlier_header) {
  const std::size_t center_count = header.center_checksums().size();
  const std::size_t changed_count =
      list_changed_centers(earlier_header.center_checksums(), header.center_checksums()).size();
  if (earlier_header.id_type() != header.id_type() || !is_update_faster(changed_count, center_count)) return 0;
  std::uint64_t row_count = 0;
  for (const PartitionRun& run : list_partition_runs(header, earlier_header))
    row_count += run.earlier_first_row ? run.row_count : 0;
  return static_cast<double>(row_count) * static_cast<double>(center_count + 1 - 2 * changed_count);
}

}  // namespace

std::vector<PartitionRun> list_partition_runs(const proto::LabelHeader& header,
                                              const proto::LabelHeader& earlier_header) {
  const auto list_partitions = [](const proto::LabelHeader& source) {
    return std::views::zip(source.object_ids(), source.partitions(), source.partition_row_counts());
  };
  std::map<std::tuple<std::uint64_t, std::string_view, std::uint64_t>, std::uint64_t> earlier_first_rows;
  for (std::uint64_t first_row = 0; const auto& [object_id, partition, row_count] : list_partitions(earlier_header)) {
    earlier_first_rows[{object_id, partition.digest(), row_count}] = first_row;
    first_row += row_count;
  }
  std::vector<PartitionRun> runs;
  PartitionRun next;
  for (const auto& [object_id, partition, row_count] : list_partitions(header)) {
    const auto match = earlier_first_rows.find({object_id, partition.digest(), row_count});
    next.earlier_first_row = match == earlier_first_rows.end() ? std::nullopt : std::optional(match->second);
    const auto add_run_rows = [&](std::uint64_t first_row) { return first_row + runs.back().row_count; };
    if (runs.empty() || runs.back().earlier_first_row.transform(add_run_rows) != next.earlier_first_row)
      runs.push_back(next);
    ++runs.back().partition_count;
    runs.back().row_count += row_count;
    ++next.first_partition;
    next.first_row += row_count;
  }
  return runs;
}

std::optional<EarlierLabels> EarlierLabels::find_best_file(const LabelDirectory& directory,
                                                           const proto::LabelHeader& header) {
  std::optional<EarlierLabels> best_file;
  double max_saving = 0;
  directory.visit_files([&](LabelReader reader) {
    proto::LabelHeader earlier_header = reader.get_header().value_or(proto::LabelHeader());
    const double saving = estimate_saving(header, earlier_header);
    if (saving <= max_saving) return;
    max_saving = saving;
    best_file.emplace(EarlierLabels(std::move(reader), std::move(earlier_header)));
  });
  return best_file;
}

std::size_t EarlierLabels::seek_row(std::uint64_t row) {
  has_failed_ = true;
  const auto is_label_valid = [&](std::int32_t label) {
    return label >= kNoLabel && label < header_.center_checksums_size();
  };
  while (row >= block_end_row_) {
    if (!reader_.read_batch(block_) || !std::ranges::all_of(block_.labels, is_label_valid))
      throw Error(ErrorCode::kDataLoss, "the earlier label file has no valid block at row_index={}", block_end_row_);
    block_end_row_ += block_.labels.size();
  }
  const std::uint64_t block_first_row = block_end_row_ - block_.labels.size();
  check_argument(row >= block_first_row, "cannot read earlier labels: row_index={}, expected at least {}", row,
                 block_first_row);
  has_failed_ = false;
  return row - block_first_row;
}

void EarlierLabels::read_labels(std::uint64_t first_row, std::span<std::int64_t> labels, std::span<double> costs) {
  for (std::size_t row = 0; row < labels.size();) {
    const std::size_t offset = seek_row(first_row + row);
    const std::size_t count = std::min(labels.size() - row, block_.labels.size() - offset);
    std::copy_n(&block_.labels[offset], count, &labels[row]);
    std::copy_n(&block_.costs[offset], count, &costs[row]);
    row += count;
  }
}

LabelBatch& EarlierLabels::read_block(std::uint64_t first_row) {
  const std::size_t offset = seek_row(first_row);
  has_failed_ = offset != 0;
  check_argument(offset == 0, "cannot read earlier labels: row_index={} has block_offset={}, expected 0", first_row,
                 offset);
  return block_;
}

}  // namespace coreset
