#include "kernels/sketch/sketch_segment.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/parallel.h"
#include "kernels/sketch/sketch_order.h"

namespace coreset {
namespace {

constexpr std::uint32_t kMagic = 0x4b535343;  // "CSSK"
constexpr std::uint32_t kFormatVersion = 2;   // Covers the projection and the order as well as the layout.

// The header is followed by the float32 sketches, the float64 sketches, and each position's row index.
struct Header {
  std::uint32_t magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t dimension = 0;
  std::uint32_t float32_count = 0;
  std::uint32_t float64_count = 0;
  std::array<char, 40> padding{};
};
static_assert(sizeof(Header) == 64);

using PackedRowIndex = std::array<std::uint8_t, 3>;  // Little-endian.

std::size_t get_size_bytes(const Header& header) {
  return sizeof(Header) + header.float32_count * (sizeof(Float32Sketch) + sizeof(PackedRowIndex)) +
         header.float64_count * (sizeof(Sketch) + sizeof(PackedRowIndex));
}

template <typename StoredSketch>
void write_sketches(std::span<const Sketch> sketches, std::span<const std::uint32_t> row_indexes,
                    const ByteSink& write_bytes) {
  constexpr std::size_t kChunkRowCount = 1 << 16;
  constexpr std::size_t kBlockRowCount = 1 << 12;
  constexpr std::size_t kPrefetchDistance = 16;
  Buffer<StoredSketch> chunk;
  for (; !row_indexes.empty(); row_indexes = row_indexes.subspan(chunk.size())) {
    chunk.resize(std::min(kChunkRowCount, row_indexes.size()));
    run_parallel_blocks(chunk.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      for (std::size_t position = begin; position < end; ++position) {
        const Sketch& upcoming = sketches[row_indexes[std::min(position + kPrefetchDistance, end - 1)]];
        __builtin_prefetch(&upcoming.front());
        __builtin_prefetch(&upcoming.back());
        std::ranges::copy(sketches[row_indexes[position]], chunk[position].begin());
      }
    });
    write_bytes(view_bytes(chunk));
  }
}

void write_row_indexes(std::span<const std::uint32_t> row_indexes, const ByteSink& write_bytes) {
  Buffer<PackedRowIndex> packed_indexes(row_indexes.size());
  for (std::size_t position = 0; position < row_indexes.size(); ++position)
    std::memcpy(&packed_indexes[position], &row_indexes[position], sizeof(PackedRowIndex));
  write_bytes(view_bytes(packed_indexes));
}

}  // namespace

void write_sketch_segment(std::span<const Sketch> sketches, std::size_t dimension, const ByteSink& write_bytes) {
  check_argument(sketches.size() <= kMaxSegmentRowCount,
                 "cannot build sketch segment: row_count={}, expected at most {}", sketches.size(),
                 kMaxSegmentRowCount);
  std::array<std::vector<std::uint32_t>, 2> row_indexes;
  row_indexes[0].reserve(sketches.size());
  for (std::uint32_t row = 0; row < sketches.size(); ++row)
    row_indexes[is_float32_exact(sketches[row]) ? 0 : 1].push_back(row);
  for (auto& indexes : row_indexes) order_by_locality(SketchSpan(sketches), indexes);

  const Header header{.dimension = dimension,
                      .float32_count = static_cast<std::uint32_t>(row_indexes[0].size()),
                      .float64_count = static_cast<std::uint32_t>(row_indexes[1].size())};
  write_bytes(view_bytes(std::span(&header, 1)));
  write_sketches<Float32Sketch>(sketches, row_indexes[0], write_bytes);
  write_sketches<Sketch>(sketches, row_indexes[1], write_bytes);
  for (const auto& indexes : row_indexes) write_row_indexes(indexes, write_bytes);
}

Buffer<char> build_sketch_segment(std::span<const Sketch> sketches, std::size_t dimension) {
  // The upper bound; pages that are never written take no memory.
  Buffer<char> bytes(get_size_bytes({.float64_count = static_cast<std::uint32_t>(sketches.size())}));
  std::size_t size_bytes = 0;
  write_sketch_segment(sketches, dimension, [&](std::string_view chunk) {
    size_bytes += chunk.copy(bytes.data() + size_bytes, chunk.size());
  });
  bytes.resize(size_bytes);
  return bytes;
}

SketchSegment::SketchSegment(std::string_view bytes) {
  Header header;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.magic != kMagic || header.format_version != kFormatVersion) {
    throw Error(ErrorCode::kDataLoss,
                "cannot open sketch segment: magic={:#x}, format_version={}, expected {:#x} and {}", header.magic,
                header.format_version, kMagic, kFormatVersion);
  }
  const std::size_t row_count = std::size_t{header.float32_count} + header.float64_count;
  if (row_count > kMaxSegmentRowCount || bytes.size() != get_size_bytes(header)) {
    throw Error(ErrorCode::kDataLoss,
                "cannot open sketch segment: row_count={}, size_bytes={}, expected at most {} rows and {} bytes",
                row_count, bytes.size(), kMaxSegmentRowCount, get_size_bytes(header));
  }
  const std::size_t misalignment = reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(Sketch);
  check_argument(misalignment == 0, "cannot open sketch segment: address modulo {} is {}, expected 0", alignof(Sketch),
                 misalignment);
  const auto* float32_sketches = reinterpret_cast<const Float32Sketch*>(bytes.data() + sizeof(header));
  const auto* float64_sketches = reinterpret_cast<const Sketch*>(float32_sketches + header.float32_count);
  spans_ = {SketchSpan(std::span(float32_sketches, header.float32_count)),
            SketchSpan(std::span(float64_sketches, header.float64_count))};
  row_indexes_ = {reinterpret_cast<const PackedRowIndex*>(float64_sketches + header.float64_count), row_count};
  dimension_ = header.dimension;
}

Sketch SketchSegment::get_sketch(std::size_t position) const {
  const std::size_t float32_count = spans_[0].get_size();
  return position < float32_count ? spans_[0].get_sketch(position) : spans_[1].get_sketch(position - float32_count);
}

std::size_t SketchSegment::get_row_index(std::size_t position) const {
  std::size_t row_index = 0;
  std::memcpy(&row_index, &row_indexes_[position], sizeof(PackedRowIndex));
  return std::min(row_index, get_row_count() - 1);
}

double SketchSegment::get_rounding_cost(std::size_t position) const {
  if (dimension_ <= kSketchDimension) return 0;
  const double squared_norm = compute_sketch_distance(get_sketch(position), Sketch{});
  return squared_norm * (position < spans_[0].get_size() ? 0x1p-46 : 0x1p-106 * static_cast<double>(dimension_));
}

}  // namespace coreset
