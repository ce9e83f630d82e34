#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/file_system/file_system.h"
#include "storage/partitions/manifest.h"

namespace coreset {

// Stored as the name of an empty file, so that a pin is atomic and costs one fsync and no data block.
struct Pin {
  std::string job_digest;  // Hexadecimal.
  std::uint64_t version = 0;
  std::uint64_t unix_ms = 0;
  // The leader's epoch and the site's version in the catalog, which order a job's selections. Absent in format 1.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> selection_order;
};

// The files of a partition are named by its file ID and one of these.
inline constexpr std::string_view kRowExtension = ".rows";
inline constexpr std::string_view kIdExtension = ".ids";
inline constexpr std::string_view kWeightExtension = ".weights";
inline constexpr std::string_view kPositionExtension = ".positions";
inline constexpr std::string_view kIndexExtension = ".index";
// An empty file: the others may have been removed.
inline constexpr std::string_view kCollectedExtension = ".collected";
// Has a file ID of its own.
inline constexpr std::string_view kTemporaryExtension = ".temporary";

struct DataFile {
  std::string name;
  std::uint64_t file_id = 0;
};

struct DatasetListing {
  std::set<std::uint64_t> manifest_versions;
  // The versions that the job store is known to have recorded. Only a crash leaves more than the last one.
  std::set<std::uint64_t> acknowledged_versions;
  std::set<std::uint64_t> collected_file_ids;
  // Format 1 marks a collected partition by the version that added it.
  std::set<std::uint64_t> collected_versions;
  std::vector<Pin> pins;
  std::vector<DataFile> data_files;

  [[nodiscard]] std::uint64_t get_newest_version() const {
    return manifest_versions.empty() ? 0 : *manifest_versions.rbegin();
  }
};

// The file names, locks and manifest of one dataset. Holds no state but its path. Thread-safe.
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
  [[nodiscard]] std::filesystem::path get_acknowledgment_path(std::uint64_t version) const;
  [[nodiscard]] std::filesystem::path get_pin_path(const Pin& pin) const;
  [[nodiscard]] std::filesystem::path get_data_path(std::uint64_t file_id, std::string_view extension) const;

  // Empty if the directory is missing. Ignores names that it does not know.
  [[nodiscard]] DatasetListing list_files() const;
  // Call before the first write.
  void create_if_new() const;
  void sync_entries() const { file_system_->sync_directory(path_); }

  // Held for the whole of an ingest or collection, and first if both locks are needed. Null if another holds it.
  [[nodiscard]] std::unique_ptr<FileLock> try_lock_writer() const;
  // Held briefly, to add a pin or to mark unpinned partitions as collected.
  [[nodiscard]] std::unique_ptr<FileLock> lock_pins() const;

  // Returns the newest manifest, without the layouts of collected partitions. It has no versions if there is none.
  // Needs no lock. Throws kDataLoss if it is damaged or of another dataset.
  [[nodiscard]] proto::Manifest load_manifest() const;
  // Also throws kDataLoss if it belongs to a site other than `site`.
  [[nodiscard]] proto::Manifest load_manifest(std::string_view site) const;
  // Returns the manifest before the newest, unless it is missing or damaged. Requires the writer lock.
  [[nodiscard]] std::optional<proto::Manifest> load_parent_manifest() const;

  // Throws kDataLoss unless `recorded`, which this store once reported, is version 0 or in `manifest`.
  void check_history_includes(const proto::Manifest& manifest, std::string_view dataset,
                              const proto::SiteVersion& recorded) const;
  // Throws kDataLoss.
  [[noreturn]] void report_missing_version(const proto::Manifest& manifest, std::string_view dataset,
                                           const proto::SiteVersion& required) const;

 private:
  DatasetDirectory(FileSystem& file_system, std::filesystem::path path)
      : file_system_(&file_system), path_(std::move(path)) {}

  [[nodiscard]] proto::Manifest read_manifest(const DatasetListing& listing) const;

  FileSystem* file_system_;
  std::filesystem::path path_;
};

// Removes `prefix` and the number after it from the front of `text`. Returns false if `text` does not start so.
bool consume_number(std::string_view& text, std::string_view prefix, std::uint64_t& value, int base = 10);

}  // namespace coreset
