#include "storage/store/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <exception>
#include <ranges>

#include "base/hash.h"
#include "base/object_uri.h"
#include "storage/partitions/decoded_file.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/object_sender.h"
#include "storage/store/lost_objects.h"

namespace coreset {
namespace {

constexpr Milliseconds kScanInterval{3000};
// Adds to the interval, so that a large store's scans take a few percent of a core.
constexpr Milliseconds kScanIntervalPerObject{2};
// An object store charges for each request, so a node sends it one per second on average.
constexpr Milliseconds kStatusIntervalPerRemoteFile{1000};
// Exceeds the wait for one chunk at the lowest rate.
constexpr Milliseconds kStallTimeout = std::chrono::minutes(2);
constexpr Milliseconds kVerificationPeriod = std::chrono::weeks(1);

struct ObjectStatus {
  std::uint64_t checksum = 0;
  // Whether it has the files that its header implies, and none has changed since the header was written. Only the
  // call that reads the header sets it.
  bool is_as_written = false;
};

bool has_expected_files(const proto::PartitionLayout& layout, const std::vector<std::filesystem::path>& paths) {
  const auto has_file = [&](std::string_view extension) {
    return std::ranges::contains(paths, extension, [](const auto& path) { return path.extension().string(); });
  };
  const bool is_copied = std::ranges::any_of(layout.extents(), &proto::Extent::has_copy_offset_bytes);
  return (!is_copied || has_file(kRowExtension)) && (!is_copied || layout.id_type() == 0 || has_file(kIdExtension)) &&
         (!layout.has_weights() || has_file(kWeightExtension)) &&
         (std::ranges::none_of(layout.extents(), &proto::Extent::displaced_row_count) || has_file(kPositionExtension));
}

using RegisteredFiles = std::optional<std::vector<proto::SourceFile>>;

std::vector<proto::SourceFile> list_registered_files(const proto::PartitionLayout& layout) {
  std::vector<proto::SourceFile> files;
  for (const proto::Extent& extent : layout.extents()) {
    if (extent.has_registered()) files.emplace_back(extent.registered()).clear_row_group_ends();
  }
  return files;
}

std::int64_t count_remote_files(const RegisteredFiles& files) {
  return files ? std::ranges::count_if(*files, [](const auto& file) { return is_object_uri(file.path()); }) : 0;
}

// Reads the header only to set `registered_files`, if that is unset. The checksum is 0 if a file is inaccessible.
// Throws an error that does not indicate damage.
ObjectStatus read_object_status(const DatasetDirectory& directory, std::uint64_t object_id,
                                const std::vector<std::filesystem::path>& paths, RegisteredFiles& registered_files) {
  ObjectStatus status;
  const auto add_status = [&](const FileStatus& file) {
    status.checksum += compute_checksum(fmt::format("{} {} {}", file.size_bytes, file.inode, file.change_time_ns));
    report_progress();
  };
  bool reads_object_store = false;
  try {
    std::int64_t header_time_ns = 0;
    std::int64_t max_time_ns = 0;
    for (const std::filesystem::path& path : paths) {
      if (path.extension() == kIndexExtension) continue;
      const FileStatus file = directory.get_file_system().open_file(path)->get_status();
      add_status(file);
      if (path.extension() == kHeaderExtension) header_time_ns = file.change_time_ns;
      max_time_ns = std::max(max_time_ns, file.change_time_ns);
    }
    if (!registered_files) {
      const proto::ObjectHeader header = read_object_header(directory, object_id);
      registered_files = list_registered_files(header.entry().layout());
      status.is_as_written = max_time_ns == header_time_ns && has_expected_files(header.entry().layout(), paths);
    }
    for (const proto::SourceFile& source : *registered_files) {
      reads_object_store = is_object_uri(source.path());
      const FileStatus file = read_registered_status(directory.get_file_system(), source);
      add_status(file);
      status.is_as_written &= file == get_recorded_status(source);
    }
    return status;
  } catch (const Error& error) {
    if (!indicates_damage(error, reads_object_store)) throw;
    return {};
  }
}

// The ID spreads the objects over the period, without stored state.
std::int64_t count_periods(std::uint64_t object_id, Milliseconds unix_time) {
  return (unix_time + Milliseconds(object_id % kVerificationPeriod.count())) / kVerificationPeriod;
}

}  // namespace

bool Scrubber::is_object_damaged(const StoreContext& context, std::uint64_t object_id, bool reads_object_store,
                                 double mib_per_second) {
  try {
    ObjectSender sender(context, {object_id});
    for (proto::CopyChunk chunk; sender.read_chunk(chunk);) {
      rate_limiter_.wait_for_bytes(runtime_, chunk.rows().size(), mib_per_second);
    }
    return false;
  } catch (const Error& error) {
    if (!indicates_damage(error, reads_object_store)) throw;
    spdlog::warn("object_id={:016x} of site={} in dataset={:?} is unreadable: {}", object_id, context.site,
                 context.dataset, error.what());
    return true;
  }
}

void Scrubber::scan_object(const StoreContext& context, const proto::SiteView& view, const proto::LiveObject& live,
                           const std::vector<std::filesystem::path>& paths, bool is_requested, DatasetState& state) {
  const std::uint64_t object_id = live.object_id();
  const Milliseconds now = runtime_.get_unix_time();
  // An object is recorded only after its checks, so that an interrupted one is repeated.
  const auto known = state.objects.find(object_id);
  const bool is_new = known == state.objects.end();
  ObjectState object = is_new ? ObjectState{.verification_unix_time = now} : known->second;
  if (!is_requested && count_remote_files(object.registered_files) > 0 &&
      runtime_.get_monotonic_time() < object.status_time + remote_file_count_ * kStatusIntervalPerRemoteFile) {
    return;
  }
  const ObjectStatus status = read_object_status(context.directory, object_id, paths, object.registered_files);
  if (is_requested || (is_new ? !status.is_as_written : status.checksum != object.status_checksum) ||
      count_periods(object_id, now) != count_periods(object_id, object.verification_unix_time) ||
      (live.is_damaged() && now >= object.verification_unix_time + object.retry_delay)) {
    // A checksum of 0 means that a file has already failed.
    const bool reads_object_store = status.checksum != 0 && count_remote_files(object.registered_files) > 0;
    const bool is_damaged =
        is_object_damaged(context, object_id, reads_object_store, view.copy_settings().mib_per_second());
    object.verification_unix_time = now;
    object.retry_delay = is_damaged ? std::max(2 * object.retry_delay, kScanInterval) : Milliseconds(0);
    object.is_damaged = is_damaged;
    object.is_reported_unreadable = false;
    state.needs_synchronization |= is_damaged != live.is_damaged();
  }
  object.status_checksum = status.checksum;
  object.status_time = runtime_.get_monotonic_time();
  state.objects[object_id] = std::move(object);
}

bool Scrubber::scan_dataset(const HeldDataset& held, bool is_requested, DatasetState& state) {
  const StoreContext context = store_.locate_site(held.site).locate_dataset(held.dataset);
  const std::optional<proto::SiteView> view = read_site_view(context);
  if (view && !view->has_copy_settings()) return false;
  // The catalog may have objects here that an older view lacks.
  const std::uint64_t watermark_index = view ? view->watermark().index() : 0;
  state.needs_synchronization |=
      watermark_index < std::exchange(state.watermark_index, watermark_index) || !view || is_requested;
  // An object that cannot be checked delays neither the local ones nor their report.
  std::exception_ptr failure;
  bool is_object_store_unavailable = false;
  if (view) {
    DatasetListing listing = context.directory.list_files();
    // A job may be waiting, so it is not delayed by reading the other objects.
    const std::set<std::uint64_t> suspect_ids =
        is_requested ? list_objects_with_lost_files(context, view->live_objects()) : std::set<std::uint64_t>();
    std::set<std::uint64_t> object_ids;
    for (const proto::LiveObject& live : view->live_objects()) {
      if (live.is_superseded()) continue;
      object_ids.insert(live.object_id());
      if (suspect_ids.empty() ? is_requested : suspect_ids.contains(live.object_id()))
        state.requested_object_ids.insert(live.object_id());
      // Each request to an unavailable object store retries for seconds, and the scan must not wait for all.
      const auto known = state.objects.find(live.object_id());
      if (is_object_store_unavailable && known != state.objects.end() &&
          count_remote_files(known->second.registered_files) > 0)
        continue;
      try {
        scan_object(context, *view, live, listing.objects[live.object_id()],
                    state.requested_object_ids.contains(live.object_id()), state);
        state.requested_object_ids.erase(live.object_id());
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kCancelled) throw;
        if (error.get_code() != ErrorCode::kUnavailable) {
          failure = std::current_exception();
        } else if (!std::exchange(is_object_store_unavailable, true)) {
          // scan_object reports a disk's kUnavailable as damage, so this is an object store's, and the disk is usable.
          spdlog::warn("cannot verify the registered objects of site={} in dataset={:?}: {}", held.site, held.dataset,
                       error.what());
        }
      }
    }
    std::erase_if(state.objects, [&](const auto& entry) { return !object_ids.contains(entry.first); });
  }
  if (state.needs_synchronization) report_results(context, state);
  if (failure) std::rethrow_exception(failure);
  return true;
}

void Scrubber::report_results(const StoreContext& context, DatasetState& state) {
  proto::CatalogRequest results;
  for (const auto& [object_id, object] : state.objects) {
    if (object.is_damaged == true) results.mutable_listing()->add_damaged_object_ids(object_id);
    if (object.is_damaged == false) results.mutable_listing()->add_intact_object_ids(object_id);
  }
  context.directory.create_if_new();
  std::unique_ptr<FileLock> lock = context.directory.try_lock_writer();
  const std::unique_ptr<CatalogClient> catalog = open_catalog_(context.dataset, context.site);
  if (!lock) {
    // An ingest can hold the lock for hours, and a report of damage needs none.
    if (!results.listing().damaged_object_ids().empty()) catalog->send_request(results);
    return;
  }
  LockedDataset(context, std::move(lock), *catalog).synchronize(results);
  for (auto& [object_id, object] : state.objects) {
    object.is_damaged.reset();
    object.is_reported_unreadable = false;
  }
  state.needs_synchronization = false;
}

void Scrubber::report_unreadable_objects(const HeldDataset& held, DatasetState& state) {
  const DatasetDirectory directory = store_.locate_site(held.site).locate_dataset(held.dataset).directory;
  proto::CatalogRequest request;
  for (const auto& [object_id, object] : state.objects) {
    if (object.is_reported_unreadable) continue;
    try {
      std::ignore = read_object_header(directory, object_id);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted)
        request.mutable_listing()->add_damaged_object_ids(object_id);
    }
  }
  if (!request.has_listing()) return;
  open_catalog_(held.dataset, held.site)->send_request(request);
  spdlog::warn("object_count={} of site={} in dataset={:?} are unreadable", request.listing().damaged_object_ids_size(),
               held.site, held.dataset);
  for (const std::uint64_t object_id : request.listing().damaged_object_ids())
    state.objects.at(object_id).is_reported_unreadable = true;
  // Once the disk returns, its view must show the damage, so that the objects are verified again.
  state.needs_synchronization = true;
}

void Scrubber::scan_disk() {
  const TaskScope scope({.stop_token = get_task_context().stop_token, .progress = progress_});
  status_.lock()->progress_time = runtime_.get_monotonic_time();
  // Remains if an exception ends the scan.
  std::string scan_error = "its last scan was interrupted";
  const boost::scope::scope_exit end_scan([&] { *status_.lock() = {.error = std::move(scan_error)}; });
  std::string step_error;
  const auto run_step = [&](const auto& step) {
    try {
      step();
      return true;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCancelled) throw;
      spdlog::debug("cannot yet verify the store: {}", error.what());
      if (step_error.empty()) step_error = fmt::format("cannot verify its store: {}", error.what());
      return false;
    }
  };
  std::vector<DatasetDirectory> directories;
  run_step([&] { directories = store_.list_directories(); });
  for (const DatasetDirectory& directory : directories) {
    run_step([&] {
      const std::optional<proto::SiteView> view = read_view(directory);
      if (!view || !view->has_copy_settings()) return;
      // Another site's disk has its views in the wrong directories.
      if (store_.locate_site(view->site()).locate_dataset(view->dataset()).directory.get_path() ==
          directory.get_path()) {
        datasets_[{view->dataset(), view->site()}];
      }
    });
  }
  const std::set<HeldDataset> requests = std::exchange(*requests_.lock(), {});
  for (auto entry = datasets_.begin(); entry != datasets_.end();) {
    bool is_needed = true;
    if (!run_step([&] { is_needed = scan_dataset(entry->first, requests.contains(entry->first), entry->second); })) {
      run_step([&] { report_unreadable_objects(entry->first, entry->second); });
    }
    entry = is_needed ? std::next(entry) : datasets_.erase(entry);
  }
  remote_file_count_ = 0;
  for (const DatasetState& state : datasets_ | std::views::values) {
    for (const ObjectState& object : state.objects | std::views::values)
      remote_file_count_ += count_remote_files(object.registered_files);
  }
  scan_error = std::move(step_error);
}

std::string Scrubber::get_error() {
  const Milliseconds now = runtime_.get_monotonic_time();
  const auto status = status_.lock();
  if (!status->progress_time) return status->error;
  if (const std::uint64_t value = progress_->get_value(); std::exchange(status->progress_value, value) != value)
    status->progress_time = now;
  if (now - *status->progress_time < kStallTimeout) return status->error;
  return fmt::format("its scan has made no progress for timeout_ms={}", kStallTimeout.count());
}

void Scrubber::run_scans(const std::stop_token& stop_token) {
  const TaskScope scope({.stop_token = stop_token});
  while (!stop_token.stop_requested()) {
    try {
      scan_disk();
    } catch (const std::exception& error) {
      if (!stop_token.stop_requested()) spdlog::error("cannot verify the store: {}", error.what());
    }
    Milliseconds interval = kScanInterval;
    for (const auto& [held, state] : datasets_) interval += std::ssize(state.objects) * kScanIntervalPerObject;
    runtime_.sleep_for(interval, stop_token);
  }
}

}  // namespace coreset
