#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/runtime.h"
#include "storage/partitions/dataset_directory.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/row_table.h"
#include "storage/partitions/sketch_file.h"
#include "storage/partitions/snapshot.h"

namespace coreset {

// Verified access to the rows that one manifest added. Row indexes count from its first row. Thread-safe.
//
// Every method throws kDataLoss, naming the file, if rows are missing, damaged or changed since ingest.
class VersionPart {
 public:
  // Performs no I/O. `runtime` must outlive the part.
  VersionPart(DatasetDirectory directory, proto::Manifest manifest, Runtime& runtime, RowSourceFactory open_row_source);

  [[nodiscard]] const proto::Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] std::uint64_t get_row_count() const { return segment_first_rows_.back(); }

  // Checks the files' status. Reads a registered file in full only if its status has changed.
  void check_files() const;
  // Reads all rows and IDs.
  void verify_contents() const;

  // Verifies the sketch files on the first call, and rebuilds those that are missing or damaged.
  const std::vector<std::unique_ptr<SketchFile>>& load_sketch_files() const;
  // Like Snapshot's.
  [[nodiscard]] bool are_sketches_intact(SketchCheck check) const;

  // `row_indexes` must not descend, and row i of `output` receives row `row_indexes[i] - first_index`.
  // Call load_sketch_files first, outside any parallel loop.
  void read_rows(std::span<const std::uint64_t> row_indexes, std::uint64_t first_index, MutableMatrixView output) const;
  // Reads from `first_row` to the end of its extent, at most `max_row_count` rows, into `output`.
  void read_range(std::uint64_t first_row, std::size_t max_row_count, Matrix& output) const;

  // Nothing if the rows have no IDs.
  [[nodiscard]] std::optional<IdFileReader> open_ids() const;

 private:
  [[nodiscard]] std::size_t find_segment(std::uint64_t row_index) const;
  [[nodiscard]] const proto::Segment& get_segment(std::size_t segment_index) const;
  SegmentScan scan_verified_segment(std::size_t segment_index, const Projection* projection) const;
  [[nodiscard]] std::unique_ptr<SketchFile> rebuild_sketch_file(std::size_t segment_index) const;
  void check_row_file(std::size_t extent_index) const;
  void check_registered_file(std::size_t extent_index, std::uint64_t first_row) const;
  void check_row(std::uint64_t row_index, std::span<const float> row) const;

  DatasetDirectory directory_;
  proto::Manifest manifest_;
  Runtime& runtime_;
  RowTable table_;
  std::vector<std::uint64_t> segment_first_rows_;  // Ends with the row count.
  mutable std::mutex status_mutex_;
  mutable std::vector<FileStatus> verified_statuses_;  // By extent: a status under which its rows were right.
  mutable std::mutex sketch_mutex_;
  mutable std::vector<std::unique_ptr<SketchFile>> sketch_files_;  // Empty until loaded, then constant.
};

}  // namespace coreset
