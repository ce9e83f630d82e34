#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "formats/row_source.h"
#include "storage/partitions/dataset_directory.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/ingest_request.h"

namespace coreset {

// The files of a version that is not committed yet. The destructor removes them unless commit_manifest has reached its
// rename. The caller holds the dataset's writer lock throughout. Not thread-safe.
class StagedVersion {
 public:
  // `parent` is the newest manifest, or null. All references must outlive this object.
  StagedVersion(const DatasetDirectory& directory, const StoredManifest* parent, const IngestOptions& options,
                Runtime& runtime, const RowSourceFactory& open_row_source);
  StagedVersion(const StagedVersion&) = delete;
  StagedVersion& operator=(const StagedVersion&) = delete;
  ~StagedVersion();

  // Checks the input's dimension and adds its extent. Copies the rows now unless they are flat or generated.
  void add_input(const IngestInput& input);

  // Validates, checksums and sketches all rows, and copies the flat files, in one parallel pass. Call once, after the
  // last input; the manifest is then complete.
  void build_segments(std::size_t max_segment_row_count);

  [[nodiscard]] const proto::Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const { return skipped_row_count_; }
  // Names the file, one skipped row and why it is invalid. Empty if there is none.
  [[nodiscard]] const std::string& describe_skipped_row() const { return skipped_row_description_; }

  // Makes the rows and IDs durable.
  void sync_rows();
  // Durably makes this the newest version. If this throws, it may still be.
  StoredManifest commit_manifest();

 private:
  void check_dimension(const std::string& name, std::size_t dimension);
  void check_id_type(const std::string& name, IdType id_type);
  void check_feature_names(const std::string& name, const std::vector<std::string>& feature_names);
  void check_not_cancelled() const;
  void add_flat_file(proto::Extent& extent, RowReader& reader, const FlatLayout& layout);
  void copy_batches(proto::Extent& extent, RowReader& reader);
  // Returns the offset at which the next rows are to be written.
  std::uint64_t reserve_rows(std::uint64_t row_count);
  void write_rows(std::uint64_t offset, MatrixView rows);
  void check_sources_unchanged() const;

  const DatasetDirectory& directory_;
  FileSystem& file_system_;
  const IngestOptions& options_;
  Runtime& runtime_;
  const RowSourceFactory& open_row_source_;
  proto::Manifest manifest_;
  // The same extents, located where build_segments reads them: a flat file that is to be copied is registered here.
  proto::Manifest sources_;
  std::uint64_t row_count_ = 0;
  std::uint64_t skipped_row_count_ = 0;
  std::string skipped_row_description_;
  std::unique_ptr<File> row_file_;
  std::uint64_t row_file_size_bytes_ = 0;
  std::optional<IdFileWriter> id_writer_;
  bool should_keep_files_ = false;
};

}  // namespace coreset
