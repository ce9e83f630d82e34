#include "job_store/catalog_site.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <utility>

#include "base/error.h"
#include "base/partition_digest.h"
#include "job_store/record_merge.h"

namespace coreset {
namespace {

proto::Partition summarize_files(proto::Partition partition) {
  erase_elements(*partition.mutable_files(), [](const auto& file) { return file.id_file_checksum() == 0; });
  for (proto::PartitionFile& file : *partition.mutable_files()) {
    file.clear_name();
    file.clear_row_count();
    file.clear_feature_checksum();
    file.clear_source_checksum();
    file.clear_byte_checksum();
  }
  return partition;
}

bool is_same_commit(const proto::SiteVersion& left, const proto::SiteVersion& right) {
  return left.store_id() == right.store_id() && left.version() == right.version() && left.digest() == right.digest() &&
         left.commit_unix_ms() == right.commit_unix_ms();
}

// Whether the record has the holder's last version, or a later one of the same store. The holder checks its ancestry.
bool is_successor(const proto::SiteRecord& record, const proto::CatalogHolder& holder) {
  const proto::SiteVersion& version = record.version();
  const proto::SiteVersion& recorded = holder.version();
  if (is_same_commit(version, recorded)) return true;
  // A disk whose loss was accepted descends from the accepted version too, but its rows may have been ingested again.
  if (holder.has_discarded_version() &&
      (version.version() > recorded.version() + 1 || is_same_commit(version, holder.discarded_version()) ||
       (record.is_acknowledged() && is_ancestor(version, holder.discarded_version())))) {
    return false;
  }
  return version.version() > recorded.version() &&
         (recorded.version() == 0 || version.store_id() == recorded.store_id());
}

bool has_unnamed_columns(const proto::CatalogHolder& holder) {
  return holder.column_name_checksum() == compute_column_name_checksum(proto::DatasetSchema());
}

// Whether `site` has any of `partitions` that has rows.
bool shares_rows(const proto::CatalogSite& site, const auto& partitions) {
  return std::ranges::any_of(partitions, [&](const proto::Partition& partition) {
    return partition.row_count() > 0 && contains_partition(site.partitions(), partition);
  });
}

// Whether the holder repeats its names for stored rows whose columns an ingest at another holder has since renamed.
bool has_outdated_column_names(const proto::CatalogSite& site, const PartitionMap& partitions,
                               const proto::SiteRecord& record) {
  const proto::CatalogHolder* holder = find_holder(site, record.holder());
  const std::uint64_t checksum = compute_column_name_checksum(record.schema());
  const bool is_repeated = holder != nullptr && holder->column_name_checksum() == checksum;
  // Such a holder takes the names of its next input without comparing them with any.
  const bool is_unverified =
      holder != nullptr && has_unnamed_columns(*holder) && record.column_name_order() == site.column_name_order();
  return (is_repeated || is_unverified || record.column_name_order() < site.column_name_order()) &&
         !describe_schema_difference(record.schema(), site.schema()).empty() &&
         checksum != compute_column_name_checksum(site.schema()) && shares_rows(site, partitions | std::views::values);
}

void set_schema(proto::CatalogSite& site, const proto::SiteRecord& record, bool keeps_rows) {
  const proto::DatasetSchema previous = std::exchange(*site.mutable_schema(), record.schema());
  // A copy without names says nothing about those of the stored rows.
  if (keeps_rows && !has_column_names(record.schema())) {
    *site.mutable_schema()->mutable_feature_names() = previous.feature_names();
    site.mutable_schema()->set_feature_name_checksum(previous.feature_name_checksum());
    site.mutable_schema()->set_vector_column(previous.vector_column());
    return;
  }
  const std::uint64_t checksum = compute_column_name_checksum(record.schema());
  if (has_column_names(record.schema()) && !std::ranges::contains(site.column_name_checksums(), checksum)) {
    site.add_column_name_checksums(checksum);
  }
  site.set_column_name_order(std::max(site.column_name_order(), record.column_name_order()));
}

proto::CatalogHolder& update_holder(proto::CatalogSite& site, const proto::SiteRecord& record) {
  auto& holders = *site.mutable_holders();
  if (find_holder(site, record.holder()) == nullptr) {
    holders.Add()->set_name(record.holder());
    std::ranges::sort(holders, {}, &proto::CatalogHolder::name);
  }
  proto::CatalogHolder& holder = *std::ranges::find(holders, record.holder(), &proto::CatalogHolder::name);
  if (!is_same_commit(holder.version(), record.version())) holder.clear_discarded_version();
  holder.set_order(std::max(get_recorded_order(holder), record.order()));
  *holder.mutable_version() = record.version();
  holder.set_column_name_checksum(compute_column_name_checksum(record.schema()));
  holder.clear_partitions();
  for (const proto::Partition& partition : record.partitions()) *holder.add_partitions() = extract_identity(partition);
  return holder;
}

bool has_other_partitions(const proto::CatalogSite& site, const PartitionMap& partitions) {
  return compute_partition_list_digest(site.partitions()) !=
         compute_partition_list_digest(partitions | std::views::values);
}

// Makes `partitions` the site's newest version. A site with one holder keeps that holder's version numbers.
void set_partitions(proto::CatalogSite& site, const PartitionMap& partitions, const proto::SiteRecord& record) {
  const proto::SiteVersion previous = site.version();
  const bool is_first_listing = previous.version() == site.last_unlisted_version() && previous.version() > 0 &&
                                is_same_commit(previous, record.version());
  const bool is_changed = has_other_partitions(site, partitions);
  const bool has_rows_of_others = std::ranges::any_of(partitions | std::views::values, [&](const auto& partition) {
    return partition.row_count() > 0 && !contains_partition(record.partitions(), partition);
  });
  // The holder's schema describes nothing if all of its rows were replaced or dropped.
  const bool has_rows_of_holder = std::ranges::any_of(partitions | std::views::values, [&](const auto& partition) {
    return partition.row_count() > 0 && contains_partition(record.partitions(), partition);
  });
  const bool adds_rows = std::ranges::any_of(partitions | std::views::values, [&](const auto& partition) {
    return partition.row_count() > 0 && !contains_partition(site.partitions(), partition);
  });
  const bool is_outdated = has_outdated_column_names(site, partitions, record);
  if (!has_rows_of_others && !is_outdated) {
    set_schema(site, record, shares_rows(site, partitions | std::views::values));
  } else if (const auto difference = describe_schema_difference(record.schema(), site.schema());
             !difference.empty() && has_rows_of_holder && (adds_rows || !is_outdated)) {
    throw Error(
        ErrorCode::kConflict, "{} as at the site's other holders{}", difference,
        record.is_acknowledged() ? "; the job store was restored, so run `coreset site-accept` at those first" : "");
  }
  site.clear_partitions();
  for (const auto& [name, partition] : partitions) *site.add_partitions() = summarize_files(partition);
  if (is_first_listing || (!is_changed && site.has_version() && site.holders_size() > 1)) return;

  const proto::CatalogHolder* holder = find_holder(site, record.holder());
  const bool is_new_commit =
      holder == nullptr ? site.holders().empty() : !is_same_commit(holder->version(), record.version());
  if (!is_changed && !is_new_commit) return;
  *site.mutable_version() = record.version();
  site.mutable_version()->set_version(std::max(previous.version() + 1, record.version().version()));
  if (has_rows_of_others) site.mutable_version()->set_dimension(site.schema().dimension());
  // The holder may list partitions that the site lacks. A site with rows but no partitions counts as unlisted.
  if (partitions.empty()) site.mutable_version()->set_row_count(0);
}

void add_revocation(proto::CatalogSite& site, proto::Revocation::Cause cause, const PartitionLifetime& lifetime) {
  proto::Revocation revocation;
  revocation.set_cause(cause);
  revocation.set_partition(lifetime.partition.name());
  revocation.set_digest(lifetime.partition.digest());
  revocation.set_first_version(lifetime.added_version);
  revocation.set_end_version(lifetime.removed_version > 0 ? lifetime.removed_version : site.version().version());
  const std::string bytes = revocation.SerializeAsString();
  if (revocation.first_version() < revocation.end_version() &&
      !std::ranges::contains(site.revocations(), bytes, &proto::Revocation::SerializeAsString)) {
    *site.add_revocations() = std::move(revocation);
  }
}

// No disk has a command for a retirement's purge, and that of another holder may be lost.
void restore_followed_purges(proto::CatalogSite& site, const proto::SiteRecord& record,
                             const HistoryLoader& load_history) {
  if (record.followed_purges().empty()) return;
  const std::vector<PartitionLifetime> history = load_history();
  for (const proto::Partition& purge : record.followed_purges()) {
    auto lifetimes =
        history | std::views::filter([&](const PartitionLifetime& lifetime) {
          return lifetime.partition.name() == purge.name() && lifetime.partition.digest() == purge.digest();
        });
    const auto is_later = [&](const PartitionLifetime& lifetime) {
      return lifetime.partition.order() >= purge.order();
    };
    if (contains_partition(site.partitions(), purge) || std::ranges::any_of(lifetimes, is_later)) continue;
    add_purged_partition(site, purge);
    for (const PartitionLifetime& lifetime : lifetimes) add_revocation(site, proto::Revocation::CAUSE_PURGE, lifetime);
  }
}

// Returns the digest of `partition` and the checksums of its files. Partitions with a common element share rows.
std::vector<std::string> list_content_keys(const proto::Partition& partition) {
  if (partition.row_count() == 0) return {};
  std::vector<std::string> keys = {partition.digest()};
  for (const proto::PartitionFile& file : partition.files()) {
    for (const std::uint64_t checksum : {file.id_file_checksum(), file.row_file_checksum(), file.feature_checksum(),
                                         file.source_checksum(), file.byte_checksum()}) {
      if (checksum != 0) keys.push_back(std::to_string(checksum));
    }
  }
  return keys;
}

// Returns the name and digest of the contents that `purge_orders` does not cover. The purge of a partition also
// covers the appends that had any of its files, as after the conversion of a site to named partitions.
std::set<std::pair<std::string, std::string>> list_spared_contents(const proto::CatalogSite& site,
                                                                   const proto::SiteRecord& record,
                                                                   const std::vector<PartitionLifetime>& history,
                                                                   std::map<std::string, std::uint64_t> purge_orders) {
  // Job store version 2 stored no checksums of files without IDs, but the holder has them.
  std::map<std::string_view, std::vector<std::string>> reported_keys;
  for (const auto* partitions : {&record.purged(), &record.append_contents()}) {
    for (const auto& partition : *partitions) reported_keys[partition.digest()] = list_content_keys(partition);
  }
  const auto list_known_keys = [&](const proto::Partition& partition) {
    std::vector<std::string> keys = list_content_keys(partition);
    keys.append_range(reported_keys[partition.digest()]);
    return keys;
  };
  std::map<std::string, std::uint64_t> content_purge_orders;
  const auto add_purged_contents = [&](const proto::Partition& partition) {
    for (const std::string& key : list_known_keys(partition)) {
      content_purge_orders[key] = std::max(content_purge_orders[key], purge_orders[partition.name()]);
    }
  };
  // A restored `history` lacks the partitions that were added and removed after the backup.
  std::set<std::pair<std::string_view, std::string_view>> recorded_contents;
  for (const PartitionLifetime& lifetime : history) {
    recorded_contents.emplace(lifetime.partition.name(), lifetime.partition.digest());
  }
  for (const proto::Partition& partition : record.purged()) {
    if (recorded_contents.contains({partition.name(), partition.digest()}) ||
        contains_partition(site.partitions(), partition)) {
      continue;
    }
    add_purged_contents(partition);
  }
  for (const PartitionLifetime& lifetime : history) {
    const proto::Partition& partition = lifetime.partition;
    const std::uint64_t order = purge_orders[partition.name()];
    if (partition.order() >= order || contains_partition(site.partitions(), partition)) continue;
    add_purged_contents(partition);
  }
  std::set<std::pair<std::string, std::string>> contents;
  for (const PartitionLifetime& lifetime : history) {
    const proto::Partition& partition = lifetime.partition;
    std::uint64_t order = std::max(purge_orders[partition.name()], purge_orders[""]);
    if (partition.name().starts_with(kUnnamedPrefix)) {
      for (const std::string& key : list_known_keys(partition)) order = std::max(order, content_purge_orders[key]);
    }
    if (partition.order() >= order) contents.emplace(partition.name(), partition.digest());
  }
  return contents;
}

// Job store version 2 stored no orders, so all of its lifetimes count as earlier than any purge. Returns `history` in
// which those that began after a purge of that time, which `record` repeats at `site`, have that purge's order.
std::vector<PartitionLifetime> infer_missing_orders(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                                    std::vector<PartitionLifetime> history) {
  const proto::CatalogHolder* holder = find_holder(site, record.holder());
  // By the order of a repeated purge, the site's first version without any of the contents that it erased.
  std::map<std::uint64_t, std::uint64_t> end_versions;
  for (const proto::Partition& purged : record.purged()) {
    // Since that release, a holder stores a removal for each purge.
    const bool follows_upgrade = std::ranges::any_of(record.removals(), [&](const proto::Removal& removal) {
      return removal.is_purge() && removal.order() <= purged.order();
    });
    const bool is_repeated =
        holder == nullptr ? site.is_rebuilt()
                          : purged.order() <= get_recorded_order(*holder) && contains_partition(site.purged(), purged);
    if (follows_upgrade || !is_repeated) continue;
    std::uint64_t& end_version = end_versions[purged.order()];
    for (const PartitionLifetime& lifetime : history) {
      const proto::Partition& partition = lifetime.partition;
      if (partition.order() > 0 || partition.name() != purged.name() || partition.digest() != purged.digest()) continue;
      // A backup from before the purge has no end of these contents.
      end_version = std::max(end_version, lifetime.removed_version > 0 ? lifetime.removed_version
                                                                       : std::numeric_limits<std::uint64_t>::max());
    }
  }
  for (PartitionLifetime& lifetime : history) {
    if (lifetime.partition.order() > 0 || contains_partition(record.purged(), lifetime.partition)) continue;
    for (const auto& [order, end_version] : end_versions) {
      if (lifetime.added_version < end_version) break;
      lifetime.partition.set_order(order);
    }
  }
  return history;
}

// A purge of a name also covers the earlier contents that only other holders have, or that were collected. It spares
// contents that a later command stored. `previous` is `site` before any part of `record` was applied.
void apply_purges(proto::CatalogSite& site, const proto::CatalogSite& previous, const proto::SiteRecord& record,
                  const HistoryLoader& load_history) {
  const auto is_current = [&](const auto& partition) { return contains_partition(site.partitions(), partition); };
  erase_elements(*site.mutable_purged(), is_current);
  restore_followed_purges(site, record, load_history);
  // By name, the order of the last purge. The empty name stands for all.
  std::map<std::string, std::uint64_t> purge_orders;
  const auto add_purge = [&](const std::string& name, std::uint64_t order) {
    purge_orders[name] = std::max(purge_orders[name], order > 0 ? order : site.order() + 1);
  };
  for (const proto::Partition& partition : record.purged()) add_purge(partition.name(), partition.order());
  for (const proto::Removal& removal : record.removals()) {
    if (removal.is_purge()) add_purge(removal.partition(), removal.order());
  }
  if (record.retirement_purge_order() > 0) add_purge("", record.retirement_purge_order());
  if (purge_orders.empty()) return;

  const std::vector<PartitionLifetime> history = infer_missing_orders(previous, record, load_history());
  const auto spared_contents = list_spared_contents(site, record, history, purge_orders);
  const auto is_purged = [&](const proto::Partition& partition) {
    return !is_current(partition) && !spared_contents.contains({partition.name(), partition.digest()});
  };
  const auto count_unnamed = [](const auto& partitions) {
    return std::ranges::count_if(partitions,
                                 [](const auto& entry) { return entry.name().starts_with(kUnnamedPrefix); });
  };
  const auto previous_count = count_unnamed(site.purged());
  for (const proto::Partition& partition : record.purged()) {
    if (is_purged(partition)) add_purged_partition(site, partition);
  }
  for (const PartitionLifetime& lifetime : history) {
    if (!is_purged(lifetime.partition)) continue;
    add_purged_partition(site, lifetime.partition);
    add_revocation(site, proto::Revocation::CAUSE_PURGE, lifetime);
  }
  // The versions of job store version 1 have only unnamed partitions, but no record tells which.
  const bool purges_all_unnamed = purge_orders[""] > 0 && count_unnamed(site.partitions()) == 0;
  if (count_unnamed(site.purged()) == previous_count && !purges_all_unnamed) return;
  add_revocation(site, proto::Revocation::CAUSE_PURGE,
                 {.removed_version = std::min(site.last_unlisted_version() + 1, site.version().version())});
}

// Applies a retirement to the partitions that the catalog did not know at the time.
proto::CatalogSite list_retired_partitions(proto::CatalogSite site, const proto::SiteRecord& record) {
  update_holder(site, record);
  if (std::ranges::contains(site.revocations(), proto::Revocation::CAUSE_PURGE, &proto::Revocation::cause)) {
    for (const proto::Partition& partition : record.partitions()) add_purged_partition(site, partition);
  }
  return site;
}

// Returns the purge of the site's last retirement that had one, or null.
const proto::Removal* find_retirement_purge(const proto::CatalogSite& site) {
  const auto purge = std::ranges::find_if(
      site.removals(), [](const proto::Removal& removal) { return removal.is_purge() && removal.holder().empty(); });
  return purge == site.removals().end() ? nullptr : &*purge;
}

// An older disk may have contents that were replaced under job store version 1, and that a retirement has purged.
void purge_unlisted_partitions(proto::CatalogSite& site, const proto::SiteRecord& record,
                               const HistoryLoader& load_history) {
  const proto::Removal* purge = find_retirement_purge(site);
  if (purge == nullptr) return;
  std::set<std::string> listed_digests;
  for (const PartitionLifetime& lifetime : load_history()) listed_digests.insert(lifetime.partition.digest());
  for (const auto* partitions : {&record.partitions(), &record.former_partitions()}) {
    for (const proto::Partition& partition : *partitions) {
      if (is_removed_by(partition, *purge) && !listed_digests.contains(partition.digest()))
        add_purged_partition(site, partition);
    }
  }
}

bool is_other_holder(const proto::SiteRecord& record, const proto::CatalogHolder& holder) {
  return holder.name() != record.holder() && !std::ranges::contains(record.removed_holders(), holder.name());
}

bool has_removal(const proto::CatalogSite& site, const proto::Partition& partition) {
  return std::ranges::any_of(site.removals(), std::bind_front(is_removed_by, std::cref(partition)));
}

// Returns `site` with those partitions from before its retirement that any holder still has.
proto::CatalogSite undo_retirement(proto::CatalogSite site, const proto::SiteRecord& record) {
  for (const proto::Partition& partition : site.retired_partitions()) {
    if ((has_other_holder(site, record, partition) || contains_partition(record.partitions(), partition)) &&
        !contains_partition(site.purged(), partition) && !has_removal(site, partition)) {
      *site.add_partitions() = summarize_files(partition);
    }
  }
  if (!site.partitions().empty()) *site.mutable_schema() = site.retired_schema();
  // Job store version 2 kept no schema, but a holder that has collected the returned partitions still has it.
  const auto is_returned = [&](const auto& partition) { return contains_partition(site.partitions(), partition); };
  if (site.schema().dimension() == 0 && record.partitions().empty() &&
      std::ranges::any_of(record.former_partitions(), is_returned)) {
    *site.mutable_schema() = record.schema();
  }
  site.set_is_retired(false);
  site.clear_retired_partitions();
  site.clear_retired_schema();
  return site;
}

// Whether a removal that the rebuilt `site` has lost covers `partition`, which `record` has and the site lacks.
bool is_removed_before_rebuild(const proto::CatalogSite& site, const proto::SiteRecord& record,
                               const std::vector<PartitionLifetime>& history, const proto::Partition& partition) {
  if (site.repair_order() > 0 && partition.order() >= site.repair_order()) return false;
  auto lifetimes = history | std::views::filter([&](const PartitionLifetime& lifetime) {
                     return lifetime.partition.name() == partition.name();
                   });
  if (lifetimes.empty()) return false;
  const PartitionLifetime& last = *std::ranges::max_element(lifetimes, {}, &PartitionLifetime::added_version);
  if (std::max(last.added_version, last.removed_version) > site.rebuilt_version()) return false;
  const std::uint64_t last_order = last.partition.order();
  const auto has_contents = [&](const PartitionLifetime& other) {
    return other.partition.digest() == partition.digest();
  };
  if (!last.partition.digest().empty() && !has_contents(last)) {
    // Job store version 2 stored no orders.
    if (last_order == 0) return std::ranges::any_of(lifetimes, has_contents);
    // The history has no lifetime of an append that only a restore has lost, which merge_record must refuse.
    const bool is_replaced_append =
        partition.name().starts_with(kUnnamedPrefix) && std::ranges::any_of(lifetimes, has_contents);
    return (last.removed_version > 0 || is_replaced_append) && partition.order() <= last_order;
  }
  // A copy has a higher order than the original, so its order alone does not show that it was stored again.
  const auto is_intermediate = [&](const proto::Removal& removal) {
    return last_order > 0 && is_removed_by(last.partition, removal) && !is_removed_by(partition, removal) &&
           std::ranges::none_of(history, [&](const PartitionLifetime& other) {
             // The lifetime continued after that command, which thus spared these contents.
             return other.partition.order() >= removal.order() && other.added_version < last.removed_version;
           });
  };
  const bool follows_removal =
      std::ranges::any_of(site.removals(), is_intermediate) || std::ranges::any_of(record.removals(), is_intermediate);
  const bool follows_own_copy = std::ranges::any_of(record.former_partitions(), [&](const proto::Partition& former) {
    return former.name() == partition.name() && former.digest() == partition.digest() && former.order() >= last_order;
  });
  // A version without partitions may be a retirement or the loss of a disk, which an acceptance undoes.
  const bool has_remaining_partitions = std::ranges::any_of(history, [&](const PartitionLifetime& other) {
    return other.added_version <= last.removed_version &&
           (other.removed_version == 0 || other.removed_version > last.removed_version);
  });
  return !follows_removal && !follows_own_copy && has_remaining_partitions;
}

// merge_record for a holder that the rebuilt `site` lacks. Its record repeats all of its commands, and the history
// tells which of them the site has already applied or undone.
PartitionMap merge_unknown_holder(proto::CatalogSite& site, const proto::SiteRecord& record,
                                  std::uint64_t reserved_order, const std::vector<PartitionLifetime>& history) {
  std::uint64_t applied_order = 0;
  for (const PartitionLifetime& lifetime : history) {
    if (lifetime.added_version > site.rebuilt_version()) continue;
    applied_order = std::max(applied_order, lifetime.partition.order());
  }
  // A command whose new contents the history lacks was never applied, even if later commands were. An ingest that has
  // kept a partition against it has stored its order on its own holder's disk, unless a restore had lost the command's
  // reservation.
  std::set<std::uint64_t> unapplied_orders;
  for (const proto::Partition& partition : record.partitions()) {
    const auto has_contents = [&](const PartitionLifetime& lifetime) {
      return lifetime.partition.name() == partition.name() &&
             (lifetime.partition.digest().empty() || lifetime.partition.digest() == partition.digest());
    };
    if (partition.order() <= reserved_order && std::ranges::none_of(history, has_contents))
      unapplied_orders.insert(partition.order());
  }
  // The history has the order that first stored a partition, but not that of a removal that spared it.
  for (proto::Partition& partition : *site.mutable_partitions()) {
    const auto is_rebuilt = [&](const PartitionLifetime& lifetime) {
      return lifetime.removed_version == 0 && lifetime.added_version <= site.rebuilt_version() &&
             lifetime.partition.name() == partition.name();
    };
    const bool has_unknown_order =
        partition.order() == 0 &&
        !std::ranges::contains(record.former_partitions(), partition.digest(), &proto::Partition::digest);
    for (const proto::Removal& removal : record.removals()) {
      const bool is_applied = removal.order() <= applied_order && !unapplied_orders.contains(removal.order());
      if ((has_unknown_order || is_applied) && is_removed_by(partition, removal) &&
          std::ranges::any_of(history, is_rebuilt)) {
        partition.set_order(removal.order());
      }
    }
  }
  proto::SiteRecord current = record;
  current.clear_partitions();
  for (const proto::Partition& partition : record.partitions()) {
    if (!contains_partition(site.partitions(), partition) &&
        is_removed_before_rebuild(site, record, history, partition)) {
      add_superseded(site, partition);
      *site.add_withheld_partitions() = summarize_files(partition);
    } else {
      *current.add_partitions() = partition;
    }
  }
  PartitionMap partitions = merge_record(site, current);
  erase_elements(*site.mutable_withheld_partitions(), [&](const proto::Partition& partition) {
    // The earlier versions of this holder say nothing about another's copy.
    if (is_removed_before_rebuild(site, {}, history, partition)) return false;
    if (has_other_holder(site, record, partition) && !has_removal(site, partition)) {
      partitions.try_emplace(partition.name(), partition);
    }
    return true;
  });
  return partitions;
}

std::string_view get_id_type_name(std::uint32_t id_type) {
  return id_type == 0 ? "none" : id_type == 1 ? "integer" : "string";
}

}  // namespace

const proto::CatalogHolder* find_holder(const proto::CatalogSite& site, std::string_view name) {
  const auto holder = std::ranges::find(site.holders(), name, &proto::CatalogHolder::name);
  return holder == site.holders().end() ? nullptr : &*holder;
}

bool has_other_holder(const proto::CatalogSite& site, const proto::SiteRecord& record,
                      const proto::Partition& partition) {
  return std::ranges::any_of(site.holders(), [&](const proto::CatalogHolder& holder) {
    return is_other_holder(record, holder) && contains_partition(holder.partitions(), partition);
  });
}

bool is_ancestor(const proto::SiteVersion& version, const proto::SiteVersion& recorded) {
  // A disk that was rolled back and written again repeats version numbers, but not commit times.
  return version.store_id() == recorded.store_id() && version.version() <= recorded.version() &&
         version.commit_unix_ms() <= recorded.commit_unix_ms();
}

bool is_unlisted(const proto::CatalogHolder& holder) {
  return holder.partitions().empty() && holder.version().row_count() > 0;
}

proto::CatalogSite rebuild_site(const std::string& name, const std::vector<PartitionLifetime>& history) {
  proto::CatalogSite site;
  site.set_is_rebuilt(true);
  proto::SiteVersion& version = *site.mutable_version();
  version.set_site(name);
  for (const PartitionLifetime& lifetime : history) {
    version.set_version(std::max({version.version(), lifetime.added_version, lifetime.removed_version}));
    site.set_order(std::max(site.order(), lifetime.partition.order()));
    if (lifetime.removed_version == 0) *site.add_partitions() = summarize_files(lifetime.partition);
  }
  std::ranges::sort(*site.mutable_partitions(), {}, &proto::Partition::name);
  site.set_rebuilt_version(version.version());
  return site;
}

bool is_damaged(const proto::CatalogSite& site) {
  const auto lacks_digest = [](const proto::Partition& partition) { return partition.digest().empty(); };
  return site.is_rebuilt() && !site.is_retired() &&
         (site.holders().empty() || std::ranges::any_of(site.partitions(), lacks_digest));
}

bool lacks_schema(const proto::CatalogSite& site) {
  return site.schema().dimension() == 0 && std::ranges::any_of(site.partitions(), &proto::Partition::row_count);
}

std::uint64_t find_last_purge_order(const proto::CatalogSite& site) {
  std::uint64_t order = 0;
  for (const proto::Removal& removal : site.removals()) {
    if (removal.is_purge()) order = std::max(order, removal.order());
  }
  return order;
}

bool contains_partition(const google::protobuf::RepeatedPtrField<proto::Partition>& partitions,
                        const proto::Partition& partition) {
  return std::ranges::contains(std::ranges::equal_range(partitions, partition.name(), {}, &proto::Partition::name),
                               partition.digest(), &proto::Partition::digest);
}

std::string describe_schema_difference(const proto::DatasetSchema& schema, const proto::DatasetSchema& expected) {
  if (schema.dimension() == 0 || expected.dimension() == 0) return {};
  if (schema.dimension() != expected.dimension()) {
    return fmt::format("dimension={}, expected {}", schema.dimension(), expected.dimension());
  }
  if (!schema.vector_column().empty() && !expected.vector_column().empty() &&
      schema.vector_column() != expected.vector_column()) {
    return fmt::format("vector_column={}, expected {}", schema.vector_column(), expected.vector_column());
  }
  if (schema.feature_name_checksum() != 0 && expected.feature_name_checksum() != 0 &&
      schema.feature_name_checksum() != expected.feature_name_checksum()) {
    return fmt::format(
        "the feature columns differ in name or order; instead of {:.300}, use --feature-columns to list the same ones",
        fmt::format("{::?}", schema.feature_names()));
  }
  if (schema.has_id_type() && expected.has_id_type() && schema.id_type() != expected.id_type()) {
    return fmt::format("--id-column gives id_type={}, expected {}", get_id_type_name(schema.id_type()),
                       get_id_type_name(expected.id_type()));
  }
  if (schema.has_weights() != expected.has_weights()) {
    return fmt::format("--weight-column gives has_weights={}, expected {}", schema.has_weights(),
                       expected.has_weights());
  }
  return {};
}

void check_column_names_applied(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                const proto::CatalogSite& result) {
  const proto::CatalogHolder* holder = find_holder(site, record.holder());
  if (record.is_acknowledged() || (holder != nullptr && !has_unnamed_columns(*holder))) return;
  const std::string difference = describe_schema_difference(record.schema(), result.schema());
  if (difference.empty() || !shares_rows(result, record.partitions())) return;
  throw Error(ErrorCode::kConflict, "{} as the site has now", difference);
}

proto::CatalogSite apply_record(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                const HistoryLoader& load_history) {
  const proto::CatalogHolder* found = find_holder(site, record.holder());
  const proto::CatalogHolder& holder = found != nullptr ? *found : proto::CatalogHolder::default_instance();
  if (found == nullptr && site.is_rebuilt() && !site.is_retired() && (is_damaged(site) || record.is_acknowledged())) {
    throw Error(ErrorCode::kConflict, "the site {}", kDamagedSiteReason);
  }
  if (!is_successor(record, holder)) {
    throw Error(ErrorCode::kConflict,
                "version={} (store_id={:016x}) does not follow the recorded version={} (store_id={:016x}); restore the "
                "site's disk, or confirm its contents with `coreset site-accept`",
                record.version().version(), record.version().store_id(), holder.version().version(),
                holder.version().store_id());
  }
  if (site.is_retired() && is_unlisted(holder)) return list_retired_partitions(site, record);
  proto::CatalogSite result = site;
  PartitionMap partitions = merge_record(result, record);
  // The record may be that of a retry or a copy.
  for (auto& [name, partition] : partitions) {
    if (contains_partition(record.partitions(), partition)) partition.clear_is_unacknowledged();
  }
  // After a restore, the retirement may be older than the holder's rows.
  if (site.is_retired() && (!partitions.empty() || (record.is_acknowledged() && !record.partitions().empty()))) {
    throw Error(ErrorCode::kConflict, "the site is retired; `coreset site-accept` returns it to the dataset");
  }
  for (const auto& [name, partition] : partitions) {
    if (record.holder() != record.version().site() && !record.is_acknowledged() &&
        contains_partition(site.purged(), partition)) {
      throw Error(ErrorCode::kConflict, "these contents of partition={} were purged; ingest the site's current files",
                  name);
    }
  }
  if (found == nullptr && site.partitions().empty() && site.version().version() == site.last_unlisted_version() &&
      site.version().row_count() > 0) {
    throw Error(ErrorCode::kConflict, "its partitions are not recorded yet; run `coreset site-collect` on its host");
  }
  if (!site.is_retired()) set_partitions(result, partitions, record);
  update_holder(result, record);
  apply_purges(result, site, record, load_history);
  return result;
}

namespace {

// The repetition of a replacement is no late retry if an acceptance has returned `partition`, which it had removed.
void erase_undone_replacements(proto::CatalogSite& site, const proto::Partition& partition) {
  for (const proto::Removal& removal : site.removals()) {
    if (removal.digest().empty() || !is_removed_by(partition, removal)) continue;
    erase_elements(*site.mutable_superseded(), [&](const proto::Partition& superseded) {
      return superseded.name().empty() && superseded.digest() == removal.digest();
    });
  }
}

// apply_acceptance for a site that is not retired.
proto::CatalogSite accept_record(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                 std::uint64_t reserved_order, const HistoryLoader& load_history,
                                 const std::set<std::string>& conflicting_names) {
  const bool is_unknown_holder = site.is_rebuilt() && find_holder(site, record.holder()) == nullptr;
  // A rebuilt entry may lack other holders too.
  const auto is_held_by_other = [&](const proto::Partition& partition) {
    return is_unknown_holder || has_other_holder(site, record, partition);
  };
  proto::CatalogSite result = site;
  PartitionMap partitions = is_unknown_holder ? merge_unknown_holder(result, record, reserved_order, load_history())
                                              : merge_record(result, record);
  std::erase_if(partitions, [&](const auto& entry) {
    if (is_held_by_other(entry.second) || contains_partition(record.partitions(), entry.second)) return false;
    // The lost commands may be repeated, so they are no late retries.
    erase_elements(*result.mutable_superseded(), [&](const proto::Partition& superseded) {
      return superseded.name().empty() || superseded.name() == entry.first;
    });
    // An append's rows may be superseded under another name too. Its key covers no other partition.
    erase_elements(*result.mutable_keys(), [&](const proto::IngestKey& key) {
      return entry.first.starts_with(kUnnamedPrefix) && key.key_checksum() == entry.second.key_checksum();
    });
    return true;
  });
  purge_unlisted_partitions(result, record, load_history);
  // Where another holder has part of the newest version, an older disk must not bring back what was since removed.
  // Otherwise it undoes its holder's lost commands, but no purge and no other holder's removal.
  const bool has_replica = is_unknown_holder || std::ranges::any_of(site.partitions(), is_held_by_other);
  for (const proto::Partition& partition : record.partitions()) {
    const auto is_lost_earlier = [&](const proto::Revocation& revocation) {
      return revocation.cause() == proto::Revocation::CAUSE_ACCEPTANCE && revocation.partition() == partition.name() &&
             revocation.digest() == partition.digest();
    };
    const auto is_binding = [&](const proto::Removal& removal) {
      // A drop under job store version 2 may have been this holder's.
      const bool may_be_own = removal.holder() == record.holder() || (removal.holder().empty() && !removal.is_purge());
      return is_removed_by(partition, removal) && (has_replica || !may_be_own);
    };
    const bool was_lost = std::ranges::any_of(site.revocations(), is_lost_earlier);
    if (conflicting_names.contains(partition.name()) &&
        (has_removal(site, partition) || (!was_lost && contains_partition(site.superseded(), partition)))) {
      continue;
    }
    if ((!has_replica || was_lost) && !contains_partition(result.purged(), partition) &&
        std::ranges::none_of(result.removals(), is_binding) &&
        partitions.try_emplace(partition.name(), partition).second) {
      erase_undone_replacements(result, partition);
    }
  }
  // Jobs wait for a partition that the site has never had, but not for one that it has lost or dropped.
  for (const auto* earlier_partitions : {&site.partitions(), &record.former_partitions()}) {
    for (const proto::Partition& partition : *earlier_partitions) {
      if (partitions.contains(partition.name()) ||
          std::ranges::binary_search(result.superseded(), partition.name(), {}, &proto::Partition::name)) {
        continue;
      }
      proto::Partition removed;
      removed.set_name(partition.name());
      add_superseded(result, removed);
    }
  }
  // Damage loses the schema, and so did a retirement under job store version 2.
  if ((is_unknown_holder || site.schema().dimension() == 0) && shares_rows(site, record.partitions()) &&
      record.column_name_order() >= site.column_name_order()) {
    set_schema(result, record, true);
  }
  if (!is_unknown_holder || has_other_partitions(site, partitions)) {
    set_partitions(result, partitions, record);
  } else if (site.holders().empty()) {
    (*result.mutable_version() = record.version())
        .set_version(std::max(site.version().version(), record.version().version()));
  }
  // Even if a rebuilt site keeps its partitions, the next holder's removals must spare those that this one stored
  // later.
  for (proto::Partition& partition : *result.mutable_partitions()) {
    partition.set_order(partitions.at(partition.name()).order());
  }
  proto::CatalogHolder& holder = update_holder(result, record);
  apply_purges(result, site, record, load_history);
  erase_elements(*result.mutable_revocations(), [&](const proto::Revocation& revocation) {
    const auto entry = partitions.find(revocation.partition());
    if (revocation.cause() == proto::Revocation::CAUSE_RETIREMENT) return true;
    if (entry == partitions.end() || entry->second.digest() != revocation.digest()) return false;
    // The repair applied another holder's purge before it knew that this holder's ingest was later.
    const bool is_spared = is_unknown_holder && revocation.end_version() > site.rebuilt_version() &&
                           !contains_partition(site.partitions(), entry->second);
    return revocation.cause() == proto::Revocation::CAUSE_ACCEPTANCE || is_spared;
  });

  const proto::CatalogHolder* previous = find_holder(site, record.holder());
  if (previous == nullptr || is_same_commit(record.version(), previous->version())) return result;
  const bool is_same_store = record.version().store_id() == previous->version().store_id();
  if (previous->version().version() == 0 ||
      (is_same_store && record.version().version() > previous->version().version())) {
    return result;
  }
  *holder.mutable_discarded_version() = previous->version();
  const std::uint64_t last_kept_version = is_same_store ? record.version().version() : 0;
  add_revocation(result, proto::Revocation::CAUSE_ACCEPTANCE,
                 {.added_version = last_kept_version + 1, .removed_version = site.last_unlisted_version() + 1});
  // The catalog does not list the removed partitions that another holder retains for jobs.
  const bool is_only_holder = std::ranges::none_of(site.holders(), std::bind_front(is_other_holder, std::cref(record)));
  for (const PartitionLifetime& lifetime : load_history()) {
    const bool is_lost = lifetime.removed_version == 0 ||
                         (is_only_holder && !contains_partition(record.former_partitions(), lifetime.partition) &&
                          !contains_partition(record.partitions(), lifetime.partition));
    if (is_lost && !contains_partition(result.partitions(), lifetime.partition)) {
      add_revocation(result, proto::Revocation::CAUSE_ACCEPTANCE, lifetime);
    }
  }
  return result;
}

}  // namespace

proto::CatalogSite apply_acceptance(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                    std::uint64_t min_order, std::uint64_t reserved_order,
                                    const HistoryLoader& load_history, const std::set<std::string>& conflicting_names) {
  proto::CatalogSite result = site.is_retired() ? undo_retirement(site, record) : site;
  if (site.is_rebuilt() && site.repair_order() == 0) result.set_repair_order(std::max(site.order() + 1, min_order));
  result = accept_record(result, record, reserved_order, load_history, conflicting_names);
  // The retirement's version has no partitions.
  if (site.is_retired() && !result.partitions().empty() && result.version().version() == site.version().version()) {
    result.mutable_version()->set_version(site.version().version() + 1);
  }
  return result;
}

proto::CatalogSite apply_retirement(const proto::CatalogSite& site, bool should_purge, std::uint64_t min_order,
                                    const HistoryLoader& load_history) {
  proto::CatalogSite result = site;
  if (!site.is_retired()) {
    result.set_is_retired(true);
    *result.mutable_retired_partitions() = site.partitions();
    // An acceptance may have undone a stored removal, which undo_retirement must not apply again.
    for (proto::Partition& partition : *result.mutable_retired_partitions()) {
      for (const proto::Removal& removal : site.removals()) {
        if (is_removed_by(partition, removal)) partition.set_order(removal.order());
      }
    }
    *result.mutable_retired_schema() = site.schema();
    result.clear_partitions();
    result.clear_schema();
    result.mutable_version()->set_row_count(0);
    result.mutable_version()->set_version(site.version().version() + 1);
  }
  add_revocation(result, should_purge ? proto::Revocation::CAUSE_PURGE : proto::Revocation::CAUSE_RETIREMENT, {});
  if (should_purge) {
    for (const PartitionLifetime& lifetime : load_history()) add_purged_partition(result, lifetime.partition);
    proto::Removal removal;
    removal.set_is_purge(true);
    removal.set_order(std::max(site.order() + 1, min_order));
    for (const proto::CatalogHolder& holder : site.holders()) {
      removal.set_order(std::max(removal.order(), get_recorded_order(holder) + 1));
    }
    store_removal(result, removal);
  }
  return result;
}

proto::SiteRetention describe_partitions(const proto::CatalogSite& site, std::uint64_t min_order) {
  proto::SiteRetention retention;
  *retention.mutable_purged() = site.purged();
  for (const proto::Partition& partition : site.partitions()) (*retention.add_current() = partition).clear_files();
  *retention.mutable_superseded() = site.superseded();
  *retention.mutable_keys() = site.keys();
  std::set<std::string> former_names;
  for (const proto::Partition& partition : site.superseded()) former_names.insert(partition.name());
  for (const proto::Revocation& revocation : site.revocations()) former_names.insert(revocation.partition());
  former_names.erase("");
  retention.mutable_former_names()->Assign(former_names.begin(), former_names.end());
  for (const proto::Revocation& revocation : site.revocations()) {
    if (revocation.cause() != proto::Revocation::CAUSE_ACCEPTANCE ||
        !revocation.partition().starts_with(kUnnamedPrefix))
      continue;
    proto::Partition& lost = *retention.add_lost_appends();
    lost.set_name(revocation.partition());
    lost.set_digest(revocation.digest());
  }
  retention.set_order(std::max(site.order() + 1, min_order));
  std::map<std::string, std::uint64_t> purge_orders;
  for (const proto::Removal& removal : site.removals() | std::views::filter(&proto::Removal::is_purge)) {
    purge_orders[removal.partition()] = std::max(purge_orders[removal.partition()], removal.order());
  }
  if (!purge_orders.contains("")) {
    // Job store version 2 stored no removal for a purge.
    for (const proto::Partition& partition : site.purged()) {
      purge_orders.try_emplace(partition.name(), std::numeric_limits<std::uint64_t>::max());
    }
  }
  for (const auto& [name, order] : purge_orders) {
    proto::Removal& purge = *retention.add_purges();
    purge.set_partition(name);
    purge.set_order(order);
  }
  *retention.mutable_column_name_checksums() = site.column_name_checksums();
  for (const proto::Removal& removal : site.removals()) {
    const bool is_unnamed = removal.partition().empty() || removal.partition().starts_with(kUnnamedPrefix);
    if (is_unnamed && !removal.holder().empty()) *retention.add_unnamed_removals() = removal;
    if (!is_unnamed) *retention.add_named_removals() = removal;
  }
  for (const proto::CatalogHolder& holder : site.holders()) {
    (*retention.mutable_recorded_orders())[holder.name()] = get_recorded_order(holder);
  }
  retention.set_is_retired(site.is_retired());
  if (const proto::Removal* purge = find_retirement_purge(site)) retention.set_retirement_purge_order(purge->order());
  retention.set_lacks_schema(lacks_schema(site));
  return retention;
}

const proto::Revocation* find_revocation(const proto::CatalogSite& site, const proto::SiteVersion& version) {
  // Job store version 1 counted no partitions, and reused version numbers after an acceptance, even down to 0.
  const std::uint64_t number =
      version.partition_count() == 0 ? std::min(version.version(), site.last_unlisted_version()) : version.version();
  const proto::Revocation* found = nullptr;
  for (const proto::Revocation& revocation : site.revocations()) {
    const bool is_selected =
        revocation.partition().empty() ||
        is_partition_selected(revocation.partition(), version.first_partition(), version.last_partition());
    if (!is_selected || version.row_count() == 0 || number < revocation.first_version() ||
        number >= revocation.end_version()) {
      continue;
    }
    if (revocation.cause() == proto::Revocation::CAUSE_PURGE) return &revocation;
    found = &revocation;
  }
  return found;
}

}  // namespace coreset
