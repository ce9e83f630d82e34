#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "catalog/catalog_client.h"
#include "proto/object_store.pb.h"
#include "storage/labels/label_directory.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/store_context.h"

namespace coreset {

struct CollectionReport {
  std::size_t removed_object_count = 0;
  std::size_t removed_file_count = 0;
  // See CatalogReply.
  bool has_unerased_disk = false;
};

LabelDirectory locate_label_directory(const StoreContext& context);

// Like read_view, but throws kDataLoss if the view is another site's or another dataset's.
std::optional<proto::SiteView> read_site_view(const StoreContext& context);

// Throws kUnavailable if `listing` has unknown files, whose rows the catalog must not take for missing or erased.
void check_files_known(const DatasetDirectory& directory, const DatasetListing& listing);

// Calls options.import_directory if the directory has unknown files. Requires the writer lock.
void import_unknown_files(const DatasetDirectory& directory, const SegmentStoreOptions& options);

// Returns a command with a new ID. `base_index` is that of a reply from before the command read any input.
proto::Command make_command(Runtime& runtime, std::uint64_t base_index, const std::string& key,
                            std::optional<std::uint64_t> if_version);
void renew_command_id(Runtime& runtime, proto::Command& command);

// Sends a request that has a command. Adds to an error that leaves the outcome unknown that a repetition is safe.
proto::CatalogReply send_command_request(CatalogClient& catalog, const proto::CatalogRequest& request);

// `reply` answers a command.
CommitReport make_commit_report(const proto::CatalogReply& reply);

// One site's dataset on this disk, under its writer lock (docs/data-versions.md). Not thread-safe.
//
// Invariant: a file that the catalog may know is deleted only after a reply has called it dead.
class LockedDataset {
 public:
  // Imports an earlier release's files. The references must outlive the object. Throws as read_site_view does.
  LockedDataset(const StoreContext& context, std::unique_ptr<FileLock> lock, CatalogClient& catalog);

  [[nodiscard]] const StoreContext& get_context() const { return context_; }
  [[nodiscard]] const CollectionReport& get_collection_report() const { return report_; }
  [[nodiscard]] bool has_view() const { return stored_view_.has_value(); }
  // Returns the objects that the view lists, which are none without one.
  [[nodiscard]] std::map<std::uint64_t, proto::LiveObject> list_view_objects() const;
  // Empty if the view has none, and after accept_divergence.
  [[nodiscard]] const proto::ReplacementRecord& get_last_replacement() const { return last_replacement_; }
  // Of the first reply to synchronize or commit_command.
  [[nodiscard]] std::uint64_t get_first_index() const { return first_index_.value_or(0); }
  // Returns the last reply to synchronize or commit_command.
  [[nodiscard]] const proto::CatalogReply& get_reply() const { return reply_; }

  // Sends the disk's listing, durably deletes what is dead and writes the view, until the catalog has recorded the
  // disk's state. A full disk keeps its earlier view. Throws as CatalogClient and check_files_known do.
  void synchronize() { synchronize({}); }
  // The same, with the copies of `additions` and the other members of its listing. After a refusal of the copies
  // it deletes their objects.
  void synchronize(const proto::CatalogRequest& additions);
  // Makes the last reply's watermark durable. Throws kResourceExhausted if the disk is full.
  void store_watermark();

  // Sends `command` with the listing, and completes the synchronization unless the outcome has a required_name. The
  // command's objects must be durable. After a refusal it deletes them, and after an unknown outcome nothing.
  CommitReport commit_command(const proto::Command& command);

  // Asks the catalog about the disk's objects, as if the disk had no view, and changes nothing.
  [[nodiscard]] proto::CatalogReply classify_objects();
  // Discards the watermark. Listings omit `object_ids`, so that the catalog does not abort them, and the view stays
  // until a call with none.
  void accept_divergence(std::set<std::uint64_t> object_ids);

  // Returns null if the header is missing or damaged. The pointer is valid while this object lives.
  [[nodiscard]] const proto::ObjectHeader* find_header(std::uint64_t object_id);
  // Returns the headers of the current partitions that the disk had at the last reply, by name.
  [[nodiscard]] std::map<std::string_view, const proto::ObjectHeader*> list_current_headers();

 private:
  [[nodiscard]] proto::CatalogRequest list_disk();
  void delete_refused_objects(const Error& error);
  void apply_reply(proto::CatalogReply reply, bool waits_for_confirmation);
  void delete_dead_files();
  // See CatalogReply.unpinned_label_job_digests.
  [[nodiscard]] bool may_have_purged_rows(const proto::LabelHeader& labels);
  void update_view(bool includes_watermark);

  const StoreContext& context_;
  std::unique_ptr<FileLock> lock_;
  CatalogClient& catalog_;
  const std::uint64_t disk_id_;
  std::optional<proto::SiteView> stored_view_;
  proto::ReplacementRecord last_replacement_;
  // Its position is the watermark.
  proto::CatalogReply reply_;
  std::optional<std::uint64_t> first_index_;
  DatasetListing listing_;
  std::map<std::uint64_t, proto::ObjectHeader> headers_;
  bool is_accepted_ = false;
  std::set<std::uint64_t> withheld_object_ids_;
  CollectionReport report_;
};

}  // namespace coreset
