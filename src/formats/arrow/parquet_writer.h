// Parquet output. Each file replaces `path` atomically once complete. I/O errors throw as in OutputFile.
// The programs call these functions through get_arrow_functions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/matrix.h"
#include "formats/row_reader.h"

namespace coreset {

// Stored as the file's key-value metadata, for example the version list.
using ParquetMetadata = std::map<std::string, std::string>;

// Streams the columns vector (fixed-size list of float32 or float64) and weight (float64) with bounded memory. Not
// thread-safe.
class CoresetWriter {
 public:
  // Leaves no file unless commit() has succeeded.
  virtual ~CoresetWriter() = default;

  // The type of `points` must agree with `is_float64`.
  virtual void append_rows(MatrixView points, std::span<const double> weights) = 0;
  virtual void append_rows(Float64MatrixView points, std::span<const double> weights) = 0;
  virtual void commit() = 0;
};

std::unique_ptr<CoresetWriter> create_coreset_writer(const std::filesystem::path& path, std::size_t dimension,
                                                     const ParquetMetadata& metadata, bool is_float64 = false);

// Columns: id (int64), vector (fixed-size list of float64), cluster_size (float64).
void write_centers_parquet(const std::filesystem::path& path, std::span<const std::int64_t> ids,
                           Float64MatrixView centers, std::span<const double> cluster_sizes,
                           const ParquetMetadata& metadata);

struct TableColumn {
  std::string name;
  std::variant<std::vector<std::int64_t>, std::vector<double>> values;
};

// `columns` is not empty, and all have the same length.
void write_table_parquet(const std::filesystem::path& path, const std::vector<TableColumn>& columns,
                         const ParquetMetadata& metadata);

// Consecutive rows of one file of one site.
struct AssignedRows {
  std::string_view site;
  std::uint64_t first_row_index = 0;
  // If empty, each row's index is its ID.
  std::span<const std::string> ids;
  std::span<const std::int32_t> labels;
  std::span<const float> distances;
  // The input file, and each row's index in it. Both are written as null if the indexes are empty.
  std::string_view file;
  std::span<const std::uint64_t> file_row_indexes;
  // Written as null if unset.
  std::optional<std::string_view> partition;
};

// Streams the columns site, id, label (int64) and distance (float32) with bounded memory. The id column is a string for
// IdType::kString and int64 otherwise. IdType::kNone adds the columns file and file_row (int64). Not thread-safe.
class AssignmentWriter {
 public:
  // Leaves no file unless commit() has succeeded.
  virtual ~AssignmentWriter() = default;

  virtual void append_rows(const AssignedRows& rows) = 0;
  // See OutputFile::commit. `should_replace` may be empty.
  virtual void commit(const std::function<bool()>& should_replace) = 0;
};

// `has_partitions` adds partition as the last column. `id_format` gives text IDs their numeric type again.
std::unique_ptr<AssignmentWriter> create_assignment_writer(const std::filesystem::path& path, IdType id_type,
                                                           const ParquetMetadata& metadata, bool has_partitions = false,
                                                           std::string_view id_format = {});

}  // namespace coreset
