#include "job_store/partition_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "job_store/record_merge.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

// The history checksum is a sum of these, so that a write can extend it without reading any row.
std::uint64_t hash_addition(std::string_view name, std::uint64_t version) {
  return compute_checksum(fmt::format("{}+{}", version, name));
}
std::uint64_t hash_removal(std::string_view name, std::uint64_t version) {
  return compute_checksum(fmt::format("{}-{}", version, name));
}

}  // namespace

std::uint64_t compute_history_checksum(const std::vector<PartitionLifetime>& lifetimes) {
  std::uint64_t checksum = 0;
  for (const PartitionLifetime& lifetime : lifetimes) {
    checksum += hash_addition(lifetime.partition.name(), lifetime.added_version);
    if (lifetime.removed_version > 0) checksum += hash_removal(lifetime.partition.name(), lifetime.removed_version);
  }
  return checksum;
}

PartitionLifetime parse_lifetime(const SqlRow& row) {
  PartitionLifetime lifetime{.added_version = static_cast<std::uint64_t>(row.get_integer(3)),
                             .removed_version = static_cast<std::uint64_t>(row.get_integer(4))};
  try {
    lifetime.partition = parse_stored_message<proto::Partition>(row);
  } catch (const Error& error) {
    spdlog::warn("the catalog's entry of partition={} is damaged: {}", row.get_string(5), error.what());
    lifetime.partition.set_name(row.get_string(5));
  }
  return lifetime;
}

const google::protobuf::RepeatedPtrField<proto::PartitionFile>& find_version_files(const proto::Partition& partition,
                                                                                   std::uint64_t version) {
  const auto& lists = partition.later_file_lists();
  const auto next = std::ranges::upper_bound(lists, version, {}, &proto::LaterFileList::version);
  return next == lists.begin() ? partition.files() : std::prev(next)->files();
}

std::vector<PartitionLifetime> PartitionHistory::load_lifetimes() const {
  return transaction_.execute(fmt::format("{} AND site = $2", kSelectPartitions), {dataset_, site_}) |
         std::views::transform(parse_lifetime) | std::ranges::to<std::vector>();
}

std::vector<PartitionLifetime> PartitionHistory::load_verified_lifetimes(const proto::CatalogSite& site,
                                                                         const proto::SiteRecord& record) const {
  std::vector<PartitionLifetime> stored = load_lifetimes();
  if (compute_history_checksum(stored) == site.history_checksum()) return stored;
  spdlog::error("the partition history of site={} of dataset={} is damaged; revocations cover all earlier versions",
                site_, dataset_);
  std::vector<PartitionLifetime> lifetimes;
  const auto add_lifetime = [&](const proto::Partition& partition) {
    if (partition.name().empty() || contains_partition(site.purged(), partition)) return;
    const bool is_current = contains_partition(site.partitions(), partition);
    lifetimes.push_back({.partition = partition, .removed_version = is_current ? 0 : site.version().version()});
  };
  std::ranges::for_each(stored, add_lifetime, &PartitionLifetime::partition);
  std::ranges::for_each(site.partitions(), add_lifetime);
  std::ranges::for_each(site.superseded(), add_lifetime);
  std::ranges::for_each(record.purged(), add_lifetime, extract_identity);
  return lifetimes;
}

void PartitionHistory::repair_lifetimes(const proto::CatalogSite& site, const proto::SiteRecord& record) const {
  for (const PartitionLifetime& lifetime : load_lifetimes()) {
    if (lifetime.removed_version > 0 || !lifetime.partition.digest().empty()) continue;
    const auto held = std::ranges::find(record.partitions(), lifetime.partition.name(), &proto::Partition::name);
    if (held == record.partitions().end() ||
        (!contains_partition(site.partitions(), *held) && !contains_partition(site.partitions(), lifetime.partition))) {
      continue;
    }
    update_current_row(*held);
  }
}

void PartitionHistory::update_current_row(const proto::Partition& partition) const {
  const std::string value = partition.SerializeAsString();
  transaction_.execute(
      "UPDATE catalog_partitions SET checksum = $4, value = $5"
      " WHERE dataset = $1 AND site = $2 AND name = $3 AND removed_version = 0",
      {dataset_, site_, partition.name(), compute_sql_checksum(value), SqlBytes{value}});
}

void PartitionHistory::write_later_file_lists(const proto::SiteRecord& record, std::uint64_t version) const {
  const auto is_same_file = [](const proto::PartitionFile& left, const proto::PartitionFile& right) {
    return left.name() == right.name() && left.row_count() == right.row_count();
  };
  for (const SqlRow& row : transaction_.execute(
           fmt::format("{} AND site = $2 AND removed_version = 0", kSelectPartitions), {dataset_, site_})) {
    proto::Partition partition = parse_lifetime(row).partition;
    if (!contains_partition(record.partitions(), partition)) continue;
    const auto held = std::ranges::lower_bound(record.partitions(), partition.name(), {}, &proto::Partition::name);
    if (std::ranges::equal(held->files(), find_version_files(partition, version), is_same_file)) continue;
    proto::LaterFileList& list = *partition.add_later_file_lists();
    list.set_version(version);
    for (const proto::PartitionFile& file : held->files()) {
      proto::PartitionFile& listed = *list.add_files();
      listed.set_name(file.name());
      listed.set_row_count(file.row_count());
    }
    update_current_row(partition);
  }
}

std::uint64_t PartitionHistory::write_changes(const proto::CatalogSite& previous, const proto::CatalogSite& site,
                                              const proto::SiteRecord& record) const {
  const auto version = static_cast<std::int64_t>(site.version().version());
  std::uint64_t checksum = previous.history_checksum();
  constexpr std::size_t kNamesPerStatement = 1000;
  const auto is_removed = [&](const auto& partition) { return !contains_partition(site.partitions(), partition); };
  for (auto removed : previous.partitions() | std::views::filter(is_removed) | std::views::chunk(kNamesPerStatement)) {
    SqlParameters parameters = {dataset_, site_, version};
    std::string placeholders;
    for (const proto::Partition& partition : removed) {
      checksum += hash_removal(partition.name(), version);
      parameters.emplace_back(partition.name());
      placeholders += fmt::format(",${}", parameters.size());
    }
    transaction_.execute(fmt::format("UPDATE catalog_partitions SET removed_version = $3"
                                     " WHERE dataset = $1 AND site = $2 AND removed_version = 0 AND name IN ({})",
                                     placeholders.substr(1)),
                         parameters);
  }
  // Several holders' lists may differ, and none of them starts a version of the site.
  if (site.holders_size() == 1 && site.version().version() > previous.version().version())
    write_later_file_lists(record, site.version().version());
  const auto is_added = [&](const proto::Partition& partition) {
    return !is_removed(partition) && !contains_partition(previous.partitions(), partition);
  };
  PartitionMap added;
  const auto describe_added = [&](const proto::Partition& partition) {
    if (is_added(partition)) added[partition.name()] = partition;
  };
  // An acceptance may return the partitions of other holders, whose files only the history lists.
  const auto is_returned = [&](const proto::Partition& partition) {
    return is_added(partition) && !contains_partition(record.partitions(), partition);
  };
  if (std::ranges::any_of(site.partitions(), is_returned)) {
    std::ranges::for_each(site.partitions(), describe_added);
    std::vector<PartitionLifetime> lifetimes = load_lifetimes();
    std::ranges::sort(lifetimes, {}, &PartitionLifetime::added_version);
    std::ranges::for_each(lifetimes, describe_added, &PartitionLifetime::partition);
  }
  std::ranges::for_each(record.partitions(), describe_added);
  std::vector<std::string> values;
  values.reserve(added.size());  // `rows` points into it.
  std::vector<SqlParameters> rows;
  for (const proto::Partition& partition : added | std::views::values) {
    const std::string& value = values.emplace_back(partition.SerializeAsString());
    checksum += hash_addition(partition.name(), version);
    rows.push_back(
        {dataset_, site_, partition.name(), version, std::int64_t{0}, compute_sql_checksum(value), SqlBytes{value}});
  }
  // Only a row with a damaged key can conflict.
  transaction_.insert_rows("catalog_partitions", rows,
                           "ON CONFLICT (dataset, site, name, added_version) DO UPDATE"
                           " SET removed_version = 0, checksum = excluded.checksum, value = excluded.value");
  return checksum;
}

}  // namespace coreset
