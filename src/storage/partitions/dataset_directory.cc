#include "storage/partitions/dataset_directory.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/error.h"
#include "storage/partitions/manifest_file.h"

namespace coreset {
namespace {

constexpr std::string_view kDirectoryPrefix = "dataset-";
constexpr std::string_view kManifestPrefix = "manifest-";
constexpr std::string_view kCollectedPrefix = "collected-";
constexpr std::string_view kDataPrefix = "data-";
// The digit is the format version of the name.
constexpr std::string_view kFormat1PinPrefix = "pin1-";
constexpr std::string_view kPinPrefix = "pin2-";
constexpr std::string_view kAcknowledgmentPrefix = "acknowledged1-";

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
  if (!consume_number(name, kFormat1PinPrefix, pin.version)) {
    auto& [epoch, catalog_version] = pin.selection_order.emplace();
    if (!consume_number(name, kPinPrefix, epoch) || !consume_number(name, "-", catalog_version) ||
        !consume_number(name, "-", pin.version)) {
      return std::nullopt;
    }
  }
  if (!consume_number(name, "-", pin.unix_ms) || !name.starts_with('-')) return std::nullopt;
  pin.job_digest = name.substr(1);
  return pin;
}

std::optional<DataFile> parse_data_file(std::string_view name) {
  DataFile file{.name = std::string(name)};
  if (!consume_number(name, kDataPrefix, file.file_id, 16)) return std::nullopt;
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

std::filesystem::path DatasetDirectory::get_acknowledgment_path(std::uint64_t version) const {
  return path_ / fmt::format("{}{:08}", kAcknowledgmentPrefix, version);
}

std::filesystem::path DatasetDirectory::get_pin_path(const Pin& pin) const {
  const auto& order = pin.selection_order;
  const std::string prefix =
      order ? fmt::format("{}{}-{}-", kPinPrefix, order->first, order->second) : std::string(kFormat1PinPrefix);
  return path_ / fmt::format("{}{:08}-{}-{}", prefix, pin.version, pin.unix_ms, pin.job_digest);
}

std::filesystem::path DatasetDirectory::get_data_path(std::uint64_t file_id, std::string_view extension) const {
  return path_ / fmt::format("{}{:016x}{}", kDataPrefix, file_id, extension);
}

DatasetListing DatasetDirectory::list_files() const {
  DatasetListing listing;
  if (!file_system_->has_directory(path_)) return listing;
  for (const std::string& name : file_system_->list_directory(path_)) {
    if (const auto version = parse_version(name, kManifestPrefix)) {
      listing.manifest_versions.insert(*version);
    } else if (const auto collected_version = parse_version(name, kCollectedPrefix)) {
      listing.collected_versions.insert(*collected_version);
    } else if (const auto acknowledged_version = parse_version(name, kAcknowledgmentPrefix)) {
      listing.acknowledged_versions.insert(*acknowledged_version);
    } else if (auto pin = parse_pin(name)) {
      listing.pins.push_back(std::move(*pin));
    } else if (auto file = parse_data_file(name)) {
      if (name.ends_with(kCollectedExtension)) {
        listing.collected_file_ids.insert(file->file_id);
      } else {
        listing.data_files.push_back(std::move(*file));
      }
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

proto::Manifest DatasetDirectory::read_manifest(const DatasetListing& listing) const {
  const std::uint64_t newest_version = listing.get_newest_version();
  if (newest_version == 0) return {};
  const std::string path = get_manifest_path(newest_version);
  const std::string bytes = read_whole_file(*file_system_, path);
  proto::Manifest manifest;
  if (bytes.starts_with(kFormat1ManifestHeader)) {
    ManifestMigration migration;
    for (std::uint64_t version = 1; version <= newest_version; ++version) {
      const std::string version_path = get_manifest_path(version);
      migration.add_version(read_whole_file(*file_system_, version_path), version_path,
                            listing.collected_versions.contains(version));
    }
    manifest = migration.finish_manifest(path);
  } else {
    manifest = decode_manifest(bytes, path);
  }
  if (get_newest_version(manifest) != newest_version || get_directory_name(manifest.dataset()) != path_.filename()) {
    throw Error(ErrorCode::kDataLoss, "manifest {} belongs to dataset={:?}, version={}; restore it from a backup", path,
                manifest.dataset(), get_newest_version(manifest));
  }
  for (proto::PartitionEntry& entry : *manifest.mutable_partitions()) {
    if (listing.collected_file_ids.contains(entry.file_id())) discard_layout(entry);
  }
  return manifest;
}

proto::Manifest DatasetDirectory::load_manifest() const {
  while (true) {
    const DatasetListing listing = list_files();
    try {
      return read_manifest(listing);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      // Later commits and a rollback remove a manifest.
      if (list_files().get_newest_version() != listing.get_newest_version()) continue;
      throw Error(ErrorCode::kDataLoss, "a manifest is missing; restore it from a backup: {}", error.what());
    }
  }
}

proto::Manifest DatasetDirectory::load_manifest(std::string_view site) const {
  proto::Manifest manifest = load_manifest();
  if (manifest.site().empty() || manifest.site() == site) return manifest;
  throw Error(
      ErrorCode::kDataLoss,
      "store {} belongs to site={}, expected {}; restore this site's own directory or empty it, and use `coreset "
      "ingest --replica-of` for a second copy of a site",
      path_.parent_path().string(), manifest.site(), site);
}

std::optional<proto::Manifest> DatasetDirectory::load_parent_manifest() const {
  DatasetListing listing = list_files();
  listing.manifest_versions = {listing.get_newest_version() - 1};
  try {
    return read_manifest(listing);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kDataLoss) throw;
    return std::nullopt;
  }
}

void DatasetDirectory::check_history_includes(const proto::Manifest& manifest, std::string_view dataset,
                                              const proto::SiteVersion& recorded) const {
  if (!includes_version(manifest, recorded)) report_missing_version(manifest, dataset, recorded);
}

void DatasetDirectory::report_missing_version(const proto::Manifest& manifest, std::string_view dataset,
                                              const proto::SiteVersion& required) const {
  std::string actual = fmt::format("its newest version is {}", get_newest_version(manifest));
  if (required.version() > 0 && required.version() <= get_newest_version(manifest)) {
    actual = fmt::format("that version has store_id={:016x}, digest={}", manifest.store_id(),
                         format_digest(manifest.versions(static_cast<int>(required.version() - 1)).digest()));
  }
  throw Error(ErrorCode::kDataLoss,
              "store {} lacks recorded version={} of dataset={:?} (store_id={:016x}, digest={}): {}. The disk is "
              "empty, older or replaced; restore it, or accept the loss with `coreset site-accept`",
              path_.parent_path().string(), required.version(), dataset, required.store_id(),
              format_digest(required.digest()), actual);
}

}  // namespace coreset
