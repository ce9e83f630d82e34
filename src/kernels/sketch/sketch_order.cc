#include "kernels/sketch/sketch_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/parallel.h"
#include "kernels/sketch/sketch_grid.h"
#include "kernels/sketch/sketch_sample.h"

// Hierarchical k-means in int8. Each cluster keeps a whole number of tiles and gives its farthest rows to a remainder,
// so that no tile straddles two clusters and outliers do not widen compact tiles.
namespace coreset {
namespace {

constexpr std::size_t kMaxLeafSize = 512;
constexpr std::size_t kTargetClusterSize = 256;
constexpr std::size_t kMaxClusterCount = 256;
constexpr std::size_t kTrainingRowsPerCluster = 24;
constexpr std::size_t kLloydIterationCount = 2;
constexpr std::size_t kMaxDepth = 6;
constexpr std::size_t kChunkSize = 4096;

std::size_t get_label(std::uint32_t key) { return key % kMaxQuantizedCenterCount; }

// Returns a monotonic 8-bit function of the key's distance: 4 bits of mantissa on a logarithmic scale.
std::size_t get_distance_bucket(std::uint32_t key) {
  const std::uint32_t squared_distance = key / kMaxQuantizedCenterCount;
  const auto distance = static_cast<float>(squared_distance + 16);
  return std::min<std::size_t>((std::bit_cast<std::uint32_t>(distance) - std::bit_cast<std::uint32_t>(16.0F)) >> 19,
                               255);
}

std::vector<std::uint32_t> select_evenly(std::span<const std::uint32_t> indexes, std::size_t count) {
  std::vector<std::uint32_t> selection(count);
  for (std::size_t index = 0; index < count; ++index) selection[index] = indexes[index * indexes.size() / count];
  return selection;
}

// Returns the keys of find_nearest_quantized.
Buffer<std::uint32_t> assign_rows(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                                  std::span<const Sketch> centers) {
  std::vector<std::uint32_t> center_indexes(centers.size());
  std::iota(center_indexes.begin(), center_indexes.end(), 0);
  QuantizedSketches quantized_centers;
  quantize_sketches(SketchSpan(centers), center_indexes, grid, quantized_centers);
  Buffer<std::uint32_t> keys(indexes.size() + kSketchTileSize);
  run_parallel_blocks(indexes.size(), kChunkSize, [&](std::size_t begin, std::size_t end) {
    QuantizedSketches rows;
    quantize_sketches(sketches, indexes.subspan(begin, end - begin), grid, rows);
    find_nearest_quantized(rows, quantized_centers, std::span(keys).subspan(begin));
  });
  keys.resize(indexes.size());
  return keys;
}

std::vector<Sketch> train_centers(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                                  std::size_t cluster_count) {
  const auto training_rows = select_evenly(indexes, cluster_count * kTrainingRowsPerCluster);
  std::vector<Sketch> centers;
  for (const std::uint32_t row : select_evenly(indexes, cluster_count)) centers.push_back(sketches.get_sketch(row));
  for (std::size_t iteration = 0; iteration < kLloydIterationCount; ++iteration) {
    const auto keys = assign_rows(sketches, training_rows, grid, centers);
    std::vector<Sketch> sums(cluster_count);
    std::vector<double> counts(cluster_count);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const Sketch sketch = sketches.get_sketch(training_rows[index]);
      const std::size_t label = get_label(keys[index]);
      for (std::size_t axis = 0; axis < kSketchDimension; ++axis) sums[label][axis] += sketch[axis];
      ++counts[label];
    }
    for (std::size_t label = 0; label < cluster_count; ++label) {
      if (counts[label] == 0) continue;
      for (std::size_t axis = 0; axis < kSketchDimension; ++axis)
        centers[label][axis] = sums[label][axis] / counts[label];
    }
  }
  return centers;
}

// Orders `centers` along a greedy nearest-neighbor path.
void chain_centers(std::span<Sketch> centers) {
  for (std::size_t next = 1; next + 1 < centers.size(); ++next) {
    std::size_t nearest = next;
    double nearest_distance = compute_sketch_distance(centers[next - 1], centers[next]);
    for (std::size_t other = next + 1; other < centers.size(); ++other) {
      const double distance = compute_sketch_distance(centers[next - 1], centers[other]);
      if (distance < nearest_distance) {
        nearest = other;
        nearest_distance = distance;
      }
    }
    std::swap(centers[next], centers[nearest]);
  }
}

// Sorts `indexes` by cluster, then by distance, and moves each cluster's incomplete last tile to the end. Returns the
// offset of each cluster, followed by that of the remainder.
std::vector<std::size_t> partition_rows(std::span<std::uint32_t> indexes, std::span<const std::uint32_t> keys,
                                        std::size_t cluster_count) {
  std::array<std::uint32_t, 256> bucket_offsets{};
  std::vector<std::uint32_t> sizes(cluster_count);
  for (const std::uint32_t key : keys) {
    ++bucket_offsets[get_distance_bucket(key)];
    ++sizes[get_label(key)];
  }
  std::exclusive_scan(bucket_offsets.begin(), bucket_offsets.end(), bucket_offsets.begin(), 0U);
  static_assert(kMaxClusterCount <= 256);
  Buffer<std::uint32_t> labeled_rows(indexes.size());
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    labeled_rows[bucket_offsets[get_distance_bucket(keys[index])]++] = indexes[index] << 8 | get_label(keys[index]);
  }

  std::vector<std::size_t> offsets(cluster_count + 1);
  for (std::size_t label = 0; label < cluster_count; ++label)
    offsets[label + 1] = offsets[label] + sizes[label] / kSketchTileSize * kSketchTileSize;
  std::vector<std::size_t> remainder_offsets(cluster_count + 1, offsets.back());
  for (std::size_t label = 0; label < cluster_count; ++label)
    remainder_offsets[label + 1] = remainder_offsets[label] + sizes[label] % kSketchTileSize;
  std::vector<std::size_t> cursors = offsets;
  for (const std::uint32_t labeled_row : labeled_rows) {
    const std::size_t label = labeled_row & 255;
    const std::size_t cursor = cursors[label]++;
    indexes[cursor < offsets[label + 1] ? cursor : cursor - offsets[label + 1] + remainder_offsets[label]] =
        labeled_row >> 8;
  }
  return offsets;
}

void order_node(SketchSpan sketches, std::span<std::uint32_t> indexes, std::size_t depth) {
  if (indexes.size() <= kMaxLeafSize || depth == kMaxDepth) return;
  const SketchSample sample(sketches, indexes);
  const double squared_radius = sample.compute_squared_radius(SketchSample::kSize - 3);
  if (squared_radius == 0) return;  // Nearly all rows are identical.
  const SketchGrid grid{.origin = sample.get_center(),
                        .inverse_step = kMaxPortableInt8Coordinate / std::sqrt(squared_radius),
                        .max_coordinate = kMaxPortableInt8Coordinate};
  const std::size_t cluster_count = std::min(indexes.size() / kTargetClusterSize, kMaxClusterCount);
  std::vector<Sketch> centers = train_centers(sketches, indexes, grid, cluster_count);
  chain_centers(centers);
  std::vector<std::size_t> offsets =
      partition_rows(indexes, assign_rows(sketches, indexes, grid, centers), cluster_count);
  offsets.push_back(indexes.size());
  run_parallel(cluster_count + 1, [&](std::size_t child) {
    order_node(sketches, indexes.subspan(offsets[child], offsets[child + 1] - offsets[child]), depth + 1);
  });
}

}  // namespace

void order_by_locality(SketchSpan sketches, std::span<std::uint32_t> indexes) { order_node(sketches, indexes, 0); }

}  // namespace coreset
