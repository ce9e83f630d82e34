#include "catalog/state/site_change.h"

#include <algorithm>
#include <utility>

#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

PartitionState& get_mutable_partition(SiteState& site, PartitionNumber number) {
  return site.partitions[site.get_partition(number).get_number() - 1];
}

// `owner` is a CatalogPartition or an ObjectBinding of the entry at `index`.
FileList read_file_list(const auto& owner, std::uint64_t index, std::span<const SharedBytes> attachments) {
  return owner.has_file_list() ? FileList(owner.file_list(), index, attachments) : FileList(owner.files());
}

proto::CatalogPartition copy_without_files(proto::CatalogPartition description) {
  description.clear_files();
  description.clear_file_list();
  // Unlike `description`, a copy has no memory for the cleared fields.
  return {std::as_const(description)};
}

void link_current_partition(const PartitionState& partition, DatasetCatalog& dataset, SiteState& site) {
  PartitionNumber& current = site.names[partition.get_name()].current;
  check_argument(current == 0, "partition={} of site={} has the numbers {} and {}, expected one", partition.get_name(),
                 site.name, current, partition.get_number());
  current = partition.get_number();
  site.row_count += partition.description.row_count();
  dataset.id_files.add_files(site, partition.files);
  dataset.path_files.add_files(site, partition);
}

void unlink_current_partition(const PartitionState& partition, DatasetCatalog& dataset, SiteState& site) {
  PartitionNumber& current = site.names[partition.get_name()].current;
  if (current != partition.get_number()) return;
  current = 0;
  site.row_count -= partition.description.row_count();
  dataset.id_files.remove_files(site, partition.files);
  dataset.path_files.remove_files(site, partition);
}

void record_name_change(const std::string& name, std::uint64_t version, SiteState& site) {
  std::uint64_t& change_version = site.names[name].change_version;
  change_version = std::max(change_version, version);
}

void apply_partitions(std::uint64_t index, const proto::SiteChange& change, std::span<const SharedBytes> attachments,
                      DatasetCatalog& dataset, SiteState& site) {
  for (const proto::CatalogPartition& added : change.added_partitions()) {
    if (added.number() == site.partitions.size() + 1) {
      site.partitions.emplace_back();
    } else {
      const PartitionState& completed = site.get_partition(added.number());
      unlink_current_partition(completed, dataset, site);
      std::erase(site.names[completed.get_name()].partitions, added.number());
    }
    site.partitions[added.number() - 1].description = copy_without_files(added);
    site.partitions[added.number() - 1].files = read_file_list(added, index, attachments);
    std::vector<PartitionNumber>& numbers = site.names[added.name()].partitions;
    numbers.insert(std::ranges::upper_bound(numbers, added.number()), added.number());
    record_name_change(added.name(), added.added_version(), site);
    if (added.key_checksum() != 0) site.key_checksums.insert(added.key_checksum());
  }
  for (const proto::PartitionRemoval& removal : change.removals()) {
    PartitionState& partition = get_mutable_partition(site, removal.number());
    unlink_current_partition(partition, dataset, site);
    partition.removed_version = removal.version();
    record_name_change(partition.get_name(), removal.version(), site);
  }
  for (const proto::CatalogPartition& added : change.added_partitions()) {
    const PartitionState& partition = site.get_partition(added.number());
    if (partition.is_current()) link_current_partition(partition, dataset, site);
  }
  for (const PartitionNumber number : change.purged_partitions()) {
    PartitionState& partition = get_mutable_partition(site, number);
    partition.purge_version = site.version;
    partition.is_deleted = change.is_deletion();
  }
  for (const PartitionNumber number : change.revoked_partitions()) {
    get_mutable_partition(site, number).is_revoked = true;
  }
}

void apply_table(std::uint64_t index, const proto::TableIngest& table, DatasetCatalog& dataset, SiteState& site) {
  site.table = table;
  for (PartitionState& partition : site.partitions) {
    if (partition.is_current()) partition.description.set_table_id(table.table_id());
  }
  dataset.table_history.add_ingest(index, site.name, table);
}

void apply_schema(std::uint64_t index, const proto::DatasetSchema& schema, SiteState& site) {
  site.former_schemas.emplace(index, std::exchange(site.schema, schema));
  std::uint64_t first_pin_index = index;
  for (const auto& [runs, indexes] : site.pins) first_pin_index = std::min(first_pin_index, *indexes.begin());
  site.former_schemas.erase(site.former_schemas.begin(), site.former_schemas.upper_bound(first_pin_index));
  if (has_column_names(schema)) site.column_name_checksums.insert(compute_column_name_checksum(schema));
}

// Records the change's position in the order of first attempts.
void apply_order(std::uint64_t index, std::uint64_t start_index, const proto::SiteChange& change, SiteState& site) {
  const bool is_retry = change.command().has_first_attempt_index();
  const std::uint64_t order_index = is_retry ? change.command().first_attempt_index() + 1 : start_index;
  const auto advance_index = [&](std::uint64_t& stored) { stored = std::max(stored, order_index); };
  if (is_retry && change.version() != 0) site.retry_versions.insert(change.version());
  for (const std::string& name : change.touched_names()) {
    advance_index(site.names[name].order_index);
    if (site.names[name].current == 0) advance_index(site.names[name].removal_order_index);
  }
  for (const proto::PartitionRemoval& removal : change.removals()) {
    const proto::CatalogPartition& removed = site.get_partition(removal.number()).description;
    const PartitionState* current = site.find_current_partition(removed.name());
    if (change.has_command() && (current == nullptr || !has_same_rows(current->description, removed)))
      advance_index(site.names[removed.name()].removal_order_index);
  }
  if (!change.touched_before().empty()) site.ordered_bounds.emplace(order_index, change.touched_before());
  if (!change.touches_all_names() || !change.has_command()) return;
  const std::uint64_t replacement_index = is_retry ? order_index : index;
  site.replacement_order_index = std::max(site.replacement_order_index, replacement_index);
  if (!change.has_table())
    site.file_replacement_order_index = std::max(site.file_replacement_order_index, replacement_index);
}

void apply_names(std::uint64_t index, const proto::SiteChange& change, SiteState& site) {
  const std::uint64_t start_index = change.has_command() ? std::min(change.command().base_index() + 1, index) : index;
  apply_order(index, start_index, change, site);
  for (const std::string& name : change.touched_names()) {
    NameState& state = site.names[name];
    state.touch_index = std::max(state.touch_index, start_index);
    if (state.current == 0) state.drop_index = std::max(state.drop_index, start_index);
  }
  for (const std::string& name : change.purged_names()) {
    site.names[name].purge_version = site.version;
    record_name_change(name, site.version, site);
  }
  if (!change.touched_before().empty()) site.touched_bounds.emplace(start_index, change.touched_before());
  if (!change.touches_all_names()) return;
  if (!change.has_command()) site.drop_all_index = index;
  site.touch_all_index = std::max(site.touch_all_index, start_index);
  site.touch_all_version = std::max(site.touch_all_version, change.version());
}

// A copied directory brings an object to a holder other than the one that wrote it.
PartitionCopy& open_copy(ObjectId object_id, const std::string& holder, SiteState& site) {
  const PartitionState* partition = site.find_bound_partition(object_id);
  check_argument(partition != nullptr, "object_id={:016x} of site={} is not bound", object_id, site.name);
  std::vector<PartitionCopy>& copies = get_mutable_partition(site, partition->get_number()).copies;
  if (const PartitionCopy* copy = partition->find_copy(object_id, holder)) return copies[copy - copies.data()];
  const PartitionCopy original = *std::ranges::find(copies, object_id, &PartitionCopy::object_id);
  return copies.emplace_back(object_id, holder, original.bound_index, 0, original.files, original.is_registered);
}

// Remembers what the holder's last directory has, since an empty mount point cannot erase the rows of its volume.
void replace_directory(const proto::HolderChange& holder, SiteState& site) {
  HolderRecord& record = site.holders[holder.name()];
  const proto::DiskIdentity previous = std::exchange(record.disk, holder.disk());
  if (const auto returned = record.former_directories.extract(record.disk.directory_id());
      previous.directory_id() != 0 || returned) {
    FormerDirectory former{previous};
    for (const PartitionState& partition : site.partitions) {
      if (partition.find_present_copy(holder.name()) == nullptr) continue;
      const bool is_erased = partition.is_purged() ? !record.has_pending_purge()
                                                   : site.is_dead(partition) && !record.needs_synchronization();
      if (!is_erased) former.partitions.push_back(partition.get_number());
    }
    if (previous.directory_id() != 0 && !former.partitions.empty())
      record.former_directories[previous.directory_id()] = std::move(former);
    record.needs_verification = true;
    // Another directory has confirmed the erasure of this one's rows.
    if (returned && std::ranges::any_of(returned.mapped().partitions,
                                        [&](auto number) { return site.is_dead(site.get_partition(number)); }))
      record.confirmed_index = 0;
  }
}

void apply_directory(const proto::HolderChange& holder, SiteState& site) {
  if (holder.name().empty()) return;
  if (holder.has_disk()) replace_directory(holder, site);
  HolderRecord& record = site.holders[holder.name()];
  if (holder.is_disk_verified()) record.needs_verification = false;
  // Like any backup, a copy of the node's directory is the operator's to erase.
  std::erase_if(record.former_directories, [&](const auto& entry) {
    return entry.second.is_replaced_by(record.disk) ? holder.is_disk_verified() : holder.forgets_former_disks();
  });
}

void apply_holder(std::uint64_t index, const proto::SiteChange& change, std::span<const SharedBytes> attachments,
                  SiteState& site) {
  const proto::HolderChange& holder = change.holder();
  apply_directory(holder, site);
  for (const proto::ObjectBinding& binding : change.objects()) {
    const bool is_new = site.objects.emplace(binding.object_id(), binding.partition_number()).second;
    if (!is_new || binding.partition_number() == 0) continue;
    get_mutable_partition(site, binding.partition_number())
        .copies.emplace_back(binding.object_id(), holder.name(), index, index,
                             read_file_list(binding, index, attachments),
                             !binding.has_is_registered() || binding.is_registered());
  }
  if (holder.name().empty()) return;
  for (const ObjectId object_id : holder.present_objects())
    open_copy(object_id, holder.name(), site).present_index = index;
  for (const ObjectId object_id : holder.missing_objects()) open_copy(object_id, holder.name(), site).present_index = 0;
  for (const ObjectId object_id : holder.damaged_objects()) open_copy(object_id, holder.name(), site).is_damaged = true;
  for (const ObjectId object_id : holder.intact_objects()) open_copy(object_id, holder.name(), site).is_damaged = false;
  HolderRecord& record = site.holders[holder.name()];
  for (const ObjectId object_id : holder.evicted_objects()) {
    PartitionCopy& copy = open_copy(object_id, holder.name(), site);
    copy.is_evicted = true;
    copy.present_index = 0;
    record.garbage_index = index;
  }
  if (holder.has_is_assigned()) record.is_assigned = holder.is_assigned();
  record.confirmed_index = std::max(record.confirmed_index, holder.confirmed_index());
  if (holder.has_needs_import()) record.needs_import = holder.needs_import();
  if (holder.has_imported_version()) record.imported_version = holder.imported_version();
}

void apply_retry_records(const proto::SiteChange& change, SiteState& site) {
  site.key_checksums.insert(change.used_key_checksums().begin(), change.used_key_checksums().end());
  site.column_name_checksums.insert(change.column_name_checksums().begin(), change.column_name_checksums().end());
  site.last_imported_version = std::max(site.last_imported_version, change.last_imported_version());
  if (!change.has_command()) return;
  const proto::CommandRecord& command = change.command();
  site.commands.emplace(command.command_id(), command);
  if (command.key_checksum() != 0) site.key_checksums.insert(command.key_checksum());
  if (!command.fingerprint().empty()) site.fingerprints.insert(command.fingerprint());
}

}  // namespace

void mark_garbage(std::uint64_t index, PartitionNumber number, SiteState& site) {
  const PartitionState& partition = site.get_partition(number);
  if (!site.is_dead(partition)) return;
  site.change_index = index;
  for (const PartitionCopy& copy : partition.copies) {
    if (copy.present_index != 0) site.holders[copy.holder].garbage_index = index;
  }
}

void apply_file_list_expiry(const proto::FileListExpiry& expiry, SiteState& site) {
  for (const PartitionNumber number : expiry.checksum_partitions())
    visit_file_lists(get_mutable_partition(site, number), [](FileList& files) { files.expire_checksums(); });
  for (const PartitionNumber number : expiry.name_partitions())
    visit_file_lists(get_mutable_partition(site, number), [](FileList& files) { files.expire_names(); });
}

void apply_site_change(std::uint64_t index, const proto::SiteChange& change, std::span<const SharedBytes> attachments,
                       DatasetCatalog& dataset, SiteState& site) {
  site.change_index = index;
  if (site.store_id == 0) site.store_id = change.store_id();
  if (change.has_unlisted_version()) site.unlisted_version = change.unlisted_version();
  if (change.has_is_retired()) site.is_retired = change.is_retired();
  if (!change.region().empty()) site.region = change.region();
  if (change.has_schema()) apply_schema(index, change.schema(), site);
  if (change.version() > site.version) {
    site.version = change.version();
    site.commit_unix_ms = change.commit_unix_ms();
    site.version_commits.push_back({site.version, index, site.commit_unix_ms, site.schema.dimension()});
  }
  if (change.is_deletion()) site.deletion_version = site.version;
  apply_partitions(index, change, attachments, dataset, site);
  if (change.has_table()) apply_table(index, change.table(), dataset, site);
  apply_names(index, change, site);
  apply_holder(index, change, attachments, site);
  apply_retry_records(change, site);

  for (const proto::PartitionRemoval& removal : change.removals()) mark_garbage(index, removal.number(), site);
  // Any holder may have labels of these rows, or the rows themselves from an interrupted ingest.
  const bool is_purge = !change.purged_partitions().empty() || !change.purged_names().empty() || change.is_deletion();
  if (!is_purge && change.revoked_partitions().empty()) return;
  for (auto& [name, holder] : site.holders) {
    holder.garbage_index = index;
    if (is_purge) holder.purge_index = index;
  }
}

}  // namespace coreset
