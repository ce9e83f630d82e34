#include "catalog/commands/dataset_command_rules.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

std::string describe_command(const proto::DatasetCommand& command) {
  switch (command.kind()) {
    case proto::DatasetCommand::KIND_DELETE:
      return fmt::format("cannot delete dataset={:?}", command.dataset());
    case proto::DatasetCommand::KIND_SET_COPIES:
      return fmt::format("cannot change the settings of dataset={:?}", command.dataset());
    case proto::DatasetCommand::KIND_RETURN:
      return fmt::format("cannot return site={} to dataset={:?}", command.site(), command.dataset());
    default:
      return fmt::format("cannot retire site={} from dataset={:?}", command.site(), command.dataset());
  }
}

bool has_job_deletion(const proto::CatalogEntry& entry) {
  return std::ranges::contains(entry.job_changes(), proto::JobChange::KIND_DELETE, &proto::JobChange::kind);
}

// Whether the entry erases rows, jobs, or the settings that protect rows.
bool is_destructive(const proto::CatalogEntry& entry) {
  return has_job_deletion(entry) || std::ranges::any_of(entry.dataset_changes(), &proto::DatasetChange::is_deletion) ||
         std::ranges::any_of(entry.site_changes(), [](const proto::SiteChange& change) {
           return !change.revoked_partitions().empty() || !change.purged_partitions().empty();
         });
}

bool changes_dataset(const proto::CatalogEntry& entry) {
  return !entry.site_changes().empty() || !entry.dataset_changes().empty();
}

// Returns the index of the site's first commit since the dataset's last deletion, or the maximum.
std::uint64_t find_join_index(const SiteState* site) {
  if (site == nullptr || !site->has_commit()) return std::numeric_limits<std::uint64_t>::max();
  return std::ranges::upper_bound(site->version_commits, site->deletion_version, {}, &VersionCommit::version)->index;
}

// Returns the index of the first entry with an attempt at the same command, or 0.
std::uint64_t find_first_attempt_index(const CatalogState& state, const proto::DatasetCommand& command,
                                       const CommandIdentity& identity, const proto::CatalogEntry& entry) {
  const auto is_attempt = [&](const proto::DatasetCommand& earlier) {
    if (earlier.site() != command.site()) return false;
    if (!identity.key.empty()) return earlier.key_checksum() == command.key_checksum();
    // The jobs that a deletion has kept may be deleted by a second one.
    return earlier.kind() == command.kind() &&
           (changes_dataset(entry) || earlier.deletes_jobs() || !earlier.deleted_job_ids().empty());
  };
  // An attempt at all datasets has no record in those that the site joined later.
  const bool covers_all_datasets = !command.site().empty() && !identity.has_dataset;
  const std::uint64_t join_index =
      covers_all_datasets ? find_join_index(state.find_site(command.dataset(), command.site())) : 0;
  std::uint64_t first_index = 0;
  for (const auto& [name, dataset] : state.get_datasets()) {
    for (const auto& [index, earlier] : dataset.commands) {
      if ((name == command.dataset() || index < join_index) && is_attempt(earlier))
        first_index = first_index == 0 ? index : std::min(first_index, index);
    }
  }
  return first_index;
}

// Whether an entry after `base_index` has changed a site that `entry` changes, or has a command on the same subject.
bool has_later_change(const DatasetCatalog& dataset, const proto::DatasetCommand& command, std::uint64_t base_index,
                      const proto::CatalogEntry& entry) {
  const auto has_later_version = [&](const proto::SiteChange& change) {
    const auto site = dataset.sites.find(change.site());
    return site != dataset.sites.end() && !site->second.version_commits.empty() &&
           site->second.version_commits.back().index > base_index;
  };
  const auto has_same_subject = [&](const auto& later) { return later.second.site() == command.site(); };
  return std::ranges::any_of(entry.site_changes(), has_later_version) ||
         std::any_of(dataset.commands.upper_bound(base_index), dataset.commands.end(), has_same_subject);
}

// A retry has the base of its first attempt, so it changes nothing that this attempt or a later command has changed.
void check_not_late(const CatalogState& state, const proto::DatasetCommand& command, const CommandIdentity& identity,
                    const proto::CatalogEntry& entry) {
  if (!changes_dataset(entry) && !has_job_deletion(entry)) return;
  const DatasetCatalog& dataset = state.get_dataset(command.dataset());
  const std::uint64_t first_index =
      !identity.key.empty() || is_destructive(entry) ? find_first_attempt_index(state, command, identity, entry) : 0;
  if (first_index != 0 && has_later_change(dataset, command, first_index - 1, entry)) {
    throw Error(ErrorCode::kConflict,
                "{}: {}, and repeating it would undo later commands; nothing was changed. If this is no late retry, "
                "pass a new --key",
                describe_command(command),
                identity.key.empty() ? std::string("this command has succeeded before")
                                     : fmt::format("key={:?} was used before", identity.key));
  }
  if (!identity.base_index || !has_later_change(dataset, command, *identity.base_index, entry)) return;
  throw Error(ErrorCode::kConflict,
              "{}: another command changed it while this one ran; nothing was changed. Check `coreset partitions`, and "
              "repeat the command",
              describe_command(command));
}

}  // namespace

const proto::DatasetCommand* find_dataset_command(const DatasetCatalog& dataset, const CommandIdentity& identity) {
  if (identity.command_id.empty()) return nullptr;
  const auto commands = dataset.commands | std::views::values;
  const auto command = std::ranges::find(commands, identity.command_id, &proto::DatasetCommand::command_id);
  return command == commands.end() ? nullptr : &*command;
}

proto::CatalogEntry plan_dataset_command(const CatalogState& state, proto::DatasetCommand command,
                                         const CommandIdentity& identity,
                                         const std::function<proto::CatalogEntry()>& plan_effects,
                                         std::span<const std::string> scope) {
  if (scope.empty()) scope = {&command.dataset(), 1};
  const auto has_command = [&](const std::string& name) {
    return find_dataset_command(state.get_dataset(name), identity) != nullptr;
  };
  if (std::ranges::any_of(scope, has_command)) return {};
  command.set_command_id(identity.command_id);
  if (!identity.key.empty()) command.set_key_checksum(compute_checksum(identity.key));
  proto::CatalogEntry entry = plan_effects();
  check_not_late(state, command, identity, entry);
  for (const proto::JobChange& change : entry.job_changes()) {
    if (change.kind() == proto::JobChange::KIND_DELETE) command.add_deleted_job_ids(change.job_id());
  }
  *entry.add_dataset_commands() = std::move(command);
  return entry;
}

proto::DatasetCommand make_dataset_command(proto::DatasetCommand::Kind kind, const std::string& dataset,
                                           const std::string& site) {
  proto::DatasetCommand command;
  command.set_kind(kind);
  command.set_dataset(dataset);
  command.set_site(site);
  return command;
}

}  // namespace coreset
