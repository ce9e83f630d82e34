#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "formats/row_reader.h"
#include "sample_index/segment_source.h"
#include "storage/partitions/decoded_file.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/store_context.h"

namespace coreset {

class StoredPartition;

// Reads some of the input files of one partition, without decoding the others.
class PartitionReader : public RowReader {
 public:
  // `first_row` is the index in the partition of a file's first row, and not before the next row.
  virtual void skip_to_file(std::uint64_t first_row) = 0;
};

// The partitions that a job selects from one version, in ascending order of name. Thread-safe.
//
// Every method that reads throws kDataLoss, naming the file, if rows are missing, damaged or changed since ingest.
class Snapshot final : public SegmentSource {
 public:
  // Copies the entries. Performs no I/O.
  Snapshot(StoreContext context, proto::SiteVersion version, proto::DatasetSchema schema,
           const PartitionList& partitions);
  ~Snapshot() override;

  // Its row count, weight and magnitude are those of the selected partitions.
  [[nodiscard]] const proto::SiteVersion& get_version() const { return version_; }
  // Empty if the columns have no names.
  [[nodiscard]] std::vector<std::string> get_feature_names() const;
  // Returns each column's weighted sum of squared rounding errors, or nothing if all are 0. Estimated for rows that
  // format 1 copied.
  [[nodiscard]] std::vector<double> sum_rounding_errors() const;
  // Returns the columns in which rounding was seen to merge distinct rows of a partition.
  [[nodiscard]] std::vector<std::size_t> find_merged_columns() const;
  // Counts the rows that were ingested with allow_precision_loss.
  [[nodiscard]] std::uint64_t count_lossy_rows() const;
  // Returns the input files that have rows, in row order.
  [[nodiscard]] std::vector<IngestedFile> list_files() const;
  [[nodiscard]] proto::LabelHeader make_label_header() const;

  // Checks the status of every file, and reads each registered file whose status has changed since ingest.
  void check_files() const;
  // Throws kNotFound if a partition has been purged since the snapshot was opened.
  void check_not_purged() const;

  // The first call includes check_files.
  [[nodiscard]] const std::vector<SnapshotSegment>& list_segments() const override;
  [[nodiscard]] std::vector<std::string> read_index(std::span<const IndexRange> ranges) const override;
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override;
  [[nodiscard]] std::vector<double> read_weights(std::size_t segment_index) const override;
  [[nodiscard]] std::size_t get_max_reader_count() const override { return decoded_files_.get_max_reader_count(); }
  [[nodiscard]] bool is_generated() const override;

  // Returns a reader of all rows in order, relative to their segments' origins, with their IDs, weights and indexes in
  // their files. No batch spans two files. The batches are verified once read_batch has returned false. The snapshot
  // must outlive the reader.
  [[nodiscard]] std::unique_ptr<RowReader> open_reader() const;
  // The same for some partitions, which are indexed as in make_label_header.
  [[nodiscard]] std::unique_ptr<RowReader> open_reader(std::size_t first_partition, std::size_t partition_count) const;
  // The same for one partition. Prefetches no file.
  [[nodiscard]] std::unique_ptr<PartitionReader> open_partition_reader(std::size_t partition_index) const;

 private:
  [[nodiscard]] std::size_t find_partition(std::uint64_t row_index) const;

  StoreContext context_;
  proto::SiteVersion version_;
  proto::DatasetSchema schema_;
  DecodedFilePool decoded_files_;
  std::vector<std::unique_ptr<StoredPartition>> partitions_;  // Those with rows.
  std::vector<std::uint64_t> first_rows_{0};                  // Of each partition, and then the row count.
  mutable std::mutex mutex_;
  mutable std::optional<std::vector<SnapshotSegment>> segments_;  // Constant once set.
};

}  // namespace coreset
