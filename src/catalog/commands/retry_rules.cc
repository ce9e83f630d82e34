#include "catalog/commands/retry_rules.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

const NameState& get_name_state(const SiteState& site, std::string_view name) {
  static const NameState kUnusedName;
  const auto entry = site.names.find(name);
  return entry == site.names.end() ? kUnusedName : entry->second;
}

// Returns the last version that changed the partition of that name, or one of its appends.
std::uint64_t get_change_version(const SiteState& site, std::string_view name) {
  std::uint64_t version = std::max(get_name_state(site, name).change_version, site.touch_all_version);
  for (const std::string_view append_name : site.list_append_names(name))
    version = std::max(version, get_name_state(site, append_name).change_version);
  return version;
}

std::string describe_operation(const CommandInput& input) {
  return fmt::format("cannot {} dataset={:?} at site={}", input.is_drop() ? "drop from" : "ingest into",
                     input.context.dataset, input.context.site);
}

bool has_later_bound(const std::multimap<std::uint64_t, std::string>& bounds, std::string_view name,
                     std::uint64_t index) {
  return std::any_of(bounds.upper_bound(index), bounds.end(),
                     [&](const auto& entry) { return is_dropped_before(name, entry.second); });
}

// Whether a command that started after `base_index` has named the partition, or a bound that covers it.
bool is_named(const SiteState& site, std::string_view name, std::uint64_t base_index) {
  return get_name_state(site, name).touch_index > base_index || has_later_bound(site.touched_bounds, name, base_index);
}

// Whether a command whose first attempt follows `index` has dropped the partition or replaced its rows. An operation
// that did so at another site counts at `site` too, where it may have found nothing to replace.
bool has_later_correction(const DatasetCatalog& dataset, const SiteState& site, std::string_view name,
                          std::uint64_t index) {
  const NameState& state = get_name_state(site, name);
  return state.removal_order_index > index || has_later_bound(site.ordered_bounds, name, index) ||
         (state.order_index > index && std::ranges::any_of(dataset.sites, [&](const auto& entry) {
            return get_name_state(entry.second, name).removal_order_index == state.order_index;
          }));
}

// Whether a drop, a deletion or a retirement that started after `base_index` has covered the name.
bool is_removed(const SiteState& site, std::string_view name, std::uint64_t base_index) {
  return site.drop_all_index > base_index || get_name_state(site, name).drop_index > base_index ||
         has_later_bound(site.touched_bounds, name, base_index);
}

// Whether a deletion, a retirement or a replacement has covered all names of the site after `index`. The calls for
// tables have their own order among themselves.
bool has_later_removal(const DatasetCatalog& dataset, const CommandInput& input, std::uint64_t index) {
  const auto is_removal = [&](const auto& entry) {
    const proto::DatasetCommand& command = entry.second;
    return command.kind() == proto::DatasetCommand::KIND_DELETE ||
           (command.site() == input.context.site && command.kind() != proto::DatasetCommand::KIND_RETURN);
  };
  const SiteState& site = input.site;
  return (input.command.has_table() ? site.file_replacement_order_index : site.replacement_order_index) > index ||
         std::any_of(dataset.commands.upper_bound(index), dataset.commands.end(), is_removal);
}

bool may_have_same_input(const CommandInput& input, const PartitionState& stored, const MatchedPut& put) {
  const proto::CatalogPartition& added = put.put->partition();
  return may_have_same_rows(stored.description, added) ||
         may_be_reread(stored.description, stored.files, added, input.command.schema().has_weights());
}

// By name, the current partitions that the command replaces with the same input.
using RereadPartitions = std::unordered_map<std::string_view, const PartitionState*>;

// Returns none unless the command also changes other partitions, since the new digits alone undo no command.
RereadPartitions find_reread_partitions(const CommandInput& input, const CommandDifference& difference) {
  RereadPartitions partitions;
  for (const MatchedPut& put : difference.puts) {
    const PartitionState* current = input.site.find_current_partition(put.name);
    if (current != nullptr && put.adds_partition() && may_have_same_input(input, *current, put))
      partitions.emplace(put.name, current);
  }
  const auto is_reread = [&](const PartitionState* partition) {
    return partition->is_current() && partitions.contains(partition->get_name());
  };
  const bool changes_others = !std::ranges::all_of(difference.removed_partitions, is_reread) ||
                              !std::ranges::all_of(difference.purged_partitions, is_reread);
  return changes_others ? partitions : RereadPartitions();
}

// A put that has a current partition's rows counts with that partition's digest, so that a retry whose rows were
// exported in another order has the same fingerprint. An append counts with its set of rows, since its digest depends
// on a name that differs in each attempt. `uses_stored_digests` gives the fingerprint from before a restatement, and
// that of an append in the entries of commit bbe29959.
std::string compute_fingerprint(const CommandInput& input, const CommandDifference& difference,
                                bool uses_stored_digests) {
  const proto::Command& command = input.command;
  std::string bytes{static_cast<char>(command.is_append()), static_cast<char>(command.is_replacement()),
                    static_cast<char>(command.is_purge())};
  const auto append_text = [&](std::string_view text) {
    append_value(bytes, static_cast<std::uint32_t>(text.size()));
    bytes += text;
  };
  const RereadPartitions reread = uses_stored_digests ? find_reread_partitions(input, difference) : RereadPartitions();
  for (const MatchedPut& put : difference.puts) {
    if (command.is_append() && !uses_stored_digests) {
      // An unnamed append that has one partition's rows is sent again under that name, which hides its target.
      const bool may_be_renamed = put.effect == PutEffect::kCopy || put.effect == PutEffect::kRestatement;
      append_text(may_be_renamed ? std::string_view() : get_append_target(put.put->partition().name()));
      append_text(put.put->partition().row_set_hash());
      continue;
    }
    append_text(command.is_append() ? get_append_target(put.put->partition().name()) : put.name);
    const bool uses_match = put.matches.size() == 1 && (!put.adds_partition() || uses_stored_digests) &&
                            may_have_same_rows(put.matches.front()->description, put.put->partition());
    const auto entry = reread.find(put.name);
    const PartitionState* stored = uses_match ? put.matches.front() : entry != reread.end() ? entry->second : nullptr;
    append_text(stored != nullptr ? stored->description.digest() : put.put->partition().digest());
  }
  for (const std::string_view name : std::set<std::string_view>(command.drops().begin(), command.drops().end())) {
    append_text(name);
    append_text({});
  }
  return compute_digest(bytes);
}

bool is_in_version(const PartitionState& partition, std::uint64_t version) {
  return partition.description.added_version() <= version &&
         (partition.is_current() || version < partition.removed_version);
}

// Imported versions have no fingerprints, so their partitions tell which replacements and drops may have made them.
bool has_imported_outcome(const CommandInput& input, const CommandDifference& difference) {
  const SiteState& site = input.site;
  const auto has_partition = [&](std::string_view name, const auto& predicate) {
    return std::ranges::any_of(get_name_state(site, name).partitions,
                               [&](PartitionNumber number) { return predicate(site.get_partition(number)); });
  };
  const auto was_dropped = [&](const std::string& name) {
    return has_partition(name, [&](const PartitionState& dropped) {
      return !dropped.is_current() && dropped.removed_version <= site.last_imported_version &&
             !has_partition(name, [&](const auto& other) { return is_in_version(other, dropped.removed_version); });
    });
  };
  if (!input.command.drops().empty()) {
    return !difference.removed_partitions.empty() && std::ranges::all_of(input.command.drops(), was_dropped);
  }
  // A replacement that removes no partition is complete once its puts are, and can only be a first purge.
  if (!input.command.is_replacement() || difference.removed_partitions.empty()) return false;
  const RereadPartitions reread = find_reread_partitions(input, difference);
  for (std::uint64_t version = 1; version <= site.last_imported_version; ++version) {
    const auto is_listed = [&](const PartitionState& partition) { return is_in_version(partition, version); };
    const auto has_put = [&](const MatchedPut& put) {
      return has_partition(put.name, [&](const PartitionState& partition) {
        return is_listed(partition) && (may_have_same_rows(partition.description, put.put->partition()) ||
                                        (partition.is_current() && reread.contains(put.name)));
      });
    };
    if (std::ranges::all_of(difference.puts, has_put) &&
        std::ranges::count_if(site.partitions, is_listed) == std::ssize(difference.puts)) {
      return true;
    }
  }
  return false;
}

// Returns the names whose partitions the command adds, removes, purges or appends to.
std::set<std::string_view> list_changed_names(const CommandDifference& difference) {
  std::set<std::string_view> names;
  for (const MatchedPut& put : difference.puts) {
    if (put.adds_partition() || difference.renames_columns) names.insert({put.name, get_parent_partition(put.name)});
  }
  for (const auto* partitions : {&difference.removed_partitions, &difference.purged_partitions}) {
    for (const PartitionState* partition : *partitions) names.insert(partition->get_name());
  }
  return names;
}

// Whether a purge after `known_version` covered the put's name or parent, and did not keep the put's rows under it.
bool has_purged_name(const CommandInput& input, const MatchedPut& put, std::uint64_t known_version) {
  const SiteState& site = input.site;
  const NameState& name = get_name_state(site, get_parent_partition(put.name));
  // Every unnamed replacement has the same name, so that stops only one which may be older than the purge.
  const auto purge = std::ranges::lower_bound(site.version_commits, name.purge_version, {}, &VersionCommit::version);
  if (is_unnamed_partition(put.name) && purge != site.version_commits.end() && purge->index < input.first_attempt_index)
    return false;
  return name.purge_version > known_version && std::ranges::none_of(name.partitions, [&](PartitionNumber number) {
           const PartitionState& kept = site.get_partition(number);
           return is_in_version(kept, name.purge_version) && has_same_rows(kept.description, put.put->partition());
         });
}

// Returns the first put that adds purged rows or files, their float32 copies, or other rows under a purged name, unless
// --if-version follows that purge.
const MatchedPut* find_purged_put(const CommandInput& input, const CommandDifference& difference) {
  const std::uint64_t known_version = input.command.if_version();
  std::vector<const PartitionState*> purged;
  std::set<std::uint64_t> purged_checksums;
  for (const PartitionState& partition : input.site.partitions) {
    if (partition.purge_version <= known_version || partition.is_deleted || partition.description.row_count() == 0)
      continue;
    purged.push_back(&partition);
    for (const proto::PartitionFile& file : list_partition_files(partition)) {
      purged_checksums.insert_range(list_stored_origin_checksums(file));
      purged_checksums.insert(file.float32_set_checksum());
    }
  }
  purged_checksums.erase(0);
  const auto is_purged = [&](std::uint64_t checksum) { return purged_checksums.contains(checksum); };
  const auto is_purged_file = [&](const proto::PartitionFile& file) {
    return file.row_count() > 0 &&
           (is_purged(file.float32_set_checksum()) || std::ranges::any_of(list_origin_checksums(file), is_purged));
  };
  for (const MatchedPut& put : difference.puts) {
    const proto::CatalogPartition& added = put.put->partition();
    const auto has_rows = [&](const PartitionState* other) {
      return may_have_same_rows(other->description, added) || has_same_roundings(other->files, added);
    };
    // A table's empty partition only says that the site has no rows under that name.
    if (added.row_count() == 0 && input.command.has_table()) continue;
    if (put.effect == PutEffect::kAddition &&
        (has_purged_name(input, put, known_version) || std::ranges::any_of(purged, has_rows) ||
         std::ranges::any_of(added.files(), is_purged_file))) {
      return &put;
    }
  }
  return nullptr;
}

// Whether the put brings back contents that its name had, or for an append that its target or any append to that had.
bool is_revival(const CommandInput& input, const MatchedPut& put) {
  const proto::CatalogPartition& added = put.put->partition();
  const auto has_contents = [&](const PartitionState& former) {
    if (former.is_current()) return false;
    if (put.effect == PutEffect::kRestatement) return former.description.digest() == added.digest();
    return may_have_same_input(input, former, put);
  };
  if (!put.adds_partition()) return false;
  if (input.command.is_append()) {
    return std::ranges::any_of(input.site.partitions, [&](const PartitionState& former) {
      return get_append_target(former.get_name()) == get_append_target(put.name) && has_contents(former);
    });
  }
  return std::ranges::any_of(get_name_state(input.site, put.name).partitions,
                             [&](PartitionNumber number) { return has_contents(input.site.get_partition(number)); });
}

// Returns the flags that a deliberate repetition of the command needs.
std::string describe_remedy(const CommandInput& input, const CommandDifference& difference) {
  return fmt::format("nothing was changed. If this is no late retry, pass a new --key{}",
                     find_purged_put(input, difference) == nullptr
                         ? ""
                         : fmt::format(" and, because of a purge, --if-version {}", input.site.version));
}

}  // namespace

std::string compute_fingerprint(const CommandInput& input, const CommandDifference& difference) {
  // The names that a bound covers change with the site. No other fingerprint's bytes start with a letter.
  if (!input.command.drop_before().empty()) return compute_digest("before " + input.command.drop_before());
  return compute_fingerprint(input, difference, false);
}

std::string describe_supersession(const CommandInput& input, const CommandDifference& difference) {
  if (input.has_new_key() || !(difference.changes_rows() || (input.has_used_key() && difference.renames_columns))) {
    return {};
  }
  const bool has_succeeded = input.site.fingerprints.contains(compute_fingerprint(input, difference)) ||
                             input.site.fingerprints.contains(compute_fingerprint(input, difference, true)) ||
                             has_imported_outcome(input, difference);
  if (!has_succeeded && !input.has_used_key()) return {};
  const std::string_view name = *list_changed_names(difference).begin();
  return fmt::format(
      "{}: {}, and repeating it would {}; {}", describe_operation(input),
      has_succeeded ? std::string("this command has succeeded before and is superseded")
                    : fmt::format("key={:?} was used before, by this command, which is then superseded, or by another",
                                  input.command.key()),
      input.command.is_append() ? "add rows that the site does not have" : fmt::format("change partition={}", name),
      describe_remedy(input, difference));
}

void check_not_late(const CommandInput& input, const CommandDifference& difference) {
  const SiteState& site = input.site;
  const proto::Command& command = input.command;
  if (!input.has_new_key()) {
    for (const MatchedPut& put : difference.puts) {
      if (!is_revival(input, put)) continue;
      throw Error(ErrorCode::kConflict,
                  "{}: the rows for partition={} were ingested before, and have since been replaced or dropped; {}",
                  describe_operation(input), put.name, describe_remedy(input, difference));
    }
    // Nothing else tells it from a retry of the ingest that gave the partition no rows.
    if (input.empties_partitions() && !command.is_replacement() && !command.is_purge()) {
      for (const PartitionState* removed : difference.removed_partitions) {
        const PartitionState* parent = site.find_current_partition(get_parent_partition(removed->get_name()));
        if (parent == nullptr || parent == removed || parent->description.row_count() > 0) continue;
        throw Error(ErrorCode::kConflict, "{}: partition={} was ingested without rows before, and has late rows; {}",
                    describe_operation(input), parent->get_name(), describe_remedy(input, difference));
      }
    }
    if (difference.renames_columns &&
        site.column_name_checksums.contains(compute_column_name_checksum(difference.schema))) {
      throw Error(ErrorCode::kConflict, "{}: the input has column names that have since been replaced; {}",
                  describe_operation(input), describe_remedy(input, difference));
    }
  }
  if (command.if_version() > site.version) {
    throw Error(ErrorCode::kConflict, "{}: --if-version is {}, expected at most the site's version={}",
                describe_operation(input), command.if_version(), site.version);
  }
  for (const std::string_view name : list_changed_names(difference)) {
    if (site.touch_all_index > command.base_index() || is_named(site, name, command.base_index()) ||
        (command.has_listing_index() && is_removed(site, name, command.listing_index()))) {
      throw Error(ErrorCode::kConflict,
                  "{}: another command named partition={} while this one ran; nothing was changed. Check `coreset "
                  "partitions`, and repeat the command",
                  describe_operation(input), name);
    }
    const std::uint64_t change_version = get_change_version(site, name);
    if (command.has_if_version() && change_version > command.if_version()) {
      throw Error(ErrorCode::kConflict,
                  "{}: version={} covered partition={} after --if-version {}; nothing was changed. The site has "
                  "version={}",
                  describe_operation(input), change_version, name, command.if_version(), site.version);
    }
  }
  if (const MatchedPut* put = find_purged_put(input, difference)) {
    throw Error(ErrorCode::kConflict,
                "{}: partition={}, its rows or one of its files was purged; nothing was changed. If the input has no "
                "rows that must stay erased, pass --if-version {}",
                describe_operation(input), put->name, site.version);
  }
}

void check_keeps_later_commands(const DatasetCatalog& dataset, const CommandInput& input,
                                const CommandDifference& difference, std::uint64_t first_index) {
  if (first_index == 0) return;
  const bool covers_all_names = has_later_removal(dataset, input, first_index);
  const auto check_name = [&](const std::string& name, bool is_superseded) {
    if (!is_superseded && !covers_all_names && get_name_state(input.site, name).order_index <= first_index &&
        !has_later_bound(input.site.ordered_bounds, name, first_index))
      return;
    throw Error(ErrorCode::kConflict, "{}: a later command on partition={} has superseded this {}; {}",
                describe_operation(input), name, input.command.has_table() ? "call" : "one",
                input.command.has_table() ? "nothing was changed. If this is no late retry, pass a new key"
                                          : describe_remedy(input, difference));
  };
  // A command may have started before the first attempt, and committed after it.
  const auto& commits = input.site.version_commits;
  const auto later_commit = std::ranges::upper_bound(commits, first_index, {}, &VersionCommit::index);
  for (const PartitionState* removed : difference.removed_partitions) {
    const proto::CatalogPartition& stored = removed->description;
    check_name(stored.name(), stored.table_id().empty() && stored.row_count() > 0 && later_commit != commits.end() &&
                                  stored.added_version() >= later_commit->version &&
                                  !input.site.retry_versions.contains(stored.added_version()));
  }
  for (const MatchedPut& put : difference.puts) {
    if (put.effect != PutEffect::kAddition) continue;
    const std::string target(input.command.is_append() ? get_append_target(put.name) : "");
    if (!target.empty() && has_later_correction(dataset, input.site, target, first_index)) check_name(target, true);
    check_name(put.name, false);
  }
}

std::uint64_t find_earlier_operation_index(const CatalogState& state, const CommandInput& input) {
  const proto::OperationRecord* operation = state.get_operations().find_record(input.command.operation_id());
  // An ingest without a key is identified by its rows, which its parameters do not tell.
  const bool is_identified = input.key_checksum == 0 ? input.is_drop() : input.has_new_key();
  if (operation == nullptr || !is_identified || input.command.has_table()) return 0;
  const std::uint64_t first_index = state.get_operations().find_first_attempt_index(*operation);
  return first_index < operation->base_index() ? first_index : 0;
}

std::optional<std::uint64_t> find_retry_order_index(const CatalogState& state, const CommandInput& input,
                                                    const CommandDifference& difference) {
  const proto::Command& command = input.command;
  const TableHistory& tables = state.get_dataset(input.context.dataset).table_history;
  const std::uint64_t first_index = command.has_table() && !command.has_if_version()
                                        ? tables.find_first_index(input.context.site, command.table().selection())
                                        : find_earlier_operation_index(state, input);
  if (first_index != 0) return first_index;
  // An operation with new parameters is no retry, even at a site that already has its result.
  if (const proto::OperationRecord* operation = state.get_operations().find_record(command.operation_id())) {
    // The index is 0 until some site has committed.
    const std::uint64_t attempt_index = state.get_operations().find_first_attempt_index(*operation);
    if (attempt_index == 0 || attempt_index >= operation->base_index()) return std::nullopt;
  }
  if (!input.has_new_key() && difference.is_empty() &&
      input.site.fingerprints.contains(compute_fingerprint(input, difference)))
    return 0;
  return std::nullopt;
}

}  // namespace coreset
