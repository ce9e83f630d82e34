#include "storage/store/locked_dataset.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/partition_entry.h"
#include "storage/store/imported_checksums.h"
#include "storage/store/lost_objects.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxKeySizeBytes = 1024;

// Whether the catalog has decided against the request, which can then no longer take effect.
bool is_refusal(const Error& error) {
  constexpr std::array kCodes{ErrorCode::kInvalidArgument, ErrorCode::kNotFound, ErrorCode::kConflict,
                              ErrorCode::kDataLoss, ErrorCode::kPermissionDenied};
  return std::ranges::contains(kCodes, error.get_code());
}

void report_lost_objects(const StoreContext& context, const proto::CatalogReply& reply, CatalogClient& catalog) {
  proto::CatalogRequest request;
  for (const std::uint64_t object_id : list_objects_with_lost_files(context, reply.live_objects()))
    request.mutable_listing()->add_damaged_object_ids(object_id);
  if (request.has_listing()) catalog.send_request(request);
}

proto::ReplacementRecord make_replacement_record(const proto::Command& command) {
  proto::ReplacementRecord record;
  for (const proto::PartitionPut& put : command.puts()) {
    record.add_object_ids(put.object_id());
    record.add_name_checksums(compute_checksum(put.partition().name()));
  }
  return record;
}

}  // namespace

LabelDirectory locate_label_directory(const StoreContext& context) {
  return {context.get_file_system(), context.directory.get_path().parent_path(), context.site, context.runtime,
          context.options.retention};
}

std::optional<proto::SiteView> read_site_view(const StoreContext& context) {
  std::optional<proto::SiteView> view = read_view(context.directory);
  if (!view || (view->site() == context.site && view->dataset() == context.dataset)) return view;
  throw Error(ErrorCode::kDataLoss,
              "directory {} belongs to site={} and dataset={:?}, expected {} and {:?}; restore this site's own "
              "directory or move this one away, and use `coreset ingest --replica-of` for a second copy of a site",
              context.directory.get_path().string(), view->site(), view->dataset(), context.site, context.dataset);
}

void check_files_known(const DatasetDirectory& directory, const DatasetListing& listing) {
  if (listing.unknown_names.empty()) return;
  throw Error(ErrorCode::kUnavailable,
              "directory {} has the file {:?} of an earlier release, which the site's daemon imports when it starts",
              directory.get_path().string(), listing.unknown_names.front());
}

void import_unknown_files(const DatasetDirectory& directory, const SegmentStoreOptions& options) {
  if (!options.import_directory || directory.list_files().unknown_names.empty()) return;
  options.identify_disk();
  options.import_directory(directory);
}

void renew_command_id(Runtime& runtime, proto::Command& command) {
  command.set_command_id(view_bytes(std::array{runtime.generate_identifier(), runtime.generate_identifier()}));
}

proto::Command make_command(Runtime& runtime, std::uint64_t base_index, const std::string& key,
                            std::optional<std::uint64_t> if_version) {
  check_argument(key.size() <= kMaxKeySizeBytes, "key has size_bytes={}, expected at most {}", key.size(),
                 kMaxKeySizeBytes);
  proto::Command command;
  renew_command_id(runtime, command);
  command.set_base_index(base_index);
  command.set_key(key);
  if (if_version) command.set_if_version(*if_version);
  return command;
}

proto::CatalogReply send_command_request(CatalogClient& catalog, const proto::CatalogRequest& request) {
  try {
    return catalog.send_request(request);
  } catch (const Error& error) {
    if (is_refusal(error)) throw;
    throw Error(error.get_code(), "{}; the command may have been committed, and repeating it is safe", error.what());
  }
}

CommitReport make_commit_report(const proto::CatalogReply& reply) {
  return {reply.outcome().site_version(), reply.outcome()};
}

LockedDataset::LockedDataset(const StoreContext& context, std::unique_ptr<FileLock> lock, CatalogClient& catalog)
    : context_(context),
      lock_(std::move(lock)),
      catalog_(catalog),
      disk_id_(context.options.identify_disk().disk_id()) {
  import_unknown_files(context.directory, context.options);
  stored_view_ = read_site_view(context);
  // An import writes such a view, only for its names.
  if (stored_view_ && stored_view_->watermark().index() == 0) stored_view_.reset();
  if (!stored_view_) return;
  *reply_.mutable_position() = stored_view_->watermark();
  last_replacement_ = stored_view_->last_replacement();
}

std::map<std::uint64_t, proto::LiveObject> LockedDataset::list_view_objects() const {
  std::map<std::uint64_t, proto::LiveObject> objects;
  if (!stored_view_) return objects;
  for (const proto::LiveObject& live : stored_view_->live_objects()) objects[live.object_id()] = live;
  return objects;
}

const proto::ObjectHeader* LockedDataset::find_header(std::uint64_t object_id) {
  if (const auto cached = headers_.find(object_id); cached != headers_.end()) return &cached->second;
  try {
    return &headers_.emplace(object_id, read_object_header(context_.directory, object_id)).first->second;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return nullptr;
  }
}

std::map<std::string_view, const proto::ObjectHeader*> LockedDataset::list_current_headers() {
  std::map<std::string_view, const proto::ObjectHeader*> headers;
  for (const proto::LiveObject& live : reply_.live_objects()) {
    if (!live.is_current() || live.is_superseded()) continue;
    if (const proto::ObjectHeader* header = find_header(live.object_id())) headers[header->entry().name()] = header;
  }
  return headers;
}

proto::CatalogRequest LockedDataset::list_disk() {
  const DatasetDirectory& directory = context_.directory;
  listing_ = directory.list_files();
  check_files_known(directory, listing_);
  if (!listing_.temporary_paths.empty()) {
    for (const std::filesystem::path& path : listing_.temporary_paths) context_.get_file_system().remove_file(path);
    report_.removed_file_count += listing_.temporary_paths.size();
    // A job may have renamed one of them to the index of a dead object.
    listing_ = directory.list_files();
  }
  const LabelDirectory labels = locate_label_directory(context_);
  proto::CatalogRequest request;
  proto::DiskListing& disk = *request.mutable_listing();
  disk.set_is_locked(true);
  disk.set_is_accepted(is_accepted_);
  *disk.mutable_watermark() = reply_.position();
  for (const std::uint64_t object_id : std::views::keys(listing_.objects)) {
    if (withheld_object_ids_.contains(object_id)) continue;
    disk.add_object_ids(object_id);
    if (find_header(object_id) == nullptr) disk.add_incomplete_object_ids(object_id);
  }
  for (std::string& digest : labels.list_job_digests()) disk.add_label_job_digests(std::move(digest));
  // The catalog takes an unlisted file for erased, also if a killed process removed it.
  directory.sync_entries();
  labels.sync_entries();
  *disk.mutable_disk() = context_.options.identify_disk();
  // A directory gets its marker late if its disk was full.
  if (disk_id_ != 0 && disk.disk().disk_id() != disk_id_) {
    throw Error(ErrorCode::kUnavailable, "directory {} was replaced or unmounted; repeat the command",
                directory.get_path().parent_path().string());
  }
  return request;
}

void LockedDataset::delete_dead_files() {
  for (const std::uint64_t object_id : reply_.dead_objects()) {
    // The header goes first: it must never describe an object that has lost other files.
    context_.get_file_system().remove_file(context_.directory.get_data_path(object_id, kHeaderExtension));
    // Reading its checksums may have rebuilt the index since the listing.
    context_.get_file_system().remove_file(context_.directory.get_data_path(object_id, kIndexExtension));
    for (const std::filesystem::path& path : listing_.objects[object_id]) context_.get_file_system().remove_file(path);
    report_.removed_file_count += listing_.objects[object_id].size();
    ++report_.removed_object_count;
  }
  if (!reply_.dead_objects().empty()) context_.directory.sync_entries();
  const LabelDirectory labels = locate_label_directory(context_);
  std::vector<std::string> job_digests(std::from_range, reply_.dead_label_job_digests());
  for (const std::string& digest : reply_.unpinned_label_job_digests()) {
    const auto is_purged = [&](const auto& header) { return !header || may_have_purged_rows(*header); };
    if (std::ranges::any_of(labels.read_headers(digest), is_purged)) job_digests.push_back(digest);
  }
  for (const std::string& digest : job_digests) report_.removed_file_count += labels.remove_files(digest);
  if (!job_digests.empty()) labels.sync_entries();
}

bool LockedDataset::may_have_purged_rows(const proto::LabelHeader& labels) {
  if (labels.dataset() != context_.dataset) return false;
  std::set<std::string_view> live_digests;
  for (const proto::LiveObject& live : reply_.live_objects()) {
    if (const proto::ObjectHeader* header = find_header(live.object_id()))
      live_digests.insert(header->entry().digest());
  }
  return !std::ranges::all_of(labels.partitions(), [&](const proto::Partition& partition) {
    return live_digests.contains(partition.digest());
  });
}

void LockedDataset::update_view(bool includes_watermark) {
  if (!withheld_object_ids_.empty()) return;
  proto::SiteView view;
  view.set_site(context_.site);
  view.set_dataset(context_.dataset);
  *view.mutable_live_objects() = reply_.live_objects();
  *view.mutable_schema() = reply_.schema();
  if (reply_.has_copy_settings()) *view.mutable_copy_settings() = reply_.copy_settings();
  if (!last_replacement_.object_ids().empty()) *view.mutable_last_replacement() = last_replacement_;
  // Every commit of the cluster advances the position, which alone is not worth a write.
  *view.mutable_watermark() = stored_view_ && !includes_watermark ? stored_view_->watermark() : reply_.position();
  if (stored_view_ && google::protobuf::util::MessageDifferencer::Equals(view, *stored_view_)) return;
  *view.mutable_watermark() = reply_.position();
  write_view(context_.directory, view);
  stored_view_ = std::move(view);
}

void LockedDataset::store_watermark() { update_view(true); }

void LockedDataset::apply_reply(proto::CatalogReply reply, bool waits_for_confirmation) {
  if (!first_index_) first_index_ = reply.position().index();
  for (reply_ = std::move(reply);; reply_ = catalog_.send_request(list_disk())) {
    report_.has_unerased_disk = reply_.has_unerased_disk();
    report_imported_checksums(context_, reply_, catalog_);
    delete_dead_files();
    // No scan has covered these files, and their copies count as soon as the settings are confirmed.
    if (reply_.has_copy_settings() && !(stored_view_ && stored_view_->has_copy_settings()))
      report_lost_objects(context_, reply_, catalog_);
    try {
      update_view(false);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      spdlog::warn("keeping an earlier view: {}", error.what());
    }
    if (!reply_.needs_repetition()) return;
    if (reply_.can_confirm_without_waiting() && !waits_for_confirmation) break;
  }
  proto::CatalogRequest confirmation = list_disk();
  confirmation.set_is_confirmation(true);
  catalog_.send_request(confirmation);
}

void LockedDataset::synchronize(const proto::CatalogRequest& additions) {
  proto::CatalogRequest request = list_disk();
  request.MergeFrom(additions);
  try {
    apply_reply(catalog_.send_request(request), true);
  } catch (const Error& error) {
    if (!request.copies().empty()) delete_refused_objects(error);
    throw;
  }
}

void LockedDataset::delete_refused_objects(const Error& error) {
  try {
    if (is_refusal(error) && !is_accepted_) synchronize();
  } catch (const Error& later_error) {
    spdlog::warn("uncommitted files remain until the next synchronization: {}", later_error.what());
  }
}

CommitReport LockedDataset::commit_command(const proto::Command& command) {
  proto::CatalogRequest request = list_disk();
  for (const proto::PartitionPut& put : command.puts()) {
    if (listing_.objects.contains(put.object_id())) continue;
    throw Error(ErrorCode::kUnavailable, "the files of partition={} have vanished from {}; repeat the command",
                put.partition().name(), context_.directory.get_path().string());
  }
  *request.mutable_command() = command;
  proto::CatalogReply reply;
  try {
    reply = send_command_request(catalog_, request);
  } catch (const Error& error) {
    delete_refused_objects(error);
    throw;
  }
  CommitReport report = make_commit_report(reply);
  if (command.is_replacement() && !command.is_adoption() &&
      (!report.outcome.added_partitions().empty() || !report.outcome.removed_partitions().empty()))
    last_replacement_ = make_replacement_record(command);
  if (report.outcome.required_name().empty()) apply_reply(std::move(reply), false);
  return report;
}

proto::CatalogReply LockedDataset::classify_objects() {
  proto::CatalogRequest request = list_disk();
  request.mutable_listing()->set_is_locked(false);
  request.mutable_listing()->set_is_accepted(true);
  request.mutable_listing()->clear_watermark();
  const auto view_objects = list_view_objects();
  for (const std::uint64_t object_id : request.listing().object_ids()) {
    const proto::ObjectHeader* header = find_header(object_id);
    const bool is_removed = view_objects.contains(object_id) && !view_objects.at(object_id).is_current();
    if (header == nullptr || (header->transferred_partition_number() == 0 && !is_removed)) continue;
    proto::ObjectCopy& copy = *request.add_transferred_objects();
    copy.set_object_id(object_id);
    copy.set_partition_number(header->transferred_partition_number());
    *copy.mutable_partition() = describe_partition(header->entry());
  }
  return catalog_.send_request(request);
}

void LockedDataset::accept_divergence(std::set<std::uint64_t> object_ids) {
  if (!std::exchange(is_accepted_, true)) reply_.clear_position();
  stored_view_.reset();
  last_replacement_.Clear();
  withheld_object_ids_ = std::move(object_ids);
}

}  // namespace coreset
