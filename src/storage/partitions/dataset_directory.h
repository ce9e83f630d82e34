#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "storage/file_system/file_system.h"
#include "storage/partitions/manifest.h"

namespace coreset {

// Stored as the name of an empty file, so that a pin is atomic and costs one fsync and no data block.
struct Pin {
  std::string job_digest;  // Hexadecimal.
  std::uint64_t version = 0;
  std::uint64_t unix_ms = 0;
};

// A row, ID, sketch or temporary file.
struct DataFile {
  std::string name;
  std::uint64_t file_id = 0;
  bool is_temporary = false;
};

struct DatasetListing {
  std::uint64_t newest_version = 0;
  // The versions whose own rows may have been removed.
  std::set<std::uint64_t> collected_versions;
  std::vector<Pin> pins;
  std::vector<DataFile> data_files;

  // Whether any of the rows of `manifest`'s version may have been removed.
  [[nodiscard]] bool is_collected(const proto::Manifest& manifest) const;
};

// The file names, locks and manifest chain of one dataset. Holds no state but its path. Thread-safe.
//
// Manifests are immutable and never removed, so reading them needs no lock.
class DatasetDirectory {
 public:
  // The directory's name is a digest of `dataset`.
  static DatasetDirectory locate_dataset(FileSystem& file_system, const std::filesystem::path& store_directory,
                                         std::string_view dataset);
  static std::vector<DatasetDirectory> list_datasets(FileSystem& file_system,
                                                     const std::filesystem::path& store_directory);

  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_manifest_path(std::uint64_t version) const;
  [[nodiscard]] std::filesystem::path get_collected_marker_path(std::uint64_t version) const;
  [[nodiscard]] std::filesystem::path get_pin_path(const Pin& pin) const;
  [[nodiscard]] std::filesystem::path get_row_path(std::uint64_t file_id) const;
  [[nodiscard]] std::filesystem::path get_id_path(std::uint64_t file_id) const;
  [[nodiscard]] std::filesystem::path get_sketch_path(std::uint64_t file_id, std::size_t segment_index) const;
  [[nodiscard]] std::filesystem::path get_temporary_path(std::uint64_t file_id) const;

  // Empty if the directory is missing. Ignores names that it does not know.
  [[nodiscard]] DatasetListing list_files() const;
  // Call before the first write.
  void create_if_new() const;
  void sync_entries() const { file_system_->sync_directory(path_); }

  // Held for the whole of an ingest or collection, and first if both locks are needed. Null if another holds it.
  [[nodiscard]] std::unique_ptr<FileLock> try_lock_writer() const;
  // Held briefly, to add a pin or to mark unpinned versions as collected.
  [[nodiscard]] std::unique_ptr<FileLock> lock_pins() const;

  // Both throw kDataLoss if a manifest is missing, damaged, or not the child of the one before it.
  [[nodiscard]] StoredManifest load_manifest(std::uint64_t version) const;
  [[nodiscard]] std::vector<StoredManifest> load_chain(std::uint64_t first_version, std::uint64_t last_version) const;

  // Throws kDataLoss unless `required` is version 0, `newest_version` or one of its ancestors.
  void check_chain_includes(std::string_view dataset, const proto::SiteVersion& required,
                            std::uint64_t newest_version) const;

 private:
  DatasetDirectory(FileSystem& file_system, std::filesystem::path path)
      : file_system_(&file_system), path_(std::move(path)) {}

  FileSystem* file_system_;
  std::filesystem::path path_;
};

// Removes `prefix` and the number after it from the front of `text`. Returns false if `text` does not start so.
bool consume_number(std::string_view& text, std::string_view prefix, std::uint64_t& value, int base = 10);

}  // namespace coreset
