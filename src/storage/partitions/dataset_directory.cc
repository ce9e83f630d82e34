#include "storage/partitions/dataset_directory.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::string_view kDirectoryPrefix = "dataset-";
constexpr std::string_view kManifestPrefix = "manifest-";
constexpr std::string_view kCollectedPrefix = "collected-";
constexpr std::string_view kDataPrefix = "data-";
constexpr std::string_view kTemporarySuffix = ".temporary";
// The 1 is the format version of the name.
constexpr std::string_view kPinPrefix = "pin1-";

std::string get_directory_name(std::string_view dataset) {
  return fmt::format("{}{}", kDirectoryPrefix, format_digest(compute_digest(dataset)));
}

std::optional<std::uint64_t> parse_version(std::string_view name, std::string_view prefix) {
  std::uint64_t version = 0;
  if (consume_number(name, prefix, version) && name.empty()) return version;
  return std::nullopt;
}

std::optional<Pin> parse_pin(std::string_view name) {
  Pin pin;
  if (!consume_number(name, kPinPrefix, pin.version) || !consume_number(name, "-", pin.unix_ms) ||
      !name.starts_with('-')) {
    return std::nullopt;
  }
  pin.job_digest = name.substr(1);
  return pin;
}

std::optional<DataFile> parse_data_file(std::string_view name) {
  DataFile file{.name = std::string(name)};
  if (!consume_number(name, kDataPrefix, file.file_id, 16)) return std::nullopt;
  file.is_temporary = name == kTemporarySuffix;
  return file;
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

bool DatasetListing::is_collected(const proto::Manifest& manifest) const {
  const auto first = collected_versions.lower_bound(manifest.base_version());
  return first != collected_versions.end() && *first <= manifest.version();
}

DatasetDirectory DatasetDirectory::locate_dataset(FileSystem& file_system, const std::filesystem::path& store_directory,
                                                  std::string_view dataset) {
  return {file_system, store_directory / get_directory_name(dataset)};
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

std::filesystem::path DatasetDirectory::get_manifest_path(std::uint64_t version) const {
  return path_ / fmt::format("{}{:08}", kManifestPrefix, version);
}

std::filesystem::path DatasetDirectory::get_collected_marker_path(std::uint64_t version) const {
  return path_ / fmt::format("{}{:08}", kCollectedPrefix, version);
}

std::filesystem::path DatasetDirectory::get_pin_path(const Pin& pin) const {
  return path_ / fmt::format("{}{:08}-{}-{}", kPinPrefix, pin.version, pin.unix_ms, pin.job_digest);
}

std::filesystem::path DatasetDirectory::get_row_path(std::uint64_t file_id) const {
  return path_ / fmt::format("{}{:016x}.rows", kDataPrefix, file_id);
}

std::filesystem::path DatasetDirectory::get_id_path(std::uint64_t file_id) const {
  return path_ / fmt::format("{}{:016x}.ids", kDataPrefix, file_id);
}

std::filesystem::path DatasetDirectory::get_sketch_path(std::uint64_t file_id, std::size_t segment_index) const {
  return path_ / fmt::format("{}{:016x}-{}.sketch", kDataPrefix, file_id, segment_index);
}

std::filesystem::path DatasetDirectory::get_temporary_path(std::uint64_t file_id) const {
  return path_ / fmt::format("{}{:016x}{}", kDataPrefix, file_id, kTemporarySuffix);
}

DatasetListing DatasetDirectory::list_files() const {
  DatasetListing listing;
  if (!file_system_->has_directory(path_)) return listing;
  for (const std::string& name : file_system_->list_directory(path_)) {
    if (const auto version = parse_version(name, kManifestPrefix)) {
      listing.newest_version = std::max(listing.newest_version, *version);
    } else if (const auto collected_version = parse_version(name, kCollectedPrefix)) {
      listing.collected_versions.insert(*collected_version);
    } else if (auto pin = parse_pin(name)) {
      listing.pins.push_back(std::move(*pin));
    } else if (auto file = parse_data_file(name)) {
      listing.data_files.push_back(std::move(*file));
    }
  }
  return listing;
}

void DatasetDirectory::create_if_new() const {
  if (!file_system_->has_directory(path_) || file_system_->list_directory(path_).empty()) {
    create_durable_directory(*file_system_, path_);
  }
}

std::unique_ptr<FileLock> DatasetDirectory::try_lock_writer() const { return file_system_->lock_path(path_, false); }

std::unique_ptr<FileLock> DatasetDirectory::lock_pins() const {
  return file_system_->lock_path(path_.parent_path(), true);
}

StoredManifest DatasetDirectory::load_manifest(std::uint64_t version) const {
  const std::filesystem::path path = get_manifest_path(version);
  std::string bytes;
  try {
    bytes = read_whole_file(*file_system_, path);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "manifest {} is missing; restore it from a backup", path.string());
  }
  StoredManifest manifest = decode_manifest(bytes, path.string());
  if (manifest.contents.version() != version || get_directory_name(manifest.contents.dataset()) != path_.filename()) {
    throw Error(ErrorCode::kDataLoss, "manifest {} belongs to dataset={:?}, version={}; restore it from a backup",
                path.string(), manifest.contents.dataset(), manifest.contents.version());
  }
  return manifest;
}

std::vector<StoredManifest> DatasetDirectory::load_chain(std::uint64_t first_version,
                                                         std::uint64_t last_version) const {
  std::vector<StoredManifest> chain;
  for (std::uint64_t version = first_version; version <= last_version; ++version) {
    StoredManifest manifest = load_manifest(version);
    if (!chain.empty() && manifest.contents.parent_digest() != chain.back().digest) {
      throw Error(ErrorCode::kDataLoss, "manifest {} has parent_digest={}, expected {}; restore {} from a backup",
                  get_manifest_path(version).string(), format_digest(manifest.contents.parent_digest()),
                  format_digest(chain.back().digest), path_.string());
    }
    chain.push_back(std::move(manifest));
  }
  return chain;
}

void DatasetDirectory::check_chain_includes(std::string_view dataset, const proto::SiteVersion& required,
                                            std::uint64_t newest_version) const {
  if (required.version() == 0) return;
  std::string actual = fmt::format("its newest version is {}", newest_version);
  if (required.version() <= newest_version) {
    const proto::SiteVersion stored = make_site_version(load_chain(required.version(), newest_version).front());
    if (stored.store_id() == required.store_id() && stored.digest() == required.digest()) return;
    actual =
        fmt::format("that version has store_id={:016x}, digest={}", stored.store_id(), format_digest(stored.digest()));
  }
  throw Error(ErrorCode::kDataLoss,
              "store {} lacks recorded version={} of dataset={:?} (store_id={:016x}, digest={}): {}. The disk is "
              "empty, older or replaced; restore it, or accept the loss with `coreset site-accept`",
              path_.parent_path().string(), required.version(), dataset, required.store_id(),
              format_digest(required.digest()), actual);
}

}  // namespace coreset
