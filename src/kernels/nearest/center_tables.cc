#include "kernels/nearest/center_tables.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/parallel.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

// Below the minimums, float32 is as fast. Above the maximum, int32 sums may overflow.
constexpr std::size_t kMinInt8CenterCount = 33;
constexpr std::size_t kMinInt8Dimension = 7;
constexpr std::size_t kMinInt8ValueCount = 4096;  // Of all centers, in the columns beyond kMinInt8Dimension.
constexpr std::size_t kMaxInt8Dimension = 65536;
// With fewer centers, listing the neighbors or reducing a row takes more time than it saves.
constexpr std::size_t kMinPrunedCenterCount = 1536;
constexpr std::size_t kMinReducibleCenterCount = 2560;
// With fewer rows, so does reducing the centers, or finding their subspace.
constexpr std::size_t kMinReducedRowCount = 8000;
constexpr std::size_t kMinAnalyzedPairsPerColumn = 192 * kMinReducibleCenterCount;  // Of a row and a center.
// A subspace saves a coarse search so much more time than a search that proves its result.
constexpr std::size_t kCoarseSpeedup = 4;
constexpr std::size_t kMinReducibleDimension = 128;
constexpr std::size_t kMaxReducedDimension = 256;
// A listed center takes about five times as long as a scanned one.
constexpr std::size_t kCentersPerNeighbor = 12;
constexpr std::size_t kMaxNeighborCount = 1024;
constexpr std::size_t kBlockRowCount = kMaxTileRowCount;

// The coordinate-wise median of a sample, which outliers cannot move.
std::vector<float> choose_origin(MatrixView centers) {
  constexpr std::size_t kSampleSize = 63;
  std::vector<const float*> sample(std::min(centers.row_count, kSampleSize));
  for (std::size_t index = 0; index < sample.size(); ++index)
    sample[index] = centers.get_row(index * centers.row_count / sample.size()).data();
  std::vector<float> origin(centers.dimension);
  run_parallel_blocks(origin.size(), kChunkSize, [&](std::size_t begin, std::size_t end) {
    std::vector<float> values(sample.size());
    for (std::size_t column = begin; column < end; ++column) {
      std::ranges::transform(sample, values.begin(), [&](const float* center) { return center[column]; });
      std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
      origin[column] = values[values.size() / 2];
    }
  });
  return origin;
}

// The centers in the order of their positions, minus the origin, and padded like the values of Int8Rows.
class TranslatedCenters final : public RowDecoder {
 public:
  TranslatedCenters(const CenterSet& centers, std::span<const float> origin, std::span<const std::uint32_t> order)
      : centers_(centers), origin_(origin), order_(order) {}

  [[nodiscard]] RowView get_view() const { return {*this, order_.size(), pad_to_multiple(origin_.size(), kChunkSize)}; }

  void decode_row(std::size_t index, std::span<float> output) const override {
    centers_.subtract_origin(order_[index], origin_, output);
    std::ranges::fill(output.subspan(origin_.size()), 0.0F);
  }
  void prefetch_row(std::size_t /*index*/, std::size_t /*later_index*/) const override {}

 private:
  const CenterSet& centers_;
  std::span<const float> origin_;
  std::span<const std::uint32_t> order_;
};

CenterTables::SubspaceTable reduce_centers(RowView translated, std::shared_ptr<const PrincipalSubspace> subspace) {
  Int8Rows reduced(translated.row_count, subspace->get_reduced_dimension(), CodeRole::kCenter, 0);
  run_parallel_blocks(translated.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    subspace->reduce_rows(translated.gather_rows(std::views::iota(begin, end)), reduced, begin);
  });
  return {std::move(subspace), Int8Panels(reduced)};
}

// `distances` has a lower bound for each position. Sorts them by counting, in steps of a fraction of a typical one.
void store_neighbors(std::span<const float> distances, std::size_t center, NeighborLists& lists) {
  constexpr std::size_t kStepCount = 256;
  std::array<float, 32> sample{};
  for (std::size_t index = 0; index < sample.size(); ++index)
    sample[index] = distances[index * distances.size() / sample.size()];
  std::ranges::nth_element(sample, sample.begin() + sample.size() / 2);
  const float step = std::max(sample[sample.size() / 2] / kStepCount, 1e-18F);
  Buffer<std::uint8_t> ranks(distances.size());
  std::ranges::transform(distances, ranks.begin(), [factor = 0.999F / step](float distance) {
    return static_cast<std::uint8_t>(
        static_cast<int>(distance * factor < kStepCount - 1 ? distance * factor : kStepCount - 1));
  });
  // Most centers are in the last step, and only fill a list that the others leave short.
  Buffer<std::uint32_t> near_centers(distances.size());
  std::size_t near_count = 0;
  for (std::uint32_t other = 0; other < ranks.size(); ++other) {
    near_centers[near_count] = other;
    near_count += ranks[other] < kStepCount - 1 ? 1 : 0;
  }
  const std::span<std::uint32_t> neighbors = lists.neighbors.get_row(center);
  for (std::uint32_t other = 0; near_count <= neighbors.size(); ++other) {
    if (ranks[other] == kStepCount - 1) near_centers[near_count++] = other;
  }
  near_centers.resize(near_count);
  std::array<std::uint32_t, kStepCount + 1> positions{};
  for (const std::uint32_t other : near_centers) ++positions[ranks[other] + 1];
  std::partial_sum(positions.begin(), positions.end(), positions.begin());
  Buffer<std::uint32_t> sorted(near_count);
  for (const std::uint32_t other : near_centers) sorted[positions[ranks[other]]++] = other;

  std::copy_n(sorted.begin(), neighbors.size(), neighbors.begin());
  const std::span<float> outer_distances = lists.outer_distances.get_row(center);
  for (std::size_t group = 0; group < outer_distances.size(); ++group)
    outer_distances[group] = step * static_cast<float>(ranks[sorted[(group + 1) * NeighborLists::kGroupSize]]);
}

NeighborLists build_neighbor_lists(const CenterSet& centers, const CenterTables::Int8Table& int8) {
  const std::size_t k = centers.get_count();
  const std::size_t group_count = std::min(k / kCentersPerNeighbor, kMaxNeighborCount) / NeighborLists::kGroupSize;
  NeighborLists lists{{k, group_count * NeighborLists::kGroupSize}, {k, group_count}};
  const std::size_t tile_size = int8.panels.get_tile_row_count();
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Int8Rows rows(tile_size, centers.get_dimension(), CodeRole::kRow, int8.probable_margin);
    std::vector<float> translated(pad_to_multiple(centers.get_dimension(), kChunkSize));
    BasicMatrix<ShortEstimate> estimates(tile_size, int8.panels.get_short_output_size());
    std::vector<LaneMinima> minima(tile_size);
    Buffer<float> distances(pad_to_multiple(k, kLaneCount));
    for (std::size_t first = begin; first < end; first += tile_size) {
      const std::size_t row_count = std::min(tile_size, end - first);
      for (std::size_t row = 0; row < row_count; ++row) {
        centers.subtract_origin(first + row, int8.origin, translated);
        rows.quantize_row(row, translated);
      }
      estimate_int8_costs(rows, row_count, int8.panels, {0, k}, estimates.get_mutable_view(), minima);
      for (std::size_t row = 0; row < row_count; ++row) {
        const __m256 zeros = _mm256_setzero_ps();
        for (std::size_t index = 0; index < k; index += kLaneCount) {
          const __m128i halves = _mm_load_si128(reinterpret_cast<const __m128i*>(&estimates.get_row(row)[index]));
          const __m256 costs = _mm256_castsi256_ps(_mm256_slli_epi32(_mm256_cvtepu16_epi32(halves), 16));
          const __m256 margins = _mm256_load_ps(&int8.panels.margins[index]) + rows.get_terms(row).margin;
          _mm256_store_ps(&distances[index],
                          _mm256_max_ps(_mm256_sqrt_ps(_mm256_max_ps(costs, zeros)) - margins, zeros));
        }
        store_neighbors(std::span(distances).first(k), first + row, lists);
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

CenterTables::CenterTables(CenterSet center_set, SearchAccuracy search_accuracy, const CenterTables* similar_tables,
                           std::size_t row_count)
    : centers(std::move(center_set)),
      accuracy(search_accuracy),
      float32_margins(pad_to_multiple(centers.get_count(), kPanelSize), 0) {
  const std::size_t k = centers.get_count();
  const std::size_t dimension = centers.get_dimension();
  for (std::size_t center = 0; center < k; ++center) float32_margins[center] = centers.get_offset_norm(center);
  max_float32_margin = std::ranges::max(float32_margins);
  if (k < kMinInt8CenterCount || dimension < kMinInt8Dimension + kMinInt8ValueCount / k ||
      dimension > kMaxInt8Dimension)
    return;

  std::vector<float> origin = choose_origin(centers.get_origins());
  std::vector<float> norms(k);
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center)
      norms[center] = std::sqrt(centers.compute_cost(origin, center));
  });
  std::vector<std::uint32_t> order(k);
  std::ranges::iota(order, 0U);
  std::ranges::sort(std::views::zip(norms, order));
  // The vectors keep their addresses when they move into `int8`.
  const TranslatedCenters translated_centers(centers, origin, order);
  const RowView translated = translated_centers.get_view();
  const float probable_margin = accuracy == SearchAccuracy::kExact ? 0 : measure_probable_margin(translated);
  Int8Rows rows(k, dimension, CodeRole::kCenter, probable_margin);
  run_parallel_blocks(k, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = translated.make_buffer();
    for (std::size_t center = begin; center < end; ++center)
      rows.quantize_row(center, translated.read_row(center, buffer));
  });
  Int8Panels panels(rows);
  int8.emplace(std::move(origin), probable_margin, std::move(order), std::move(norms), std::move(rows),
               std::move(panels));
  const bool has_subspace = similar_tables != nullptr && similar_tables->reduced;
  const std::size_t min_pair_count =
      kMinAnalyzedPairsPerColumn * dimension / (accuracy >= SearchAccuracy::kCoarse ? kCoarseSpeedup : 1);
  if (k < kMinReducibleCenterCount || dimension < kMinReducibleDimension ||
      row_count < std::max(kMinReducedRowCount, has_subspace ? 0 : min_pair_count / k))
    return;

  // The approximate search also ranks the alternatives in the subspace, which needs more dimensions.
  const std::size_t reduced_dimension =
      std::min(kMaxReducedDimension,
               accuracy == SearchAccuracy::kExact ? pad_to_multiple(5 * dimension / 16, 16) : 3 * dimension / 128 * 16);
  using enum PrincipalSubspace::Remainder;
  const auto build_table = [&](std::optional<SubspaceTable> CenterTables::* table, std::size_t table_dimension,
                               PrincipalSubspace::Remainder remainder) {
    this->*table =
        reduce_centers(translated, has_subspace && similar_tables->*table
                                       ? (similar_tables->*table)->subspace
                                       : std::make_shared<PrincipalSubspace>(translated, table_dimension, remainder));
  };
  run_parallel(accuracy == SearchAccuracy::kCoarsest ? 2 : 1, [&](std::size_t task) {
    if (task == 0) build_table(&CenterTables::reduced, reduced_dimension, kIncluded);
    if (task == 1) build_table(&CenterTables::coarse, pad_to_multiple(reduced_dimension / 2, 16), kOmitted);
  });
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
