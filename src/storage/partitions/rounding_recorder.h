#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "features/origin.h"
#include "proto/manifest.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// Measures what rounding to float32 does to the rows of one partition, and chooses its origin. That depends on all
// rows, and an input may be readable only once, so a temporary file keeps the errors of each column that may get an
// origin. No result depends on the division into batches. Not thread-safe.
class RoundingRecorder {
 public:
  RoundingRecorder(FileSystem& file_system, std::filesystem::path path, std::size_t dimension);

  // Takes batches in ascending order of `first_row`, their index in the partition. `errors` has the source values minus
  // `rows`, and `weights` may be empty.
  void add_batch(std::uint64_t first_row, MatrixView rows, std::span<const double> errors,
                 std::span<const double> weights);
  // Takes rows that add_batch may have missed because their type is exact in float32.
  void extend_ranges(std::uint64_t first_row, MatrixView rows);

  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }
  // Non-zero only in columns that are narrow and that float32 does not hold exactly.
  [[nodiscard]] std::vector<double> choose_origin() const;

  // Call for all rows in order. Replaces them by their source values minus `origin`.
  void apply_origin(std::uint64_t first_row, MutableMatrixView rows, std::span<const double> weights,
                    std::span<const double> origin);

  // Removes the file. Returns one entry per column, or nothing if no value has an error.
  std::vector<proto::StoredRounding> finish_rows();

 private:
  // Consecutive rows whose errors in `columns` are in the file, row by row.
  struct ErrorRun {
    std::uint64_t first_row;
    std::uint64_t end_row;
    std::uint64_t offset_bytes;
    std::vector<std::size_t> columns;
  };

  void add_ranges(MatrixView rows, std::span<const double> errors);
  void detect_merged_rows(MatrixView rows, std::span<const double> errors);
  // Returns 0 for each error that the file lacks.
  [[nodiscard]] std::vector<double> read_errors(std::uint64_t first_row, std::size_t row_count) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  std::size_t dimension_;
  std::uint64_t row_count_ = 0;
  ColumnRanges ranges_;
  std::vector<double> squared_error_sums_;
  std::vector<double> first_remainders_;  // The first row's source values minus their float64 roundings.
  std::vector<bool> has_merged_values_;
  // A direct-mapped cache of recent rows' errors, by the checksums of their roundings.
  std::vector<std::uint64_t> recent_checksums_;
  Float64Matrix recent_errors_;
  std::unique_ptr<File> file_;
  std::uint64_t size_bytes_ = 0;
  std::vector<ErrorRun> runs_;
};

}  // namespace coreset
