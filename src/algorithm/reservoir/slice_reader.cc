#include "algorithm/reservoir/slice_reader.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <ranges>
#include <utility>

#include "algorithm/reservoir/residual_codes.h"
#include "base/bytes.h"

namespace coreset {
namespace {

// Smaller windows have fewer rows per cluster, for which a pass loads the cluster's center and sums (journal 2140).
constexpr std::size_t kWindowSizeBytes = std::size_t{1} << 30;

class SliceRowDecoder final : public RowDecoder {
 public:
  struct Row {
    const char* bytes;
    float scale;
    std::uint32_t anchor;
    std::uint32_t checksum;
  };

  SliceRowDecoder(MatrixView anchors, std::function<void()> report_damage)
      : anchors_(anchors), report_damage_(std::move(report_damage)) {}

  void check_checksum(std::uint64_t actual, std::uint64_t expected) const {
    if (actual == expected) [[likely]]
      return;
    report_damage_();
    throw Error(ErrorCode::kDataLoss, "a slice of the relay was damaged while in use: checksum={:x}, expected {:x}",
                actual, expected);
  }

  void decode_row(std::size_t index, std::span<float> output) const override {
    const Row& row = rows[index];
    if (row.scale == kFloat32Scale) {
      std::memcpy(output.data(), row.bytes, output.size_bytes());
      check_checksum(compute_row_checksum(view_bytes(output)), row.checksum);
    } else {
      thread_local std::vector<std::int8_t> codes;
      codes.resize(anchors_.dimension);
      std::memcpy(codes.data(), row.bytes, codes.size());
      check_checksum(compute_row_checksum(view_bytes(codes)), row.checksum);
      decode_residual(codes.data(), row.scale, anchors_.get_row(row.anchor).data(), output);
    }
  }

  void prefetch_row(std::size_t index, std::size_t later_index) const override {
    __builtin_prefetch(&rows[later_index]);
    prefetch_values<char>({rows[index].bytes, get_row_size(rows[index].scale)});
  }

  [[nodiscard]] std::size_t get_window_row_count() const override {
    return kWindowSizeBytes / std::max(1UZ, anchors_.dimension);
  }

  void request_row(std::size_t index) const override {
    const Row& row = rows[index];
    const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(row.bytes) % sysconf(_SC_PAGESIZE);
    madvise(const_cast<char*>(row.bytes) - page_offset, page_offset + get_row_size(row.scale), MADV_WILLNEED);
  }

  [[nodiscard]] std::size_t get_row_size(float scale) const {
    return anchors_.dimension * (scale == kFloat32Scale ? sizeof(float) : 1);
  }

  Buffer<Row> rows;
  std::vector<std::shared_ptr<const void>> owners;

 private:
  MatrixView anchors_;
  std::function<void()> report_damage_;
};

// The columns of a block that describe its rows' bytes.
struct RowEncodings {
  std::vector<float> scales;
  std::vector<std::uint32_t> checksums;
};

// Writes the other columns of a block to `reservoir` from `first_row` on.
RowEncodings read_columns(std::string_view bytes, std::size_t row_count, std::size_t first_row, Reservoir& reservoir) {
  ByteReader reader(bytes, "a slice");
  const auto read_array = [&](auto values) {
    reader.read_values(values);
    reader.read_bytes(align_slice_size(values.size_bytes()) - values.size_bytes());
  };
  for_each_column([&](auto column) { read_array(std::span(reservoir.*column).subspan(first_row, row_count)); });
  RowEncodings encodings{std::vector<float>(row_count), std::vector<std::uint32_t>(row_count)};
  read_array(std::span(encodings.scales));
  read_array(std::span(encodings.checksums));
  return encodings;
}

bool is_block_valid(const EncodedSlice::Block& block, MatrixView anchors) {
  const SliceBlockEntry& entry = block.entry;
  const std::size_t rows_offset = SliceBlockLayout(entry, anchors.dimension).rows;
  if (compute_checksum(block.bytes.substr(0, rows_offset)) != entry.column_checksum ||
      compute_checksum(block.bytes.substr(rows_offset)) != entry.row_checksum)
    return false;
  Reservoir columns;
  for_each_column([&](auto column) { (columns.*column).resize(entry.row_count); });
  const RowEncodings encodings = read_columns(block.bytes, entry.row_count, 0, columns);
  return std::ranges::count(encodings.scales, kFloat32Scale) == entry.float32_row_count &&
         std::ranges::max(columns.anchor_labels) < anchors.row_count;
}

}  // namespace

std::optional<EncodedSlice> open_slice(std::string_view key, MatrixView anchors, std::string_view bytes,
                                       std::shared_ptr<const void> owner) {
  if (bytes.size() < sizeof(SliceFooter)) return std::nullopt;
  const std::size_t footer_offset = bytes.size() - sizeof(SliceFooter);
  const auto footer = ByteReader(bytes.substr(footer_offset), "a slice").read_value<SliceFooter>();
  if (footer.version != kSliceFormatVersion || footer.dimension != anchors.dimension ||
      footer.anchor_count != anchors.row_count || footer.totals_size_bytes > footer_offset ||
      footer.block_count > (footer_offset - footer.totals_size_bytes) / sizeof(SliceBlockEntry))
    return std::nullopt;
  const std::size_t entries_offset =
      footer_offset - footer.totals_size_bytes - footer.block_count * sizeof(SliceBlockEntry);
  const std::string trailer(bytes.substr(entries_offset, bytes.size() - sizeof(footer.checksum) - entries_offset));
  if (compute_checksum(trailer, compute_checksum(key)) != footer.checksum) return std::nullopt;

  EncodedSlice slice{.owner = std::move(owner), .checksum = footer.checksum};
  ByteReader reader(trailer, "a slice");
  std::size_t offset = 0;
  for (const SliceBlockEntry& entry : reader.read_vector<SliceBlockEntry>(footer.block_count)) {
    const std::size_t size_bytes = SliceBlockLayout(entry, anchors.dimension).end;
    if (entry.row_count == 0 || entry.row_count > kMaxSliceBlockRowCount || size_bytes > entries_offset - offset)
      return std::nullopt;
    slice.blocks.push_back({entry, bytes.substr(offset, size_bytes), slice.row_count});
    slice.row_count += entry.row_count;
    offset += size_bytes;
  }
  slice.totals = reader.read_bytes(footer.totals_size_bytes);
  std::atomic<bool> is_valid = offset == entries_offset;
  run_parallel(slice.blocks.size(), [&](std::size_t block) {
    if (!is_block_valid(slice.blocks[block], anchors)) is_valid = false;
  });
  if (!is_valid) return std::nullopt;
  return slice;
}

Reservoir open_reservoir(std::span<const EncodedSlice> slices, MatrixView anchors,
                         std::function<void()> report_damage) {
  Reservoir reservoir{.slice_offsets = {0}};
  const auto decoder = std::make_shared<SliceRowDecoder>(anchors, std::move(report_damage));
  std::vector<EncodedSlice::Block> blocks;
  for (const EncodedSlice& slice : slices) {
    for (const EncodedSlice::Block& block : slice.blocks)
      blocks.push_back({block.entry, block.bytes, reservoir.slice_offsets.back() + block.first_row});
    reservoir.slice_offsets.push_back(reservoir.slice_offsets.back() + slice.row_count);
    reservoir.slice_checksums.push_back(slice.checksum);
    decoder->owners.push_back(slice.owner);
  }
  const std::size_t row_count = reservoir.slice_offsets.back();
  for_each_column([&](auto column) { (reservoir.*column).resize(row_count); });
  decoder->rows.resize(row_count);
  // Threads that share a huge page would all wait for its first fault.
  constexpr std::size_t kTaskBlockCount = 64;
  run_parallel_blocks(blocks.size(), kTaskBlockCount, [&](std::size_t begin, std::size_t end) {
    for (const EncodedSlice::Block& block : std::span(blocks).subspan(begin, end - begin)) {
      const std::string columns(block.bytes.substr(0, SliceBlockLayout(block.entry, anchors.dimension).rows));
      decoder->check_checksum(compute_checksum(columns), block.entry.column_checksum);
      const RowEncodings encodings = read_columns(columns, block.entry.row_count, block.first_row, reservoir);
      const char* bytes = block.bytes.data() + columns.size();
      for (std::size_t row = block.first_row;
           const auto [scale, checksum] : std::views::zip(encodings.scales, encodings.checksums)) {
        decoder->rows[row] = {bytes, scale, reservoir.anchor_labels[row], checksum};
        bytes += decoder->get_row_size(scale);
        ++row;
      }
    }
  });
  reservoir.points = ReservoirRows(decoder, row_count, anchors.dimension);
  return reservoir;
}

}  // namespace coreset
