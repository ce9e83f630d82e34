#include "storage/partitions/dataset_directory.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/error.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

constexpr std::string_view kDirectoryPrefix = "dataset-";
constexpr std::string_view kDataPrefix = "data-";
constexpr std::array kObjectExtensions{kHeaderExtension, kRowExtension,      kIdExtension,
                                       kWeightExtension, kPositionExtension, kIndexExtension};

// Whether a release before the catalog log may have written the file, or its import has.
bool is_earlier_name(std::string_view name) {
  if (name == kDowngradeGuardName) return false;
  std::uint64_t number = 0;
  if (consume_number(name, kDataPrefix, number, 16)) return name == ".collected" || name.ends_with(".sketch");
  if (consume_number(name, "manifest-", number)) return name.empty();
  return consume_number(name, "acknowledged1-", number) || consume_number(name, "collected-", number) ||
         name.starts_with("pin1-") || name.starts_with("pin2-") || name == "imported";
}

}  // namespace

bool consume_number(std::string_view& text, std::string_view prefix, std::uint64_t& value, int base) {
  if (!text.starts_with(prefix)) return false;
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data() + prefix.size(), end, value, base);
  if (result.ec != std::errc{}) return false;
  text = {result.ptr, end};
  return true;
}

DatasetDirectory DatasetDirectory::locate_dataset(FileSystem& file_system, const std::filesystem::path& store_directory,
                                                  std::string_view dataset) {
  return {file_system, store_directory / fmt::format("{}{}", kDirectoryPrefix, format_digest(compute_digest(dataset)))};
}

std::vector<DatasetDirectory> DatasetDirectory::list_datasets(FileSystem& file_system,
                                                              const std::filesystem::path& store_directory) {
  std::vector<DatasetDirectory> directories;
  if (!file_system.has_directory(store_directory)) return directories;
  for (const std::string& name : file_system.list_directory(store_directory)) {
    if (name.starts_with(kDirectoryPrefix)) directories.push_back({file_system, store_directory / name});
  }
  return directories;
}

std::filesystem::path DatasetDirectory::get_data_path(std::uint64_t file_id, std::string_view extension) const {
  return path_ / fmt::format("{}{:016x}{}", kDataPrefix, file_id, extension);
}

DatasetListing DatasetDirectory::list_files() const {
  DatasetListing listing;
  if (!file_system_->has_directory(path_)) return listing;
  for (const std::string& name : file_system_->list_directory(path_)) {
    std::string_view extension = name;
    std::uint64_t file_id = 0;
    const bool is_data_file = consume_number(extension, kDataPrefix, file_id, 16);
    if (is_data_file && std::ranges::contains(kObjectExtensions, extension)) {
      listing.objects[file_id].push_back(path_ / name);
    } else if ((is_data_file && extension == kTemporaryExtension) || name == kTemporaryViewFileName) {
      listing.temporary_paths.push_back(path_ / name);
    } else if (is_earlier_name(name)) {
      listing.unknown_names.push_back(name);
    }
  }
  return listing;
}

bool DatasetDirectory::has_header(std::uint64_t object_id) const {
  try {
    return file_system_->open_file(get_data_path(object_id, kHeaderExtension)) != nullptr;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return false;
  }
}

void DatasetDirectory::create_if_new() const {
  if (!file_system_->has_directory(path_) || file_system_->list_directory(path_).empty()) {
    create_durable_directory(*file_system_, path_);
  }
}

std::unique_ptr<FileLock> DatasetDirectory::try_lock_writer() const { return file_system_->lock_path(path_, false); }

}  // namespace coreset
