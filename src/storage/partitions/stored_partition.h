#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sample_index/segment_source.h"
#include "storage/file_system/paged_section.h"
#include "storage/partitions/row_table.h"

namespace coreset {

// Verified access to one partition that has rows. Row and segment indexes count from its start. Thread-safe.
//
// Every method throws kDataLoss, naming the file, if rows are missing, damaged or changed since ingest. A missing or
// damaged index file is rebuilt from the rows.
class StoredPartition {
 public:
  // Performs no I/O. The references must outlive the partition.
  StoredPartition(const StoreContext& context, proto::PartitionEntry entry, DecodedFilePool& decoded_files);

  [[nodiscard]] const StoreContext& get_context() const { return context_; }
  [[nodiscard]] const proto::PartitionEntry& get_entry() const { return entry_; }
  [[nodiscard]] const RowTable& get_table() const { return table_; }
  [[nodiscard]] bool is_generated() const { return is_generated_; }

  // Empty, or what must be added to the rows that it returns to give their source values.
  [[nodiscard]] std::span<const double> get_origin() const { return origin_; }
  // Empty, or each column's weighted sum of the squared errors that then remain.
  [[nodiscard]] std::span<const double> get_squared_error_sums() const { return squared_error_sums_; }

  // Checks the files' status. Reads a registered file only if its status has changed.
  void check_files() const;

  // Writes the index file from the rows.
  void build_index() const {
    const std::scoped_lock lock(mutex_);
    rebuild_index();
  }

  // The reference is valid while the partition lives.
  [[nodiscard]] const proto::IndexDirectory& load_index_directory() const;

  // These are like SegmentSource's.
  [[nodiscard]] std::vector<std::string> read_index(std::span<const IndexRange> ranges) const;
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const;
  [[nodiscard]] std::vector<double> read_weights(std::uint64_t first_row, std::size_t row_count) const;

 private:
  struct IndexState {
    std::optional<proto::IndexDirectory> directory;  // Constant once set.
    std::size_t rebuild_count = 0;
    // A rebuilt file whose name a concurrent collection removed.
    std::shared_ptr<File> unnamed_file;
  };

  [[nodiscard]] std::filesystem::path get_index_path() const;
  [[nodiscard]] std::vector<std::string> read_index_sections(std::span<const SectionRange> ranges) const;
  // Returns the result of `read_file`, after a rebuild if it finds damage. `lock` holds mutex_ on entry and on return.
  template <typename Read>
  auto read_index_file(std::unique_lock<std::mutex>& lock, const Read& read_file) const;
  // Requires mutex_.
  void rebuild_index() const;
  void write_index(File& file) const;

  [[nodiscard]] std::uint64_t find_segment_end(std::uint64_t row_index) const;
  // Returns the rows of the blocks that hold `row_indexes`, each once.
  [[nodiscard]] std::vector<std::uint64_t> expand_to_blocks(std::span<const std::uint64_t> row_indexes) const;
  // `row_indexes` is a result of expand_to_blocks.
  void check_blocks(std::span<const std::uint64_t> row_indexes, MatrixView rows) const;
  void check_row_file(std::size_t extent_index) const;
  void check_registered_file(std::size_t extent_index) const;
  [[noreturn]] void report_changed_rows(std::uint64_t first_row, std::size_t row_count) const;

  const StoreContext& context_;
  proto::PartitionEntry entry_;
  RowTable table_;
  std::size_t segment_row_count_;
  std::uint64_t index_seed_;
  bool is_generated_;
  std::vector<double> origin_;
  std::vector<double> squared_error_sums_;
  mutable std::mutex mutex_;
  mutable IndexState index_;  // Guarded by mutex_.
};

}  // namespace coreset
