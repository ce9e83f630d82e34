// The members of DatasetWriter that order its command among those of other holders.
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/error.h"
#include "base/partition_digest.h"
#include "storage/partitions/dataset_writer.h"

namespace coreset {
namespace {

// Whether no command between `initial` and `latest` has changed a partition, even temporarily, or dropped a name.
bool has_only_copies_since(const proto::SiteRetention& latest, const proto::SiteRetention& initial) {
  const std::set<PartitionKey> superseded_keys = collect_partition_keys(initial.superseded());
  const auto is_newly_superseded = [&](const proto::Partition& partition) {
    return !partition.name().empty() && !superseded_keys.contains(make_partition_key(partition));
  };
  // The purge of an ingest leaves its name current.
  const auto is_later_drop = [&](const proto::Removal& removal) {
    return removal.order() >= initial.order() &&
           !std::ranges::binary_search(latest.current(), removal.partition(), {}, &proto::Partition::name);
  };
  return collect_partition_keys(latest.current()) == collect_partition_keys(initial.current()) &&
         std::ranges::none_of(latest.superseded(), is_newly_superseded) &&
         std::ranges::none_of(latest.named_removals(), is_later_drop);
}

// Whether `removal` covers the name of the new `entry`, or that of a removed partition of which it appends a copy.
bool is_undone_by(const proto::SiteRetention& catalog, const proto::Removal& removal,
                  const proto::PartitionEntry& entry) {
  if (removal.partition().empty() || removal.partition() == entry.name()) return true;
  const auto removed = std::ranges::equal_range(catalog.superseded(), removal.partition(), {}, &proto::Partition::name);
  return entry.name().starts_with(kUnnamedPrefix) &&
         std::ranges::contains(removed, entry.digest(), &proto::Partition::digest);
}

// Whether the contents of `partition`, which is current in `latest`, were removed after `initial` and ingested again.
bool was_removed_since(const proto::SiteRetention& latest, const proto::SiteRetention& initial,
                       const proto::Partition& partition) {
  const auto count_superseded = [&](const proto::SiteRetention& catalog) {
    return std::ranges::count(
        std::ranges::equal_range(catalog.superseded(), partition.name(), {}, &proto::Partition::name),
        partition.digest(), &proto::Partition::digest);
  };
  // `superseded` lists the same contents and key only once.
  const auto is_intermediate = [&](const proto::Removal& removal) {
    return (removal.partition().empty() || removal.partition() == partition.name()) &&
           removal.order() >= initial.order() && removal.order() < partition.order();
  };
  return count_superseded(latest) > count_superseded(initial) ||
         std::ranges::any_of(latest.named_removals(), is_intermediate) ||
         std::ranges::any_of(latest.unnamed_removals(), is_intermediate);
}

bool has_new_key(const proto::SiteRetention& catalog, const CommandIntent& intent) {
  return !intent.key.empty() && !is_key_used(catalog, catalog.current(), compute_key_checksum(intent.key));
}

}  // namespace

std::uint64_t DatasetWriter::get_next_order() const {
  return std::max(catalog_.order(), get_order(manifest_, get_newest_version(manifest_)) + 1);
}

void DatasetWriter::check_later_commands(const proto::Manifest& manifest, const CommandIntent& intent,
                                         const PartitionList& new_partitions) const {
  if (!writer_lock_.initial_catalog) return;
  const proto::SiteRetention& initial_catalog = *writer_lock_.initial_catalog;
  const auto check_order = [&](std::uint64_t order, std::string_view name) {
    if (order < initial_catalog.order()) return;
    throw Error(ErrorCode::kConflict,
                "a command that started later or overtook this one changed partition={} while this one waited for the "
                "lock on dataset={:?}; nothing was changed. Check `coreset partitions` before repeating this command",
                name, context_.dataset);
  };
  const std::set<PartitionKey> current_keys = collect_partition_keys(catalog_.current());
  for (const proto::PartitionEntry* entry : new_partitions) {
    if (current_keys.contains(make_partition_key(*entry))) continue;
    // Only `purges` has the purge of a retirement.
    for (const auto* removals : {&catalog_.named_removals(), &catalog_.unnamed_removals(), &catalog_.purges()}) {
      for (const proto::Removal& removal : *removals) {
        if (removal.order() < std::numeric_limits<std::uint64_t>::max() && is_undone_by(catalog_, removal, *entry))
          check_order(removal.order(), entry->name());
      }
    }
  }
  // A copy raises the order of contents that the site had, or that an earlier command at this holder had yet to record,
  // but counts as earlier.
  std::set<PartitionKey> earlier_keys = collect_partition_keys(initial_catalog.current());
  const auto recorded = initial_catalog.recorded_orders().find(registry_.get_holder());
  const std::uint64_t recorded_order = recorded == initial_catalog.recorded_orders().end() ? 0 : recorded->second;
  for (const proto::PartitionEntry* entry : list_current_partitions(manifest_)) {
    const std::uint64_t order = get_partition_order(manifest_, *entry);
    if (order > recorded_order && order < initial_catalog.order()) earlier_keys.insert(make_partition_key(*entry));
  }
  const std::set<PartitionKey> removed_keys = list_removed_partitions(catalog_, manifest, intent);
  for (const proto::Partition& partition : catalog_.current()) {
    const PartitionKey key = make_partition_key(partition);
    if (removed_keys.contains(key) &&
        (!earlier_keys.contains(key) || was_removed_since(catalog_, initial_catalog, partition))) {
      check_order(partition.order(), partition.name());
    }
  }
}

void DatasetWriter::check_holders_accepted() const {
  if (!catalog_.is_restore_unconfirmed()) return;
  std::set<std::string> holders = {registry_.get_holder()};
  for (const auto& [holder, order] : catalog_.recorded_orders()) holders.insert(holder);
  // An ingest records its own holder's lost commands.
  if (holders.size() == 1) return;
  for (const std::string& holder : catalog_.accepted_holders()) holders.erase(holder);
  if (holders.empty()) return;
  if (catalog_.is_retired()) {
    throw Error(ErrorCode::kConflict,
                "the site is retired; `coreset site-accept` at holders={} returns it to dataset={:?}",
                fmt::join(holders, ","), context_.dataset);
  }
  throw Error(ErrorCode::kConflict,
              "cannot ingest into dataset={:?}: the restored job store may lack commands of site={} that this one "
              "would undo; nothing was changed. Run `coreset site-accept` at holders={}, with --replica-of for a "
              "replica, also if an earlier leader accepted them. If one is lost, accept an empty directory for it, or "
              "accept the others and run `coreset confirm-restore`, after which an ingest can undo its commands",
              context_.dataset, context_.site, fmt::join(holders, ","));
}

void DatasetWriter::renew_overtaken_order(const proto::Manifest& manifest, const CommandIntent& intent) {
  const std::set<PartitionKey> removed_keys = list_removed_partitions(catalog_, manifest, intent);
  if (removed_keys.empty()) return;
  const proto::SiteRetention latest = registry_.get_retention();
  const auto copied = std::ranges::find_if(latest.current(), [&](const proto::Partition& partition) {
    return partition.order() >= get_next_order() && removed_keys.contains(make_partition_key(partition));
  });
  if (copied == latest.current().end()) return;
  // The command's checks hold only for the partitions that it has read.
  if (!has_only_copies_since(latest, catalog_)) throw make_concurrent_change_error(copied->name());
  catalog_.set_order(latest.order());
}

std::uint64_t DatasetWriter::find_concurrent_order(const proto::SiteRetention& latest) const {
  std::uint64_t max_order = 0;
  for (const auto& [holder, order] : latest.reserved_orders()) {
    const auto recorded = catalog_.recorded_orders().find(holder);
    const bool was_recorded = recorded != catalog_.recorded_orders().end() && order <= recorded->second;
    if (!was_recorded && holder != registry_.get_holder()) max_order = std::max(max_order, order);
  }
  return max_order;
}

void DatasetWriter::store_raised_orders(const CommandIntent& intent) {
  const auto is_unchanged = [&](const proto::PartitionEntry& entry) {
    return entry.removed_version() == 0 && entry.added_version() <= parent_version_ &&
           intent.ingested_partitions.contains(entry.name());
  };
  if (std::ranges::none_of(manifest_.partitions(), is_unchanged)) return;
  const proto::SiteRetention latest = registry_.get_retention();
  // A restore has lost the reservations of the holders that were not accepted since. Without a new key, the ingest may
  // be a late retry, which must not undo their commands after the next restore.
  const std::uint64_t concurrent_order =
      has_new_key(catalog_, intent) && (catalog_.is_restore_unconfirmed() || latest.recorded_orders_size() > 1)
          ? latest.order()
          : find_concurrent_order(latest);
  if (concurrent_order == 0) return;

  const bool has_committed = get_newest_version(manifest_) != parent_version_;
  proto::Manifest manifest = manifest_;
  if (!has_committed) {
    manifest.add_versions();
    complete_manifest(manifest);
  }
  bool has_changes = false;
  const std::set<PartitionKey> current_keys = collect_partition_keys(latest.current());
  for (proto::PartitionEntry& entry : *manifest.mutable_partitions()) {
    if (is_unchanged(entry) && current_keys.contains(make_partition_key(entry)) &&
        get_partition_order(manifest, entry) <= concurrent_order) {
      entry.set_reingested_version(get_newest_version(manifest));
      has_changes = true;
    }
  }
  const auto is_later_replacement = [&](const proto::VersionEntry& version) {
    return version.order() > concurrent_order &&
           std::ranges::contains(version.removals(), "", &proto::Removal::partition);
  };
  // If the site has other partitions, an overlapping command has prevailed over the replacement.
  if (proto::VersionEntry& version = *manifest.mutable_versions()->rbegin();
      intent.is_replacement && !has_committed && version.digest() == compute_partition_list_digest(latest.current()) &&
      std::ranges::none_of(manifest.versions(), is_later_replacement)) {
    *version.add_removals() = list_removals(manifest, intent).front();
    has_changes = true;
  }
  if (!has_changes) return;
  write_manifest(std::move(manifest));
  if (!has_committed) record_version({});
}

}  // namespace coreset
