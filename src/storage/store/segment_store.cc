#include "storage/store/segment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <exception>
#include <functional>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "storage/partitions/object_files.h"
#include "storage/store/ingest.h"
#include "storage/store/selection.h"

namespace coreset {
namespace {

// The epoch is stored as the name of an empty file. The 1 is the format version of the name.
constexpr std::string_view kEpochPrefix = "epoch1-";
constexpr std::string_view kReplicaPrefix = "replica-";
// Four concurrent jobs then stay within a site's 512 MiB.
constexpr std::size_t kMaxAnonymousScratchBytes = std::size_t{96} << 20;
constexpr std::size_t kMaxNameSizeBytes = 1024;
constexpr Milliseconds kLockPollInterval{20};

std::filesystem::path normalize_directory(const std::filesystem::path& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  return path.has_filename() ? path : path.parent_path();
}

// Covers the names and sizes of the objects' files.
std::uint64_t compute_files_checksum(const DatasetDirectory& directory) {
  std::uint64_t checksum = 0;
  for (const DatasetListing listing = directory.list_files();
       const std::filesystem::path& path : listing.objects | std::views::values | std::views::join) {
    const FileStatus status = find_file_status(directory.get_file_system(), path).value_or(FileStatus());
    checksum = compute_checksum(path.native(), checksum + status.size_bytes);
  }
  return checksum;
}

// Calls `begin_wait` once if another writer holds the lock.
std::unique_ptr<FileLock> wait_for_writer_lock(const DatasetDirectory& directory, Runtime& runtime,
                                               const std::stop_token& stop_token,
                                               const std::function<void()>& begin_wait = nullptr,
                                               Milliseconds stall_timeout = Milliseconds::max()) {
  directory.create_if_new();
  std::uint64_t files_checksum = 0;
  Milliseconds check_time{};
  for (bool is_waiting = false; !stop_token.stop_requested(); is_waiting = true) {
    if (std::unique_ptr<FileLock> lock = directory.try_lock_writer()) return lock;
    if (!is_waiting) {
      if (begin_wait) begin_wait();
      spdlog::info("waiting for another ingest or synchronization in {}", directory.get_path().string());
    }
    if (!is_waiting || runtime.get_monotonic_time() - check_time >= stall_timeout) {
      const std::uint64_t previous_checksum = std::exchange(files_checksum, compute_files_checksum(directory));
      if (is_waiting && files_checksum == previous_checksum) {
        throw Error(ErrorCode::kDeadlineExceeded,
                    "another command has locked {} and written nothing for timeout_ms={}; end that command, and repeat "
                    "this one",
                    directory.get_path().string(), stall_timeout.count());
      }
      check_time = runtime.get_monotonic_time();
    }
    runtime.sleep_for(kLockPollInterval, stop_token);
  }
  throw Error(ErrorCode::kCancelled, "the wait for the lock on {} was cancelled", directory.get_path().string());
}

CollectionReport synchronize_directory(const StoreContext& context, std::unique_ptr<FileLock> lock,
                                       CatalogClient& catalog, const proto::CatalogRequest& additions) {
  LockedDataset dataset(context, std::move(lock), catalog);
  dataset.synchronize(additions);
  return dataset.get_collection_report();
}

// Completes a committed drop on this disk, which may be full.
void follow_drop(const StoreContext& context, std::unique_ptr<FileLock> lock, CatalogClient& catalog) {
  LockedDataset dataset(context, std::move(lock), catalog);
  dataset.synchronize();
  try {
    dataset.store_watermark();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kResourceExhausted) throw;
  }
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

std::vector<DatasetDirectory> SegmentStore::list_directories() const {
  std::vector<DatasetDirectory> directories = DatasetDirectory::list_datasets(file_system_, directory_);
  if (!file_system_.has_directory(directory_)) return directories;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (name.starts_with(kReplicaPrefix)) {
      directories.append_range(DatasetDirectory::list_datasets(file_system_, directory_ / name));
    }
  }
  return directories;
}

StoreContext SegmentStore::locate_dataset(const std::string& dataset) const {
  check_argument(!dataset.empty() && dataset.size() <= kMaxNameSizeBytes,
                 "dataset name has size_bytes={}, expected 1 to {}", dataset.size(), kMaxNameSizeBytes);
  return {site_, dataset, DatasetDirectory::locate_dataset(file_system_, directory_, dataset), runtime_, options_};
}

proto::LogPosition SegmentStore::check_selection(const std::string& dataset, const proto::SiteVersion& selection,
                                                 const CatalogClientFactory& open_catalog) const {
  return resolve_selection(locate_dataset(dataset), selection, open_catalog).watermark;
}

std::shared_ptr<const Snapshot> SegmentStore::open_snapshot(const std::string& dataset,
                                                            const proto::SiteVersion& selection,
                                                            const CatalogClientFactory& open_catalog) const {
  const StoreContext context = locate_dataset(dataset);
  const ResolvedSelection resolved = resolve_selection(context, selection, open_catalog);
  return std::make_shared<Snapshot>(context, selection, resolved.schema, resolved.list_partitions());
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
  return {file_system_, directory_, site_, runtime_, options_.retention};
}

void SegmentStore::remove_job_labels(const std::string& job_id) const {
  locate_labels().remove_labels(job_id);
  for (const DatasetDirectory& directory : list_directories()) {
    LabelDirectory(file_system_, directory.get_path().parent_path(), {}, runtime_, options_.retention)
        .remove_labels(job_id);
  }
}

IngestReport SegmentStore::ingest_rows(const IngestRequest& request, CatalogClient& catalog) {
  validate_ingest_request(request);
  const StoreContext context = locate_dataset(request.options.dataset);
  // This ingest must not undo a command that starts and ends while it waits.
  std::optional<std::uint64_t> base_index;
  const auto read_base_index = [&] {
    proto::CatalogRequest message;
    message.set_is_waiting(true);
    base_index = catalog.send_request(message).position().index();
  };
  LockedDataset dataset(context,
                        wait_for_writer_lock(context.directory, runtime_, request.options.stop_token, read_base_index,
                                             request.options.writer_stall_timeout),
                        catalog);
  dataset.synchronize();
  return run_ingest(request, dataset, base_index.value_or(dataset.get_first_index()));
}

CommitReport SegmentStore::drop_partitions(const DropRequest& request, CatalogClient& catalog, bool has_disk) {
  check_argument(!request.names.empty(), "cannot drop from dataset={:?}: no partition is named", request.dataset);
  const StoreContext context = locate_dataset(request.dataset);
  proto::CatalogRequest message;
  if (const auto view = has_disk ? read_site_view(context) : std::nullopt) {
    *message.mutable_listing()->mutable_watermark() = view->watermark();
  }
  const std::uint64_t base_index = catalog.send_request(message).position().index();
  proto::Command& command = *message.mutable_command() =
      make_command(runtime_, base_index, request.key, request.if_version);
  command.mutable_drops()->Assign(request.names.begin(), request.names.end());
  command.set_is_purge(request.should_purge);
  const proto::CatalogReply reply = send_command_request(catalog, message);
  if (!has_disk) return make_commit_report(reply);
  try {
    if (request.should_purge) {
      follow_drop(context, wait_for_writer_lock(context.directory, runtime_, request.stop_token), catalog);
    } else if (file_system_.has_directory(context.directory.get_path())) {
      // A running ingest synchronizes when it commits.
      if (auto lock = context.directory.try_lock_writer()) follow_drop(context, std::move(lock), catalog);
    }
  } catch (const Error& error) {
    if (request.should_purge) {
      throw Error(error.get_code(), "the purge is committed, but this disk may still have the rows; repeat it: {}",
                  error.what());
    }
    spdlog::warn("the dropped rows remain on this disk until its next synchronization: {}", error.what());
  }
  return make_commit_report(reply);
}

AcceptanceReport SegmentStore::accept_disk(const AcceptanceRequest& request, CatalogClient& catalog) {
  const StoreContext context = locate_dataset(request.dataset);
  LockedDataset dataset(context, wait_for_writer_lock(context.directory, runtime_, request.stop_token), catalog);
  return run_acceptance(request, dataset);
}

std::optional<CollectionReport> SegmentStore::try_synchronize_dataset(const std::string& dataset,
                                                                      CatalogClient& catalog,
                                                                      const proto::CatalogRequest& additions) {
  const StoreContext context = locate_dataset(dataset);
  context.directory.create_if_new();
  std::unique_ptr<FileLock> lock = context.directory.try_lock_writer();
  if (!lock) return std::nullopt;
  return synchronize_directory(context, std::move(lock), catalog, additions);
}

std::map<std::uint64_t, HeldDataset> SegmentStore::list_uncommitted_objects() const {
  std::map<std::uint64_t, HeldDataset> objects;
  for (const DatasetDirectory& directory : list_directories()) {
    // An ingest writes a view before any object.
    const std::optional<proto::SiteView> view = read_view(directory);
    if (!view) continue;
    DatasetListing listing = directory.list_files();
    for (const proto::LiveObject& live : view->live_objects()) listing.objects.erase(live.object_id());
    for (const auto& [object_id, paths] : listing.objects) {
      const bool has_header = std::ranges::contains(paths, directory.get_data_path(object_id, kHeaderExtension));
      if (has_header || !view->has_copy_settings()) objects[object_id] = {view->dataset(), view->site()};
    }
  }
  return objects;
}

void SegmentStore::complete_import(const DatasetDirectory& directory, const std::stop_token& stop_token) {
  if (directory.list_files().unknown_names.empty()) return;
  const std::unique_ptr<FileLock> lock = wait_for_writer_lock(directory, runtime_, stop_token);
  import_unknown_files(directory, options_);
  check_files_known(directory, directory.list_files());
}

void SegmentStore::import_dataset(const std::string& dataset, const std::stop_token& stop_token) {
  complete_import(locate_dataset(dataset).directory, stop_token);
}

CollectionReport SegmentStore::synchronize_all(std::set<HeldDataset> datasets, const CatalogClientFactory& open_catalog,
                                               const std::stop_token& stop_token,
                                               const proto::CatalogRequest& additions) {
  check_owner();
  CollectionReport report;
  std::exception_ptr first_failure;
  const auto run_step = [&](const std::function<void()>& step) {
    try {
      step();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCancelled) throw;
      if (first_failure) {
        spdlog::error("cannot synchronize: {}", error.what());
      } else {
        first_failure = std::current_exception();
      }
    }
  };
  for (const DatasetDirectory& directory : list_directories()) {
    run_step([&] {
      complete_import(directory, stop_token);
      // Without a view, only the catalog knows the names.
      const std::optional<proto::SiteView> view = read_view(directory);
      const bool is_replica = directory.get_path().parent_path() != directory_;
      if (view) datasets.insert({view->dataset(), is_replica ? view->site() : site_});
    });
  }
  for (const auto& [dataset, site] : datasets) {
    run_step([&] {
      const SegmentStore store = locate_site(site);
      const StoreContext context = store.locate_dataset(dataset);
      report.removed_file_count += store.locate_labels().remove_expired_labels();
      const CollectionReport counts =
          synchronize_directory(context, wait_for_writer_lock(context.directory, runtime_, stop_token),
                                *open_catalog(dataset, site), additions);
      report.has_unerased_disk |= counts.has_unerased_disk;
      report.removed_object_count += counts.removed_object_count;
      report.removed_file_count += counts.removed_file_count;
    });
  }
  if (first_failure) std::rethrow_exception(first_failure);
  return report;
}

}  // namespace coreset
