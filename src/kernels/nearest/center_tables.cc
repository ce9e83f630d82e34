#include "kernels/nearest/center_tables.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "base/parallel.h"

namespace coreset {
namespace {

// Below the minimums, float32 is as fast. Above the maximum, int32 sums may overflow.
constexpr std::size_t kMinInt8CenterCount = 33;
constexpr std::size_t kMinInt8Dimension = 7;
constexpr std::size_t kMaxInt8Dimension = 65536;
// With fewer centers, reducing a row or listing the neighbors takes more time than it saves.
constexpr std::size_t kMinPrunedCenterCount = 1536;
constexpr std::size_t kMinReducibleDimension = 128;
constexpr std::size_t kMaxReducedDimension = 256;
// A listed center takes about five times as long as a scanned one.
constexpr std::size_t kCentersPerNeighbor = 12;
constexpr std::size_t kMaxNeighborCount = 1024;
constexpr std::size_t kBlockRowCount = 16 * kTileRowCount;

// The coordinate-wise median of a sample, which outliers cannot move.
std::vector<float> choose_origin(MatrixView centers) {
  std::array<float, 63> values{};
  const std::span<float> sample = std::span(values).first(std::min(centers.row_count, values.size()));
  std::vector<float> origin(centers.dimension);
  for (std::size_t column = 0; column < origin.size(); ++column) {
    for (std::size_t index = 0; index < sample.size(); ++index)
      sample[index] = centers.get_row(index * centers.row_count / sample.size())[column];
    std::ranges::nth_element(sample, sample.subspan(sample.size() / 2).begin());
    origin[column] = sample[sample.size() / 2];
  }
  return origin;
}

CenterTables::SubspaceTable reduce_centers(MatrixView translated, std::shared_ptr<const PrincipalSubspace> subspace) {
  Int8Rows reduced(translated.row_count, subspace->get_reduced_dimension(), CodeRole::kCenter, 0);
  run_parallel_blocks(translated.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = subspace->make_buffer();
    for (std::size_t first = begin; first < end; first += kTileRowCount)
      subspace->reduce_rows(translated.slice_rows(first, std::min(kTileRowCount, end - first)), buffer, reduced, first);
  });
  return {std::move(subspace), Int8Panels(reduced)};
}

// `distances` has a lower bound for each center. The keys are a buffer.
void store_neighbors(std::span<const float> distances, std::size_t center, std::vector<std::uint64_t>& keys,
                     NeighborLists& lists) {
  const std::span<std::uint32_t> neighbors = lists.neighbors.get_row(center);
  // Bisection on the bits, which order like the values, leaves few more centers to sort than the list holds.
  std::int32_t limit = 0;
  for (std::int32_t bit = 1 << 30; bit >= 1 << 14; bit /= 2) {
    std::uint32_t count = 0;
    for (const float distance : distances) count += std::bit_cast<std::int32_t>(distance) < (limit | bit) ? 1 : 0;
    if (count <= neighbors.size()) limit |= bit;
  }
  keys.resize(distances.size());
  std::size_t count = 0;
  for (std::size_t index = 0; index < distances.size(); ++index) {
    const auto bits = std::bit_cast<std::int32_t>(distances[index]);
    keys[count] = static_cast<std::uint64_t>(bits) << 32 | index;
    count += bits >> 14 <= limit >> 14 ? 1 : 0;
  }
  std::ranges::sort(std::span(keys).first(count));
  for (std::size_t index = 0; index < neighbors.size(); ++index) {
    neighbors[index] = static_cast<std::uint32_t>(keys[index]);
    lists.outer_distances.get_row(center)[index / NeighborLists::kGroupSize] =
        std::bit_cast<float>(static_cast<std::uint32_t>(keys[index + 1] >> 32));
  }
}

NeighborLists build_neighbor_lists(const CenterSet& centers, const CenterTables::Int8Table& int8) {
  const std::size_t k = centers.get_count();
  const std::size_t group_count = std::min(k / kCentersPerNeighbor, kMaxNeighborCount) / NeighborLists::kGroupSize;
  NeighborLists lists{{k, group_count * NeighborLists::kGroupSize}, {k, group_count}};
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Int8Rows rows(kTileRowCount, centers.get_dimension(), CodeRole::kRow, int8.probable_margin);
    std::vector<float> translated(pad_to_multiple(centers.get_dimension(), kChunkSize));
    Matrix estimates(kTileRowCount, pad_to_multiple(k, kPanelSize));
    std::array<LaneMinima, kTileRowCount> minima{};
    std::vector<std::uint64_t> keys;
    for (std::size_t first = begin; first < end; first += kTileRowCount) {
      const std::size_t row_count = std::min(kTileRowCount, end - first);
      for (std::size_t row = 0; row < row_count; ++row) {
        centers.subtract_origin(first + row, int8.origin, translated);
        rows.quantize_row(row, translated);
      }
      estimate_int8_costs(rows, row_count, int8.panels, estimates.get_mutable_view(), minima);
      for (std::size_t row = 0; row < row_count; ++row) {
        const std::span<float> distances = estimates.get_row(row).first(k);
        const float row_margin = rows.get_terms(row).margin;
        std::ranges::transform(distances, int8.panels.margins, distances.begin(), [&](float estimate, float margin) {
          const float distance = std::sqrt(estimate > 0 ? estimate : 0) - row_margin - margin;
          return distance > 0 ? distance : 0;
        });
        store_neighbors(distances, first + row, keys, lists);
      }
    }
  });
  return lists;
}

}  // namespace

std::span<const std::uint32_t> NeighborLists::list_neighbors(std::size_t center, float radius) const {
  const std::span<const float> distances = outer_distances.get_row(center);
  if (distances.back() <= radius) return {};
  const auto inner_count = std::ranges::count_if(distances, [&](float distance) { return distance <= radius; });
  return neighbors.get_row(center).first((inner_count + 1) * kGroupSize);
}

CenterTables::CenterTables(CenterSet center_set, SearchAccuracy search_accuracy, const CenterTables* similar_tables)
    : centers(std::move(center_set)),
      accuracy(search_accuracy),
      float32_margins(pad_to_multiple(centers.get_count(), kPanelSize), 0) {
  const std::size_t k = centers.get_count();
  const std::size_t dimension = centers.get_dimension();
  for (std::size_t center = 0; center < k; ++center) float32_margins[center] = centers.get_offset_norm(center);
  if (k < kMinInt8CenterCount || dimension < kMinInt8Dimension || dimension > kMaxInt8Dimension) return;

  std::vector<float> origin = choose_origin(centers.get_origins());
  Matrix translated(k, pad_to_multiple(dimension, kChunkSize));
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      centers.subtract_origin(center, origin, translated.get_row(center));
      std::ranges::fill(translated.get_row(center).subspan(dimension), 0.0F);
    }
  });
  const float probable_margin = accuracy == SearchAccuracy::kExact ? 0 : measure_probable_margin(translated);
  Int8Rows rows(k, dimension, CodeRole::kCenter, probable_margin);
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) rows.quantize_row(center, translated.get_row(center));
  });
  Int8Panels panels(rows);
  int8.emplace(std::move(origin), probable_margin, std::move(rows), std::move(panels));
  if (k < kMinPrunedCenterCount || dimension < kMinReducibleDimension) return;

  const std::size_t reduced_dimension = std::min(kMaxReducedDimension, 3 * dimension / 128 * 16);
  reduced = reduce_centers(translated, similar_tables != nullptr && similar_tables->reduced
                                           ? similar_tables->reduced->subspace
                                           : std::make_shared<PrincipalSubspace>(translated, reduced_dimension));
}

bool CenterTables::has_neighbor_lists() const { return int8 && centers.get_count() >= kMinPrunedCenterCount; }

const NeighborLists& CenterTables::get_neighbor_lists() const {
  const auto lists = neighbor_lists_.lock();
  return lists->has_value() ? lists->value() : lists->emplace(build_neighbor_lists(centers, int8.value()));
}

const Float32Panels& CenterTables::get_float32_panels() const {
  const auto panels = float32_panels_.lock();
  return panels->has_value() ? panels->value()
                             : panels->emplace(centers.get_origins(), std::numeric_limits<float>::infinity());
}

}  // namespace coreset
