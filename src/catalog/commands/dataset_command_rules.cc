#include "catalog/commands/dataset_command_rules.h"

#include <algorithm>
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

// Whether the entry erases rows, or the settings that protect them.
bool is_destructive(const proto::CatalogEntry& entry) {
  return std::ranges::any_of(entry.dataset_changes(), &proto::DatasetChange::is_deletion) ||
         std::ranges::any_of(entry.site_changes(), [](const proto::SiteChange& change) {
           return !change.revoked_partitions().empty() || !change.purged_partitions().empty();
         });
}

// Whether the site's first version in `dataset` follows the entry at `index`.
bool is_site_newer(const DatasetCatalog& dataset, const std::string& site_name, std::uint64_t index) {
  const auto site = dataset.sites.find(site_name);
  return site == dataset.sites.end() || site->second.version_commits.empty() ||
         site->second.version_commits.front().index > index;
}

// `scope` has all datasets of the command. An earlier attempt has no record in those that were created after it.
void check_not_superseded(const CatalogState& state, std::span<const std::string> scope,
                          const proto::DatasetCommand& command, const CommandIdentity& identity,
                          const proto::CatalogEntry& entry) {
  const auto is_repeated = [&](const proto::DatasetCommand& earlier) {
    if (earlier.site() != command.site()) return false;
    return identity.key.empty() ? earlier.kind() == command.kind() : earlier.key_checksum() == command.key_checksum();
  };
  const auto has_earlier_attempt = [&](const std::string& name) {
    return std::ranges::any_of(state.get_dataset(name).commands, [&](const auto& earlier) {
      return is_repeated(earlier.second) &&
             (name == command.dataset() || (is_destructive(entry) && is_site_newer(state.get_dataset(command.dataset()),
                                                                                   command.site(), earlier.first)));
    });
  };
  if (identity.key.empty() && !is_destructive(entry)) return;
  // `scope` omits the datasets that were deleted, which may have the only record of an earlier attempt.
  const auto has_attempt_before_deletion = [&](const std::string& name) {
    return has_earlier_attempt(name) &&
           std::ranges::contains(state.get_dataset(name).commands | std::views::values,
                                 proto::DatasetCommand::KIND_DELETE, &proto::DatasetCommand::kind);
  };
  if (std::ranges::none_of(scope, has_earlier_attempt) &&
      (command.site().empty() ||
       std::ranges::none_of(state.get_datasets() | std::views::keys, has_attempt_before_deletion))) {
    return;
  }
  throw Error(ErrorCode::kConflict,
              "{}: {}, and repeating it would undo later commands; nothing was changed. If this is no late retry, pass "
              "a new --key",
              describe_command(command),
              identity.key.empty() ? std::string("this command has succeeded before")
                                   : fmt::format("key={:?} was used before", identity.key));
}

void check_not_concurrent(const DatasetCatalog& dataset, const proto::DatasetCommand& command, std::uint64_t base_index,
                          const proto::CatalogEntry& entry) {
  const auto has_later_version = [&](const proto::SiteChange& change) {
    const auto site = dataset.sites.find(change.site());
    return site != dataset.sites.end() && !site->second.version_commits.empty() &&
           site->second.version_commits.back().index > base_index;
  };
  const auto has_same_subject = [&](const auto& later) { return later.second.site() == command.site(); };
  if (std::ranges::none_of(entry.site_changes(), has_later_version) &&
      std::none_of(dataset.commands.upper_bound(base_index), dataset.commands.end(), has_same_subject)) {
    return;
  }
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
  if (!entry.site_changes().empty() || !entry.dataset_changes().empty()) {
    check_not_superseded(state, scope, command, identity, entry);
    if (identity.base_index)
      check_not_concurrent(state.get_dataset(command.dataset()), command, *identity.base_index, entry);
  }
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
