#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "formats/row_reader.h"
#include "storage/file_system/block_file.h"

namespace coreset {

// The label of a row that belongs to no cluster.
inline constexpr std::int32_t kNoLabel = -1;

// Consecutive rows of a site.
struct LabelBatch {
  std::vector<std::string> ids;  // Empty for IdType::kNone.
  std::vector<std::int32_t> labels;
  std::vector<float> distances;
};

// Reads one job's labels in row order. Throws kDataLoss if the file is damaged. Not thread-safe.
class LabelReader {
 public:
  explicit LabelReader(BlockFileReader file);

  [[nodiscard]] IdType get_id_type() const { return id_type_; }
  // Returns false after the last row.
  bool read_batch(LabelBatch& batch);

 private:
  BlockFileReader file_;
  IdType id_type_ = IdType::kNone;
};

// The files that assign jobs have written at one site. Holds no state but its path. Thread-safe.
class LabelDirectory {
 public:
  using BatchSink = std::function<void(const LabelBatch&)>;

  // The references must outlive the object. `path` is created on the first write.
  LabelDirectory(FileSystem& file_system, std::filesystem::path path, Runtime& runtime, Milliseconds retention)
      : file_system_(file_system), path_(std::move(path)), runtime_(runtime), retention_(retention) {}

  // Stores the non-empty batches that `produce_batches` passes to its sink. The file appears atomically, replaces the
  // job's earlier one and is durable on return. Also removes expired files.
  void write_labels(const std::string& job_id, IdType id_type,
                    const std::function<void(const BatchSink&)>& produce_batches) const;

  // Throws kNotFound if the job has no complete file.
  [[nodiscard]] LabelReader open_labels(const std::string& job_id) const;

  void remove_labels(const std::string& job_id) const;
  // Returns the number of files that it removed.
  [[nodiscard]] std::size_t remove_expired_labels() const;

 private:
  [[nodiscard]] std::vector<std::string> list_files(const std::string& prefix) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  Runtime& runtime_;
  Milliseconds retention_;
};

}  // namespace coreset
