#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "formats/row_reader.h"
#include "proto/manifest.pb.h"
#include "storage/file_system/block_file.h"

namespace coreset {

// The label of a row that belongs to no cluster.
inline constexpr std::int32_t kNoLabel = -1;

inline float convert_to_distance(double cost, bool is_cosine) {
  return static_cast<float>(is_cosine ? cost : std::sqrt(cost));
}

// Consecutive rows of one input file.
struct LabelBatch {
  std::vector<std::string> ids;  // Empty for IdType::kNone.
  std::vector<std::int32_t> labels;
  // Squared or cosine distances, and NaN for kNoLabel. Empty in a label file of format 1 or 2.
  std::vector<double> costs;
  // The input's name at ingest, and each row's index in it. Both are empty in a label file of format 1.
  std::string file;
  std::vector<std::uint64_t> file_row_indexes;
  std::vector<double> weights;   // Empty unless LabelHeader.has_weights.
  std::vector<float> distances;  // Set by LabelReader, and ignored when writing.
};

// Reads one job's labels in row order. Throws kDataLoss if the file is damaged. Not thread-safe.
class LabelReader {
 public:
  // A file of format 1 needs `job_id`, which seeds its checksums.
  LabelReader(FileSystem& file_system, const std::filesystem::path& path, const std::string& job_id);

  // Unset in format 1.
  [[nodiscard]] const std::optional<proto::LabelHeader>& get_header() const { return header_; }
  [[nodiscard]] IdType get_id_type() const { return id_type_; }
  // Returns false after the last row.
  bool read_batch(LabelBatch& batch);

 private:
  int format_version_;
  BlockFileReader file_;
  std::optional<proto::LabelHeader> header_;
  IdType id_type_ = IdType::kNone;
};

// The files that assign jobs have written at one site. Holds no state but its path. Thread-safe.
class LabelDirectory {
 public:
  using BatchSink = std::function<void(const LabelBatch&)>;

  // The references must outlive the object. The directory is created on the first write.
  LabelDirectory(FileSystem& file_system, const std::filesystem::path& store_directory, std::string site,
                 Runtime& runtime, Milliseconds retention)
      : file_system_(file_system),
        path_(store_directory / "labels"),
        site_(std::move(site)),
        runtime_(runtime),
        retention_(retention) {}

  // Stores the non-empty batches that `produce_batches` passes to its sink. The file appears atomically, replaces the
  // job's earlier one and is durable on return. Also removes expired files.
  void write_labels(const std::string& job_id, const proto::LabelHeader& header,
                    const std::function<void(const BatchSink&)>& produce_batches) const;

  // Whether the job has a complete file, which is then durable.
  [[nodiscard]] bool has_labels(const std::string& job_id) const;
  // Throws kNotFound if the job has no complete file, and kDataLoss if its file is another site's.
  [[nodiscard]] LabelReader open_labels(const std::string& job_id) const;

  // Calls `visit_file` for each complete file of this site that has a header, and skips those that cannot be opened.
  void visit_files(const std::function<void(LabelReader)>& visit_file) const;

  // Returns compute_digest of the ID of each job that has a file, even one that is being written.
  [[nodiscard]] std::vector<std::string> list_job_digests() const;

  // Returns one header for each file of one of list_job_digests. It is unset if the file has none, or a damaged one.
  [[nodiscard]] std::vector<std::optional<proto::LabelHeader>> read_headers(std::string_view job_digest) const;

  void remove_labels(const std::string& job_id) const;
  // Removes the files of one of list_job_digests, and returns their number.
  std::size_t remove_files(std::string_view job_digest) const;  // NOLINT(modernize-use-nodiscard)
  // Makes removals durable.
  void sync_entries() const;
  // Returns the number of files that it removed.
  [[nodiscard]] std::size_t remove_expired_labels() const;

 private:
  [[nodiscard]] std::vector<std::string> list_files(const std::string& prefix) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  std::string site_;
  Runtime& runtime_;
  Milliseconds retention_;
};

}  // namespace coreset
