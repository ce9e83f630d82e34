#include "algorithm/reservoir/slice_writer.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>

#include "algorithm/reservoir/residual_codes.h"
#include "base/bytes.h"
#include "kernels/distance.h"
#include "kernels/nearest/center_index.h"

namespace coreset {
namespace {

// Bounds the memory for encoded blocks that await the sink.
constexpr std::size_t kBatchBlockCount = 32;
// Linux caches and maps a file as huge pages if it is written in such units. Scattered rows then miss the TLB less.
constexpr std::size_t kHugePageSizeBytes = std::size_t{2} << 20;

void append_array(std::string& bytes, std::string_view array) {
  bytes.append(array);
  bytes.resize(align_slice_size(bytes.size()));
}

// Writes the rows of `source` at `indexes` to `bytes`.
SliceBlockEntry encode_block(const Reservoir& source, std::span<const std::uint32_t> indexes, MatrixView anchors,
                             std::string& bytes) {
  Reservoir block;
  for_each_column([&](auto column) {
    (block.*column).resize(indexes.size());
    if ((source.*column).empty()) return;
    for (std::size_t row = 0; row < indexes.size(); ++row) (block.*column)[row] = (source.*column)[indexes[row]];
  });
  SliceBlockEntry entry{.row_count = static_cast<std::uint32_t>(indexes.size())};
  const SliceBlockLayout layout(entry, anchors.dimension);
  bytes.reserve(layout.end);
  bytes.assign(layout.rows, 0);
  std::vector<float> scales(indexes.size());
  std::vector<std::uint32_t> row_checksums(indexes.size());
  std::vector<std::int8_t> codes(anchors.dimension);
  std::vector<float> decoded(anchors.dimension);
  Matrix buffer = source.points.make_buffer();
  for (std::size_t row = 0; row < indexes.size(); ++row) {
    source.points.prefetch_row(indexes, row + 3);
    std::span<const float> values = source.points.read_row(indexes[row], buffer);
    const std::span<const float> anchor = anchors.get_row(block.anchor_labels[row]);
    scales[row] = encode_residual(values, anchor, codes.data());
    decode_residual(codes.data(), scales[row], anchor.data(), decoded);
    const std::size_t row_offset = bytes.size();
    if (const float error = compute_squared_distance(values, decoded); error < block.noise_costs[row]) {
      block.noise_costs[row] += error;
      values = decoded;
      bytes.append(view_bytes(codes));
    } else {
      scales[row] = kFloat32Scale;
      ++entry.float32_row_count;
      bytes.append(view_bytes(values));
    }
    row_checksums[row] = compute_row_checksum(std::string_view(bytes).substr(row_offset));
    block.anchor_costs[row] = std::max(0.0F, compute_squared_distance(values, anchor) - block.noise_costs[row]);
  }
  std::string columns;
  for_each_column([&](auto column) { append_array(columns, view_bytes(block.*column)); });
  append_array(columns, view_bytes(scales));
  append_array(columns, view_bytes(row_checksums));
  bytes.replace(0, columns.size(), columns);
  bytes.resize(align_slice_size(bytes.size()));
  entry.column_checksum = compute_checksum(columns);
  entry.row_checksum = compute_checksum(std::string_view(bytes).substr(layout.rows));
  return entry;
}

}  // namespace

SliceWriter::SliceWriter(std::string_view key, MatrixView anchors, ByteSink sink)
    : key_checksum_(compute_checksum(key)), anchors_(anchors), sink_(std::move(sink)) {}

void SliceWriter::append_rows(const Reservoir& rows) {
  const std::size_t row_count = rows.points.row_count;
  if (row_count == 0) return;
  check_argument(rows.points.dimension == anchors_.dimension, "cannot encode a slice: dimension={}, expected {}",
                 rows.points.dimension, anchors_.dimension);
  for_each_column([&](auto column) {
    const bool is_ignored = static_cast<const void*>(&(rows.*column)) == &rows.anchor_costs && (rows.*column).empty();
    check_argument((rows.*column).size() == row_count || is_ignored,
                   "cannot encode a slice: a column has size={}, expected row_count={}", (rows.*column).size(),
                   row_count);
  });
  const std::vector<std::uint32_t> order =
      sort_by_label(std::views::iota(0U, static_cast<std::uint32_t>(row_count)) | std::ranges::to<std::vector>(),
                    rows.anchor_labels, anchors_.row_count);
  std::vector<std::string> encoded(kBatchBlockCount);
  for (const auto batch : std::span(order) | std::views::chunk(kBatchBlockCount * kMaxSliceBlockRowCount)) {
    const std::size_t first_block = blocks_.size();
    blocks_.resize(first_block + (batch.size() - 1) / kMaxSliceBlockRowCount + 1);
    run_parallel_blocks(batch.size(), kMaxSliceBlockRowCount, [&](std::size_t begin, std::size_t end) {
      const std::size_t block = begin / kMaxSliceBlockRowCount;
      blocks_[first_block + block] =
          encode_block(rows, std::span(batch).subspan(begin, end - begin), anchors_, encoded[block]);
    });
    for (std::size_t block = first_block; block < blocks_.size(); ++block) append_bytes(encoded[block - first_block]);
  }
}

void SliceWriter::finish_slice(std::string_view totals) {
  std::string bytes(view_bytes(blocks_));
  bytes.append(totals);
  append_value(bytes, SliceFooter{.block_count = blocks_.size(),
                                  .totals_size_bytes = totals.size(),
                                  .anchor_count = anchors_.row_count,
                                  .dimension = static_cast<std::uint32_t>(anchors_.dimension),
                                  .version = kSliceFormatVersion});
  bytes.resize(bytes.size() - sizeof(SliceFooter::checksum));
  append_value(bytes, compute_checksum(bytes, key_checksum_));
  append_bytes(bytes);
  if (!page_.empty()) sink_(page_);
}

void SliceWriter::append_bytes(std::string_view bytes) {
  while (page_.size() + bytes.size() >= kHugePageSizeBytes) {
    const std::size_t size_bytes = kHugePageSizeBytes - page_.size();
    sink_(page_.append(bytes.substr(0, size_bytes)));
    page_.clear();
    bytes.remove_prefix(size_bytes);
  }
  page_.append(bytes);
}

}  // namespace coreset
