#include "catalog/commands/command_planner.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <optional>
#include <ranges>

#include "catalog/commands/adoption_rules.h"
#include "catalog/commands/content_rules.h"
#include "catalog/commands/former_appends.h"
#include "catalog/commands/operation_plans.h"
#include "catalog/commands/retry_rules.h"
#include "catalog/commands/substitute_rules.h"
#include "catalog/commands/synchronization.h"
#include "catalog/commands/table_rules.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

// Of a command ID, a digest and a row set hash.
constexpr std::size_t kIdentifierSizeBytes = 16;

void validate_request(const proto::CatalogRequest& request) {
  const proto::Command& command = request.command();
  check_argument(command.command_id().size() == kIdentifierSizeBytes, "command_id has size_bytes={}, expected {}",
                 command.command_id().size(), kIdentifierSizeBytes);
  check_argument(
      command.drops().empty() || (command.puts().empty() && !command.is_replacement() && !command.is_append()),
      "a command has drop_count={} and is an ingest, expected only one of them", command.drops_size());
  check_argument(
      command.drop_before().empty() || (!command.operation_id().empty() && command.drops().empty() &&
                                        command.puts().empty() && !command.is_replacement() && !command.is_append()),
      "a command has drop_before={:?}, expected an operation's drop without names", command.drop_before());
  check_argument(!command.is_append() || (command.puts_size() <= 1 && !command.is_replacement() && !command.is_purge()),
                 "an append has put_count={}, expected at most 1, and neither --replace nor --purge",
                 command.puts_size());
  check_argument(!command.has_table() || (command.is_replacement() && !command.table().table_id().empty()),
                 "a command has a table, expected a replacement with a table_id");
  check_argument(!command.is_adoption() || (command.puts_size() == 1 && command.operation_id().empty()),
                 "an adoption has put_count={}, expected 1 and no operation_id", command.puts_size());
  check_argument(command.schema().id_type() <= 2, "id_type={}, expected at most 2", command.schema().id_type());
  boost::unordered_flat_set<ObjectId> unused_objects(request.listing().object_ids().begin(),
                                                     request.listing().object_ids().end());
  std::string_view previous_name;
  for (const proto::PartitionPut& put : command.puts()) {
    const proto::CatalogPartition& partition = put.partition();
    check_argument(partition.name() > previous_name, "partition={:?} follows partition={:?}, expected ascending names",
                   partition.name(), previous_name);
    previous_name = partition.name();
    check_argument(partition.digest().size() == kIdentifierSizeBytes &&
                       (partition.row_set_hash().empty() || partition.row_set_hash().size() == kIdentifierSizeBytes),
                   "partition={} has a digest or row_set_hash whose size_bytes is not {}", partition.name(),
                   kIdentifierSizeBytes);
    check_argument(std::isfinite(partition.max_magnitude()) && std::isfinite(partition.total_weight()),
                   "partition={} has max_magnitude={} and total_weight={}, expected finite values", partition.name(),
                   partition.max_magnitude(), partition.total_weight());
    check_argument(partition.row_count() == 0 || command.schema().dimension() > 0,
                   "partition={} has row_count={}, but dimension=0", partition.name(), partition.row_count());
    check_argument(request.listing().is_locked() && unused_objects.erase(put.object_id()) == 1,
                   "partition={} has object_id={:016x}, expected one of its own in a locked listing", partition.name(),
                   put.object_id());
  }
}

void check_site_accepts_command(const CommandInput& input) {
  const RequestContext& context = input.context;
  for (const auto& [name, holder] : input.site.holders) {
    // An import completes only the rules for retries, and a diverged holder cannot report its own.
    if (!holder.needs_import || !context.is_configured(name) || input.command.is_adoption()) continue;
    throw Error(ErrorCode::kUnavailable,
                "cannot change dataset={:?} at site={}: holder={} has not run since the upgrade; start it, or remove "
                "it from the configuration",
                context.dataset, context.site, name);
  }
  if (!input.is_drop()) {
    if (!input.site.is_retired) return;
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?}: site={} is retired; `coreset site-retire --undo` returns it",
                context.dataset, context.site);
  }
  // An operation drops at late sites too, and its names were checked against all sites.
  if (!input.command.operation_id().empty()) return;
  check_argument(input.site.has_commit(), "site={} has no version of dataset={:?}; nothing was dropped", context.site,
                 context.dataset);
  for (const std::string& name : input.command.drops()) {
    if (input.site.has_had_name(name)) continue;
    throw Error(ErrorCode::kNotFound, "site={} has never had partition={:?} in dataset={:?}; nothing was dropped",
                context.site, name, context.dataset);
  }
}

// A binding is final, so a decided object can serve only the partition that it already has.
void check_objects_usable(const CommandInput& input, const CommandDifference& difference) {
  for (const MatchedPut& put : difference.puts) {
    if (!input.site.objects.contains(put.put->object_id())) continue;
    const PartitionState* bound = input.site.find_bound_partition(put.put->object_id());
    if (!put.adds_partition() && std::ranges::contains(put.matches, bound)) continue;
    throw Error(ErrorCode::kConflict,
                "cannot ingest into dataset={:?}: another command {} partition={} while this one ran; nothing was "
                "changed. Check `coreset partitions`, and repeat the ingest",
                input.context.dataset, bound == nullptr ? "removed the new files of" : "changed", put.name);
  }
}

bool has_same_file_list(const PartitionFiles& left, const PartitionFiles& right) {
  return std::ranges::equal(left, right, [](const proto::PartitionFile& first, const proto::PartitionFile& second) {
    return first.name() == second.name() && first.row_count() == second.row_count() &&
           first.path_checksum() == second.path_checksum();
  });
}

void bind_copies(const CommandInput& input, const std::vector<MatchedPut>& puts, proto::SiteChange& change) {
  for (const MatchedPut& put : puts) {
    if (put.effect != PutEffect::kCopy || input.site.objects.contains(put.put->object_id())) continue;
    const proto::CatalogPartition& stored = put.matches.front()->description;
    proto::ObjectBinding& binding = *change.add_objects();
    binding.set_object_id(put.put->object_id());
    binding.set_is_registered(put.put->is_registered());
    binding.set_partition_number(stored.number());
    if (!has_same_file_list(put.matches.front()->files.decode_files(), put.put->partition().files())) {
      *binding.mutable_files() = put.put->partition().files();
    }
  }
}

void add_partitions(const CommandInput& input, const CommandDifference& difference, proto::SiteChange& change) {
  proto::CommandRecord& record = *change.mutable_command();
  auto number = static_cast<PartitionNumber>(input.site.partitions.size());
  for (const MatchedPut& put : difference.puts) {
    if (!put.adds_partition()) {
      for (const PartitionState* match : put.matches) record.add_repeated_partitions(match->get_number());
      continue;
    }
    proto::CatalogPartition& added = *change.add_added_partitions() = put.put->partition();
    added.set_number(++number);
    added.clear_float32_digest();
    added.set_added_version(change.version());
    // A restatement remains the outcome of the command that added its rows.
    added.set_key_checksum(put.matches.empty() ? input.key_checksum : put.matches.front()->description.key_checksum());
    record.add_added_partitions(number);
    proto::ObjectBinding& binding = *change.add_objects();
    binding.set_object_id(put.put->object_id());
    binding.set_is_registered(put.put->is_registered());
    binding.set_partition_number(number);
  }
}

void remove_partitions(const CommandDifference& difference, proto::SiteChange& change) {
  for (const PartitionState* removed : difference.removed_partitions) {
    proto::PartitionRemoval& removal = *change.add_removals();
    removal.set_number(removed->get_number());
    removal.set_version(change.version());
    change.mutable_command()->add_removed_partitions(removed->get_number());
  }
  for (const PartitionState* purged : difference.purged_partitions) change.add_purged_partitions(purged->get_number());
  *change.mutable_command()->mutable_purged_partitions() = change.purged_partitions();
}

// Even a command without effect touches its names: one that started earlier must not undo what this one has confirmed.
void touch_names(const CommandInput& input, const CommandDifference& difference, proto::SiteChange& change) {
  std::set<std::string_view> names(input.command.drops().begin(), input.command.drops().end());
  for (const MatchedPut& put : difference.puts) {
    if (put.matches.empty()) names.insert(put.name);
    for (const PartitionState* match : put.matches) names.insert(match->get_name());
  }
  if (input.command.is_replacement()) {
    change.set_touches_all_names(true);
    for (const auto& [name, state] : input.site.names) names.insert(name);
  } else {
    for (const std::string_view name : names) change.add_touched_names(name);
  }
  change.set_touched_before(input.command.drop_before());
  if (!input.command.is_purge()) return;
  for (const std::string_view name : names) change.add_purged_names(name);
}

void add_effects(const CommandInput& input, const CommandDifference& difference, proto::SiteChange& change) {
  const SiteState& site = input.site;
  // A purge counts even without effect, so that --if-version tells the commands before it from those after it.
  // A drop gives no site its first version, for which jobs wait.
  if (!difference.is_empty() || input.command.is_purge() || (!site.has_commit() && !input.is_drop())) {
    change.set_version(site.version + 1);
    change.set_commit_unix_ms(input.context.unix_ms);
  }
  if (site.store_id == 0 && std::max(site.version, change.version()) > 0)
    change.set_store_id(compute_checksum(input.command.command_id()));
  if (difference.schema.SerializeAsString() != site.schema.SerializeAsString()) {
    *change.mutable_schema() = difference.schema;
  }
  proto::CommandRecord& record = *change.mutable_command();
  record.set_key_checksum(input.key_checksum);
  record.set_operation_id(input.command.operation_id());
  record.set_base_index(input.command.base_index());
  record.set_fingerprint(compute_fingerprint(input, difference));
  record.set_version(std::max(site.version, change.version()));
  add_partitions(input, difference, change);
  remove_partitions(difference, change);
  touch_names(input, difference, change);
}

// An object's header and index depend on its name, and a backup of the disk may already have them. Returns false if
// every put has the name that it takes.
bool try_require_name(const CommandInput& input, const std::vector<MatchedPut>& puts, proto::SiteChange& change) {
  const auto put = std::ranges::find_if(puts, [](const MatchedPut& other) {
    return other.effect != PutEffect::kRepetition && other.name != other.put->partition().name();
  });
  if (put == puts.end()) return false;
  change.mutable_command()->set_required_name(put->name);
  // An adopted object may have the only copy of its rows.
  if (!input.command.is_adoption() && !input.site.objects.contains(put->put->object_id()))
    change.add_objects()->set_object_id(put->put->object_id());
  return true;
}

void plan_first_attempt(const CatalogState& state, const CommandInput& input, proto::SiteChange& change) {
  const CommandDifference difference = compute_difference(input);
  check_objects_usable(input, difference);
  change.mutable_command()->set_refusal(describe_supersession(input, difference));
  if (change.command().refusal().empty()) {
    if (!difference.is_empty()) check_not_late(input, difference);
    const DatasetCatalog& dataset = state.get_dataset(input.context.dataset);
    if (input.command.has_table() && check_table_ingest(dataset, input, difference)) {
      *change.mutable_table() = input.command.table();
    }
    check_keeps_later_commands(dataset, input, difference, find_earlier_operation_index(state, input));
    check_substitute_ingest(state, input, difference);
    check_adoption(input, difference);
    check_contents(dataset, input, difference);
    if (try_require_name(input, difference.puts, change)) return;
    add_effects(input, difference, change);
    if (const auto index = find_retry_order_index(state, input, difference))
      change.mutable_command()->set_first_attempt_index(*index);
  }
  bind_copies(input, difference.puts, change);
}

// The operation has committed at this site, but perhaps from another holder, or from a disk that has since been lost.
void plan_later_attempt(const CommandInput& input, proto::SiteChange& change) {
  std::vector<MatchedPut> puts = match_puts(input);
  std::erase_if(puts, [](const MatchedPut& put) { return put.adds_partition(); });
  if (try_require_name(input, puts, change)) return;
  proto::CommandRecord& record = *change.mutable_command();
  record.set_version(input.site.version);
  for (const MatchedPut& put : puts) {
    for (const PartitionState* match : put.matches) record.add_repeated_partitions(match->get_number());
  }
  bind_copies(input, puts, change);
}

// Returns the base of the earliest operation that `operation` may repeat at `site`: one with equal parameters, since
// which none has committed there.
std::uint64_t find_first_attempt_index(const CatalogState& state, const proto::OperationRecord& operation,
                                       std::string_view site) {
  std::uint64_t index = operation.base_index();
  for (const proto::OperationRecord& record :
       state.get_operations().get_records() | std::views::values | std::views::reverse) {
    if (record.base_index() >= index || record.parameters_digest() != operation.parameters_digest()) continue;
    const proto::OperationSite* result = find_operation_site(record, site);
    if (result != nullptr && !result->command_id().empty()) break;
    index = record.base_index();
  }
  return index;
}

// Returns the command with the operation's base, and with the names that its bound covers.
proto::Command resolve_operation_command(const proto::OperationRecord& operation, const SiteState& site,
                                         proto::Command command) {
  command.set_base_index(operation.base_index());
  if (command.drop_before().empty()) return command;
  check_bounds(std::array{&site}, command.drop_before(), {});
  for (const PartitionState* partition : site.list_current_partitions()) {
    if (is_dropped_before(partition->get_name(), command.drop_before())) command.add_drops(partition->get_name());
  }
  return command;
}

}  // namespace

proto::CatalogEntry plan_command(const CatalogState& state, const RequestContext& context,
                                 const proto::CatalogRequest& request) {
  validate_request(request);
  const SiteState& site = get_request_site(state, context);
  if (site.commands.contains(request.command().command_id())) return {};
  const std::vector<bool> held_partitions = find_held_partitions(site, request.listing());
  std::optional<proto::Command> resolved_command;
  bool has_committed = false;
  std::uint64_t first_attempt_index = 0;
  if (const std::string& operation_id = request.command().operation_id(); !operation_id.empty()) {
    const proto::OperationRecord& operation = check_site_running(state, operation_id, context.dataset, context.site);
    resolved_command = resolve_operation_command(operation, site, request.command());
    has_committed = !find_operation_site(operation, context.site)->command_id().empty();
    first_attempt_index = find_first_attempt_index(state, operation, context.site);
  } else if (request.command().is_adoption()) {
    resolved_command = resolve_adoption({context, site, request.command(), held_partitions});
  }
  const proto::Command& command = resolved_command ? *resolved_command : request.command();
  const CommandInput input{context,
                           site,
                           command,
                           held_partitions,
                           command.key().empty() ? command.adoption().key_checksum() : compute_checksum(command.key()),
                           first_attempt_index,
                           command.is_append() && !command.key().empty()
                               ? state.get_operations().list_partly_refused_partitions(command.operation_id(), site)
                               : std::set<PartitionNumber>()};
  check_site_accepts_command(input);

  proto::CatalogEntry entry;
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset(context.dataset);
  change.set_site(context.site);
  change.mutable_command()->set_command_id(command.command_id());
  has_committed ? plan_later_attempt(input, change) : plan_first_attempt(state, input, change);
  if (!change.objects().empty() && change.command().required_name().empty()) {
    change.mutable_holder()->set_name(context.holder);
  }
  // An operator's ingest makes the holder a manual replica, which is never evicted.
  if (!command.puts().empty() && command.operation_id().empty() && !request.listing().is_accepted() &&
      site.is_assigned(context.holder)) {
    change.mutable_holder()->set_name(context.holder);
    change.mutable_holder()->set_is_assigned(false);
  }
  return entry;
}

proto::CommandOutcome describe_outcome(const CatalogState& state, const RequestContext& context,
                                       const proto::Command& command) {
  const SiteState& site = get_request_site(state, context);
  const proto::CommandRecord& record = site.commands.at(command.command_id());
  if (!record.refusal().empty()) throw Error(ErrorCode::kConflict, "{}", record.refusal());
  proto::CommandOutcome outcome;
  outcome.set_required_name(record.required_name());
  outcome.set_version(record.version());
  *outcome.mutable_site_version() = describe_version(site, record.version());
  outcome.mutable_site_version()->clear_partition_runs();
  const auto describe_partitions = [&](std::span<const PartitionNumber> numbers, auto& summaries) {
    for (const PartitionNumber number : numbers) {
      proto::PartitionSummary& summary = *summaries.Add();
      summary.set_number(number);
      summary.set_name(site.get_partition(number).get_name());
      summary.set_row_count(site.get_partition(number).description.row_count());
    }
  };
  describe_partitions(record.added_partitions(), *outcome.mutable_added_partitions());
  describe_partitions(record.removed_partitions(), *outcome.mutable_removed_partitions());
  describe_partitions(record.purged_partitions(), *outcome.mutable_purged_partitions());
  std::vector<const PartitionState*> purged;
  for (const PartitionNumber number : record.purged_partitions()) purged.push_back(&site.get_partition(number));
  const FormerAppends appends = match_former_appends(site, purged);
  describe_partitions(std::vector<PartitionNumber>(
                          std::from_range, appends.similar | std::views::transform(&PartitionState::get_number)),
                      *outcome.mutable_similar_appends());
  describe_partitions(record.repeated_partitions(), *outcome.mutable_repeated_partitions());
  for (const auto& [name, holder] : site.holders) {
    if (!command.is_purge()) break;
    const bool is_pending =
        (holder.has_pending_purge() && name != context.holder) || site.has_unerased_directory(holder, false);
    if (!is_pending) continue;
    // A removed node never confirms, so it is named only if it has had any of these rows.
    const auto had_partition = [&](PartitionNumber number) {
      return std::ranges::contains(site.get_partition(number).copies, name, &PartitionCopy::holder);
    };
    if (context.is_configured(name) || std::ranges::any_of(record.purged_partitions(), had_partition))
      outcome.add_pending_holders(name);
  }
  return outcome;
}

}  // namespace coreset
