#include "job_store/record_merge.h"

#include <vector>

#include "base/error.h"
#include "base/partition_digest.h"
#include "job_store/catalog_site.h"

namespace coreset {
namespace {

bool is_named_by(const proto::Partition& partition, const proto::Removal& removal) {
  return removal.partition().empty() || removal.partition() == partition.name();
}

void insert_sorted(google::protobuf::RepeatedPtrField<proto::Partition>& partitions, proto::Partition partition) {
  const auto index =
      std::ranges::upper_bound(partitions, partition.name(), {}, &proto::Partition::name) - partitions.begin();
  partitions.Add(std::move(partition));
  std::rotate(partitions.pointer_begin() + index, partitions.pointer_end() - 1, partitions.pointer_end());
}

// Returns the removals of `record`, each with its order and holder. A retirement's purge has no holder.
std::vector<proto::Removal> list_removals(const proto::CatalogSite& site, const proto::CatalogHolder& holder,
                                          const proto::SiteRecord& record, std::uint64_t record_order) {
  std::vector<proto::Removal> removals(record.removals().begin(), record.removals().end());
  // A partition that the holder no longer lists is dropped, even if no removal names it.
  if (record.version().store_id() == holder.version().store_id() &&
      record.version().version() > holder.version().version()) {
    for (const proto::Partition& partition : holder.partitions()) {
      if (!std::ranges::binary_search(record.partitions(), partition.name(), {}, &proto::Partition::name) &&
          contains_partition(site.partitions(), partition) &&
          !std::ranges::contains(record.followed_drops(), partition.name()) &&
          std::ranges::none_of(record.removals(), std::bind_front(is_named_by, std::cref(partition)))) {
        removals.emplace_back().set_partition(partition.name());
      }
    }
  }
  for (proto::Removal& removal : removals) {
    if (removal.order() == 0) removal.set_order(record_order);
    if (removal.holder().empty()) removal.set_holder(record.holder());
  }
  if (record.retirement_purge_order() > 0) {
    proto::Removal& purge = removals.emplace_back();
    purge.set_is_purge(true);
    purge.set_order(record.retirement_purge_order());
  }
  return removals;
}

// Whether `repetition` appends the rows of the append `attempt`, with its key if it has one.
bool is_same_append(const proto::Partition& attempt, const proto::Partition& repetition) {
  return attempt.name().starts_with(kUnnamedPrefix) && repetition.name().starts_with(kUnnamedPrefix) &&
         attempt.digest() == repetition.digest() &&
         (attempt.key_checksum() == 0 || attempt.key_checksum() == repetition.key_checksum());
}

bool is_absent_from_holder(const proto::CatalogHolder& holder, const proto::SiteRecord& record,
                           const proto::Partition& partition) {
  const auto is_former_copy = [&](const proto::Partition& former) {
    return former.name() == partition.name() && former.digest() == partition.digest() &&
           former.order() >= partition.order();
  };
  return !contains_partition(holder.partitions(), partition) && !contains_partition(record.partitions(), partition) &&
         std::ranges::none_of(record.former_partitions(), is_former_copy);
}

// Whether `partition` is an interrupted append whose rows another holder has since appended under another name. Had the
// catalog listed `partition` then, that later append would have been its copy.
bool is_repeated_elsewhere(const proto::CatalogHolder& holder, const proto::SiteRecord& record,
                           const proto::Partition& partition, const PartitionMap& partitions) {
  return std::ranges::any_of(partitions | std::views::values, [&](const proto::Partition& other) {
    return is_same_append(partition, other) && is_absent_from_holder(holder, record, other) &&
           (!record.is_acknowledged() || partition.order() < other.order());
  });
}

bool contains_key(const proto::CatalogSite& site, const proto::IngestKey& key) {
  return std::ranges::any_of(site.keys(), [&](const proto::IngestKey& other) {
    return other.key_checksum() == key.key_checksum() && other.input_checksum() == key.input_checksum();
  });
}

// Whether a command with `key_checksum` repeats the earlier one that stored the superseded `name` and `digest`.
bool is_repetition(const proto::CatalogSite& site, const std::string& name, const std::string& digest,
                   std::uint64_t key_checksum) {
  // A removal under job store version 2 overlaps no later command, and the commands of that release could undo it.
  const auto is_superseded = [&](const proto::Partition& other) {
    return other.digest() == digest && other.order() == 0;
  };
  return std::ranges::any_of(std::ranges::equal_range(site.superseded(), name, {}, &proto::Partition::name),
                             is_superseded) &&
         (key_checksum == 0 || is_key_used(site, site.partitions(), key_checksum));
}

// A holder refuses a repetition that would change the site as it was when the command started. One that would change it
// now has overlapped another holder's command, which prevails although its order is lower.
void preserve_overlapping_commands(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                   const std::vector<proto::Removal>& removals, std::vector<proto::Partition>& added,
                                   PartitionMap& partitions) {
  for (const proto::Removal& removal : removals) {
    if (removal.digest().empty() || !is_repetition(site, "", removal.digest(), removal.key_checksum())) continue;
    for (auto& [name, partition] : partitions) {
      if (!is_removed_by(partition, removal)) continue;
      partition.set_order(removal.order());
      std::erase_if(added, [&](const proto::Partition& other) { return other.order() == removal.order(); });
    }
  }
  std::erase_if(added, [&](const proto::Partition& partition) {
    // apply_record refuses such a record.
    const bool is_purged_copy =
        record.holder() != record.version().site() && contains_partition(site.purged(), partition);
    // A partition that the command has kept has the key of an earlier one.
    const auto key = std::ranges::find(record.keys(), partition.order(), &proto::IngestKey::order);
    const std::uint64_t key_checksum = key == record.keys().end() ? 0 : key->key_checksum();
    if (is_purged_copy || contains_partition(site.partitions(), partition) ||
        !is_repetition(site, partition.name(), partition.digest(), key_checksum))
      return false;
    const bool is_replacement = std::ranges::any_of(removals, [&](const proto::Removal& removal) {
      return removal.partition().empty() && removal.order() == partition.order();
    });
    if (partition.name().starts_with(kUnnamedPrefix)) {
      // Without a key, a holder of all partitions may append removed rows again.
      const auto is_held = [&](const auto& other) { return contains_partition(record.partitions(), other); };
      return !is_replacement && (key_checksum != 0 || !std::ranges::all_of(site.partitions(), is_held));
    }
    // Without a key, a dropped partition may be ingested again.
    if (key_checksum == 0 && !partitions.contains(partition.name())) return false;
    // The command counts as the earlier one, so it removes nothing that may be the other's input.
    for (auto& [name, current] : partitions) {
      if (name == partition.name() || (is_replacement && has_other_holder(site, record, current))) {
        current.set_order(std::max(current.order(), partition.order()));
      }
    }
    return true;
  });
}

// Adds `partition`, which the holder has stored since its last record, unless a command of a higher order prevails.
void merge_partition(proto::CatalogSite& site, const proto::CatalogHolder& holder, const proto::SiteRecord& record,
                     const proto::Partition& partition, PartitionMap& partitions) {
  const auto current = partitions.find(partition.name());
  if (current != partitions.end() && current->second.digest() == partition.digest()) return;
  bool is_outdated = current != partitions.end() && current->second.order() >= partition.order();
  bool is_removed = false;
  for (const proto::Removal& removal : site.removals()) {
    if (!is_removed_by(partition, removal)) continue;
    is_removed = true;
    if (removal.is_purge()) add_purged_partition(site, partition);
  }
  const bool has_name_collision = !is_removed && current != partitions.end() &&
                                  partition.name().starts_with(kUnnamedPrefix) &&
                                  !contains_partition(holder.partitions(), current->second);
  if (has_name_collision) {
    const bool is_acknowledged = record.is_acknowledged() && !partition.is_unacknowledged();
    if (is_acknowledged && !current->second.is_unacknowledged()) {
      throw Error(ErrorCode::kConflict,
                  "another holder has appended other rows as partition={} while the catalog lacked this holder's, "
                  "after an accepted loss or a restore of the job store; run `coreset site-accept` at the other "
                  "holders, and then here. If this error remains, remove this holder's copy. Append its files of that "
                  "partition at another holder only if `coreset partitions` shows that the site lacks those rows",
                  partition.name());
    }
    is_outdated = !is_acknowledged;
  }
  if (is_outdated || is_removed || is_repeated_elsewhere(holder, record, partition, partitions)) {
    add_superseded(site, partition, has_name_collision && is_outdated);
  } else {
    if (has_name_collision) add_superseded(site, current->second, true);
    // After a restore, an interrupted attempt may have been accepted before this repetition.
    std::erase_if(partitions, [&](const auto& entry) {
      return record.is_acknowledged() && entry.second.order() < partition.order() &&
             is_same_append(entry.second, partition) && is_absent_from_holder(holder, record, entry.second);
    });
    partitions[partition.name()] = partition;
  }
}

}  // namespace

proto::Partition extract_identity(const proto::Partition& partition) {
  proto::Partition identity;
  identity.set_name(partition.name());
  identity.set_digest(partition.digest());
  return identity;
}

std::uint64_t get_recorded_order(const proto::CatalogHolder& holder) {
  return holder.order() > 0 ? holder.order() : static_cast<std::uint64_t>(holder.version().commit_unix_ms());
}

bool is_removed_by(const proto::Partition& partition, const proto::Removal& removal) {
  return is_named_by(partition, removal) && partition.order() < removal.order();
}

void add_purged_partition(proto::CatalogSite& site, const proto::Partition& partition) {
  if (!contains_partition(site.purged(), partition)) insert_sorted(*site.mutable_purged(), extract_identity(partition));
}

void add_superseded(proto::CatalogSite& site, const proto::Partition& partition, bool is_name_collision) {
  const auto is_equal = [&](const proto::Partition& other) {
    return other.digest() == partition.digest() && other.key_checksum() == partition.key_checksum() &&
           (other.order() == 0 || other.is_unacknowledged());
  };
  if (std::ranges::any_of(std::ranges::equal_range(site.superseded(), partition.name(), {}, &proto::Partition::name),
                          is_equal)) {
    return;
  }
  proto::Partition superseded = extract_identity(partition);
  superseded.set_key_checksum(partition.key_checksum());
  if (is_name_collision) {
    superseded.set_is_unacknowledged(true);
    superseded.set_order(partition.order());
  }
  insert_sorted(*site.mutable_superseded(), std::move(superseded));
}

void store_removal(proto::CatalogSite& site, const proto::Removal& removal) {
  site.set_order(std::max(site.order(), removal.order()));
  for (proto::Partition& superseded : *site.mutable_superseded()) {
    if (!superseded.is_unacknowledged() || !is_removed_by(superseded, removal)) continue;
    superseded.clear_is_unacknowledged();
    superseded.clear_order();
  }
  if (!removal.digest().empty()) {
    proto::Partition replacement;
    replacement.set_digest(removal.digest());
    replacement.set_key_checksum(removal.key_checksum());
    add_superseded(site, replacement);
  }
  const auto stored = std::ranges::find_if(*site.mutable_removals(), [&](const proto::Removal& other) {
    return other.partition() == removal.partition() && other.holder() == removal.holder() &&
           other.is_purge() == removal.is_purge();
  });
  if (stored == site.mutable_removals()->end()) {
    *site.add_removals() = removal;
  } else if (stored->order() < removal.order()) {
    *stored = removal;
  }
}

void check_key_not_reused(const proto::CatalogSite& site, const proto::SiteRecord& record,
                          const proto::CatalogSite& result) {
  const auto key = std::ranges::find(record.keys(), record.order(), &proto::IngestKey::order);
  if (key == record.keys().end() || contains_key(site, *key) ||
      !std::ranges::contains(site.keys(), key->key_checksum(), &proto::IngestKey::key_checksum) ||
      compute_partition_list_digest(result.partitions()) == compute_partition_list_digest(site.partitions())) {
    return;
  }
  throw Error(ErrorCode::kConflict,
              "an earlier ingest at this site used the same --key with other rows; use a new key");
}

PartitionMap merge_record(proto::CatalogSite& site, const proto::SiteRecord& record) {
  const proto::CatalogHolder* found = find_holder(site, record.holder());
  const proto::CatalogHolder& holder = found != nullptr ? *found : proto::CatalogHolder::default_instance();
  const std::uint64_t record_order = record.order() > 0 ? record.order() : site.order() + 1;
  const std::vector<proto::Removal> removals = list_removals(site, holder, record, record_order);
  const bool is_later_version = record.version().version() > holder.version().version() &&
                                record.version().store_id() == holder.version().store_id();

  PartitionMap partitions;
  for (const proto::Partition& partition : site.partitions()) partitions[partition.name()] = partition;
  std::vector<proto::Partition> added;
  for (proto::Partition partition : record.partitions()) {
    const bool was_held = contains_partition(holder.partitions(), partition);
    const bool is_first_listing = holder.version().version() == 0 || is_unlisted(holder);
    const bool is_new = !was_held && (is_later_version || is_first_listing);
    if (partition.order() == 0 && is_new) partition.set_order(record_order);
    // A command that removes other contents and keeps these has stored them again.
    for (const proto::Removal& removal : removals) {
      if (is_removed_by(partition, removal)) partition.set_order(removal.order());
    }
    if (contains_partition(site.partitions(), partition)) {
      proto::Partition& current = partitions[partition.name()];
      current.set_order(std::max(current.order(), partition.order()));
      if (current.key_checksum() == 0) current.set_key_checksum(partition.key_checksum());
    }
    site.set_order(std::max(site.order(), partition.order()));
    if (partition.order() > get_recorded_order(holder) || (is_new && !contains_partition(site.purged(), partition)))
      added.push_back(std::move(partition));
  }
  if (!record.is_acknowledged()) preserve_overlapping_commands(site, record, removals, added, partitions);
  for (const proto::Removal& removal : removals) {
    std::erase_if(partitions, [&](const auto& entry) { return is_removed_by(entry.second, removal); });
    store_removal(site, removal);
  }
  std::erase_if(partitions, [&](const auto& entry) {
    return std::ranges::any_of(record.followed_purges(), [&](const proto::Partition& purge) {
      return purge.name() == entry.first && purge.digest() == entry.second.digest() &&
             entry.second.order() < purge.order();
    });
  });
  for (const proto::Partition& partition : added) merge_partition(site, holder, record, partition, partitions);
  for (const proto::Partition& partition : site.partitions()) {
    const auto current = partitions.find(partition.name());
    if (current == partitions.end() || current->second.digest() != partition.digest()) add_superseded(site, partition);
  }
  for (proto::IngestKey key : record.keys()) {
    key.clear_order();
    if (!contains_key(site, key)) *site.add_keys() = std::move(key);
  }
  site.set_order(std::max(site.order(), record.order()));
  return partitions;
}

}  // namespace coreset
