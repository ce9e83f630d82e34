#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/labels/label_directory.h"

namespace coreset {

// Consecutive partitions of a job, of which an earlier label file has either all or none.
struct PartitionRun {
  std::size_t first_partition = 0;
  std::size_t partition_count = 0;
  std::uint64_t first_row = 0;
  std::uint64_t row_count = 0;
  // The index of the first row in the earlier file, where the others follow it.
  std::optional<std::uint64_t> earlier_first_row;
};

// Divides the partitions of `header` into the longest runs. Only the same stored object counts as the same partition.
[[nodiscard]] std::vector<PartitionRun> list_partition_runs(const proto::LabelHeader& header,
                                                            const proto::LabelHeader& earlier_header);

// A forward cursor on the label file of an earlier job. Not thread-safe.
class EarlierLabels {
 public:
  // Returns the file of `directory` that saves a job with `header` the most work, or nothing if none saves any.
  [[nodiscard]] static std::optional<EarlierLabels> find_best_file(const LabelDirectory& directory,
                                                                   const proto::LabelHeader& header);

  [[nodiscard]] const proto::LabelHeader& get_header() const { return header_; }
  // Whether a read has thrown.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // These throw like LabelReader. `first_row` is an index in the file, after all rows that have been read.
  void read_labels(std::uint64_t first_row, std::span<std::int64_t> labels, std::span<double> costs);
  // A block starts at each partition's first row. The result is valid until the next read.
  [[nodiscard]] LabelBatch& read_block(std::uint64_t first_row);

 private:
  EarlierLabels(LabelReader reader, proto::LabelHeader header)
      : reader_(std::move(reader)), header_(std::move(header)) {}

  // Reads up to the block that has `row`, and returns the row's index in it.
  std::size_t seek_row(std::uint64_t row);

  LabelReader reader_;
  proto::LabelHeader header_;
  LabelBatch block_;
  std::uint64_t block_end_row_ = 0;
  bool has_failed_ = false;
};

}  // namespace coreset
