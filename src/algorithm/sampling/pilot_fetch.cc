#include "algorithm/sampling/pilot_fetch.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "algorithm/reservoir/slice_reader.h"
#include "base/error.h"

namespace coreset {

PilotFetch::PilotFetch(const proto::JobSetup& job, const SampleDirectory& directory, std::span<ListedSlice> slices,
                       std::size_t cell_count, SliceCache& cache)
    : job_(job), slices_(slices), cache_(cache), reference_fetch_(job, directory), reference_indexes_(cell_count) {
  const auto get_reservoir = [](const ListedSlice& slice) { return &slice.rows.reservoir; };
  pilot_ = select_pilot(std::vector(std::from_range, slices | std::views::transform(get_reservoir)));
  const SamplingPlan plan(job);
  const std::size_t exact_row_count = std::ranges::count_if(
      pilot_.rows, [&](const PilotRow& row) { return is_row_exact(plan, slices[row.slice].rows, row.row); });
  cache.check_space(estimate_slice_size(pilot_.rows.size(), exact_row_count, plan.dimension) +
                    pilot_.rows.size() * get_sent_row_size(plan, plan.is_exact));
  const auto get_cost = [&](const PilotRow& row) {
    return widen_bfloat16(slices[row.slice].rows.sketch_costs[row.row]);
  };
  std::vector<const PilotRow*> nearest_rows(plan.is_exact ? 0 : cell_count);
  for (const PilotRow& row : pilot_.rows) {
    if (nearest_rows.empty()) break;
    const PilotRow*& nearest = nearest_rows[row.cell];
    if (nearest == nullptr || get_cost(row) < get_cost(*nearest)) nearest = &row;
  }
  for (const PilotRow* row : nearest_rows) {
    if (row == nullptr) continue;
    reference_indexes_[row->cell] = reference_fetch_.get_row_count();
    reference_fetch_.add_row(row->slice, slices[row->slice].rows, row->row);
  }
  // Exact rows have no reference, but the writer needs one.
  reference_points_ = reference_fetch_.get_row_count() > 0 ? Matrix(reference_fetch_.get_row_count(), job.dimension())
                                                           : Matrix(1, job.dimension(), 0);
  for (std::uint32_t slice = 0; slice < slices.size(); ++slice)
    slice_rows_.emplace_back(std::ranges::equal_range(pilot_.rows, slice, {}, &PilotRow::slice));
  row_fetch_.emplace(job, directory, static_cast<Lists&>(*this),
                     std::vector(std::from_range, slice_rows_ | std::views::transform(std::ranges::size)),
                     /*keeps_records=*/true);
  row_file_ = cache.create_temporary_file();
  row_writer_.emplace("", reference_points_, [this](std::string_view bytes) { chunks_.emplace_back(bytes); });
}

void PilotFetch::add_row(std::size_t slice, std::size_t row, RowFetch& fetch) const {
  fetch.add_row(slice, slices_[slice].rows, slice_rows_[slice][row].row);
}

void PilotFetch::store_records(const BatchedRowFetch::Block& block, const RowFetch& fetch, std::size_t first_row) {
  if (block.begin == 0) record_file_ = cache_.create_temporary_file();
  RowRecords& records = slices_[block.list].rows.records;
  const std::size_t end_row = first_row + block.end - block.begin;
  records.checksums.resize(block.begin);
  for (std::size_t row = first_row; row < end_row; ++row)
    records.checksums.push_back(compute_row_checksum(fetch.get_records(row, row + 1)));
  record_file_->append_bytes(fetch.get_records(first_row, end_row));
  if (!block.is_last) return;
  SliceCache::Contents contents = std::exchange(record_file_, nullptr)->commit_file();
  records.rows.assign_range(slice_rows_[block.list] | std::views::transform(&PilotRow::row));
  records.bytes = contents.bytes;
  records.owner = std::move(contents.owner);
}

// A slice's rows are in order of their cells, and so of their references. The writer therefore keeps their order.
std::vector<std::string> PilotFetch::encode_block(const BatchedRowFetch::Block& block, const RowFetch& fetch,
                                                  std::size_t first_row, MatrixView points) {
  if (points.row_count == 0) return {};
  Reservoir rows{.points = ReservoirRows(points)};
  for_each_column([&](auto column) { (rows.*column).assign(points.row_count, {}); });
  rows.noise_costs.assign_range(fetch.get_noise_costs().subspan(first_row, points.row_count));
  std::ranges::transform(slice_rows_[block.list].subspan(block.begin, points.row_count), rows.anchor_labels.begin(),
                         [&](const PilotRow& row) { return reference_indexes_[row.cell]; });
  row_writer_.value().append_rows(rows);
  return std::exchange(chunks_, {});
}

void PilotFetch::write_block(const BatchedRowFetch::Block& block, const RowFetch& fetch, std::size_t first_row,
                             std::span<const std::string> chunks) {
  if (block.begin == block.end) return;
  for (const std::string& chunk : chunks) row_file_->append_bytes(chunk);
  store_records(block, fetch, first_row);
}

const Pilot* PilotFetch::fetch_pilot(SiteChannel& sites) {
  if (!references_) {
    std::ignore = reference_fetch_.fetch_rows(sites, nullptr, 0, reference_points_.get_mutable_view());
    references_.emplace(job_, reference_points_, reference_indexes_);
  }
  if (!row_fetch_.value().fetch_rows(sites, &*references_, SamplingPlan(job_).max_resend_count, slices_.size()))
    return nullptr;
  references_.reset();
  row_writer_.value().finish_slice("");
  for (const std::string& chunk : chunks_) row_file_->append_bytes(chunk);
  SliceCache::Contents contents = row_file_->commit_file();
  const std::optional<EncodedSlice> rows = open_slice("", reference_points_, contents.bytes, std::move(contents.owner));
  if (!rows) throw Error(ErrorCode::kUnavailable, "cannot read back the pilot, which the relay has just stored");
  pilot_.points = open_reservoir(std::array{*rows}, reference_points_, [this] { cache_.report_damage(); }).points;
  return &pilot_;
}

}  // namespace coreset
