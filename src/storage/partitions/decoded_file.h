// Reads registered files that a RowReader must decode, such as Parquet. Nothing here verifies checksums.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <span>

#include "storage/partitions/store_context.h"

namespace coreset {

inline bool is_decoded(const proto::Extent& extent) {
  return extent.has_registered() && extent.registered().row_stride_bytes() == 0;
}

FileStatus get_recorded_status(const proto::SourceFile& file);

// Returns the present status of a file or an object. An object's inode is its version, and its change time is 0, so
// uploading the same bytes again changes nothing. Throws like FileSystem::open_file.
FileStatus read_source_status(FileSystem& file_system, const std::filesystem::path& path);

// Calls body(index) for each index below `count`, and rethrows the exception of the lowest one that fails. If the calls
// wait for an object store, more of them run at once than there are compute threads.
void run_source_checks(const StoreContext& context, std::size_t count, bool has_objects,
                       const std::function<void(std::size_t)>& body);
bool has_object_sources(const proto::PartitionEntry& entry);

// These two throw kDataLoss if the registered file is missing. The second needs a local file.
FileStatus read_registered_status(FileSystem& file_system, const proto::SourceFile& file);
std::unique_ptr<File> open_registered_file(FileSystem& file_system, const proto::SourceFile& file);

// Throws kDataLoss.
[[noreturn]] void report_changed_file(const proto::SourceFile& file, std::string_view difference);

ColumnMapping decode_column_mapping(const proto::ColumnMapping& column);
proto::StoredReaderOptions encode_reader_options(const ReaderOptions& options, bool should_register);

// A failure to decode throws kDataLoss if the file's status has changed since ingest, and kUnavailable, as an I/O
// error, if it has not. Not thread-safe.
class DecodedFileReader {
 public:
  // The references must outlive the reader.
  DecodedFileReader(const StoreContext& context, const proto::PartitionLayout& layout, const proto::SourceFile& file);

  // These are like RowReader's.
  void select_rows(std::uint64_t first_file_row, std::uint64_t row_count);
  bool read_batch(RowBatch& batch);
  [[nodiscard]] std::span<const double> get_batch_rounding_errors() const {
    return reader_->get_batch_rounding_errors();
  }
  // Like DecodedFilePool's, for the rows of one row group.
  void read_rows(std::span<const std::uint64_t> file_rows, bool has_skipped_rows, MutableMatrixView output);

  [[nodiscard]] const proto::SourceFile& get_file() const { return file_; }
  // Returns the end of the last selection.
  [[nodiscard]] std::uint64_t get_position() const { return position_; }

 private:
  [[noreturn]] void report_failure(const Error& error) const;

  FileSystem& file_system_;
  const proto::SourceFile& file_;
  std::span<const double> origin_;
  std::unique_ptr<RowReader> reader_;
  std::uint64_t position_ = 0;
};

// Keeps readers open between calls, so that ascending reads decode each row group once.
// Thread-safe.
class DecodedFilePool {
 public:
  // `context` must outlive the pool, and so must the layouts and files that it is given.
  DecodedFilePool(const StoreContext& context, const proto::DatasetSchema& schema,
                  std::span<const proto::PartitionEntry* const> partitions);

  // One per thread, or fewer for files with many columns, whose readers hold megabytes per column and use several
  // threads each.
  [[nodiscard]] std::size_t get_max_reader_count() const;

  // Writes the file's row `file_rows[i]`, minus the layout's origin, to row i of `output`, with the row groups in
  // parallel. The indexes ascend.
  void read_rows(const proto::PartitionLayout& layout, const proto::Extent& extent,
                 std::span<const std::uint64_t> file_rows, MutableMatrixView output);

 private:
  std::unique_ptr<DecodedFileReader> acquire_reader(const proto::PartitionLayout& layout, const proto::SourceFile& file,
                                                    std::uint64_t file_row);
  void release_reader(std::unique_ptr<DecodedFileReader> reader);

  const StoreContext& context_;
  std::size_t max_column_count_ = 1;
  std::mutex mutex_;
  std::list<std::unique_ptr<DecodedFileReader>> idle_readers_;  // Most recently used first.
};

}  // namespace coreset
