#include "storage/partitions/segment_store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "storage/partitions/duplicate_detection.h"
#include "storage/partitions/staged_version.h"
#include "storage/partitions/version_part.h"

namespace coreset {
namespace {

// The epoch is stored as the name of an empty file. The 1 is the format version of the name.
constexpr std::string_view kEpochPrefix = "epoch1-";
// Four concurrent jobs then stay within a site's 512 MiB.
constexpr std::size_t kMaxAnonymousScratchBytes = std::size_t{96} << 20;
constexpr std::size_t kMaxNameSizeBytes = 1024;
constexpr Milliseconds kLockPollInterval{20};

std::filesystem::path normalize_directory(const std::filesystem::path& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  return path.has_filename() ? path : path.parent_path();
}

std::string get_job_digest(const std::string& job_id) { return format_digest(compute_digest(job_id)); }

proto::SiteVersion load_version(const DatasetDirectory& directory, std::uint64_t version) {
  return version == 0 ? proto::SiteVersion() : make_site_version(directory.load_manifest(version));
}

void check_not_collected(const DatasetListing& listing, const proto::Manifest& manifest, Milliseconds retention) {
  if (!listing.is_collected(manifest)) return;
  throw Error(ErrorCode::kNotFound,
              "version={} of dataset={:?} was garbage collected: it was replaced, and no job pinned it within "
              "retention_days={:g}; submit a new job",
              manifest.version(), manifest.dataset(), std::chrono::duration<double>(retention) / std::chrono::days(1));
}

void reserve_features(VersionRegistry& registry, const proto::Manifest& manifest) {
  try {
    registry.reserve_dimension(manifest.dimension(), manifest.projection_seed(),
                               compute_feature_name_checksum(manifest));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict || manifest.feature_names().empty()) throw;
    // The registry stores only a checksum of the names.
    throw Error(ErrorCode::kConflict, "{}; this site has the feature columns {:.1000}", error.what(),
                fmt::format("{}", manifest.feature_names()));
  }
}

}  // namespace

SegmentStore::SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, Runtime& runtime,
                           SegmentStoreOptions options)
    : file_system_(file_system),
      directory_(normalize_directory(directory)),
      runtime_(runtime),
      options_(std::move(options)) {}

DatasetDirectory SegmentStore::locate_dataset(const std::string& dataset) const {
  check_argument(!dataset.empty() && dataset.size() <= kMaxNameSizeBytes,
                 "dataset name has size_bytes={}, expected 1 to {}", dataset.size(), kMaxNameSizeBytes);
  return DatasetDirectory::locate_dataset(file_system_, directory_, dataset);
}

std::unique_ptr<FileLock> SegmentStore::wait_for_writer_lock(const DatasetDirectory& directory,
                                                             const std::stop_token& stop_token) const {
  directory.create_if_new();
  for (bool is_first_attempt = true; !stop_token.stop_requested(); is_first_attempt = false) {
    if (std::unique_ptr<FileLock> lock = directory.try_lock_writer()) return lock;
    if (is_first_attempt) spdlog::info("waiting for another ingest or collection in {}", directory.get_path().string());
    runtime_.sleep_for(kLockPollInterval, stop_token);
  }
  throw Error(ErrorCode::kCancelled, "ingest into {} was cancelled", directory.get_path().string());
}

Milliseconds SegmentStore::get_expiry_unix_time() const { return runtime_.get_unix_time() - options_.retention; }

proto::SiteVersion SegmentStore::pin_version(const std::string& job_id, const std::string& dataset,
                                             const proto::SiteVersion* required, bool is_exact) {
  check_argument(required != nullptr || !is_exact, "cannot pin job_id={}: is_exact needs a required version", job_id);
  const DatasetDirectory directory = locate_dataset(dataset);
  const proto::SiteVersion& oldest_acceptable =
      required != nullptr ? *required : proto::SiteVersion::default_instance();
  if (oldest_acceptable.version() == 0) {
    if (is_exact) return {};
    directory.create_if_new();
  } else if (!file_system_.has_directory(directory.get_path())) {
    directory.check_chain_includes(dataset, oldest_acceptable, 0);
  }

  std::unique_ptr<FileLock> lock = directory.lock_pins();
  const DatasetListing listing = directory.list_files();
  directory.check_chain_includes(dataset, oldest_acceptable, listing.newest_version);
  const Milliseconds now = runtime_.get_unix_time();
  Pin pin{.job_digest = get_job_digest(job_id),
          .version = is_exact ? oldest_acceptable.version() : listing.newest_version,
          .unix_ms = static_cast<std::uint64_t>(now.count())};
  // Pins are listed in ascending order of version.
  const Pin* previous = nullptr;
  for (const Pin& stored : listing.pins) {
    if (stored.job_digest != pin.job_digest) continue;
    // A crash can keep an unacknowledged pin and lose its manifest, or restore a released pin of a collected version.
    if (stored.version > listing.newest_version || listing.collected_versions.contains(stored.version)) {
      file_system_.remove_file(directory.get_pin_path(stored));
    } else if (is_exact ? stored.version == pin.version : stored.version >= oldest_acceptable.version()) {
      previous = &stored;
    }
  }
  if (previous != nullptr) pin.version = previous->version;

  proto::SiteVersion version;
  if (pin.version > 0) {
    const StoredManifest manifest = directory.load_manifest(pin.version);
    check_not_collected(listing, manifest.contents, options_.retention);
    version = make_site_version(manifest);
  }
  // A retry renews a pin that is near its expiry, since the job is about to use the version.
  if (previous == nullptr || std::cmp_less(previous->unix_ms, (now - options_.retention / 2).count())) {
    file_system_.create_file(directory.get_pin_path(pin));
  }
  lock.reset();
  // Also on a retry, whose first attempt may have failed here. This makes the pinned manifest durable too, if its
  // ingest has not synced it yet.
  directory.sync_entries();
  return version;
}

void SegmentStore::check_not_discarded(const std::string& dataset, const proto::SiteVersion& version,
                                       const proto::SiteVersion& recorded) const {
  if (version.version() == 0) return;
  const DatasetDirectory directory = locate_dataset(dataset);
  const std::uint64_t newest_version = directory.list_files().newest_version;
  if (version.version() <= newest_version && directory.load_manifest(version.version()).digest == version.digest()) {
    return;
  }
  directory.check_chain_includes(dataset, recorded, newest_version);
  throw Error(ErrorCode::kNotFound,
              "version={} of dataset={:?} was discarded, as by `coreset site-accept` on an empty or older disk; submit "
              "a new job, or restore a copy of the disk that has it",
              version.version(), dataset);
}

void SegmentStore::release_pin(const std::string& job_id, const std::string& dataset) {
  const DatasetDirectory directory = locate_dataset(dataset);
  const std::string job_digest = get_job_digest(job_id);
  for (const Pin& pin : directory.list_files().pins) {
    if (pin.job_digest == job_digest) file_system_.remove_file(directory.get_pin_path(pin));
  }
}

std::shared_ptr<const Snapshot> SegmentStore::open_snapshot(const std::string& dataset,
                                                            const proto::SiteVersion& version) {
  const DatasetDirectory directory = locate_dataset(dataset);
  std::vector<std::unique_ptr<VersionPart>> parts;
  if (version.version() == 0) return std::make_shared<Snapshot>(proto::SiteVersion(), std::move(parts));
  const DatasetListing listing = directory.list_files();
  directory.check_chain_includes(dataset, version, std::min(version.version(), listing.newest_version));
  const StoredManifest last = directory.load_manifest(version.version());
  check_not_collected(listing, last.contents, options_.retention);
  std::uint64_t row_count = 0;
  for (StoredManifest& manifest : directory.load_chain(last.contents.base_version(), version.version())) {
    row_count += count_added_rows(manifest.contents);
    if (manifest.contents.dimension() != last.contents.dimension() ||
        manifest.contents.total_row_count() != row_count) {
      throw Error(ErrorCode::kDataLoss, "manifest {} has dimension={} and total_row_count={}, expected {} and {}",
                  directory.get_manifest_path(manifest.contents.version()).string(), manifest.contents.dimension(),
                  manifest.contents.total_row_count(), last.contents.dimension(), row_count);
    }
    parts.push_back(
        std::make_unique<VersionPart>(directory, std::move(manifest.contents), runtime_, options_.open_row_source));
  }
  return std::make_shared<Snapshot>(make_site_version(last), std::move(parts));
}

void SegmentStore::check_epoch(std::uint64_t epoch) {
  const std::scoped_lock lock(epoch_mutex_);
  if (epoch == durable_epoch_) return;
  const std::vector<std::string> names =
      file_system_.has_directory(directory_) ? file_system_.list_directory(directory_) : std::vector<std::string>();
  std::uint64_t highest_epoch = durable_epoch_.value_or(0);
  std::vector<std::string> superseded_names;
  for (const std::string& name : names) {
    std::string_view text = name;
    if (std::uint64_t stored_epoch = 0; consume_number(text, kEpochPrefix, stored_epoch)) {
      highest_epoch = std::max(highest_epoch, stored_epoch);
      if (stored_epoch < epoch) superseded_names.push_back(name);
    }
  }
  if (epoch < highest_epoch) {
    throw Error(ErrorCode::kFenced, "request has epoch={}, expected at least {}: a later coordinator has taken over",
                epoch, highest_epoch);
  }
  if (highest_epoch == 0 && DatasetDirectory::list_datasets(file_system_, directory_).empty()) {
    create_durable_directory(file_system_, directory_);
  }
  file_system_.create_file(directory_ / fmt::format("{}{}", kEpochPrefix, epoch));
  file_system_.sync_directory(directory_);
  durable_epoch_ = epoch;
  for (const std::string& name : superseded_names) file_system_.remove_file(directory_ / name);
}

std::unique_ptr<ScratchBuffer> SegmentStore::allocate_scratch(std::size_t size_bytes, std::size_t total_size_bytes) {
  return std::max(size_bytes, total_size_bytes) <= kMaxAnonymousScratchBytes
             ? allocate_anonymous_region(size_bytes)
             : file_system_.map_temporary_file(directory_, size_bytes);
}

LabelDirectory SegmentStore::locate_labels() const {
  return {file_system_, directory_ / "labels", runtime_, options_.retention};
}

IngestReport SegmentStore::ingest_rows(const IngestRequest& request, VersionRegistry& registry) {
  const IngestOptions& options = request.options;
  check_argument(options.key.size() <= kMaxNameSizeBytes, "ingest key has size_bytes={}, expected at most {}",
                 options.key.size(), kMaxNameSizeBytes);
  const DatasetDirectory directory = locate_dataset(options.dataset);
  const std::unique_ptr<FileLock> lock = wait_for_writer_lock(directory, options.stop_token);
  const std::uint64_t newest_version = directory.list_files().newest_version;
  if (const std::optional<proto::SiteVersion> recorded = registry.get_recorded_version()) {
    directory.check_chain_includes(options.dataset, *recorded, newest_version);
  }
  const auto try_collect_garbage = [&](std::uint64_t last_version) {
    try {
      CollectionReport collection;
      collect_dataset_garbage(directory, last_version, get_expiry_unix_time(), collection);
    } catch (const Error& error) {
      spdlog::warn("garbage collection of dataset={:?} failed: {}", options.dataset, error.what());
    }
  };
  const std::vector<StoredManifest> chain = directory.load_chain(1, newest_version);
  // Frees the space of a crashed attempt before this one needs it.
  try_collect_garbage(newest_version);

  StagedVersion staged(directory, chain.empty() ? nullptr : &chain.back(), options, runtime_, options_.open_row_source);
  for (const IngestInput& input : request.inputs) staged.add_input(input);
  staged.build_segments(options_.max_segment_row_count);
  const proto::Manifest& manifest = staged.get_manifest();
  IngestReport report{.input_row_count = count_added_rows(manifest),
                      .skipped_row_count = staged.get_skipped_row_count(),
                      .skipped_row_description = staged.describe_skipped_row()};
  // A replacement by no rows would delete the stored ones.
  check_argument(report.input_row_count > 0 || report.skipped_row_count == 0,
                 "cannot ingest into dataset={:?}: all {} rows are invalid, such as {}", options.dataset,
                 report.skipped_row_count, report.skipped_row_description);
  report.feature_names.assign(manifest.feature_names().begin(), manifest.feature_names().end());
  for (const proto::Extent& extent : manifest.extents()) {
    if (extent.has_registered()) report.registered_row_count += extent.row_count();
  }
  report.duplicate_version = find_duplicate_version(chain, manifest, options, [&](const proto::Manifest& stored) {
    VersionPart(directory, stored, runtime_, options_.open_row_source).verify_contents();
  });

  const bool changes_rows = report.input_row_count > 0 || (options.should_replace && !chain.empty());
  if (changes_rows && !report.duplicate_version) {
    staged.sync_rows();
    reserve_features(registry, manifest);
    report.version = make_site_version(staged.commit_manifest());
  } else if (!chain.empty()) {
    // An earlier attempt may have crashed between its rename and its record.
    directory.sync_entries();
    report.version = make_site_version(chain.back());
  }
  try {
    if (report.version.version() > 0) registry.record_version(report.version);
  } catch (const Error& error) {
    throw Error(error.get_code(), "version={} of dataset={:?} is stored but may not be recorded; repeat the ingest: {}",
                report.version.version(), options.dataset, error.what());
  }
  if (options.should_replace) try_collect_garbage(report.version.version());
  return report;
}

proto::SiteVersion SegmentStore::accept_state(const std::string& dataset, VersionRegistry& registry) {
  const DatasetDirectory directory = locate_dataset(dataset);
  const std::unique_ptr<FileLock> lock = wait_for_writer_lock(directory, {});
  const std::uint64_t newest_version = directory.list_files().newest_version;
  // A chain with a damaged manifest could be accepted but not used.
  std::ignore = directory.load_chain(1, newest_version);
  directory.sync_entries();
  proto::SiteVersion version = load_version(directory, newest_version);
  registry.accept_version(version);
  return version;
}

CollectionReport SegmentStore::collect_garbage(const RecordLookup& get_recorded_version) {
  CollectionReport report{.removed_file_count = locate_labels().remove_expired_labels()};
  for (const DatasetDirectory& directory : DatasetDirectory::list_datasets(file_system_, directory_)) {
    const std::unique_ptr<FileLock> lock = directory.try_lock_writer();
    const std::uint64_t newest_version = lock ? directory.list_files().newest_version : 0;
    // Without a manifest, the dataset's name is unknown, and so is its record.
    if (newest_version == 0) continue;
    const std::string dataset(directory.load_manifest(newest_version).contents.dataset());
    if (const std::optional<proto::SiteVersion> recorded = get_recorded_version(dataset)) {
      directory.check_chain_includes(dataset, *recorded, newest_version);
    }
    collect_dataset_garbage(directory, newest_version, get_expiry_unix_time(), report);
  }
  return report;
}

std::vector<std::string> SegmentStore::list_datasets() {
  std::vector<std::string> datasets;
  for (const DatasetDirectory& directory : DatasetDirectory::list_datasets(file_system_, directory_)) {
    if (const std::uint64_t version = directory.list_files().newest_version; version > 0) {
      datasets.emplace_back(directory.load_manifest(version).contents.dataset());
    }
  }
  std::ranges::sort(datasets);
  return datasets;
}

std::vector<VersionStatus> SegmentStore::list_versions(const std::string& dataset) {
  const DatasetDirectory directory = locate_dataset(dataset);
  const DatasetListing listing = directory.list_files();
  std::vector<VersionStatus> versions;
  for (const StoredManifest& manifest : directory.load_chain(1, listing.newest_version)) {
    const std::uint64_t version = manifest.contents.version();
    versions.push_back(
        {.version = make_site_version(manifest),
         .is_replacement = version > 1 && manifest.contents.base_version() == version,
         .is_collected = listing.is_collected(manifest.contents),
         .pin_count = static_cast<std::size_t>(std::ranges::count(listing.pins, version, &Pin::version))});
  }
  return versions;
}

}  // namespace coreset
