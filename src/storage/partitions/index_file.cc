#include "storage/partitions/index_file.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "sample_index/index_format.h"
#include "storage/partitions/partition_entry.h"
#include "storage/partitions/row_checksum.h"

namespace coreset {
namespace {

// The file is this line, two sections per segment, the directory's section, and a trailer.
constexpr std::string_view kHeader = "coreset index 1\n";

// The directory's offset and size.
using Trailer = std::array<std::uint64_t, 2>;

}  // namespace

std::uint64_t compute_index_seed(const StoreContext& context, const proto::PartitionEntry& entry) {
  const std::array<std::uint64_t, 4> inputs{entry.file_id(), compute_partition_key(context.site, entry.name()),
                                            kIndexFormatVersion, context.get_segment_size(entry.layout().dimension())};
  return compute_checksum(inputs, compute_checksum(kHeader));
}

Section locate_index_section(std::uint64_t seed, std::uint64_t file_offset, std::uint64_t size_bytes) {
  return {file_offset, size_bytes, mix_bits(seed + file_offset)};
}

IndexFileWriter::IndexFileWriter(const StoreContext& context, const proto::PartitionEntry& entry,
                                 bool has_block_checksums, File& file)
    : file_(file),
      partition_key_(compute_partition_key(context.site, entry.name())),
      seed_(compute_index_seed(context, entry)),
      has_block_checksums_(has_block_checksums),
      allows_narrow_records_(entry.layout().allows_narrow_index()),
      size_bytes_(kHeader.size()) {
  file_.write_at(0, kHeader);
}

Section IndexFileWriter::write_section(std::string_view bytes) {
  SectionWriter writer(file_, size_bytes_, locate_index_section(seed_, size_bytes_, bytes.size()).seed);
  writer.append_bytes(bytes);
  const Section section = writer.finish_section();
  size_bytes_ = section.get_end_offset();
  return section;
}

void IndexFileWriter::extend_runs(std::span<const std::uint64_t> row_checksums) {
  while (!row_checksums.empty()) {
    if (runs_.empty() || runs_.back().row_count() == kRunRowCount) {
      runs_.emplace_back();
      XXH3_128bits_reset(&run_state_);
    }
    proto::RowRun& run = runs_.back();
    const auto added = row_checksums.first(std::min<std::size_t>(row_checksums.size(), kRunRowCount - run.row_count()));
    XXH3_128bits_update(&run_state_, added.data(), added.size_bytes());
    XXH128_canonical_t digest;
    XXH128_canonicalFromHash(&digest, XXH3_128bits_digest(&run_state_));
    run.set_digest(view_bytes(digest.digest));
    run.set_row_count(run.row_count() + static_cast<std::uint32_t>(added.size()));
    row_checksums = row_checksums.subspan(added.size());
  }
}

void IndexFileWriter::add_segment(MatrixView rows, std::span<const std::uint64_t> row_checksums,
                                  std::span<const double> weights) {
  SegmentIndex index = build_segment_index({.partition_key = partition_key_,
                                            .first_row = row_count_,
                                            .rows = rows,
                                            .checksums = row_checksums,
                                            .weights = weights,
                                            .allows_narrow_records = allows_narrow_records_},
                                           occurrences_);
  std::vector<BlockChecksum> block_checksums;
  const std::size_t block_row_count = get_block_row_count(rows.dimension);
  for (std::size_t row = 0; has_block_checksums_ && row < rows.row_count; row += block_row_count) {
    const auto block = row_checksums.subspan(row, std::min(block_row_count, rows.row_count - row));
    block_checksums.push_back(static_cast<BlockChecksum>(sum_row_terms(block, 0)));
  }
  proto::IndexDirectory::Segment& segment = *directory_.add_segments();
  segment.set_summary(std::move(index.summary));
  segment.set_body_size_bytes(index.body.size());
  segment.set_body_offset_bytes(write_section(index.body).file_offset);
  segment.set_checksum_size_bytes(view_bytes(block_checksums).size());
  segment.set_checksum_offset_bytes(write_section(view_bytes(block_checksums)).file_offset);
  extend_runs(row_checksums);
  row_count_ += rows.row_count;
}

std::vector<proto::RowRun> IndexFileWriter::finish_file() {
  const Section section = write_section(directory_.SerializeAsString());
  file_.write_at(size_bytes_, view_bytes(Trailer{section.file_offset, section.size_bytes}));
  return std::move(runs_);
}

proto::IndexDirectory read_index_directory(File& file, const std::filesystem::path& path, std::uint64_t seed,
                                           std::size_t segment_count) {
  const std::uint64_t size_bytes = file.get_status().size_bytes;
  const std::uint64_t trailer_offset = std::max(size_bytes, sizeof(Trailer)) - sizeof(Trailer);
  Trailer trailer{};
  const FileRange trailer_range{trailer_offset, {reinterpret_cast<char*>(trailer.data()), sizeof(trailer)}};
  file.read_ranges({&trailer_range, 1});
  const SectionRange range{locate_index_section(seed, trailer[0], trailer[1]), 0, trailer[1]};
  proto::IndexDirectory directory;
  if (range.size_bytes == 0 || range.size_bytes > size_bytes || range.section.get_end_offset() != trailer_offset ||
      range.section.file_offset > size_bytes ||
      !directory.ParseFromString(read_section_ranges(file, path, {&range, 1}).front())) {
    throw Error(ErrorCode::kDataLoss, "{} with size_bytes={} does not end with a directory", path.string(), size_bytes);
  }
  const auto is_in_file = [&](const proto::IndexDirectory::Segment& segment) {
    return std::max({segment.body_offset_bytes(), segment.body_size_bytes(), segment.checksum_offset_bytes(),
                     segment.checksum_size_bytes()}) <= size_bytes;
  };
  if (std::cmp_not_equal(directory.segments_size(), segment_count) ||
      !std::ranges::all_of(directory.segments(), is_in_file)) {
    throw Error(ErrorCode::kDataLoss, "{} lists segment_count={}, expected {} within size_bytes={}", path.string(),
                directory.segments_size(), segment_count, size_bytes);
  }
  return directory;
}

}  // namespace coreset
