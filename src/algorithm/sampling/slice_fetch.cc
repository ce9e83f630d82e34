#include "algorithm/sampling/slice_fetch.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/value_scale.h"
#include "kernels/sketch/cell_assignment.h"
#include "kernels/sketch/projection.h"

namespace coreset {
namespace {

// A batch has 64 MiB of values, so that each of 200 sites sends a few hundred rows at once. The sizes are part of the
// algorithm version, since a block's rows are searched and sorted together.
constexpr std::size_t kBatchValueCount = std::size_t{1} << 24;
constexpr std::size_t kMaxBatchRowCount = std::size_t{1} << 18;

// Returns, for each cell, the anchor whose sketch is nearest to its seed.
std::vector<std::uint32_t> find_cell_anchors(const proto::JobSetup& job, const SamplingLog& log, MatrixView anchors) {
  const double value_scale = compute_value_scale(job.max_magnitude());
  const Projection projection(job.dimension(), log.get_index_plan().projection_seed());
  std::vector<Sketch> sketches(anchors.row_count);
  run_parallel_blocks(anchors.row_count, 256, [&](std::size_t begin, std::size_t end) {
    const auto block = std::span(sketches).first(end).subspan(begin);
    projection.project_rows(anchors.slice_rows(begin, block.size()), block);
    for (double& value : block | std::views::join) value /= value_scale;
  });
  CellAssignment assignment(value_scale * value_scale);
  assignment.add_seeds(sketches);
  const std::vector<Sketch> seeds = log.decode_seeds();
  std::vector<float> costs(seeds.size());
  std::vector<std::uint32_t> labels(seeds.size());
  std::vector<std::uint8_t> pivots(seeds.size());
  AssignedRows rows{SketchSpan(std::span(seeds)), costs, labels, pivots};
  assignment.update_rows(rows);
  return labels;
}

// Only exact rows can count: the modulo code fails long before a float64 projection does. A row that was sampled twice
// stands for its own copies, which no rounding can hide.
double estimate_sketch_rounding_cost(const Reservoir& rows, MatrixView points) {
  if (points.dimension <= kSketchDimension) return 0;
  double cost = 0;
  for (std::size_t row = 0; row < points.row_count; ++row) {
    if (rows.noise_costs[row] > 0 || rows.sample_counts[row] > 1) continue;
    double squared_norm = 0;
    for (const double value : points.get_row(row)) squared_norm += value * value;
    cost += rows.weights[row] * rows.relative_variances[row] * squared_norm;
  }
  return cost * 0x1p-106 * static_cast<double>(points.dimension);
}

}  // namespace

SliceFetch::SliceFetch(const proto::JobSetup& job, const SamplingLog& log, const SampleDirectory& directory,
                       MatrixView anchors, std::vector<MissingSlice> slices, SliceOutput& output)
    : job_(job),
      directory_(directory),
      anchors_(anchors),
      slices_(std::move(slices)),
      output_(output),
      batch_row_count_(std::min(kMaxBatchRowCount, kBatchValueCount / job.dimension() + 1)) {
  std::size_t row_count = 0;
  for (const MissingSlice& slice : slices_) row_count += slice.listed.rows.modulo_keys.size();
  for (Matrix& buffer : buffers_) buffer = Matrix(std::min(row_count, batch_row_count_), job.dimension());
  if (row_count == 0) return;
  run_parallel(2, [&](std::size_t task) {
    if (task == 0) anchor_index_.emplace(anchors, SearchAccuracy::kApproximate);
    if (task == 1) references_.emplace(job, anchors, find_cell_anchors(job, log, anchors));
  });
}

std::unique_ptr<SliceFetch::Batch> SliceFetch::plan_batch() {
  if (next_slice_ == slices_.size()) return nullptr;
  auto batch = std::make_unique<Batch>(job_, directory_);
  while (next_slice_ < slices_.size()) {
    const MissingSlice& slice = slices_[next_slice_];
    const std::size_t row_count = slice.listed.rows.modulo_keys.size();
    const std::size_t end = std::min(row_count, next_row_ + batch_row_count_);
    if (batch->fetch.get_row_count() + end - next_row_ > batch_row_count_) break;
    batch->blocks.push_back({next_slice_, next_row_, end});
    for (; next_row_ < end; ++next_row_) batch->fetch.add_row(slice.index, slice.listed.rows, next_row_);
    if (end < row_count) break;
    ++next_slice_;
    next_row_ = 0;
  }
  std::swap(buffers_[0], buffers_[1]);
  batch->points = buffers_[0].get_mutable_view().slice_rows(0, batch->fetch.get_row_count());
  return batch;
}

void SliceFetch::store_block(const Block& block, MatrixView points, std::span<const float> noise_costs) {
  ListedSlice& listed = slices_[block.slice].listed;
  Reservoir rows{.points = ReservoirRows(points)};
  for_each_column([&](auto column) {
    const auto& values = listed.rows.reservoir.*column;
    if (!values.empty()) (rows.*column).assign_range(std::span(values).first(block.end).subspan(block.begin));
  });
  rows.noise_costs.assign_range(noise_costs);
  Buffer<std::uint32_t> hints = rows.cells;
  for (std::uint32_t& hint : hints) hint = references_.value().indexes[hint];
  rows.anchor_labels = anchor_index_.value().find_nearest(points, hints).labels;
  writer_.value().append_rows(rows);
  listed.totals.set_sketch_rounding_cost(listed.totals.sketch_rounding_cost() +
                                         estimate_sketch_rounding_cost(rows, points));
}

void SliceFetch::store_batch(const Batch& batch) {
  for (std::size_t first = 0; const Block& block : batch.blocks) {
    MissingSlice& slice = slices_[block.slice];
    proto::ReservoirTotals& totals = slice.listed.totals;
    const std::size_t size = block.end - block.begin;
    if (block.begin == 0) writer_.emplace(slice.key, anchors_, output_.start_slice(slice));
    if (size > 0)
      store_block(block, batch.points.slice_rows(first, size), batch.fetch.get_noise_costs().subspan(first, size));
    totals.set_undecoded_row_count(totals.undecoded_row_count() + batch.fetch.count_failures(first, first + size));
    first += size;
    if (block.end < slice.listed.rows.modulo_keys.size()) continue;
    writer_.value().finish_slice(totals.SerializeAsString());
    output_.commit_slice(slice);
    slice.listed = {};
  }
}

bool SliceFetch::fetch_slices(SiteChannel& sites, std::size_t max_failure_count) {
  while (true) {
    if (!pending_batch_) pending_batch_ = plan_batch();
    if (!pending_batch_ && !fetched_batch_) return true;
    bool is_decoded = true;
    sites.run_together(
        [&] {
          if (fetched_batch_) store_batch(*std::exchange(fetched_batch_, nullptr));
        },
        [&] {
          if (!pending_batch_) return;
          is_decoded = pending_batch_->fetch.fetch_rows(sites, references_ ? &*references_ : nullptr,
                                                        max_failure_count - failure_count_, pending_batch_->points);
        });
    if (!is_decoded) return false;
    fetched_batch_ = std::move(pending_batch_);
    if (fetched_batch_) failure_count_ += fetched_batch_->fetch.count_failures(0, fetched_batch_->points.row_count);
  }
}

}  // namespace coreset
