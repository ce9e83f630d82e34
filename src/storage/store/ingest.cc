#include "storage/store/ingest.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "base/partition_digest.h"
#include "base/partition_order.h"
#include "storage/partitions/dataset_schema.h"
#include "storage/partitions/directory_rules.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/snapshot.h"
#include "storage/partitions/source_file.h"
#include "storage/partitions/staged_partition.h"

namespace coreset {
namespace {

// Bounds memory: each holds a segment of 64 MiB. Each partition's pass is parallel too.
constexpr std::size_t kMaxConcurrentPartitionCount = 8;

// One partition of the request.
struct PartitionTask {
  const PartitionInput* input = nullptr;
  // This holder's object of the current partition of that name, or null.
  const proto::ObjectHeader* stored = nullptr;
  // Whether `stored` is kept without reading the input.
  bool is_skipped = false;
  // Its entry describes the object that the command sends: a new one, or `stored`.
  StagedPartition staged;

  [[nodiscard]] bool is_new() const { return stored == nullptr || stored->entry().file_id() != staged.entry.file_id(); }
};

// Whether the store has any file of the partition besides its header and index.
bool has_data_files(const proto::PartitionLayout& layout) {
  return layout.has_weights() || std::ranges::any_of(layout.extents(), [](const proto::Extent& extent) {
           return extent.has_copy_offset_bytes() || extent.displaced_row_count() > 0;
         });
}

// Whether `stored` was ingested with these options from the same files, none of which has changed its status.
bool has_unchanged_inputs(const StoreContext& context, const proto::PartitionEntry& stored,
                          const PartitionInput& partition, const IngestOptions& options) {
  const auto is_unchanged = [&](const proto::Extent& extent, const IngestInput& input) {
    if (extent.name() != input.name) return false;
    if (!input.open_reader) return extent.has_generator() && extent.generator() == input.generator;
    if (input.path.empty()) return false;
    const proto::SourceFile file = describe_source_file(context.get_file_system(), input.path);
    return get_source_name(file) == get_source_name(get_source_file(extent)) &&
           get_recorded_status(file) == get_recorded_status(get_source_file(extent));
  };
  const proto::PartitionLayout& layout = stored.layout();
  std::atomic<bool> has_changed =
      std::cmp_not_equal(layout.extents_size(), partition.inputs.size()) ||
      layout.reader_options().SerializeAsString() !=
          encode_reader_options(options.reader, options.should_register).SerializeAsString();
  run_source_checks(context, partition.inputs.size(), has_object_sources(stored), [&](std::size_t index) {
    if (!has_changed && !is_unchanged(layout.extents(static_cast<int>(index)), partition.inputs[index]))
      has_changed = true;
  });
  return !has_changed;
}

// The destructor removes the new objects that it has not sent.
class Ingest {
 public:
  Ingest(const IngestRequest& request, LockedDataset& dataset, std::uint64_t base_index)
      : options_(request.options),
        dataset_(dataset),
        context_(dataset.get_context()),
        held_(dataset.list_current_headers()),
        command_(make_command(context_.runtime, base_index, options_.key, options_.if_version)) {
    command_.set_operation_id(options_.operation_id);
    if (options_.listing_index) command_.set_listing_index(*options_.listing_index);
    const bool is_unnamed = request.partitions.empty() || options_.should_append;
    report_.is_append = is_unnamed && !options_.should_replace;
    command_.set_is_append(report_.is_append);
    command_.set_is_replacement(options_.should_replace);
    command_.set_is_purge(options_.should_purge);
    command_.set_allows_empty_replacement(options_.allows_empty_replacement);
    if (options_.table) *command_.mutable_table() = *options_.table;
    command_.set_replaces_other_rows(options_.replaces_other_rows);
    if (options_.should_append) {
      unnamed_input_ = {predict_append_name(request.partitions.front().name), request.partitions.front().inputs};
    } else {
      unnamed_input_ = {options_.should_replace ? make_unnamed_partition_name(1) : predict_append_name({}),
                        request.inputs};
    }
    if (!options_.should_replace) kept_ = held_;
    // With a key, the catalog decides by that alone.
    if (report_.is_append && options_.key.empty()) overlap_finder_.emplace(list_append_peers());
    for (const PartitionInput& input :
         is_unnamed ? std::span<const PartitionInput>(&unnamed_input_, 1) : std::span(request.partitions)) {
      tasks_.push_back({.input = &input, .stored = find_held_object(input.name)});
      kept_.erase(input.name);
    }
    std::ranges::sort(tasks_, {}, [](const PartitionTask& task) { return std::string_view(task.input->name); });
  }
  Ingest(const Ingest&) = delete;
  Ingest& operator=(const Ingest&) = delete;

  ~Ingest() {
    try {
      if (!unsent_object_ids_.empty()) remove_unsent_objects(context_, unsent_object_ids_);
    } catch (const std::exception& error) {
      spdlog::warn("uncommitted files remain until the next synchronization: {}", error.what());
    }
  }

  IngestReport run_steps() {
    const std::uint64_t column_name_checksum = compute_column_name_checksum(dataset_.get_reply().schema());
    choose_skipped_partitions();
    stage_partitions();
    describe_inputs();
    check_directories();
    store_objects();
    if (overlap_finder_ && !tasks_.empty())
      append_conflict_ = overlap_finder_->describe_conflict(context_, make_header(tasks_.front()));
    send_command();
    while (!report_.outcome.required_name().empty()) {
      rename_append(report_.outcome.required_name());
      renew_command_id(context_.runtime, command_);
      send_command();
    }
    report_.renames_columns = compute_column_name_checksum(dataset_.get_reply().schema()) != column_name_checksum;
    check_objects();
    dataset_.store_watermark();
    return std::move(report_);
  }

 private:
  [[nodiscard]] const proto::ObjectHeader* find_held_object(std::string_view name) const {
    const auto held = held_.find(name);
    return held == held_.end() ? nullptr : held->second;
  }

  // The index depends on the name, and is written before the catalog has seen the rows. A holder that lacks partitions
  // can only copy, which it usually does in order.
  [[nodiscard]] std::string predict_append_name(const std::string& target) const {
    const proto::CatalogReply& reply = dataset_.get_reply();
    if (target.empty() && held_.size() >= reply.version().partition_count()) return reply.next_append_name();
    std::uint64_t last_number = 0;
    for (std::string_view name : std::views::keys(held_)) consume_number(name, make_append_prefix(target), last_number);
    return make_append_name(target, last_number + 1);
  }

  // Returns the objects whose rows the append must not repeat: those of its partition, or all if it has none.
  [[nodiscard]] std::vector<const proto::ObjectHeader*> list_append_peers() const {
    std::vector<const proto::ObjectHeader*> peers;
    for (const auto& [name, header] : held_) {
      if (!options_.should_append || get_parent_partition(name) == get_parent_partition(unnamed_input_.name))
        peers.push_back(header);
    }
    return peers;
  }

  [[nodiscard]] bool is_reported_damaged(const proto::ObjectHeader& header) const {
    return std::ranges::any_of(dataset_.get_reply().live_objects(), [&](const proto::LiveObject& live) {
      return live.is_damaged() && live.object_id() == header.entry().file_id();
    });
  }

  [[nodiscard]] bool can_skip(const PartitionTask& task) const {
    return options_.skips_unchanged_files && task.stored != nullptr && !is_reported_damaged(*task.stored) &&
           has_unchanged_inputs(context_, task.stored->entry(), *task.input, options_) &&
           completes_without_data_loss(
               [&] { Snapshot(context_, {}, task.stored->schema(), {&task.stored->entry()}).check_files(); });
  }

  // A repetition, which skips every partition, is the remedy for damage, so it reads the files in the store. So does a
  // replacement. Registered files have no repair.
  void choose_skipped_partitions() {
    for (PartitionTask& task : tasks_) task.is_skipped = can_skip(task);
    if (options_.table || !(options_.should_replace || std::ranges::all_of(tasks_, &PartitionTask::is_skipped))) return;
    for (PartitionTask& task : tasks_) {
      if (!task.is_skipped || !has_data_files(task.stored->entry().layout())) continue;
      task.is_skipped = completes_without_data_loss([&] { verify_object(context_, *task.stored); });
    }
  }

  void stage_partitions() {
    const auto has_rows = [](const proto::ObjectHeader* header) { return header->entry().row_count() > 0; };
    bool keeps_rows = std::ranges::any_of(std::views::values(kept_), has_rows);
    std::vector<std::uint64_t> object_ids;
    for (PartitionTask& task : tasks_) {
      keeps_rows |= task.is_skipped && has_rows(task.stored);
      if (task.is_skipped) verified_object_ids_.insert(task.stored->entry().file_id());
      unsent_object_ids_.insert(object_ids.emplace_back(context_.runtime.generate_identifier()));
    }
    // Columns that the catalog would refuse then fail at an input's first rows, with that input's name.
    proto::DatasetSchema& schema = *command_.mutable_schema();
    if (keeps_rows) schema = dataset_.get_reply().schema();
    schema.set_dimension(dataset_.get_reply().schema().dimension());

    const bool has_one_input = tasks_.size() == 1 && tasks_.front().input->inputs.size() == 1;
    std::atomic<std::uint64_t> total_row_count = 0;
    const RowCounter count_rows = [&](std::uint64_t row_count, std::uint64_t input_row_count) {
      if (options_.report_progress)
        options_.report_progress(total_row_count += row_count, has_one_input ? input_row_count : 0);
    };
    std::vector<Matrix> segment_buffers(kMaxConcurrentPartitionCount);
    run_parallel_in_order(tasks_.size(), segment_buffers.size(), [&](std::size_t index, std::size_t worker_index) {
      PartitionTask& task = tasks_[index];
      task.staged = task.is_skipped
                        ? StagedPartition{.entry = task.stored->entry()}
                        : stage_partition(context_, options_, *task.input, object_ids[index], schema, count_rows,
                                          segment_buffers[worker_index], overlap_finder_ ? &*overlap_finder_ : nullptr);
    });
    for (const PartitionTask& task : tasks_) {
      merge_schema(task.staged.schema, "partition=" + task.input->name, options_.dataset, schema);
    }
    command_.set_has_names_for_all_rows(!keeps_rows && std::ranges::all_of(tasks_, [](const PartitionTask& task) {
      return task.staged.entry.row_count() == 0 || has_column_names(task.staged.schema);
    }));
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
    if (report_.input_row_count > 0) return;
    command_.clear_schema();
    if (tasks_.front().input == &unnamed_input_) tasks_.clear();
  }

  void check_directories() const {
    std::vector<const PartitionInput*> changed;
    for (const PartitionTask& task : tasks_) {
      if (task.stored == nullptr || task.stored->entry().digest() != task.staged.entry.digest()) {
        changed.push_back(task.input);
      }
    }
    PartitionList kept;
    for (const auto& [name, header] : kept_) {
      if (!std::ranges::contains(changed, get_parent_partition(name), &PartitionInput::name))
        kept.push_back(&header->entry());
    }
    check_directories_are_disjoint(context_, changed, kept);
  }

  // Throws unless the user could delete the inputs and keep only this object.
  void check_stands_in(const proto::ObjectHeader& header) {
    const proto::PartitionEntry& entry = header.entry();
    if (verified_object_ids_.contains(entry.file_id())) return;
    const auto registered = std::ranges::find_if(entry.layout().extents(), &proto::Extent::has_registered);
    if (registered != entry.layout().extents().end() && !options_.should_register) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: partition={} has these rows, but as registered file {}, not as a "
                  "copy; keep that file, or ingest the whole dataset with --replace",
                  options_.dataset, entry.name(), registered->registered().path());
    }
    verify_object(context_, header);
    verified_object_ids_.insert(entry.file_id());
  }

  [[nodiscard]] bool can_stand_in(const proto::ObjectHeader& header) {
    try {
      check_stands_in(header);
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kDataLoss && error.get_code() != ErrorCode::kConflict) throw;
      return false;
    }
  }

  // Takes the stored object instead of the staged one if they differ only in their IDs, and it is intact.
  bool try_reuse_object(PartitionTask& task) {
    if (task.stored == nullptr || task.stored->entry().digest() != task.staged.entry.digest()) return false;
    google::protobuf::util::MessageDifferencer differencer;
    differencer.IgnoreField(proto::Extent::descriptor()->FindFieldByName("probe"));
    // The status of a copied file only serves to skip it later.
    if (!options_.skips_unchanged_files) {
      differencer.IgnoreField(proto::Extent::descriptor()->FindFieldByName("source"));
    }
    if (!differencer.Compare(task.stored->entry().layout(), task.staged.entry.layout()) ||
        !can_stand_in(*task.stored)) {
      return false;
    }
    task.staged.entry = task.stored->entry();
    return true;
  }

  [[nodiscard]] proto::ObjectHeader make_header(const PartitionTask& task) const {
    proto::ObjectHeader header;
    *header.mutable_entry() = task.staged.entry;
    *header.mutable_schema() = command_.schema();
    header.set_is_replacement(command_.is_replacement());
    if (!command_.key().empty()) header.set_key_checksum(compute_checksum(command_.key()));
    return header;
  }

  void store_objects() {
    std::vector<proto::ObjectHeader> headers;
    std::set<std::uint64_t> unused_object_ids = unsent_object_ids_;
    for (PartitionTask& task : tasks_) {
      if (task.is_skipped || try_reuse_object(task)) continue;
      headers.push_back(make_header(task));
      unused_object_ids.erase(task.staged.entry.file_id());
    }
    if (!unused_object_ids.empty()) remove_unsent_objects(context_, unused_object_ids);
    complete_objects(context_, headers);
  }

  [[nodiscard]] bool is_stored_order_lost(const PartitionTask& task) {
    const proto::PartitionEntry& staged = task.staged.entry;
    const auto is_lost = [&](const proto::ObjectHeader* header) {
      if (header == nullptr || header->entry().digest() == staged.digest() || staged.row_count() == 0) return false;
      const proto::PartitionEntry& stored = header->entry();
      // The files of a table's earlier snapshot may be vacuumed at any time.
      if (!stored.row_set_hash().empty())
        return stored.row_set_hash() == staged.row_set_hash() && (options_.table || !can_stand_in(*header));
      // An imported partition has only the digest of its float32 roundings, and only a new one can waive their errors.
      return stored.digest() == staged.float32_digest() &&
             (options_.reader.allow_precision_loss || !can_stand_in(*header));
    };
    return command_.is_append() ? std::ranges::any_of(std::views::values(held_), is_lost) : is_lost(task.stored);
  }

  // A directory's rows replace the partition's appends too.
  [[nodiscard]] std::string describe_replacement_conflict(const PartitionTask& task) const {
    const std::string& name = task.input->name;
    std::string conflict = describe_directory_conflict(context_, *task.input, task.staged.entry,
                                                       task.stored != nullptr ? &task.stored->entry() : nullptr);
    const std::string prefix = make_append_prefix(name);
    for (auto held = held_.upper_bound(prefix);
         conflict.empty() && held != held_.end() && held->first.starts_with(prefix); ++held) {
      if (get_parent_partition(held->first) != name) continue;
      conflict = describe_directory_conflict(context_, *task.input, task.staged.entry, &held->second->entry());
    }
    return conflict;
  }

  void send_command() {
    command_.clear_puts();
    for (const PartitionTask& task : tasks_) {
      proto::PartitionPut& put = *command_.add_puts();
      *put.mutable_partition() = describe_partition(task.staged.entry);
      put.set_object_id(task.staged.entry.file_id());
      put.set_is_registered(std::ranges::any_of(task.staged.entry.layout().extents(), &proto::Extent::has_registered));
      put.set_has_origin(!task.staged.entry.layout().origin().empty());
      // The catalog has the files of a bound object. An append may be compared with other partitions by its files.
      if (!task.is_new() && !command_.is_append()) put.mutable_partition()->clear_files();
      if (!task.is_new()) continue;
      put.set_is_stored_order_lost(is_stored_order_lost(task));
      if (options_.should_replace || options_.should_purge) continue;
      put.set_replacement_refusal(report_.is_append ? append_conflict_ : describe_replacement_conflict(task));
    }
    unsent_object_ids_.clear();
    static_cast<CommitReport&>(report_) = dataset_.commit_command(command_);
  }

  void rename_append(const std::string& name) {
    PartitionTask& task = tasks_.front();
    // A reused object is bound, and must stay.
    if (!task.is_new()) {
      throw Error(ErrorCode::kConflict,
                  "cannot ingest into dataset={:?}: another command changed partition={} while this one ran; nothing "
                  "was changed. Repeat the ingest",
                  options_.dataset, task.staged.entry.name());
    }
    task.stored = find_held_object(name);
    if (!try_reuse_object(task)) task.staged.entry = rename_object(context_, make_header(task), name).entry();
  }

  // Counts the new objects that the catalog has bound, and verifies the others that hold the command's rows.
  void check_objects() {
    std::map<std::uint64_t, const proto::PartitionEntry*> new_entries;
    for (const PartitionTask& task : tasks_) {
      if (task.is_new()) new_entries[task.staged.entry.file_id()] = &task.staged.entry;
    }
    std::set<std::uint32_t> repeated_numbers;
    for (const auto& repeated : report_.outcome.repeated_partitions()) repeated_numbers.insert(repeated.number());
    for (const proto::LiveObject& live : dataset_.get_reply().live_objects()) {
      if (const auto written = new_entries.find(live.object_id()); written != new_entries.end()) {
        for (const proto::Extent& extent : written->second->layout().extents()) {
          report_.stored_row_count += extent.row_count();
          if (extent.has_registered()) report_.registered_row_count += extent.row_count();
        }
      } else if (repeated_numbers.contains(live.partition_number()) && !live.is_superseded()) {
        if (const proto::ObjectHeader* header = dataset_.find_header(live.object_id())) check_stands_in(*header);
      }
    }
  }

  const IngestOptions& options_;
  LockedDataset& dataset_;
  const StoreContext& context_;
  // This holder's objects of the partitions that were current at the start, and those that the request leaves.
  std::map<std::string_view, const proto::ObjectHeader*> held_;
  std::map<std::string_view, const proto::ObjectHeader*> kept_;
  proto::Command command_;
  PartitionInput unnamed_input_;
  std::vector<PartitionTask> tasks_;  // In ascending order of name.
  std::optional<OverlapFinder> overlap_finder_;
  std::string append_conflict_;
  std::set<std::uint64_t> unsent_object_ids_;
  std::set<std::uint64_t> verified_object_ids_;
  IngestReport report_;
};

}  // namespace

void validate_ingest_request(const IngestRequest& request) {
  const IngestOptions& options = request.options;
  check_argument(request.inputs.empty() || request.partitions.empty(),
                 "cannot ingest into dataset={:?}: only some inputs have a partition", options.dataset);
  check_argument(
      !options.should_purge || options.should_replace || !request.partitions.empty(),
      "cannot ingest into dataset={:?}: an append replaces no rows, so --purge needs --partition or --replace",
      options.dataset);
  check_argument(
      !options.should_append || (request.partitions.size() == 1 && !options.should_replace && !options.should_purge),
      "cannot ingest into dataset={:?}: --append needs --partition, and neither --replace nor --purge",
      options.dataset);
  std::set<std::string_view> names;
  for (const PartitionInput& partition : request.partitions) {
    check_argument(!partition.name.empty() && !partition.name.starts_with(kUnnamedPrefix),
                   "partition={:?}, expected a name that does not start with {:?}, which marks unnamed ingests",
                   partition.name, kUnnamedPrefix);
    check_argument(names.insert(partition.name).second, "partition={} is named twice", partition.name);
  }
}

IngestReport run_ingest(const IngestRequest& request, LockedDataset& dataset, std::uint64_t base_index) {
  // A disk with objects and no view counts as diverged.
  if (!dataset.has_view()) dataset.store_watermark();
  return Ingest(request, dataset, base_index).run_steps();
}

}  // namespace coreset
