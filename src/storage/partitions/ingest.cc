#include "storage/partitions/ingest.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "base/partition_digest.h"
#include "storage/partitions/duplicate_detection.h"
#include "storage/partitions/snapshot.h"
#include "storage/partitions/staged_partition.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxKeySizeBytes = 1024;
// Bounds memory: each holds a segment of 64 MiB. Each partition's pass is parallel too.
constexpr std::size_t kMaxConcurrentPartitionCount = 8;

// One partition of the request.
struct PartitionTask {
  const PartitionInput* input = nullptr;
  // This holder's partition of that name, if the site still has those contents; or null.
  const proto::PartitionEntry* stored = nullptr;
  // Whether `stored` is kept without reading the input.
  bool is_skipped = false;
  std::uint64_t file_id = 0;
  StagedPartition staged;
};

bool completes_without_data_loss(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return false;
  }
}

// Whether the store has any file of the partition besides its index.
bool has_data_files(const proto::PartitionLayout& layout) {
  return layout.has_weights() || std::ranges::any_of(layout.extents(), [](const proto::Extent& extent) {
           return extent.has_copy_offset_bytes() || extent.displaced_row_count() > 0;
         });
}

// Whether the store's files of `left` would also serve `right`, which has the same digest.
bool has_same_stored_files(const proto::PartitionLayout& left, const proto::PartitionLayout& right) {
  std::set<proto::Extent::StorageCase> storage_cases;
  for (const proto::PartitionLayout* layout : {&left, &right}) {
    for (const proto::Extent& extent : layout->extents()) {
      if (extent.row_count() > 0 || extent.has_generator()) storage_cases.insert(extent.storage_case());
    }
  }
  const auto has_no_positions = [](const proto::Extent& extent) { return extent.displaced_row_count() == 0; };
  const auto is_stored_alike = [](const proto::Extent& first, const proto::Extent& second) {
    return first.storage_case() == second.storage_case() && first.row_count() == second.row_count() &&
           first.position_checksum() == second.position_checksum();
  };
  return std::ranges::equal(left.extents(), right.extents(), is_stored_alike) ||
         (storage_cases.size() == 1 && !storage_cases.contains(proto::Extent::kGenerator) &&
          std::ranges::all_of(left.extents(), has_no_positions) &&
          std::ranges::all_of(right.extents(), has_no_positions));
}

// Also follows the names that only the manifest has, because the catalog refused their record.
std::string find_next_unnamed_name(const proto::SiteRetention& catalog, const PartitionList& held) {
  std::uint64_t last_number = 0;
  const auto skip_name = [&](std::string_view name) {
    if (std::uint64_t number = 0; consume_number(name, {&kUnnamedPrefix, 1}, number)) {
      last_number = std::max(last_number, number);
    }
  };
  for (const proto::Partition& partition : catalog.current()) skip_name(partition.name());
  for (const proto::PartitionEntry* entry : held) skip_name(entry->name());
  return make_unnamed_partition_name(last_number + 1);
}

// Returns null if `partitions` has none of that name.
const proto::PartitionEntry* find_partition(const PartitionList& partitions, std::string_view name) {
  const auto match = std::ranges::lower_bound(partitions, name, {}, &proto::PartitionEntry::name);
  return match != partitions.end() && (*match)->name() == name ? *match : nullptr;
}

// The repetition of a lost append takes its former name if that is free, since the other lost commands refer to it.
std::string choose_unnamed_name(const proto::SiteRetention& catalog, const PartitionList& held,
                                std::string_view digest) {
  std::vector<std::string> free_names;
  for (const proto::Partition& lost : catalog.lost_appends()) {
    if (lost.digest() == digest && find_partition(held, lost.name()) == nullptr &&
        !std::ranges::binary_search(catalog.current(), lost.name(), {}, &proto::Partition::name)) {
      free_names.push_back(lost.name());
    }
  }
  const std::string next_name = find_next_unnamed_name(catalog, held);
  // The catalog refuses a replica's purged contents under their former name.
  const bool is_purged = std::ranges::contains(catalog.purged(), digest, &proto::Partition::digest);
  return free_names.empty() || is_purged || std::ranges::contains(free_names, next_name) ? next_name
                                                                                         : free_names.front();
}

// Throws kConflict if the site has kept a partition that the replacement of `version` removed from `manifest`, because
// another holder ingested it before that version was recorded. The catalog cannot tell whether that was only a copy.
void check_replacement_applied(const proto::Manifest& manifest, std::uint64_t version,
                               const proto::SiteRetention& catalog, const IngestOptions& options) {
  const std::set<PartitionKey> superseded_keys = collect_partition_keys(catalog.superseded());
  const PartitionList committed = list_partitions(manifest, version);
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.removed_version() != version ||
        std::ranges::binary_search(committed, entry.name(), {}, &proto::PartitionEntry::name)) {
      continue;
    }
    const auto current = std::ranges::equal_range(catalog.current(), entry.name(), {}, &proto::Partition::name);
    if (current.empty() || current.front().digest() != entry.digest() ||
        current.front().order() < get_order(manifest, version)) {
      continue;
    }
    // Contents that were removed return only without a key or with a new one.
    const std::string_view key = manifest.versions(static_cast<int>(entry.added_version() - 1)).key();
    const bool has_same_key = !key.empty() && current.front().key_checksum() == compute_key_checksum(key);
    if (!has_same_key && superseded_keys.contains(make_partition_key(entry))) continue;
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?}: key={:?} was committed as version {}, but partition={} was not "
                "removed, because another holder ingested it before that version was recorded; check `coreset "
                "partitions`, and pass a new --key to replace all of them",
                options.dataset, options.key, version, entry.name());
  }
}

// The destructor removes the files of the partitions that were not committed.
class Ingest {
 public:
  Ingest(const IngestRequest& request, DatasetWriter& writer)
      : options_(request.options),
        writer_(writer),
        context_(writer.get_context()),
        is_unnamed_(request.partitions.empty()),
        held_(writer.list_held_partitions(writer.get_manifest())),
        draft_(writer.get_manifest()) {
    unnamed_input_ = {options_.should_replace ? make_unnamed_partition_name(1) : predict_appended_name(),
                      request.inputs};
    for (const PartitionInput& input :
         is_unnamed_ ? std::span<const PartitionInput>(&unnamed_input_, 1) : std::span(request.partitions)) {
      tasks_.push_back({.input = &input,
                        .stored = find_partition(held_, input.name),
                        .file_id = context_.runtime.generate_identifier()});
      names_.insert(input.name);
    }
    std::ranges::sort(tasks_, {}, [](const PartitionTask& task) { return std::string_view(task.input->name); });
  }
  Ingest(const Ingest&) = delete;
  Ingest& operator=(const Ingest&) = delete;

  ~Ingest() {
    try {
      std::set<std::uint64_t> file_ids;
      for (const PartitionTask& task : tasks_) file_ids.insert(task.file_id);
      for (const proto::PartitionEntry& entry : writer_.get_manifest().partitions()) file_ids.erase(entry.file_id());
      for (const DataFile& file : context_.directory.list_files().data_files) {
        if (file_ids.contains(file.file_id)) {
          context_.get_file_system().remove_file(context_.directory.get_path() / file.name);
        }
      }
    } catch (const std::exception& error) {
      spdlog::warn("uncommitted files remain until the next garbage collection: {}", error.what());
    }
  }

  IngestReport run_steps() {
    stage_partitions();
    describe_inputs();
    CommandIntent intent{.is_replacement = options_.should_replace,
                         .is_purge = options_.should_purge,
                         .key = options_.key,
                         .has_names_for_all_rows = has_names_for_all_rows_};
    PartitionList partitions = list_staged_partitions();
    const std::string input_digest = compute_input_digest(partitions);
    const std::optional<DuplicateIngest> duplicate =
        find_duplicate_ingest(writer_.get_manifest(), writer_.get_catalog(), held_, partitions, options_);
    if (duplicate) {
      if (options_.should_replace) {
        check_replacement_applied(writer_.get_manifest(), duplicate->version, writer_.get_catalog(), options_);
      }
      // No digest covers the names of the columns.
      proto::DatasetSchema stored_schema = writer_.get_manifest().schema();
      if (!duplicate->partitions.empty()) {
        merge_schema(schema_, fmt::format("the rows of version={} again", duplicate->version), options_.dataset,
                     stored_schema);
      }
      // A user may delete the inputs after any acknowledged ingest.
      verify_partitions(duplicate->partitions);
      report_.duplicate_version = intent.repeated_version = duplicate->version;
      report_.is_repeated_append = options_.key.empty();
      if (report_.is_repeated_append && options_.reader.allow_precision_loss) clear_rounding(duplicate->partitions);
      intent.is_replacement &= options_.should_purge;
      if (!is_unnamed_ && !options_.should_replace) erase_omitted_names(partitions, duplicate->version);
    } else {
      if (is_unnamed_ && !options_.should_replace && !tasks_.empty()) name_appended_partition(tasks_.front());
      if (!is_unnamed_ && !options_.should_replace &&
          !is_key_reused(writer_.get_catalog(), options_.key, input_digest)) {
        omit_dropped_partitions(partitions);
      }
      check_not_late_retry(writer_.get_manifest(), writer_.get_catalog(), partitions, options_);
      add_partitions();
      draft_.get_version().set_key(options_.key);
      if (!options_.key.empty()) draft_.get_version().set_input_digest(input_digest);
    }
    if (!duplicate || options_.key.empty()) {
      for (const proto::PartitionEntry* entry : duplicate ? duplicate->partitions : partitions) {
        intent.ingested_partitions.insert(entry->name());
      }
    }
    if (options_.should_purge) {
      intent.purged_partitions = {names_.begin(), names_.end()};
      draft_.purge_partitions([&](const proto::PartitionEntry& entry) {
        return (options_.should_replace || names_.contains(entry.name())) &&
               (!duplicate || entry.added_version() < duplicate->version);
      });
    }
    const std::uint64_t parent_version = get_newest_version(writer_.get_manifest());
    const bool is_empty_append = partitions.empty() && !options_.should_replace;
    if (draft_.has_changes() || parent_version == 0 || !draft_.get_version().key().empty()) {
      writer_.commit_version(std::move(draft_), intent, changed_partitions_);
    }
    CommitReport commit = writer_.publish_version(intent);
    if (!duplicate && !is_empty_append && commit.version.version() == parent_version) {
      report_.duplicate_version = parent_version;
    }
    report_.version = std::move(commit.version);
    report_.affected_job_ids = std::move(commit.affected_job_ids);
    return std::move(report_);
  }

 private:
  // Returns the site's partitions that only other holders have, and of which this append may be the copy.
  [[nodiscard]] std::vector<const proto::Partition*> list_copy_candidates() const {
    std::vector<const proto::Partition*> candidates;
    for (const proto::Partition& partition : writer_.get_catalog().current()) {
      const bool has_other_key = !options_.key.empty() && partition.key_checksum() != 0 &&
                                 partition.key_checksum() != compute_key_checksum(options_.key);
      if (!has_other_key && find_partition(held_, partition.name()) == nullptr) candidates.push_back(&partition);
    }
    return candidates;
  }

  void check_holds_all_partitions() const {
    for (const proto::Partition& partition : writer_.get_catalog().current()) {
      if (find_partition(held_, partition.name()) != nullptr) continue;
      throw Error(
          ErrorCode::kConflict,
          "cannot append to dataset={:?}: this holder lacks the current partition={} (row_count={}) of site={}, "
          "and the input has other rows or another --key; ingest that partition here first, or append at a "
          "holder that has it",
          options_.dataset, partition.name(), partition.row_count(), context_.site);
    }
  }

  // The index depends on the name, and is written before the rows' digest is known.
  [[nodiscard]] std::string predict_appended_name() const {
    for (const proto::Partition* partition : list_copy_candidates()) {
      if (partition->name().starts_with(kUnnamedPrefix)) return partition->name();
    }
    return find_next_unnamed_name(writer_.get_catalog(), held_);
  }

  // Rows that the site has at another holder take the name that they have there, and others an unused one. Only a
  // holder of all partitions can tell that rows are new, and no other could serve them.
  void name_appended_partition(PartitionTask& task) {
    proto::PartitionEntry& entry = task.staged.entry;
    std::vector<const proto::Partition*> candidates = list_copy_candidates();
    // Only their keys distinguish two appends of the same rows.
    std::ranges::stable_partition(candidates, [&](const proto::Partition* partition) {
      return partition->name().starts_with(kUnnamedPrefix) &&
             partition->key_checksum() == compute_key_checksum(options_.key);
    });
    const auto original = std::ranges::find(candidates, entry.digest(), &proto::Partition::digest);
    if (original == candidates.end()) check_holds_all_partitions();
    const std::string name = original != candidates.end()
                                 ? (*original)->name()
                                 : choose_unnamed_name(writer_.get_catalog(), held_, entry.digest());
    if (name == entry.name()) return;
    unnamed_input_.name = name;
    names_ = {unnamed_input_.name};
    entry.set_name(name);
    // Rebuilds the index.
    std::ignore = Snapshot(context_, {}, schema_, {&entry}).list_segments();
  }

  void verify_partitions(const PartitionList& partitions) const {
    const Snapshot snapshot(context_, {}, schema_, partitions);
    snapshot.check_files();
    const std::unique_ptr<RowReader> reader = snapshot.open_reader();
    for (RowBatch batch; reader->read_batch(batch);) continue;
  }

  // With should_replace, which is a remedy for damage, the files in the store are read. Registered ones have no repair.
  [[nodiscard]] bool can_skip(const PartitionTask& task) const {
    if (!options_.skips_unchanged_files || task.stored == nullptr ||
        !has_unchanged_inputs(context_.get_file_system(), *task.stored, *task.input, options_)) {
      return false;
    }
    return completes_without_data_loss([&] {
      if (options_.should_replace && has_data_files(task.stored->layout())) {
        verify_partitions({task.stored});
      } else {
        Snapshot(context_, {}, schema_, {task.stored}).check_files();
      }
    });
  }

  void stage_partitions() {
    schema_.set_dimension(writer_.get_manifest().schema().dimension());
    bool keeps_rows = false;
    for (const proto::PartitionEntry* entry : held_) {
      keeps_rows |= entry->row_count() > 0 && !options_.should_replace && !names_.contains(entry->name());
    }
    for (PartitionTask& task : tasks_) {
      task.is_skipped = can_skip(task);
      keeps_rows |= task.is_skipped && task.stored->row_count() > 0;
    }
    if (keeps_rows) schema_ = writer_.get_manifest().schema();

    const bool has_one_input = tasks_.size() == 1 && tasks_.front().input->inputs.size() == 1;
    std::atomic<std::uint64_t> total_row_count = 0;
    const RowCounter count_rows = [&](std::uint64_t row_count, std::uint64_t input_row_count) {
      if (options_.report_progress)
        options_.report_progress(total_row_count += row_count, has_one_input ? input_row_count : 0);
    };
    std::vector<Matrix> segment_buffers(kMaxConcurrentPartitionCount);
    run_parallel_in_order(tasks_.size(), segment_buffers.size(), [&](std::size_t index, std::size_t worker_index) {
      PartitionTask& task = tasks_[index];
      task.staged = task.is_skipped ? StagedPartition{.entry = *task.stored}
                                    : stage_partition(context_, options_, *task.input, task.file_id, schema_,
                                                      count_rows, segment_buffers[worker_index]);
    });
    for (const PartitionTask& task : tasks_) {
      merge_schema(task.staged.schema, "partition=" + task.input->name, options_.dataset, schema_);
    }
    has_names_for_all_rows_ = !keeps_rows && std::ranges::all_of(tasks_, [](const PartitionTask& task) {
      return task.staged.entry.row_count() == 0 || has_column_names(task.staged.schema);
    });
  }

  void describe_inputs() {
    for (const PartitionTask& task : tasks_) {
      const StagedPartition& staged = task.staged;
      check_argument(staged.entry.row_count() > 0 || staged.skipped_row_count == 0,
                     "cannot ingest into dataset={:?}: all {} rows are invalid, such as {}", options_.dataset,
                     staged.skipped_row_count, staged.skipped_row_description);
      report_.input_row_count += staged.entry.row_count();
      if (report_.skipped_row_count == 0) report_.skipped_row_description = staged.skipped_row_description;
      report_.skipped_row_count += staged.skipped_row_count;
      for (const proto::Extent& extent : staged.entry.layout().extents()) {
        report_.files.push_back({std::string(extent.name()), extent.row_count()});
      }
    }
    report_.feature_names.assign(schema_.feature_names().begin(), schema_.feature_names().end());
    report_.vector_column = schema_.vector_column();
    if (is_unnamed_ && report_.input_row_count == 0) {
      tasks_.clear();
      names_.clear();
    }
  }

  [[nodiscard]] PartitionList list_staged_partitions() const {
    PartitionList partitions;
    for (const PartitionTask& task : tasks_) partitions.push_back(&task.staged.entry);
    return partitions;
  }

  // A copy of another holder's ingest counts as earlier than the drops that followed that ingest. If they cover all of
  // `partitions`, this omits none, and check_not_late_retry refuses the copy.
  void omit_dropped_partitions(PartitionList& partitions) {
    const auto is_dropped = [&](const proto::PartitionEntry* entry) {
      return is_copy_of_dropped_partition(writer_.get_catalog(), *entry, options_.key);
    };
    if (std::ranges::all_of(partitions, is_dropped)) return;
    for (const proto::PartitionEntry* entry : partitions | std::views::filter(is_dropped)) {
      spdlog::warn(
          "omitting partition={}: it was dropped, and key={:?} was used before; to add it again, pass a new --key",
          entry->name(), options_.key);
      names_.erase(entry->name());
    }
    std::erase_if(partitions, is_dropped);
  }

  // A repetition of `version` must not purge those of `partitions` that `version` omitted.
  void erase_omitted_names(const PartitionList& partitions, std::uint64_t version) {
    const PartitionList committed = list_partitions(writer_.get_manifest(), version);
    for (const proto::PartitionEntry* entry : partitions) {
      if (find_partition(committed, entry->name()) == nullptr) names_.erase(entry->name());
    }
  }

  // Spares a partition of which the input is only a part.
  void clear_rounding(const PartitionList& partitions) {
    std::set<std::uint64_t> input_checksums;
    for (const proto::Extent& extent : tasks_.front().staged.entry.layout().extents()) {
      input_checksums.insert(extent.content_checksum());
    }
    const auto is_in_input = [&](const proto::Extent& extent) {
      return extent.row_count() == 0 || input_checksums.contains(extent.content_checksum());
    };
    for (const proto::PartitionEntry* stored : partitions) {
      const proto::PartitionLayout& layout = stored->layout();
      if (!std::ranges::all_of(layout.extents(), is_in_input)) continue;
      proto::PartitionEntry updated = *stored;
      proto::PartitionLayout& updated_layout = *updated.mutable_layout();
      updated_layout.clear_column_rounding();
      // Errors of 0 replace the estimate.
      if (has_format_1_copy(layout)) {
        for (std::uint32_t index = 0; index < layout.dimension(); ++index) updated_layout.add_column_rounding();
      }
      if (updated_layout.column_rounding_size() != layout.column_rounding_size()) draft_.update_layout(updated);
    }
  }

  // Keeps the stored files of a partition whose contents have not changed, unless they are damaged.
  bool try_keep_partition(PartitionTask& task) {
    proto::PartitionEntry& entry = task.staged.entry;
    if (task.stored == nullptr || task.stored->digest() != entry.digest() || !task.stored->has_layout() ||
        !has_same_stored_files(task.stored->layout(), entry.layout())) {
      return false;
    }
    proto::PartitionEntry updated = entry;
    updated.set_file_id(task.stored->file_id());
    if (!completes_without_data_loss([&] { verify_partitions({&updated}); })) return false;
    entry = std::move(updated);
    google::protobuf::util::MessageDifferencer differencer;
    // Manifests of earlier formats lack these.
    for (const char* name : {"feature_checksum", "byte_checksum", "row_set_checksum", "feature_set_checksum"})
      differencer.IgnoreField(proto::Extent::descriptor()->FindFieldByName(name));
    // The status of a copied file only serves to skip it later.
    if (!options_.skips_unchanged_files)
      differencer.IgnoreField(proto::Extent::descriptor()->FindFieldByName("source"));
    if (differencer.Compare(task.stored->layout(), entry.layout())) return true;
    draft_.update_layout(entry);
    changed_partitions_.push_back(&entry);
    return true;
  }

  void add_partition(const PartitionTask& task) {
    const proto::PartitionEntry& entry = task.staged.entry;
    const auto& current = writer_.get_catalog().current();
    const auto replaced = std::ranges::lower_bound(current, entry.name(), {}, &proto::Partition::name);
    if (replaced != current.end() && replaced->name() == entry.name() && replaced->digest() != entry.digest()) {
      check_keeps_rows("partition=" + entry.name(), replaced->row_count(), entry.row_count());
      check_same_directory(task, replaced->row_count());
    }
    draft_.add_partition(entry);
    changed_partitions_.push_back(&entry);
    report_.added_partitions.emplace_back(entry.name());
  }

  // The stored path of a file in `directory` starts with one of these, unless it is a link into a directory of that
  // name.
  [[nodiscard]] std::array<std::string, 2> list_path_prefixes(const std::filesystem::path& directory) const {
    return {context_.get_file_system().resolve_path(directory) / "", std::filesystem::absolute(directory) / ""};
  }

  void check_same_directory(const PartitionTask& task, std::uint64_t old_row_count) const {
    if (task.input->directory.empty() || old_row_count == 0 || options_.should_replace || options_.should_purge) return;
    const auto prefixes = list_path_prefixes(task.input->directory);
    std::set<std::string_view> input_paths;
    for (const proto::Extent& extent : task.staged.entry.layout().extents())
      input_paths.insert(get_source_file(extent).path());
    const auto is_from_directory = [&](const proto::Extent& extent) {
      const std::string_view path = get_source_file(extent).path();
      return extent.row_count() == 0 || input_paths.contains(path) ||
             std::ranges::any_of(prefixes, [&](const std::string& prefix) { return path.starts_with(prefix); });
    };
    // The catalog has no directories, so this holder's contents of the name tell, even if they are stale.
    const proto::PartitionEntry* stored =
        find_partition(list_current_partitions(writer_.get_manifest()), task.input->name);
    if (stored != nullptr && stored->row_count() > 0 &&
        std::ranges::all_of(stored->layout().extents(), is_from_directory)) {
      return;
    }
    throw Error(ErrorCode::kConflict,
                "cannot ingest {} into dataset={:?}: it would replace the row_count={} of partition={}, which came "
                "from another directory or holder; "
                "pass --partition with that name to replace them, or with a new name to keep them",
                task.input->directory.string(), options_.dataset, old_row_count, task.input->name);
  }

  // A directory's files supersede the earlier ones, so those must not stay in a partition of another name.
  void check_directories_are_disjoint(const PartitionList& held) const {
    std::multimap<std::string_view, std::string_view> names_by_path;
    for (const proto::PartitionEntry* entry : held) {
      if (names_.contains(entry->name())) continue;
      for (const proto::Extent& extent : entry->layout().extents()) {
        if (extent.row_count() > 0) names_by_path.emplace(get_source_file(extent).path(), entry->name());
      }
    }
    for (const PartitionTask& task : tasks_) {
      if (task.input->directory.empty() || !std::ranges::contains(report_.added_partitions, task.input->name)) continue;
      for (const std::string& prefix : list_path_prefixes(task.input->directory)) {
        const auto match = names_by_path.lower_bound(prefix);
        if (match == names_by_path.end() || !match->first.starts_with(prefix)) continue;
        throw Error(
            ErrorCode::kConflict,
            "cannot ingest {} as partition={} into dataset={:?}: partition={} has rows from that directory, such "
            "as those of {}; ingest that partition again, drop it, or pass --partition to keep both",
            task.input->directory.string(), task.input->name, options_.dataset, match->second, match->first);
      }
    }
  }

  void check_keeps_rows(std::string_view subject, std::uint64_t old_row_count, std::uint64_t new_row_count) const {
    check_argument(old_row_count == 0 || new_row_count > 0 || options_.allows_empty_replacement,
                   "cannot ingest into dataset={:?}: the input has no rows, and would replace the row_count={} of {}; "
                   "check the input, or pass --allow-empty",
                   options_.dataset, old_row_count, subject);
  }

  void add_partitions() {
    if (options_.should_replace) {
      std::uint64_t old_row_count = 0;
      for (const proto::Partition& partition : writer_.get_catalog().current()) {
        old_row_count += partition.row_count();
        if (!names_.contains(partition.name())) report_.dropped_partitions.push_back(partition.name());
      }
      check_keeps_rows("site=" + context_.site, old_row_count, report_.input_row_count);
      draft_.get_version().set_is_replacement(get_newest_version(writer_.get_manifest()) > 0);
      draft_.drop_partitions([&](const proto::PartitionEntry& entry) { return !names_.contains(entry.name()); });
    }
    for (PartitionTask& task : tasks_) {
      if (names_.contains(task.input->name) && !task.is_skipped && !try_keep_partition(task)) add_partition(task);
    }
    for (const proto::PartitionEntry* entry : changed_partitions_) {
      report_.added_row_count += entry->row_count();
      for (const proto::Extent& extent : entry->layout().extents()) {
        if (extent.has_registered()) report_.registered_row_count += extent.row_count();
      }
    }
    draft_.set_schema(schema_);
    const PartitionList held = writer_.list_held_partitions(draft_.get_manifest());
    const bool is_copied_append = is_unnamed_ && !tasks_.empty() &&
                                  collect_partition_keys(writer_.get_catalog().current())
                                      .contains(make_partition_key(tasks_.front().staged.entry));
    if (options_.key.empty() && !is_copied_append) check_files_are_new(held, changed_partitions_, options_.dataset);
    check_directories_are_disjoint(held);
  }

  const IngestOptions& options_;
  DatasetWriter& writer_;
  const StoreContext& context_;
  bool is_unnamed_;
  // Entries of the writer's manifest, and so valid only until the commit.
  PartitionList held_;
  PartitionInput unnamed_input_;
  std::vector<PartitionTask> tasks_;  // In ascending order of name.
  std::set<std::string_view> names_;
  proto::DatasetSchema schema_;
  bool has_names_for_all_rows_ = false;
  VersionDraft draft_;
  PartitionList changed_partitions_;
  IngestReport report_;
};

}  // namespace

void validate_ingest_request(const IngestRequest& request) {
  const IngestOptions& options = request.options;
  check_argument(options.key.size() <= kMaxKeySizeBytes, "ingest key has size_bytes={}, expected at most {}",
                 options.key.size(), kMaxKeySizeBytes);
  check_argument(request.inputs.empty() || request.partitions.empty(),
                 "cannot ingest into dataset={:?}: only some inputs have a partition", options.dataset);
  check_argument(
      !options.should_purge || options.should_replace || !request.partitions.empty(),
      "cannot ingest into dataset={:?}: an append replaces no rows, so --purge needs --partition or --replace",
      options.dataset);
  std::set<std::string_view> names;
  for (const PartitionInput& partition : request.partitions) {
    check_argument(!partition.name.empty() && !partition.name.starts_with(kUnnamedPrefix),
                   "partition={:?}, expected a name that does not start with {:?}, which marks unnamed ingests",
                   partition.name, kUnnamedPrefix);
    check_argument(names.insert(partition.name).second, "partition={} is named twice", partition.name);
  }
}

IngestReport run_ingest(const IngestRequest& request, DatasetWriter& writer) {
  writer.check_holders_accepted();
  writer.complete_interrupted_command();
  writer.register_holder();
  // Frees the space of a crashed attempt before this one needs it.
  writer.try_collect_garbage();
  return Ingest(request, writer).run_steps();
}

}  // namespace coreset
