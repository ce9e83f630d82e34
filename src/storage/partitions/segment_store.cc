#include "storage/partitions/segment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <exception>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/error.h"
#include "storage/partitions/dataset_writer.h"
#include "storage/partitions/ingest.h"

namespace coreset {
namespace {

// The epoch is stored as the name of an empty file. The 1 is the format version of the name.
constexpr std::string_view kEpochPrefix = "epoch1-";
// Likewise, followed by an epoch and a job's ID.
constexpr std::string_view kJobPrefix = "job1-";
constexpr std::string_view kReplicaPrefix = "replica-";
// Four concurrent jobs then stay within a site's 512 MiB.
constexpr std::size_t kMaxAnonymousScratchBytes = std::size_t{96} << 20;
constexpr std::size_t kMaxNameSizeBytes = 1024;
constexpr std::size_t kMaxJobIdSizeBytes = 64;
constexpr Milliseconds kLockPollInterval{20};

std::filesystem::path normalize_directory(const std::filesystem::path& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  return path.has_filename() ? path : path.parent_path();
}

std::string get_job_digest(const std::string& job_id) { return format_digest(compute_digest(job_id)); }

std::string format_job_name(const std::string& job_id, std::uint64_t epoch) {
  return fmt::format("{}{}-{}", kJobPrefix, epoch, job_id);
}

bool is_empty_selection(const proto::SiteVersion& selection) {
  return selection.digest().empty() || selection.digest() == compute_list_digest({});
}

bool has_readable_files(const StoreContext& context, const proto::Manifest& manifest,
                        const proto::PartitionEntry& entry) {
  try {
    Snapshot(context, {}, manifest.schema(), {&entry}).check_files();
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Returns a version of `manifest` in which the selected partitions are available.
std::uint64_t resolve_selection(const StoreContext& context, const proto::Manifest& manifest,
                                const proto::SiteVersion& selection) {
  const std::optional<std::uint64_t> version = find_selected_version(manifest, selection);
  if (!version) context.directory.report_missing_version(manifest, context.dataset, selection);
  const proto::PartitionEntry* entry =
      find_unavailable_partition(list_selected_partitions(manifest, *version, selection));
  if (entry == nullptr) return *version;
  if (entry->is_purged()) {
    throw Error(ErrorCode::kNotFound, "partition={} of version={} of dataset={:?} was purged; submit a new job",
                entry->name(), selection.version(), context.dataset);
  }
  throw Error(ErrorCode::kNotFound,
              "version={} of dataset={:?} was garbage collected: partition={} was replaced or dropped, and no job "
              "pinned it within retention_days={:g}; submit a new job",
              selection.version(), context.dataset, entry->name(),
              std::chrono::duration<double>(context.options.retention) / std::chrono::days(1));
}

WriterLock wait_for_writer_lock(const StoreContext& context, VersionRegistry& registry,
                                const std::stop_token& stop_token) {
  const DatasetDirectory& directory = context.directory;
  directory.create_if_new();
  for (WriterLock lock; !stop_token.stop_requested();) {
    lock.file_lock = directory.try_lock_writer();
    if (lock.file_lock) return lock;
    if (!lock.initial_catalog) {
      lock.initial_catalog = registry.get_retention();
      spdlog::info("waiting for another ingest or collection in {}", directory.get_path().string());
    }
    context.runtime.sleep_for(kLockPollInterval, stop_token);
  }
  throw Error(ErrorCode::kCancelled, "the wait for the lock on {} was cancelled", directory.get_path().string());
}

// Returns false if another writer holds the lock.
bool try_collect_dataset(const StoreContext& context, VersionRegistry& registry, CollectionReport& report) {
  std::unique_ptr<FileLock> lock = context.directory.try_lock_writer();
  if (!lock) return false;
  DatasetWriter writer(context, {.file_lock = std::move(lock)}, registry);
  try {
    writer.synchronize_with_catalog();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kDataLoss) purge_outdated_disk(context, registry, writer.get_manifest());
    throw;
  }
  writer.collect_garbage(report);
  return true;
}

}  // namespace

SegmentStore::SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, std::string site,
                           Runtime& runtime, SegmentStoreOptions options)
    : file_system_(file_system),
      directory_(normalize_directory(directory)),
      site_(std::move(site)),
      runtime_(runtime),
      options_(std::move(options)) {}

SegmentStore SegmentStore::locate_site(const std::string& site) const {
  return {file_system_,
          site == site_ ? directory_
                        : directory_ / fmt::format("{}{}", kReplicaPrefix, format_digest(compute_digest(site))),
          site, runtime_, options_};
}

std::vector<DatasetDirectory> SegmentStore::list_replica_datasets() const {
  std::vector<DatasetDirectory> directories;
  if (!file_system_.has_directory(directory_)) return directories;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (name.starts_with(kReplicaPrefix)) {
      directories.append_range(DatasetDirectory::list_datasets(file_system_, directory_ / name));
    }
  }
  return directories;
}

std::vector<std::string> SegmentStore::list_replica_sites(const std::string& dataset) const {
  std::set<std::string> sites;
  for (const DatasetDirectory& directory : list_replica_datasets()) {
    if (!dataset.empty() && directory.get_path().filename() != locate_dataset(dataset).directory.get_path().filename())
      continue;
    try {
      sites.emplace(directory.load_manifest().site());
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kDataLoss) throw;
      spdlog::warn("skipping a damaged replica: {}", error.what());
    }
  }
  sites.erase("");
  sites.erase(site_);
  return {sites.begin(), sites.end()};
}

StoreContext SegmentStore::locate_dataset(const std::string& dataset) const {
  check_argument(!dataset.empty() && dataset.size() <= kMaxNameSizeBytes,
                 "dataset name has size_bytes={}, expected 1 to {}", dataset.size(), kMaxNameSizeBytes);
  return {site_, dataset, DatasetDirectory::locate_dataset(file_system_, directory_, dataset), runtime_, options_};
}

proto::SiteVersion SegmentStore::pin_version(const std::string& job_id, const std::string& dataset,
                                             const proto::SiteVersion& selection, std::uint64_t epoch) {
  const StoreContext context = locate_dataset(dataset);
  const DatasetDirectory& directory = context.directory;
  std::unique_ptr<FileLock> lock = file_system_.has_directory(directory_) ? directory.lock_pins() : nullptr;
  const proto::Manifest manifest = directory.load_manifest(site_);
  const DatasetListing listing = directory.list_files();
  proto::SiteVersion acknowledged;
  acknowledged.set_store_id(manifest.store_id());
  for (const std::uint64_t version : listing.acknowledged_versions) {
    if (version == 0 || version > get_newest_version(manifest)) continue;
    acknowledged.set_version(version);
    acknowledged.set_commit_unix_ms(manifest.versions(static_cast<int>(version - 1)).commit_unix_ms());
  }
  if (is_empty_selection(selection)) {
    acknowledged.set_partition_count(list_partitions(manifest, acknowledged.version()).size());
    return acknowledged;
  }

  const Milliseconds now = runtime_.get_unix_time();
  Pin pin{.job_digest = get_job_digest(job_id),
          .version = resolve_selection(context, manifest, selection),
          .unix_ms = static_cast<std::uint64_t>(now.count()),
          .selection_order = std::pair(epoch, selection.version())};
  std::set<std::filesystem::path> replaced_paths;
  for (const Pin& stored : listing.pins) {
    if (stored.job_digest != pin.job_digest) continue;
    if (stored.selection_order > pin.selection_order) return acknowledged;
    replaced_paths.insert(directory.get_pin_path(stored));
    // A retry renews only a pin that is near its expiry.
    if (stored.version == pin.version && std::cmp_greater_equal(stored.unix_ms, (now - options_.retention / 2).count()))
      pin.unix_ms = stored.unix_ms;
  }
  if (replaced_paths.erase(directory.get_pin_path(pin)) == 0) file_system_.create_file(directory.get_pin_path(pin));
  lock.reset();
  // Also on a retry, whose first attempt may have failed here.
  directory.sync_entries();
  for (const std::filesystem::path& path : replaced_paths) file_system_.remove_file(path);
  if (!replaced_paths.empty()) directory.sync_entries();
  return acknowledged;
}

void SegmentStore::release_pin(const std::string& job_id, const std::string& dataset) {
  const DatasetDirectory directory = locate_dataset(dataset).directory;
  const std::string job_digest = get_job_digest(job_id);
  for (const Pin& pin : directory.list_files().pins) {
    if (pin.job_digest == job_digest) file_system_.remove_file(directory.get_pin_path(pin));
  }
}

std::shared_ptr<const Snapshot> SegmentStore::open_snapshot(const std::string& dataset,
                                                            const proto::SiteVersion& selection) {
  const StoreContext context = locate_dataset(dataset);
  const proto::Manifest manifest = context.directory.load_manifest(site_);
  const std::uint64_t version = is_empty_selection(selection) ? 0 : resolve_selection(context, manifest, selection);
  return std::make_shared<Snapshot>(
      context, selection, manifest.schema(),
      find_newest_copies(manifest, list_selected_partitions(manifest, version, selection),
                         std::bind_front(has_readable_files, std::cref(context), std::cref(manifest))));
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

std::vector<proto::PinnedJob> SegmentStore::record_job(const std::string& job_id, std::uint64_t epoch,
                                                       std::uint64_t checked_epoch) {
  check_argument(job_id.size() <= kMaxJobIdSizeBytes && !job_id.contains('/') && !job_id.contains('\0'),
                 "job_id={:?} cannot be part of a file name", job_id);
  if (!file_system_.has_directory(directory_)) return {};
  std::map<std::uint64_t, proto::PinnedJob> previous_jobs;
  std::set<std::string> superseded_names;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    std::string_view text = name;
    std::uint64_t stored_epoch = 0;
    if (!consume_number(text, kJobPrefix, stored_epoch) || !text.starts_with('-') || stored_epoch > epoch) continue;
    superseded_names.insert(name);
    if (stored_epoch == epoch || stored_epoch < checked_epoch) continue;
    previous_jobs[stored_epoch].set_epoch(stored_epoch);
    previous_jobs[stored_epoch].set_job_id(text.substr(1));
  }
  // A reported job stays, since the leader may never receive this reply.
  for (const auto& [stored_epoch, job] : previous_jobs) {
    superseded_names.erase(format_job_name(job.job_id(), stored_epoch));
  }
  const std::string name = format_job_name(job_id, epoch);
  superseded_names.erase(name);
  file_system_.create_file(directory_ / name);
  file_system_.sync_directory(directory_);
  for (const std::string& superseded_name : superseded_names) file_system_.remove_file(directory_ / superseded_name);
  return {std::from_range, std::views::values(previous_jobs)};
}

std::unique_ptr<ScratchBuffer> SegmentStore::allocate_scratch(std::size_t size_bytes, std::size_t total_size_bytes) {
  return std::max(size_bytes, total_size_bytes) <= kMaxAnonymousScratchBytes
             ? allocate_anonymous_region(size_bytes)
             : file_system_.map_temporary_file(directory_, size_bytes);
}

LabelDirectory SegmentStore::locate_labels() const {
  return {file_system_, directory_, site_, runtime_, options_.retention};
}

IngestReport SegmentStore::ingest_rows(const IngestRequest& request, VersionRegistry& registry) {
  validate_ingest_request(request);
  const StoreContext context = locate_dataset(request.options.dataset);
  DatasetWriter writer(context, wait_for_writer_lock(context, registry, request.options.stop_token), registry);
  writer.synchronize_with_catalog();
  return run_ingest(request, writer);
}

CommitReport SegmentStore::drop_partitions(const std::string& dataset, const std::vector<std::string>& names,
                                           bool should_purge, VersionRegistry& registry,
                                           const std::stop_token& stop_token) {
  const StoreContext context = locate_dataset(dataset);
  DatasetWriter writer(context, wait_for_writer_lock(context, registry, stop_token), registry);
  writer.synchronize_with_catalog();
  const proto::SiteRetention retention = registry.get_retention();
  for (const std::string& name : names) {
    if (std::ranges::contains(writer.get_manifest().partitions(), name, &proto::PartitionEntry::name) ||
        std::ranges::contains(retention.current(), name, &proto::Partition::name) ||
        std::ranges::contains(retention.former_names(), name) ||
        std::ranges::contains(retention.purged(), name, &proto::Partition::name)) {
      continue;
    }
    throw Error(ErrorCode::kNotFound, "site={} has never had partition={:?} in dataset={:?}; nothing was dropped",
                site_, name, dataset);
  }
  const auto is_named = [&](const proto::PartitionEntry& entry) { return std::ranges::contains(names, entry.name()); };
  VersionDraft draft(writer.get_manifest());
  std::vector<std::string> dropped_names = draft.drop_partitions(is_named);
  if (should_purge) draft.purge_partitions(is_named);
  const CommandIntent intent{.dropped_partitions = names,
                             .purged_partitions = should_purge ? names : std::vector<std::string>(),
                             .is_purge = should_purge};
  if (draft.has_changes() || get_newest_version(writer.get_manifest()) == 0) {
    writer.commit_version(std::move(draft), intent);
  }
  CommitReport report = writer.publish_version(intent);
  report.dropped_partitions = std::move(dropped_names);
  return report;
}

proto::SiteVersion SegmentStore::accept_state(const std::string& dataset, VersionRegistry& registry) {
  const StoreContext context = locate_dataset(dataset);
  return DatasetWriter(context, wait_for_writer_lock(context, registry, {}), registry).accept_state();
}

void SegmentStore::collect_dataset(const std::string& dataset, VersionRegistry& registry) {
  const StoreContext context = locate_dataset(dataset);
  context.directory.create_if_new();
  if (CollectionReport report; try_collect_dataset(context, registry, report)) return;
  throw Error(ErrorCode::kUnavailable, "cannot collect dataset={:?}: another process is writing it", dataset);
}

void SegmentStore::restore_reservation(const std::string& dataset, const RegistryFactory& open_registry) {
  const DatasetDirectory directory = locate_dataset(dataset).directory;
  if (!file_system_.has_directory(directory.get_path())) return;
  const std::unique_ptr<VersionRegistry> registry = open_registry(site_, dataset);
  proto::SiteRecord record = make_site_record({}, site_, 0);
  try {
    if (registry->get_recorded_version()) return;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kPermissionDenied) throw;
    // The digests show the coordinator that this node has had rows of the site.
    for (const proto::Manifest manifest = directory.load_manifest(site_); const auto& entry : manifest.partitions()) {
      record.add_former_partitions()->set_digest(entry.digest());
    }
  }
  // This reservation would replace that of a running ingest.
  const std::unique_ptr<FileLock> lock = directory.try_lock_writer();
  if (!lock)
    throw Error(ErrorCode::kUnavailable, "cannot reserve dataset={:?}: another process is writing it", dataset);
  registry->reserve_version(record);
}

CollectionReport SegmentStore::collect_garbage(const RegistryFactory& open_registry) {
  CollectionReport report{.removed_file_count = locate_labels().remove_expired_labels()};
  std::vector<DatasetDirectory> directories = DatasetDirectory::list_datasets(file_system_, directory_);
  directories.append_range(list_replica_datasets());
  std::exception_ptr first_failure;
  for (const DatasetDirectory& directory : directories) {
    try {
      const proto::Manifest manifest = directory.load_manifest();
      // Without a manifest, the dataset's name is unknown, and so is its record.
      if (get_newest_version(manifest) == 0) continue;
      const bool is_replica = directory.get_path().parent_path() != directory_;
      const StoreContext context = locate_site(is_replica ? manifest.site() : site_).locate_dataset(manifest.dataset());
      try_collect_dataset(context, *open_registry(context.site, context.dataset), report);
    } catch (const Error& error) {
      if (first_failure) {
        spdlog::error("cannot collect {}: {}", directory.get_path().string(), error.what());
      } else {
        first_failure = std::current_exception();
      }
    }
  }
  if (first_failure) std::rethrow_exception(first_failure);
  return report;
}

std::vector<std::string> SegmentStore::list_datasets() {
  std::vector<std::string> datasets;
  for (const DatasetDirectory& directory : DatasetDirectory::list_datasets(file_system_, directory_)) {
    const proto::Manifest manifest = directory.load_manifest(site_);
    if (get_newest_version(manifest) > 0) datasets.emplace_back(manifest.dataset());
  }
  std::ranges::sort(datasets);
  return datasets;
}

std::vector<VersionStatus> SegmentStore::list_versions(const std::string& dataset) {
  const DatasetDirectory directory = locate_dataset(dataset).directory;
  const std::vector<Pin> pins = directory.list_files().pins;
  const proto::Manifest manifest = directory.load_manifest(site_);
  std::vector<VersionStatus> versions;
  for (const proto::VersionEntry& entry : manifest.versions()) {
    const std::uint64_t version = versions.size() + 1;
    versions.push_back({.version = make_site_version(manifest, site_, version),
                        .is_replacement = entry.is_replacement(),
                        .is_collected = find_unavailable_partition(list_partitions(manifest, version)) != nullptr,
                        .pin_count = static_cast<std::size_t>(std::ranges::count(pins, version, &Pin::version))});
  }
  return versions;
}

proto::SiteRecord SegmentStore::describe_dataset(const std::string& dataset) {
  return make_site_record(locate_dataset(dataset).directory.load_manifest(site_), site_, 0);
}

}  // namespace coreset
