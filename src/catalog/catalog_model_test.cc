// Random histories of one site with three holders, against the production state machine.
//
// The faults are killed commands, delayed and repeated requests, lost replies, leaders that fail before or after a
// commit, and rollbacks of disks. Operations have attempts at any holder, also after their cancellation. The oracle
// reads only the log's entries and the clients' intents.
#include <gtest/gtest.h>

#include <generator>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/message.h"
#include "catalog/catalog_leader.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/commands/file_list_expiry.h"
#include "catalog/commands/operation_plans.h"
#include "catalog/commands/synchronization.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/state/partition_contents.h"
#include "catalog/testing/memory_log.h"
#include "catalog/testing/test_requests.h"

namespace coreset {
namespace {

constexpr std::size_t kHolderCount = 3;
constexpr std::size_t kStepCount = 440;
constexpr std::string_view kAppendName = "+";

// Maps names to rows.
using Contents = std::map<std::string, std::string>;
// Each yield is a point at which the process can be killed and others can run.
using Process = std::generator<bool, void, std::allocator<std::byte>>;

// One decision of a user. Every retry of it has the same arguments.
struct Intent {
  Contents puts;
  std::set<std::string> drops;
  // Only an operation can run such a drop.
  std::string drop_before;
  bool is_replacement = false;
  bool is_purge = false;
  std::string key;
  std::optional<std::uint64_t> if_version;
  std::uint64_t creation_index = 0;

  [[nodiscard]] bool is_append() const { return puts.contains(std::string(kAppendName)); }
  [[nodiscard]] bool covers_name(const std::string& name) const {
    return is_replacement || puts.contains(name) || drops.contains(name) ||
           (!name.starts_with(kAppendName) && name < drop_before);
  }
};

struct StoredObject {
  std::string name;
  std::string rows;
  // Of the log when it was written.
  std::uint64_t staging_index = 0;
};

struct Disk {
  std::map<ObjectId, StoredObject> objects;
  std::set<ObjectId> current_objects;
  proto::LogPosition watermark;
  // Of the commands that this disk has acknowledged.
  std::set<std::string> command_ids;
  std::set<ObjectId> acknowledged_objects;
};

// Its commits fail while `is_failing`. The next leader has any prefix of the entries that followed.
class FailingLog : public MemoryLog {
 public:
  void wait_for_commit(std::uint64_t /*index*/) override {
    if (is_failing) throw Error(ErrorCode::kUnavailable, "the leader has failed");
  }
  bool is_failing = false;
};

class History {
 public:
  // A total rollback of the log exceeds the fault limit, so only F1 and F2 are checked after one.
  History(std::uint64_t seed, bool has_total_rollbacks, std::map<std::string, std::size_t>& counts)
      : random_(seed), has_total_rollbacks_(has_total_rollbacks), counts_(counts) {
    start_leader();
  }

  void run_steps(bool has_expiries) {
    for (std::size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      run_step();
      if (has_expiries && draw_percent(5)) expire_files();
    }
    if (!is_beyond_limit_) check_recovery();
  }

 private:
  struct Invocation {
    std::size_t intent_index = 0;
    // Of the log when the command had its base.
    std::uint64_t base_index = 0;
    std::string operation_id;
  };
  // As the log's entries have it.
  struct Operation {
    std::uint64_t start_index = 0;
    bool has_ended = false;
    // The rows that its command has added and removed, once it has changed the catalog.
    std::optional<std::pair<std::size_t, std::size_t>> row_counts;
  };
  struct Acknowledgment {
    std::size_t intent_index = 0;
    std::uint64_t start_index = 0;
    std::uint64_t end_index = 0;
  };
  struct RunningProcess {
    explicit RunningProcess(Process started) : process(std::move(started)), position(process.begin()) {}
    Process process;
    std::ranges::iterator_t<Process> position;
  };

  std::size_t draw_index(std::size_t count) { return mix_bits(++draw_count_ + mix_bits(random_)) % count; }
  bool draw_percent(std::size_t percent) { return draw_index(100) < percent; }
  bool draw_fault(std::size_t percent) { return has_faults_ && draw_percent(percent); }
  std::uint64_t get_index() const { return log_.get_committed_position().index(); }
  void check_invariant(bool holds, std::string_view name) const {
    EXPECT_TRUE(holds || (is_beyond_limit_ && !name.starts_with('F'))) << name;
  }

  // The leader.

  void start_leader() {
    leader_.emplace(log_);
    observe_commits();
  }

  // Returns false if the outcome is unknown. Rethrows a refusal.
  bool try_call_leader(const std::function<void()>& call) {
    const std::uint64_t index = get_index();
    log_.is_failing = draw_fault(4);
    try {
      call();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) {
        observe_commits();
        throw;
      }
      log_.roll_back(index + draw_index(get_index() - index + 1));
      start_leader();
      return false;
    }
    observe_commits();
    return true;
  }

  std::optional<proto::CatalogReply> try_send_request(std::size_t holder, const proto::CatalogRequest& request) {
    proto::CatalogReply reply;
    const RequestContext context{.dataset = "d", .site = "s", .holder = std::to_string(holder)};
    if (!try_call_leader([&] { reply = leader_->handle_request(context, request); })) return std::nullopt;
    return reply;
  }

  // The holders.

  // Repeats the request until it is answered. Leaves `reply` empty after a refusal.
  Process send_request(std::size_t holder, proto::CatalogRequest request, std::optional<proto::CatalogReply>& reply) {
    for (reply.reset(); !reply;) {
      if (draw_fault(15)) {
        delayed_requests_.emplace_back(holder, request);
      } else {
        try {
          reply = try_send_request(holder, request);
        } catch (const Error& error) {
          check_invariant(error.get_code() != ErrorCode::kDataLoss, "I1 a holder has diverged");
          ++counts_["refusals"];
          co_return;
        }
        if (draw_fault(10)) reply.reset();
      }
      co_yield true;
    }
  }

  proto::CatalogRequest make_request(std::size_t holder) const {
    proto::CatalogRequest request;
    proto::DiskListing& listing = *request.mutable_listing();
    *listing.mutable_watermark() = disks_[holder].watermark;
    listing.set_is_locked(true);
    for (const ObjectId object_id : disks_[holder].objects | std::views::keys) listing.add_object_ids(object_id);
    return request;
  }

  Process apply_reply(std::size_t holder, proto::CatalogReply reply) {
    Disk& disk = disks_[holder];
    for (const ObjectId object_id : reply.dead_objects()) {
      observe_deletion(holder, object_id);
      disk.objects.erase(object_id);
      co_yield true;
    }
    disk.watermark = reply.position();
    disk.current_objects.clear();
    for (const proto::LiveObject& live : reply.live_objects()) {
      if (live.is_current()) disk.current_objects.insert(live.object_id());
    }
  }

  Process synchronize_holder(std::size_t holder, std::optional<proto::CatalogReply>& reply) {
    do {
      co_yield std::ranges::elements_of(send_request(holder, make_request(holder), reply));
      if (!reply) co_return;
      co_yield std::ranges::elements_of(apply_reply(holder, *reply));
    } while (reply->needs_repetition());
    observe_synchronization(holder);
  }

  Process collect_garbage(std::size_t holder) {
    std::optional<proto::CatalogReply> reply;
    co_yield std::ranges::elements_of(synchronize_holder(holder, reply));
  }

  proto::Command make_command(std::size_t intent_index, std::uint64_t base_index, const std::string& operation_id) {
    const Intent& intent = intents_[intent_index];
    proto::Command command;
    command.set_command_id(compute_digest(std::to_string(++last_identifier_)));
    command.set_base_index(base_index);
    if (intent.if_version) command.set_if_version(*intent.if_version);
    command.set_key(intent.key);
    command.set_operation_id(operation_id);
    command.set_drop_before(intent.drop_before);
    command.mutable_drops()->Assign(intent.drops.begin(), intent.drops.end());
    command.set_is_append(intent.is_append());
    command.set_is_replacement(intent.is_replacement);
    command.set_is_purge(intent.is_purge);
    if (!intent.puts.empty()) *command.mutable_schema() = make_test_schema();
    invocations_[command.command_id()] = {intent_index, base_index, operation_id};
    return command;
  }

  Process run_command(std::size_t intent_index, std::size_t holder, std::string operation_id = {}) {
    const Intent intent = intents_[intent_index];
    const std::uint64_t start_index = operation_id.empty() ? get_index() : operations_.at(operation_id).start_index;
    Disk& disk = disks_[holder];
    std::optional<proto::CatalogReply> reply;
    co_yield std::ranges::elements_of(intent.puts.empty() ? send_request(holder, {}, reply)
                                                          : synchronize_holder(holder, reply));
    if (!reply) co_return;
    const std::uint64_t base_index = reply->position().index();
    std::vector<ObjectId> object_ids;
    for (const auto& [name, rows] : intent.puts) {
      const auto reused = std::ranges::find_if(disk.current_objects, [&](ObjectId object_id) {
        return disk.objects.at(object_id).name == name && disk.objects.at(object_id).rows == rows;
      });
      object_ids.push_back(reused != disk.current_objects.end() && draw_percent(70) ? *reused : ++last_identifier_);
      disk.objects.try_emplace(object_ids.back(), name == kAppendName ? reply->next_append_name() : name, rows,
                               get_index());
      co_yield true;
    }
    proto::CatalogRequest request;
    do {
      if (!reply->outcome().required_name().empty()) {
        auto renamed = disk.objects.extract(object_ids.front());
        renamed.key() = object_ids.front() = ++last_identifier_;
        renamed.mapped().name = reply->outcome().required_name();
        disk.objects.insert(std::move(renamed));
      }
      request = intent.puts.empty() ? proto::CatalogRequest() : make_request(holder);
      *request.mutable_command() = make_command(intent_index, base_index, operation_id);
      for (const ObjectId object_id : object_ids) {
        const StoredObject& object = disk.objects.at(object_id);
        proto::PartitionPut& put = *request.mutable_command()->add_puts();
        put.set_object_id(object_id);
        *put.mutable_partition() = make_test_partition(object.name, {object.rows});
        rows_by_digest_[put.partition().digest()] = object.rows;
      }
      co_yield std::ranges::elements_of(send_request(holder, request, reply));
      if (!reply) co_return;
    } while (!reply->outcome().required_name().empty());
    if (!intent.puts.empty()) {
      co_yield std::ranges::elements_of(apply_reply(holder, *reply));
      disk.command_ids.insert(request.command().command_id());
      disk.acknowledged_objects.insert_range(object_ids);
    }
    observe_acknowledgment(intent_index, start_index, reply->position().index());
    if (operation_id.empty()) co_return;
    co_yield true;
    proto::SiteStatus status;
    status.set_state(proto::SiteStatus::STATE_DONE);
    try_commit_entry(
        [&](const auto& state) { return plan_operation_results(state, operation_id, {{"s", status}}, 1); });
  }

  void try_commit_entry(const CatalogLeader::Planner& plan) {
    try {
      try_call_leader([&] { leader_->commit_entry(plan); });
    } catch (const Error&) {
      ++counts_["refusals"];
    }
  }

  // A replay of the compacted log must have the same files as the leader, and the log no others.
  void expire_files() {
    const FileHistoryLimits limits{.max_file_count = draw_index(3)};
    try_commit_entry([&](const CatalogState& state) { return plan_file_list_expiry(state, limits); });
    const auto list_attachments = [&](CatalogLeader& leader) {
      std::vector<proto::AttachmentId> attachments;
      const auto state = leader.read_state();
      const RequestContext context{"d", "s"};
      const SiteState& site = get_request_site(*state, context);
      for (const PartitionState& partition : site.partitions) {
        check_invariant(partition.files.has_checksums() || site.is_dead(partition), "a live partition has no files");
        counts_["expired files"] += partition.files.has_names() ? 0 : 1;
        visit_file_lists(partition, [&](const FileList& files) {
          files.list_checksum_attachment(attachments);
          files.list_name_attachment(attachments);
        });
      }
      std::set<std::pair<std::uint64_t, std::size_t>> keys;
      for (const proto::AttachmentId& attachment : attachments) keys.emplace(attachment.index(), attachment.ordinal());
      return keys;
    };
    std::set<std::pair<std::uint64_t, std::size_t>> stored;
    log_.replay_entries([&](std::uint64_t index, const LogPayload& payload) {
      for (const auto& [ordinal, attachment] : std::views::enumerate(payload.attachments)) {
        if (attachment) stored.emplace(index, ordinal);
      }
    });
    CatalogLeader next_leader(log_);
    EXPECT_EQ(list_attachments(*leader_), stored);
    EXPECT_EQ(list_attachments(next_leader), stored);
  }

  void start_operation(std::size_t intent_index) {
    proto::OperationRecord record;
    record.set_operation_id(std::to_string(++last_identifier_));
    record.mutable_parameters()->set_dataset("d");
    record.add_sites()->set_name("s");
    operation_intents_[record.operation_id()] = intent_index;
    try_commit_entry([&](const auto& state) { return plan_operation_start(state, make_logged_record(record)); });
  }

  // Selects the current partitions, or those of an earlier job.
  Process run_job(std::optional<std::string> source_job_id) {
    const std::string job_id = std::to_string(++last_identifier_);
    proto::VersionList versions;
    Contents expected;
    const std::set<PartitionNumber> purged_before = purged_;
    const auto plan_pin = [&](const CatalogState& state) {
      const SiteState* site = state.find_site("d", "s");
      check_argument(site != nullptr, "the site has no version");
      *versions.add_versions() = source_job_id ? done_jobs_.at(*source_job_id).first
                                               : describe_selection(*site, site->list_current_partitions());
      expected = source_job_id ? done_jobs_.at(*source_job_id).second : states_.back();
      return plan_job_pin(state, job_id, "d", versions, 0);
    };
    try {
      if (!try_call_leader([&] { leader_->commit_entry(plan_pin); })) co_return;
    } catch (const Error&) {
      co_return;
    }
    const std::array<Disk, kHolderCount> disks_at_pin = disks_;
    const std::set<std::string> committed_commands = committed_commands_;
    const proto::LogPosition position = log_.get_committed_position();
    co_yield true;
    if (!log_.has_position(position)) co_return;
    const std::vector<PartitionNumber> numbers = decode_partition_runs(versions.versions(0).partition_runs(), SIZE_MAX);
    for (const auto& [disk, disk_at_pin] : std::views::zip(disks_, disks_at_pin)) {
      log_.is_failing = false;
      try {
        leader_->check_watermark(disk.watermark, "holder");
      } catch (const Error&) {
        co_return;
      }
      for (const std::string& command_id : disk_at_pin.command_ids) {
        check_invariant(!disk.command_ids.contains(command_id) || committed_commands.contains(command_id),
                        "F2 a job omitted a commit that an answering holder acknowledged");
      }
    }
    for (const Disk& disk : disks_) {
      Contents read;
      for (const auto& [object_id, object] : disk.objects) {
        const auto binding = bindings_.find(object_id);
        if (binding != bindings_.end() && std::ranges::contains(numbers, binding->second))
          read[object.name] = object.rows;
      }
      if (read.size() < numbers.size()) continue;
      check_invariant(read == expected, "I3 a job has other rows than its version");
      check_invariant(std::ranges::none_of(numbers, [&](auto number) { return purged_before.contains(number); }),
                      "I6 a job read purged rows");
      done_jobs_[job_id] = {versions.versions(0), read};
      ++counts_["done jobs"];
      co_return;
    }
  }

  // The oracle.

  void observe_commits() {
    log_.replay_entries([&](std::uint64_t index, const LogPayload& payload) {
      if (index < states_.size()) return;
      states_.push_back(states_.back());
      const auto entry = parse_message<proto::CatalogEntry>(payload.bytes);
      for (const proto::SiteChange& change : entry.site_changes()) observe_site_change(change);
      for (const proto::OperationChange& change : entry.operation_changes()) observe_operation_change(index, change);
      for (const proto::JobChange& change : entry.job_changes()) {
        pins_.erase(change.job_id());
        for (const proto::SitePin& pin : change.pins()) {
          pins_[change.job_id()] = decode_partition_runs(pin.partition_runs(), SIZE_MAX);
        }
      }
    });
  }

  void observe_operation_change(std::uint64_t index, const proto::OperationChange& change) {
    if (change.has_start()) {
      operations_[change.start().operation_id()] = {.start_index = index};
      return;
    }
    Operation& operation = operations_.at(change.operation_id());
    check_invariant(!std::exchange(operation.has_ended, true), "an operation ended twice");
    ++counts_[change.is_cancelled() ? "cancelled operations" : "finished operations"];
  }

  void observe_site_change(const proto::SiteChange& change) {
    for (const proto::ObjectBinding& binding : change.objects()) {
      check_invariant(bindings_.emplace(binding.object_id(), binding.partition_number()).second,
                      "I8 an object was decided twice");
      if (binding.partition_number() != 0) bound_objects_.insert(binding.object_id());
      check_invariant(binding.partition_number() == 0 || !deleted_objects_.contains(binding.object_id()),
                      "I8 a deleted object was bound");
    }
    for (const proto::PartitionRemoval& removal : change.removals()) current_.erase(removal.number());
    for (const proto::CatalogPartition& added : change.added_partitions()) {
      current_.insert(added.number());
      row_counts_[added.number()] = added.row_count();
    }
    purged_.insert_range(change.purged_partitions());
    for (const auto& [object_id, number] : bindings_) {
      if (number != 0 && !current_.contains(number)) removed_objects_.insert(object_id);
    }
    if (!change.has_command()) return;
    committed_commands_.insert(change.command().command_id());
    if (change.added_partitions().empty() && change.removals().empty() && change.purged_partitions().empty()) return;

    Invocation invocation = invocations_.at(change.command().command_id());
    if (!invocation.operation_id.empty()) invocation.base_index = observe_operation_command(invocation, change);
    const Intent& intent = intents_[invocation.intent_index];
    check_invariant(effective_intents_.insert(invocation.intent_index).second,
                    "I2 a retry changed the catalog after its command had succeeded");
    const Contents previous = states_.back();
    Contents& state = states_.back();
    if (intent.is_append()) {
      check_invariant(state.emplace(change.added_partitions(0).name(), intent.puts.begin()->second).second,
                      "I3 an append replaced rows");
    } else {
      std::erase_if(state, [&](const auto& entry) { return intent.covers_name(entry.first); });
      state.insert_range(intent.puts);
    }
    std::vector<std::pair<std::string, std::string>> changed;
    std::ranges::set_symmetric_difference(previous, state, std::back_inserter(changed));
    for (const Acknowledgment& other : acknowledgments_) {
      const Intent& other_intent = intents_[other.intent_index];
      for (const std::string& name : changed | std::views::keys) {
        check_invariant(other.start_index <= invocation.base_index || !other_intent.covers_name(name),
                        "I4 a command undid one that started later");
      }
    }
    for (const proto::CatalogPartition& added : change.added_partitions()) observe_addition(intent, added);
  }

  // Returns the command's base.
  std::uint64_t observe_operation_command(const Invocation& invocation, const proto::SiteChange& change) {
    Operation& operation = operations_.at(invocation.operation_id);
    check_invariant(!operation.has_ended, "a command changed the catalog after its operation had ended");
    check_invariant(!operation.row_counts, "an operation changed the catalog twice");
    auto& [added_count, removed_count] = operation.row_counts.emplace();
    for (const proto::CatalogPartition& added : change.added_partitions()) added_count += added.row_count();
    for (const proto::PartitionRemoval& removal : change.removals()) removed_count += row_counts_.at(removal.number());
    return operation.start_index;
  }

  void observe_addition(const Intent& intent, const proto::CatalogPartition& added) {
    if (is_beyond_limit_) return;
    const std::string& rows = rows_by_digest_.at(added.digest());
    const auto earlier_states = std::span(states_).first(states_.size() - 1);
    const auto had_rows = [&](const Contents& state) {
      return std::ranges::contains(state | std::views::values, rows);
    };
    check_invariant(!intent.key.empty() || std::ranges::none_of(earlier_states, had_rows),
                    "I2 rows were added again without a key");
    for (const Acknowledgment& purge : acknowledgments_) {
      const Intent& purge_intent = intents_[purge.intent_index];
      if (!purge_intent.is_purge || !purge_intent.covers_name(added.name()) ||
          intent.creation_index >= purge.start_index) {
        continue;
      }
      const auto is_kept = [&](const Contents& state) {
        return std::ranges::contains(state, Contents::value_type(added.name(), rows));
      };
      // Rows that the name had after the purge are not among those that it erased.
      if (std::ranges::any_of(earlier_states | std::views::drop(purge.end_index), is_kept)) continue;
      // Without --if-version, the first commit of a name that the log never had equals a new ingest.
      const bool was_known = std::ranges::any_of(earlier_states.first(purge.start_index + 1),
                                                 [&](const Contents& state) { return state.contains(added.name()); });
      check_invariant(!was_known && !intent.if_version, "I6 a command from before a purge added rows after it");
    }
  }

  void observe_acknowledgment(std::size_t intent_index, std::uint64_t start_index, std::uint64_t end_index) {
    ++counts_["acknowledged commands"];
    if (is_beyond_limit_) return;
    const Intent& intent = intents_[intent_index];
    const auto has_effect = [&](Contents state) {
      if (intent.is_append()) return std::ranges::contains(state | std::views::values, intent.puts.begin()->second);
      std::erase_if(state, [&](const auto& entry) { return !intent.covers_name(entry.first); });
      return state == intent.puts;
    };
    check_invariant(std::ranges::any_of(std::span(states_).subspan(start_index), has_effect),
                    "I3 a command succeeded without its effect");
    if (!std::ranges::contains(acknowledgments_, intent_index, &Acknowledgment::intent_index)) {
      acknowledgments_.push_back({intent_index, start_index, end_index});
    }
    effective_intents_.insert(intent_index);
  }

  void observe_deletion(std::size_t holder, ObjectId object_id) {
    ++counts_["deleted objects"];
    deleted_objects_.insert(object_id);
    const Disk& disk = disks_[holder];
    const StoredObject& object = disk.objects.at(object_id);
    const bool has_other_object = std::ranges::any_of(disk.objects, [&](const auto& other) {
      return other.first != object_id && other.second.name == object.name && other.second.rows == object.rows &&
             bound_objects_.contains(other.first);
    });
    if (has_other_object) return;
    check_invariant(!disk.acknowledged_objects.contains(object_id) || removed_objects_.contains(object_id),
                    "F1 collection deleted acknowledged rows that no command removed");
    check_invariant(bindings_.contains(object_id), "I8 an undecided object was deleted");
    const PartitionNumber number = bindings_.contains(object_id) ? bindings_.at(object_id) : 0;
    const bool is_needed =
        current_.contains(number) || std::ranges::contains(pins_ | std::views::values | std::views::join, number);
    check_invariant(!is_needed || purged_.contains(number), "I5 collection deleted needed rows");
  }

  void observe_synchronization(std::size_t holder) {
    if (is_beyond_limit_) return;
    for (const Acknowledgment& purge : acknowledgments_) {
      const Intent& intent = intents_[purge.intent_index];
      if (!intent.is_purge || purge.end_index > disks_[holder].watermark.index()) continue;
      for (const StoredObject& object : disks_[holder].objects | std::views::values) {
        const auto is_kept = [&](const Contents& state) {
          return state.contains(object.name) && state.at(object.name) == object.rows;
        };
        check_invariant(!intent.covers_name(object.name) || object.staging_index >= purge.start_index ||
                            std::ranges::any_of(std::span(states_).subspan(purge.start_index), is_kept),
                        "I6 a holder confirmed a purge and kept its rows");
      }
    }
  }

  // The scheduler.

  std::size_t create_intent() {
    Intent intent{.creation_index = get_index()};
    const std::vector<std::string> names =
        std::array<std::vector<std::string>, 4>{{{"a"}, {"b"}, {"a", "b"}, {std::string(kAppendName)}}}.at(
            draw_index(4));
    const bool is_drop = draw_percent(30);
    for (const std::string& name : names) {
      if (is_drop) {
        intent.drops.insert(name == kAppendName ? fmt::format("+{:08}", 1 + draw_index(2)) : name);
      } else {
        intent.puts[name] = {name.front(), "xyz"[draw_index(3)]};
      }
    }
    intent.is_replacement = !is_drop && !intent.is_append() && draw_percent(20);
    intent.is_purge = !intent.is_append() && draw_percent(15);
    if (is_drop && !intent.is_purge && draw_percent(30)) {
      intent.drops.clear();
      intent.drop_before = draw_percent(50) ? "b" : "c";
    }
    if (draw_percent(50)) intent.key = std::to_string(++last_identifier_);
    if (draw_percent(40)) intent.if_version = get_site_version();
    intents_.push_back(intent);
    return intents_.size() - 1;
  }

  std::uint64_t get_site_version() {
    const auto state = leader_->read_state();
    return state->find_site("d", "s") == nullptr ? 0 : state->find_site("d", "s")->version;
  }

  // A process with a holder's index as its key has that holder's writer lock.
  void start_process(std::uint64_t key, const std::function<Process()>& create) {
    if (processes_.contains(key)) return;
    const auto started = processes_.try_emplace(key, create()).first;
    if (started->second.position == started->second.process.end()) processes_.erase(started);
  }

  void start_attempt(std::size_t intent_index, std::size_t holder, const std::string& operation_id) {
    start_process(intents_[intent_index].puts.empty() ? ++last_identifier_ : holder,
                  [&] { return run_command(intent_index, holder, operation_id); });
  }

  void start_command(std::size_t intent_index, std::size_t holder) {
    const Intent& intent = intents_[intent_index];
    if (!intent.drop_before.empty() || (!intent.is_purge && draw_percent(30))) return start_operation(intent_index);
    start_attempt(intent_index, holder, {});
  }

  void roll_back_log() {
    is_beyond_limit_ = true;
    log_.roll_back(draw_index(get_index() + 1));
    states_.resize(1);
    for (auto* numbers : {&current_, &purged_}) numbers->clear();
    bindings_.clear();
    pins_.clear();
    committed_commands_.clear();
    done_jobs_.clear();
    operations_.clear();
    start_leader();
  }

  void run_step() {
    const std::size_t holder = draw_index(kHolderCount);
    const auto draw_entry = [&](auto& entries) {
      return std::next(entries.begin(), static_cast<std::ptrdiff_t>(draw_index(entries.size())));
    };
    std::size_t choice = draw_index(220);
    const auto is_chosen = [&](std::size_t weight) { return std::exchange(choice, choice - weight) < weight; };
    if (is_chosen(140) && !processes_.empty()) {
      const auto running = draw_entry(processes_);
      if (++running->second.position == running->second.process.end()) processes_.erase(running);
    } else if (is_chosen(14)) {
      start_command(create_intent(), holder);
    } else if (is_chosen(12) && !intents_.empty()) {
      start_command(draw_index(intents_.size()), holder);
    } else if (is_chosen(20) && !operations_.empty()) {
      // Mostly a running one.
      auto operation = draw_entry(operations_);
      for (int draw = 0; draw < 3 && operation->second.has_ended; ++draw) operation = draw_entry(operations_);
      const std::string operation_id = operation->first;
      if (draw_percent(20)) {
        try_commit_entry([&](const auto& state) { return plan_operation_cancellation(state, operation_id, 1); });
      } else {
        start_attempt(operation_intents_.at(operation_id), holder, operation_id);
      }
    } else if (is_chosen(4) && !processes_.empty()) {
      processes_.erase(draw_entry(processes_));
    } else if (is_chosen(6) && !delayed_requests_.empty()) {
      try {
        std::apply(std::bind_front(&History::try_send_request, this), *draw_entry(delayed_requests_));
      } catch (const Error&) {
        ++counts_["refusals"];
      }
    } else if (is_chosen(5)) {
      start_process(holder, [&] { return collect_garbage(holder); });
    } else if (is_chosen(6)) {
      const bool is_rerun = !done_jobs_.empty() && draw_percent(50);
      start_process(++last_identifier_,
                    [&] { return run_job(is_rerun ? std::optional(draw_entry(done_jobs_)->first) : std::nullopt); });
    } else if (is_chosen(4) && !pins_.empty()) {
      release_job(draw_entry(pins_)->first);
    } else if (is_chosen(5)) {
      backups_[holder].push_back(disks_[holder]);
    } else if (is_chosen(2)) {
      processes_.erase(holder);
      disks_[holder] = backups_[holder].empty() || draw_percent(20) ? Disk() : *draw_entry(backups_[holder]);
    } else if (is_chosen(1)) {
      start_leader();
    } else if (is_chosen(1) && has_total_rollbacks_) {
      roll_back_log();
    }
  }

  void release_job(std::string job_id) {
    const auto plan = draw_percent(25) ? plan_job_deletion : plan_job_release;
    try_call_leader([&] { leader_->commit_entry([&](const CatalogState& state) { return plan(state, job_id); }); });
  }

  // Without further faults, a copy of the current rows lets a job finish, no garbage remains, and the catalog knows it.
  void check_recovery() {
    has_faults_ = false;
    processes_.clear();
    while (!pins_.empty()) release_job(pins_.begin()->first);
    const auto run_process = [](Process process) { std::ignore = std::ranges::distance(process); };
    const Contents expected = states_.back();
    intents_.push_back({.puts = expected});
    if (!expected.empty()) run_process(run_command(intents_.size() - 1, 0));
    std::vector<std::string> expected_holders;
    for (std::size_t holder = 0; holder < kHolderCount; ++holder) {
      run_process(collect_garbage(holder));
      Contents stored;
      for (const StoredObject& object : disks_[holder].objects | std::views::values) {
        check_invariant(stored.emplace(object.name, object.rows).second, "a second object remains");
      }
      check_invariant(std::ranges::includes(expected, stored), "garbage remains");
      if (stored == expected) expected_holders.push_back(std::to_string(holder));
    }
    const std::size_t job_count = done_jobs_.size();
    run_process(run_job(std::nullopt));
    EXPECT_EQ(done_jobs_.size(), job_count + 1);
    const auto state = leader_->read_state();
    for (const auto& [operation_id, operation] : operations_) {
      const proto::SiteStatus& status = get_operation_record(*state, operation_id).sites(0).status();
      EXPECT_EQ(std::pair(status.added_row_count(), status.removed_row_count()),
                operation.row_counts.value_or(std::pair<std::size_t, std::size_t>()));
    }
    const SiteState& site = *state->find_site("d", "s");
    EXPECT_EQ(list_holders(site, site.list_current_partitions()), expected_holders);
    EXPECT_TRUE(std::ranges::none_of(site.holders | std::views::values, &HolderRecord::needs_synchronization));
  }

  std::uint64_t random_;
  std::uint64_t draw_count_ = 0;
  std::uint64_t last_identifier_ = kHolderCount;
  bool has_total_rollbacks_;
  bool has_faults_ = true;
  std::map<std::string, std::size_t>& counts_;
  FailingLog log_;
  std::optional<CatalogLeader> leader_;
  std::array<Disk, kHolderCount> disks_;
  std::array<std::vector<Disk>, kHolderCount> backups_;
  std::vector<Intent> intents_;
  std::map<std::string, std::size_t> operation_intents_;
  std::vector<std::pair<std::size_t, proto::CatalogRequest>> delayed_requests_;
  std::map<std::string, std::pair<proto::SiteVersion, Contents>> done_jobs_;

  bool is_beyond_limit_ = false;
  // Element i is the expected contents after entry i.
  std::vector<Contents> states_{1};
  std::map<std::string, Invocation> invocations_;
  std::map<std::string, Operation> operations_;
  std::map<PartitionNumber, std::size_t> row_counts_;
  std::map<std::string, std::string> rows_by_digest_;
  std::map<ObjectId, PartitionNumber> bindings_;
  std::set<PartitionNumber> current_;
  std::set<PartitionNumber> purged_;
  std::map<std::string, std::vector<PartitionNumber>> pins_;
  std::set<std::string> committed_commands_;
  std::set<std::size_t> effective_intents_;
  std::vector<Acknowledgment> acknowledgments_;
  std::set<ObjectId> deleted_objects_;
  // These two include entries that a rollback has lost.
  std::set<ObjectId> bound_objects_;
  std::set<ObjectId> removed_objects_;

  std::map<std::uint64_t, RunningProcess> processes_;
};

// With --gtest_repeat and --gtest_shuffle, each repetition has other seeds.
void run_histories(bool has_total_rollbacks, bool has_expiries = false) {
  constexpr std::uint64_t kHistoryCount = 1000;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle)
          ? kHistoryCount * static_cast<std::uint64_t>(testing::UnitTest::GetInstance()->random_seed())
          : 0;
  std::map<std::string, std::size_t> counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + kHistoryCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    History(seed, has_total_rollbacks, counts).run_steps(has_expiries);
  }
  for (const char* name : {"acknowledged commands", "refusals", "done jobs", "deleted objects", "cancelled operations",
                           "finished operations"}) {
    EXPECT_GT(counts[name], kHistoryCount) << name;
  }
  EXPECT_EQ(counts["expired files"] > kHistoryCount, has_expiries);
}

TEST(CatalogModelTest, HistoriesWithinTheFaultLimitKeepAllInvariants) { run_histories(false); }

TEST(CatalogModelTest, HistoriesWithExpiredFilesKeepAllInvariants) { run_histories(false, true); }

TEST(CatalogModelTest, RollbackOfTheWholeLogDeletesAndOmitsNoAcknowledgedRows) { run_histories(true); }

}  // namespace
}  // namespace coreset
