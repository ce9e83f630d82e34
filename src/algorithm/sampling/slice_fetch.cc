#include "algorithm/sampling/slice_fetch.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/value_scale.h"
#include "kernels/sketch/cell_assignment.h"
#include "kernels/sketch/projection.h"

namespace coreset {
namespace {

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

// The search may miss a row's anchor, but no label is worse than the hint, which was near enough to decode the row.
Buffer<std::uint32_t> find_labels(const CenterIndex& index, MatrixView points, std::span<const std::uint32_t> hints) {
  Buffer<std::uint32_t> labels(points.row_count);
  index.search_rows(
      {.rows = points, .hints = hints, .needs_alternatives = false}, [&](std::size_t row, const NearCenters& nearest) {
        const bool is_hint_nearer = index.get_centers().compute_cost(points.get_row(row), hints[row]) < nearest.cost;
        labels[row] = is_hint_nearer ? hints[row] : nearest.label;
      });
  return labels;
}

std::vector<std::size_t> list_row_counts(std::span<const MissingSlice> slices) {
  const auto count_rows = [](const MissingSlice& slice) { return slice.listed.rows.modulo_keys.size(); };
  return {std::from_range, slices | std::views::transform(count_rows)};
}

}  // namespace

AnchorTables::AnchorTables(const proto::JobSetup& job, const SamplingLog& log, MatrixView anchors) {
  run_parallel_tasks({[&] { index.emplace(anchors, SearchAccuracy::kCoarsest); },
                      [&] { references.emplace(job, anchors, find_cell_anchors(job, log, anchors)); }});
}

SliceFetch::SliceFetch(const proto::JobSetup& job, const SamplingLog& log, const SampleDirectory& directory,
                       MatrixView anchors, std::unique_ptr<const AnchorTables> tables, std::vector<MissingSlice> slices,
                       SliceCache& cache, LoadSlice load_slice)
    : anchors_(anchors),
      slices_(std::move(slices)),
      cache_(cache),
      load_slice_(std::move(load_slice)),
      row_fetch_(job, directory, *this, list_row_counts(slices_), /*keeps_records=*/false),
      tables_(std::move(tables)) {
  if (std::ranges::all_of(list_row_counts(slices_), [](std::size_t row_count) { return row_count == 0; })) return;
  if (!tables_) tables_ = std::make_unique<AnchorTables>(job, log, anchors);
}

bool SliceFetch::fetch_slices(SiteChannel& sites, std::size_t max_failure_count, std::size_t end_index) {
  return row_fetch_.fetch_rows(
      sites, tables_ ? &tables_->references.value() : nullptr, max_failure_count,
      std::ranges::lower_bound(slices_, end_index, {}, &MissingSlice::index) - slices_.begin());
}

void SliceFetch::add_row(std::size_t slice, std::size_t row, RowFetch& fetch) const {
  fetch.add_row(slices_[slice].index, slices_[slice].listed.rows, row);
}

void SliceFetch::append_rows(const BatchedRowFetch::Block& block, MatrixView points,
                             std::span<const float> noise_costs) {
  ListedSlice& listed = slices_[block.list].listed;
  Reservoir rows{.points = ReservoirRows(points)};
  for_each_column([&](auto column) {
    const auto& values = listed.rows.reservoir.*column;
    if (!values.empty()) (rows.*column).assign_range(std::span(values).first(block.end).subspan(block.begin));
  });
  rows.noise_costs.assign_range(noise_costs);
  Buffer<std::uint32_t> hints = rows.cells;
  for (std::uint32_t& hint : hints) hint = tables_->references.value().indexes[hint];
  rows.anchor_labels = find_labels(tables_->index.value(), points, hints);
  writer_.value().append_rows(rows);
  listed.totals.set_sketch_rounding_cost(listed.totals.sketch_rounding_cost() +
                                         estimate_sketch_rounding_cost(rows, points));
}

std::vector<std::string> SliceFetch::encode_block(const BatchedRowFetch::Block& block, const RowFetch& fetch,
                                                  std::size_t first_row, MatrixView points) {
  MissingSlice& slice = slices_[block.list];
  proto::ReservoirTotals& totals = slice.listed.totals;
  if (block.begin == 0)
    writer_.emplace(slice.key, anchors_, [this](std::string_view bytes) { chunks_.emplace_back(bytes); });
  if (points.row_count > 0) append_rows(block, points, fetch.get_noise_costs().subspan(first_row, points.row_count));
  totals.set_undecoded_row_count(totals.undecoded_row_count() +
                                 fetch.count_failures(first_row, first_row + points.row_count));
  if (block.is_last) writer_.value().finish_slice(totals.SerializeAsString());
  return std::exchange(chunks_, {});
}

void SliceFetch::write_block(const BatchedRowFetch::Block& block, const RowFetch& /*fetch*/, std::size_t /*first_row*/,
                             std::span<const std::string> chunks) {
  MissingSlice& slice = slices_[block.list];
  if (block.begin == 0) file_ = cache_.create_slice(slice.key);
  for (const std::string& chunk : chunks) file_->append_bytes(chunk);
  if (!block.is_last) return;
  load_slice_(slice.index, std::exchange(file_, nullptr)->commit_file());
  slice.listed = {};
}

}  // namespace coreset
