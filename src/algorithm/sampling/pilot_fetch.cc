#include "algorithm/sampling/pilot_fetch.h"

#include <ranges>

namespace coreset {

PilotFetch::PilotFetch(const proto::JobSetup& job, const SampleDirectory& directory, std::span<ListedSlice> slices,
                       std::size_t cell_count, Buffer<char>& records)
    : job_(job),
      slices_(slices),
      row_fetch_(job, directory),
      reference_fetch_(job, directory),
      reference_indexes_(cell_count) {
  const auto get_reservoir = [](const ListedSlice& slice) { return &slice.rows.reservoir; };
  pilot_ = select_pilot(std::vector(std::from_range, slices | std::views::transform(get_reservoir)));
  const auto get_cost = [&](const PilotRow& row) {
    return widen_bfloat16(slices[row.slice].rows.sketch_costs[row.row]);
  };
  std::vector<const PilotRow*> nearest_rows(SamplingPlan(job).is_exact ? 0 : cell_count);
  for (const PilotRow& row : pilot_.rows) {
    row_fetch_.add_row(row.slice, slices[row.slice].rows, row.row);
    if (nearest_rows.empty()) continue;
    const PilotRow*& nearest = nearest_rows[row.cell];
    if (nearest == nullptr || get_cost(row) < get_cost(*nearest)) nearest = &row;
  }
  for (const PilotRow* row : nearest_rows) {
    if (row == nullptr) continue;
    reference_indexes_[row->cell] = reference_fetch_.get_row_count();
    reference_fetch_.add_row(row->slice, slices[row->slice].rows, row->row);
  }
  row_fetch_.keep_records(records);
  pilot_.points = Matrix(pilot_.rows.size(), job.dimension());
  reference_points_ = Matrix(reference_fetch_.get_row_count(), job.dimension());
}

const Pilot* PilotFetch::fetch_pilot(SiteChannel& sites) {
  if (!references_) {
    std::ignore = reference_fetch_.fetch_rows(sites, nullptr, 0, reference_points_.get_mutable_view());
    references_.emplace(job_, reference_points_, reference_indexes_);
  }
  const std::size_t max_failure_count = SamplingPlan(job_).max_resend_count;
  if (!row_fetch_.fetch_rows(sites, &*references_, max_failure_count, pilot_.points.get_mutable_view())) return nullptr;
  for (ListedSlice& slice : slices_) slice.rows.records.resize(slice.rows.modulo_keys.size());
  for (std::size_t index = 0; const PilotRow& row : pilot_.rows)
    slices_[row.slice].rows.records[row.row] = row_fetch_.get_record(index++);
  return &pilot_;
}

}  // namespace coreset
