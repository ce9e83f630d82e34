#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/file_system/file_system.h"

namespace coreset {

// The files of an object are named by its ID and one of these.
inline constexpr std::string_view kHeaderExtension = ".header";
inline constexpr std::string_view kRowExtension = ".rows";
inline constexpr std::string_view kIdExtension = ".ids";
inline constexpr std::string_view kWeightExtension = ".weights";
inline constexpr std::string_view kPositionExtension = ".positions";
inline constexpr std::string_view kIndexExtension = ".index";
// An index that a job is rebuilding. Its ID is no object's.
inline constexpr std::string_view kTemporaryExtension = ".temporary";

inline constexpr std::string_view kViewFileName = "view";
inline constexpr std::string_view kTemporaryViewFileName = "view.temporary";
// An empty file in a converted directory. A release before the catalog log reads it as its newest manifest, and refuses
// the directory. Without any manifest, it would delete the rows as garbage.
inline constexpr std::string_view kDowngradeGuardName = "manifest-99999999";

struct DatasetListing {
  // The paths of each object's files, by its ID.
  std::map<std::uint64_t, std::vector<std::filesystem::path>> objects;
  std::vector<std::filesystem::path> temporary_paths;
  // Those of an earlier release. Any other file is the operator's, and is neither read nor removed.
  std::vector<std::string> unknown_names;
};

// The file names and the lock of one site's dataset. Holds no state but its path. Thread-safe.
class DatasetDirectory {
 public:
  // The directory's name is a digest of `dataset`.
  static DatasetDirectory locate_dataset(FileSystem& file_system, const std::filesystem::path& store_directory,
                                         std::string_view dataset);
  static std::vector<DatasetDirectory> list_datasets(FileSystem& file_system,
                                                     const std::filesystem::path& store_directory);

  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_data_path(std::uint64_t file_id, std::string_view extension) const;

  // Empty if the directory is missing.
  [[nodiscard]] DatasetListing list_files() const;
  // False once the object is deleted. A reader that derives a file from an object checks this after creating that file.
  [[nodiscard]] bool has_header(std::uint64_t object_id) const;
  // Call before the first write.
  void create_if_new() const;
  void sync_entries() const { file_system_->sync_directory(path_); }

  // Held for the whole of an ingest or synchronization. Null if another holds it.
  [[nodiscard]] std::unique_ptr<FileLock> try_lock_writer() const;

 private:
  DatasetDirectory(FileSystem& file_system, std::filesystem::path path)
      : file_system_(&file_system), path_(std::move(path)) {}

  FileSystem* file_system_;
  std::filesystem::path path_;
};

// Removes `prefix` and the number after it from the front of `text`. Returns false if `text` does not start so.
bool consume_number(std::string_view& text, std::string_view prefix, std::uint64_t& value, int base = 10);

}  // namespace coreset
