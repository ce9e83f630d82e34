// The sample index and the block checksums of one partition's segments. Both can be rebuilt from the rows, so the file
// is never synced. Its bytes are a pure function of the site, the partition's name, its file ID and its contents.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/matrix.h"
#include "sample_index/row_identity.h"
#include "storage/file_system/paged_section.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Seeds the file's checksums, so that a file that was built for anything else is refused.
std::uint64_t compute_index_seed(const StoreContext& context, const proto::PartitionEntry& entry);

// Not thread-safe.
class IndexFileWriter {
 public:
  // `entry` supplies the name, the file ID and the dimension. `file` is empty, and must outlive the writer.
  IndexFileWriter(const StoreContext& context, const proto::PartitionEntry& entry, bool has_block_checksums,
                  File& file);

  // Call for each segment in order. `row_checksums[i]` is compute_checksum of row i, and `weights` may be empty.
  void add_segment(MatrixView rows, std::span<const std::uint64_t> row_checksums, std::span<const double> weights);

  // Completes the file, and returns the runs of all rows.
  std::vector<proto::RowRun> finish_file();

 private:
  Section write_section(std::string_view bytes);
  void extend_runs(std::span<const std::uint64_t> row_checksums);

  XXH3_state_t run_state_{};
  File& file_;
  std::uint64_t partition_key_;
  std::uint64_t seed_;
  bool has_block_checksums_;
  bool allows_narrow_records_;
  std::uint64_t size_bytes_;
  std::uint64_t row_count_ = 0;
  OccurrenceCounter occurrences_;
  proto::IndexDirectory directory_;
  std::vector<proto::RowRun> runs_;
};

// Throws kDataLoss unless `file` ends with an undamaged directory of `segment_count` segments, written with `seed`.
proto::IndexDirectory read_index_directory(File& file, const std::filesystem::path& path, std::uint64_t seed,
                                           std::size_t segment_count);

// The offset and the size come from the directory.
Section locate_index_section(std::uint64_t seed, std::uint64_t file_offset, std::uint64_t size_bytes);

}  // namespace coreset
