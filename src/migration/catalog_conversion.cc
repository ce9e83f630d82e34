#include "migration/catalog_conversion.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "base/partition_digest.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

using proto::earlier::Partition;
using proto::earlier::Revocation;

std::pair<std::string, std::string> get_identity(const Partition& partition) {
  return {partition.name(), partition.digest()};
}

// Earlier releases compared names as bytes. Both bounds are inclusive, and an empty one is open.
bool is_within_bounds(const std::string& name, const proto::SiteVersion& version) {
  return name >= version.first_partition() && (version.last_partition().empty() || name <= version.last_partition());
}

bool has_same_file_names(const proto::FileList& left, const proto::FileList& right) {
  return std::ranges::equal(left.files(), right.files(), [](const auto& first, const auto& second) {
    return first.name() == second.name() && first.row_count() == second.row_count();
  });
}

// Appends the lists of `lifetime` that differ from their predecessors.
void append_file_lists(const EarlierLifetime& lifetime, std::vector<proto::FileList>& lists) {
  const auto append_list = [&](std::uint64_t version, const auto& files) {
    proto::FileList list;
    list.set_version(version);
    *list.mutable_files() = files;
    if (lists.empty() || !has_same_file_names(lists.back(), list)) lists.push_back(std::move(list));
  };
  append_list(lifetime.added_version, lifetime.partition.files());
  for (const auto& list : lifetime.partition.later_file_lists()) append_list(list.version(), list.files());
}

}  // namespace

SiteConversion::SiteConversion(EarlierSite site) : entry_(std::move(site.entry)) {
  add_history(std::move(site.history));
  std::map<Identity, PartitionNumber> last_numbers;
  for (auto number = static_cast<PartitionNumber>(lifetimes_.size()); number > 0; --number) {
    Lifetime& lifetime = lifetimes_[number - 1];
    apply_revocations(lifetime);
    lifetime.pinned_number = lifetime.is_purged || lifetime.is_revoked
                                 ? number
                                 : last_numbers.try_emplace(get_identity(lifetime.partition), number).first->second;
  }
  add_removed_contents();
  const proto::SiteVersion& version = entry_.version();
  if (entry_.partitions().empty() && version.row_count() > 0 && version.version() == entry_.last_unlisted_version()) {
    add_placeholder(version, true);
  }
}

// The entry's checksum covers its list of current partitions, so that list prevails over the history.
void SiteConversion::add_history(std::vector<EarlierLifetime> history) {
  std::map<Identity, const Partition*> missing_partitions;
  for (const Partition& partition : entry_.partitions()) missing_partitions[get_identity(partition)] = &partition;
  for (EarlierLifetime& lifetime : history) {
    if (lifetime.removed_version == 0 && missing_partitions.erase(get_identity(lifetime.partition)) == 0) {
      lifetime.removed_version = entry_.version().version();
    }
    lifetimes_.push_back({std::move(lifetime)});
  }
  for (const Partition* partition : missing_partitions | std::views::values) {
    lifetimes_.push_back({{.partition = *partition, .added_version = entry_.version().version()}});
    // The entry lacks the files' names and row counts, which a holder's import supplies.
    lifetimes_.back().partition.clear_files();
  }
  std::ranges::sort(lifetimes_, {}, [](const Lifetime& lifetime) {
    return std::tie(lifetime.added_version, lifetime.partition.name());
  });
}

// Contents that a holder had and that no version of the site lists become partitions without any version.
void SiteConversion::add_removed_contents() {
  std::multimap<Identity, std::size_t> indexes;
  for (const auto& [index, lifetime] : std::views::enumerate(lifetimes_)) {
    indexes.emplace(get_identity(lifetime.partition), index);
  }
  const std::uint64_t version = std::max<std::uint64_t>(entry_.version().version(), 1);
  for (const auto* partitions : {&entry_.purged(), &entry_.superseded()}) {
    for (const Partition& partition : *partitions) {
      const Identity identity = get_identity(partition);
      if (partition.name().empty() || partition.digest().empty() || indexes.contains(identity)) continue;
      indexes.emplace(identity, lifetimes_.size());
      lifetimes_.push_back({{partition, version, version}});
    }
  }
  for (const Partition& partition : entry_.purged()) {
    const auto [begin, end] = indexes.equal_range(get_identity(partition));
    for (const std::size_t index : std::ranges::subrange(begin, end) | std::views::values) {
      lifetimes_[index].is_purged |= lifetimes_[index].removed_version != 0;
    }
  }
}

void SiteConversion::apply_revocations(Lifetime& lifetime) const {
  if (lifetime.removed_version == 0) return;
  for (const Revocation& revocation : entry_.revocations()) {
    const bool has_contents = revocation.partition().empty() ||
                              (revocation.partition() == lifetime.partition.name() &&
                               (revocation.digest().empty() || revocation.digest() == lifetime.partition.digest()));
    if (has_contents && revocation.first_version() <= lifetime.added_version &&
        lifetime.removed_version <= revocation.end_version()) {
      (revocation.cause() == Revocation::CAUSE_PURGE ? lifetime.is_purged : lifetime.is_revoked) = true;
    }
  }
}

PartitionNumber SiteConversion::add_placeholder(const proto::SiteVersion& version, bool is_current) {
  const auto [placeholder, is_new] = placeholders_.try_emplace(version.digest(), lifetimes_.size() + 1);
  if (!is_new) return placeholder->second;
  Lifetime& lifetime = lifetimes_.emplace_back();
  lifetime.partition.set_name(make_unnamed_partition_name(1));
  lifetime.partition.set_digest(version.digest());
  lifetime.partition.set_row_count(version.row_count());
  lifetime.partition.set_max_magnitude(version.max_magnitude());
  const bool is_unlisted = version.partition_count() == 0;
  lifetime.partition.set_total_weight(is_unlisted ? static_cast<double>(version.row_count()) : version.total_weight());
  // Job store version 1 reused version numbers after an accepted loss, even down to 0.
  const std::uint64_t number =
      is_unlisted ? std::min(version.version(), entry_.last_unlisted_version()) : version.version();
  lifetime.added_version = std::max<std::uint64_t>(number, 1);
  if (is_current) return placeholder->second;
  // It belongs to no version, since other partitions may have its rows.
  lifetime.removed_version = lifetime.added_version;
  for (const Revocation& revocation : entry_.revocations()) {
    if ((revocation.partition().empty() || is_within_bounds(revocation.partition(), version)) &&
        revocation.first_version() <= number && number < revocation.end_version()) {
      (revocation.cause() == Revocation::CAUSE_PURGE ? lifetime.is_purged : lifetime.is_revoked) = true;
    }
  }
  return placeholder->second;
}

PartitionRuns SiteConversion::resolve_selection(const proto::SiteVersion& version) {
  if (version.partition_count() == 0 && version.row_count() == 0) return {};
  std::vector<const Lifetime*> selected;
  for (const Lifetime& lifetime : lifetimes_) {
    if (lifetime.pinned_number != 0 && lifetime.added_version <= version.version() &&
        (lifetime.removed_version == 0 || version.version() < lifetime.removed_version) &&
        is_within_bounds(lifetime.partition.name(), version)) {
      selected.push_back(&lifetime);
    }
  }
  const auto get_partition = [](const Lifetime* lifetime) -> const Partition& { return lifetime->partition; };
  std::ranges::sort(selected, {}, [](const auto* lifetime) { return std::string_view(lifetime->partition.name()); });
  if (compute_partition_list_digest(selected | std::views::transform(get_partition)) != version.digest()) {
    return encode_partition_runs({add_placeholder(version, false)});
  }
  return encode_partition_runs({std::from_range, selected | std::views::transform(&Lifetime::pinned_number)});
}

void SiteConversion::add_partitions(proto::SiteChange& change) const {
  std::map<PartitionNumber, std::vector<proto::FileList>> file_lists;
  std::set<std::string_view> purged_names;
  for (PartitionNumber number = 1; number <= lifetimes_.size(); ++number) {
    const Lifetime& lifetime = lifetimes_[number - 1];
    const Partition& partition = lifetime.partition;
    proto::CatalogPartition& added = *change.add_added_partitions();
    added.set_number(number);
    added.set_name(partition.name());
    added.set_digest(partition.digest());
    added.set_row_count(partition.row_count());
    added.set_max_magnitude(partition.max_magnitude());
    added.set_total_weight(partition.total_weight());
    *added.mutable_files() = partition.files();
    added.set_key_checksum(partition.key_checksum());
    added.set_added_version(lifetime.added_version);
    if (lifetime.pinned_number != 0) append_file_lists(lifetime, file_lists[lifetime.pinned_number]);
    if (file_lists[number].size() > 1) {
      added.mutable_imported_file_lists()->Assign(file_lists[number].begin(), file_lists[number].end());
    }
    if (lifetime.removed_version == 0) continue;
    proto::PartitionRemoval& removal = *change.add_removals();
    removal.set_number(number);
    removal.set_version(lifetime.removed_version);
    if (lifetime.is_revoked) change.add_revoked_partitions(number);
    if (!lifetime.is_purged) continue;
    change.add_purged_partitions(number);
    purged_names.insert(partition.name());
  }
  for (const proto::earlier::Removal& removal : entry_.removals()) {
    if (removal.is_purge() && !removal.partition().empty()) purged_names.insert(removal.partition());
  }
  for (const std::string_view name : purged_names) change.add_purged_names(name);
}

void SiteConversion::add_retry_records(proto::SiteChange& change) const {
  std::set<std::uint64_t> key_checksums;
  // A job does not wait for a name that the site has had.
  std::set<std::string_view> former_names;
  for (const proto::earlier::IngestKey& key : entry_.keys()) key_checksums.insert(key.key_checksum());
  for (const Partition& partition : entry_.partitions()) key_checksums.insert(partition.key_checksum());
  for (const Partition& partition : entry_.superseded()) {
    key_checksums.insert(partition.key_checksum());
    former_names.insert(partition.name());
  }
  for (const proto::earlier::Removal& removal : entry_.removals()) {
    key_checksums.insert(removal.key_checksum());
    former_names.insert(removal.partition());
  }
  key_checksums.erase(0);
  former_names.erase("");
  change.mutable_used_key_checksums()->Assign(key_checksums.begin(), key_checksums.end());
  for (const std::string_view name : former_names) change.add_touched_names(name);
  *change.mutable_column_name_checksums() = entry_.column_name_checksums();
  change.set_last_imported_version(entry_.version().version());
}

void SiteConversion::add_site_changes(const std::string& dataset, const std::string& site,
                                      proto::CatalogEntry& entry) const {
  const auto add_change = [&]() -> proto::SiteChange& {
    proto::SiteChange& change = *entry.add_site_changes();
    change.set_dataset(dataset);
    change.set_site(site);
    return change;
  };
  if (entry_.ByteSizeLong() == 0 && lifetimes_.empty()) return;
  // The holders come first, so that each must confirm the purges.
  for (const proto::earlier::Holder& holder : entry_.holders()) {
    proto::HolderChange& change = *add_change().mutable_holder();
    change.set_name(holder.name());
    change.set_needs_import(true);
    *change.mutable_imported_version() = holder.version();
  }
  const proto::SiteVersion& version = entry_.version();
  proto::SiteChange& change = add_change();
  change.set_version(version.version());
  change.set_commit_unix_ms(version.commit_unix_ms());
  change.set_store_id(version.store_id());
  change.set_is_retired(entry_.is_retired());
  *change.mutable_schema() = entry_.schema();
  if (version.version() > 0 && version.version() == entry_.last_unlisted_version()) {
    *change.mutable_unlisted_version() = version;
  }
  add_partitions(change);
  add_retry_records(change);
}

CatalogConversion::CatalogConversion(EarlierSites sites) {
  for (auto& [key, site] : sites) sites_.try_emplace(key, std::move(site));
  entry_.set_is_import(true);
}

void CatalogConversion::add_job(const proto::JobRecord& record) {
  const proto::JobParameters& parameters = record.specification().parameters();
  const auto add_change = [&](proto::JobChange::Kind kind) -> proto::JobChange& {
    proto::JobChange& change = *entry_.add_job_changes();
    change.set_kind(kind);
    change.set_job_id(record.specification().job_id());
    return change;
  };
  // A recluster job reads no rows, and shows the pin of its coreset's job.
  const bool has_pin = !record.versions().versions().empty() && parameters.kind() != proto::JOB_KIND_RECLUSTER;
  if (has_pin) {
    proto::JobChange& change = add_change(proto::JobChange::KIND_PIN);
    change.set_dataset(parameters.dataset());
    change.set_commit_unix_ms(record.submit_unix_ms());
    for (const proto::SiteVersion& version : record.versions().versions()) {
      const PartitionRuns runs = sites_[{parameters.dataset(), version.site()}].resolve_selection(version);
      if (runs.empty()) continue;
      proto::SitePin& pin = *change.add_pins();
      pin.set_site(version.site());
      pin.set_version(version.version());
      pin.mutable_partition_runs()->Assign(runs.begin(), runs.end());
    }
  }
  if (record.is_deleted()) {
    add_change(proto::JobChange::KIND_DELETE);
  } else if (has_pin && record.state() > proto::JOB_STATE_DONE) {
    add_change(proto::JobChange::KIND_RELEASE);
  }
}

proto::CatalogEntry CatalogConversion::build_entry() && {
  for (const auto& [key, site] : sites_) site.add_site_changes(key.first, key.second, entry_);
  return std::move(entry_);
}

}  // namespace coreset
