#include "algorithm/sampling/row_selection.h"

#include <ranges>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/sample_totals.h"
#include "base/parallel.h"
#include "base/task_context.h"

namespace coreset {
namespace {

struct RowRange {
  const IndexSample::Chunk& chunk;
  std::size_t begin;
  std::size_t end;
  decltype(SliceSelection::rows) selected;
};

std::vector<RowRange> find_ranges(std::span<const IndexSample::Chunk> chunks, std::span<const std::uint32_t> segments) {
  const auto get_segment = [](const IndexSample::Row& row) { return row.location.segment_index; };
  std::vector<RowRange> ranges;
  for (const IndexSample::Chunk& chunk : chunks) {
    for (auto segment = std::ranges::lower_bound(segments, get_segment(chunk.rows.front()));
         segment != segments.end() && *segment <= get_segment(chunk.rows.back()); ++segment) {
      const auto [first, last] = std::ranges::equal_range(chunk.rows, *segment, {}, get_segment);
      ranges.emplace_back(chunk, first - chunk.rows.begin(), last - chunk.rows.begin());
    }
  }
  return ranges;
}

// Adds row by row, since the ranges' bounds depend on the other segments.
proto::SampleTotals sum_rows(const IndexSample& rows, const RateTable& rates, std::span<const RowRange> ranges) {
  proto::SampleTotals totals;
  std::vector<double> cell_weights(rates.get_cell_count());
  double total_cost = 0;
  for (const RowRange& range : ranges) {
    report_progress();
    auto selected = range.selected.begin();
    for (std::size_t index = range.begin; index < range.end; ++index) {
      const IndexSample::Row& row = range.chunk.rows[index];
      const std::uint32_t cell = range.chunk.cells.cells[index];
      const float cost = range.chunk.cells.costs[index];
      const double probability = rows.get_probability(row);
      const bool is_selected = selected != range.selected.end() && selected->first == &row;
      if (!is_selected || decode_rate(selected->second.rate_code) < 1) cell_weights[cell] += row.weight / probability;
      selected += is_selected ? 1 : 0;
      total_cost += row.weight / probability * cost;
      if (row.weight != 1) totals.set_has_weights(true);
    }
    totals.set_index_row_count(totals.index_row_count() + range.end - range.begin);
    totals.set_sample_size(totals.sample_size() + range.selected.size());
  }
  totals.set_cost(total_cost);
  encode_cell_weights(cell_weights, /*is_estimate=*/!rows.has_all_rows(), totals);
  return totals;
}

}  // namespace

SliceSelection select_slice(const IndexSample& rows, std::span<const IndexSample::Chunk> chunks, const RateTable& rates,
                            std::span<const std::uint32_t> segments, std::uint64_t seed) {
  const RandomStream dither_random{seed, kDitherRows};
  std::vector<RowRange> ranges = find_ranges(chunks, segments);
  run_parallel(ranges.size(), [&](std::size_t range_index) {
    auto& [chunk, begin, end, selected] = ranges[range_index];
    for (std::size_t index = begin; index < end; ++index) {
      const IndexSample::Row& row = chunk.rows[index];
      const auto [rate_code, relative_key] =
          select_row(rows, rates, row, chunk.cells.cells[index], chunk.cells.costs[index]);
      if (relative_key >= 1) continue;
      selected.emplace_back(
          &row, SampleHeader{.cell = chunk.cells.cells[index],
                             .rate_code = rate_code,
                             .relative_key = static_cast<std::uint16_t>(relative_key * 0x1p16),
                             .dither_seed = static_cast<std::uint16_t>(dither_random.get_bits_at(row.identity)),
                             .cost = round_to_bfloat16(chunk.cells.costs[index])});
    }
  });
  SliceSelection selection{.totals = sum_rows(rows, rates, ranges)};
  for (const RowRange& range : ranges) selection.rows.append_range(range.selected);
  for (const std::uint32_t segment : segments)
    selection.totals.set_zero_vector_count(selection.totals.zero_vector_count() + rows.get_zero_vector_count(segment));
  return selection;
}

}  // namespace coreset
