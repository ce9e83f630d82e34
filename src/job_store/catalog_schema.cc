#include "job_store/catalog_schema.h"

#include <algorithm>
#include <bit>

#include "base/partition_digest.h"
#include "job_store/partition_history.h"
#include "job_store/record_merge.h"
#include "job_store/stored_value.h"
#include "proto/stored_catalog.pb.h"

namespace coreset {
namespace {

proto::CatalogSite convert_site(proto::SiteVersion version, std::int64_t feature_name_checksum) {
  version.set_total_weight(static_cast<double>(version.row_count()));
  proto::CatalogSite site;
  *site.mutable_version() = version;
  site.set_last_unlisted_version(version.version());
  site.mutable_schema()->set_dimension(version.dimension());
  site.mutable_schema()->set_feature_name_checksum(std::bit_cast<std::uint64_t>(feature_name_checksum));
  proto::CatalogHolder& holder = *site.add_holders();
  holder.set_name(version.site());
  *holder.mutable_version() = std::move(version);
  return site;
}

// Version 2 stored no orders. This time stands in for them: no recorded command is later, and no lost one earlier.
std::uint64_t find_last_commit_time(const proto::CatalogSite& site) {
  std::int64_t unix_ms = site.version().commit_unix_ms();
  for (const proto::CatalogHolder& holder : site.holders()) {
    unix_ms = std::max(unix_ms, holder.version().commit_unix_ms());
  }
  return static_cast<std::uint64_t>(unix_ms);
}

// Considers only the losses that were accepted in `min_version` or later.
bool is_lost_partition(const proto::CatalogSite& site, const std::string& name, std::uint64_t min_version = 0) {
  return std::ranges::any_of(site.revocations(), [&](const proto::Revocation& revocation) {
    return revocation.cause() == proto::Revocation::CAUSE_ACCEPTANCE && revocation.partition() == name &&
           revocation.end_version() >= min_version;
  });
}

// Adds the contents that commands have replaced or dropped to site.superseded, unsorted. The commands before a loss of
// their name may be repeated, so they are omitted.
void add_removed_contents(proto::CatalogSite& site, const std::vector<PartitionLifetime>& lifetimes) {
  for (const auto& [partition, added_version, removed_version] : lifetimes) {
    if (removed_version == 0 || partition.digest().empty() || contains_partition(site.partitions(), partition) ||
        contains_partition(site.retired_partitions(), partition) ||
        is_lost_partition(site, partition.name(), removed_version)) {
      continue;
    }
    (*site.add_superseded() = extract_identity(partition)).set_order(site.order());
  }
}

}  // namespace

void migrate_catalog_to_version_2(Transaction& transaction) {
  // `value` is a CatalogSite in the first table, and a Partition in the second.
  transaction.execute(
      "CREATE TABLE catalog_sites (dataset TEXT NOT NULL, site TEXT NOT NULL, commit_count BIGINT NOT NULL,"
      " checksum BIGINT NOT NULL, value BYTEA NOT NULL, PRIMARY KEY (dataset, site))");
  transaction.execute(
      "CREATE TABLE catalog_partitions (dataset TEXT NOT NULL, site TEXT NOT NULL, name TEXT NOT NULL,"
      " added_version BIGINT NOT NULL, removed_version BIGINT NOT NULL, checksum BIGINT NOT NULL,"
      " value BYTEA NOT NULL, PRIMARY KEY (dataset, site, name, added_version))");
  // See RestoreDetector.
  transaction.execute("CREATE TABLE catalog_identity (identity BIGINT NOT NULL)");

  const std::vector<SqlRow> versions = transaction.execute(
      "SELECT site, checksum, value, dataset, COALESCE(feature_name_checksum, 0)"
      " FROM site_versions LEFT JOIN site_dimensions USING (dataset, site)");
  std::vector<std::string> values;
  values.reserve(versions.size());  // `rows` points into it.
  std::vector<SqlParameters> rows;
  for (const SqlRow& row : versions) {
    const std::string& value = values.emplace_back(
        convert_site(parse_stored_message<proto::SiteVersion>(row), row.get_integer(4)).SerializeAsString());
    rows.push_back(
        {row.get_string(3), row.get_string(0), std::int64_t{0}, compute_sql_checksum(value), SqlBytes{value}});
  }
  transaction.insert_rows("catalog_sites", rows);
  transaction.execute("DROP TABLE site_versions");
  transaction.execute("DROP TABLE site_dimensions");
}

void migrate_catalog_to_version_3(Transaction& transaction) {
  // `value` is a CatalogReservation, and `key` is a checksum of its dataset, site and holder.
  transaction.execute(
      "CREATE TABLE IF NOT EXISTS catalog_reservations (key TEXT PRIMARY KEY, checksum BIGINT NOT NULL,"
      " value BYTEA NOT NULL)");
  for (const SqlRow& row : transaction.execute("SELECT site, checksum, value, dataset FROM catalog_sites")) {
    // Damage stays as it is, and affects only its dataset.
    if (compute_sql_checksum(row.get_string(2)) != row.get_integer(1)) continue;
    auto site = parse_stored_message<proto::CatalogSite>(row);
    SqlParameters parameters = {row.get_string(3), row.get_string(0)};
    const std::uint64_t order = find_last_commit_time(site);
    site.set_order(order);
    if (has_column_names(site.schema())) site.add_column_name_checksums(compute_column_name_checksum(site.schema()));
    site.set_dataset(row.get_string(3));
    if (site.version().site().empty()) site.mutable_version()->set_site(row.get_string(0));
    const auto lifetimes = PartitionHistory(transaction, site.dataset(), site.version().site()).load_lifetimes();
    site.set_history_checksum(compute_history_checksum(lifetimes));
    for (const PartitionLifetime& lifetime : lifetimes) {
      if (!site.is_retired() || lifetime.removed_version != site.version().version()) continue;
      (*site.add_retired_partitions() = lifetime.partition).set_order(order);
    }
    std::ranges::sort(*site.mutable_retired_partitions(), {}, &proto::Partition::name);
    for (proto::Partition& partition : *site.mutable_partitions()) partition.set_order(order);
    add_removed_contents(site, lifetimes);
    for (const SqlRow& dropped :
         transaction.execute("SELECT name FROM catalog_partitions WHERE dataset = $1 AND site = $2"
                             " GROUP BY name HAVING MIN(removed_version) > 0",
                             parameters)) {
      const std::string& name = dropped.get_string(0);
      site.add_superseded()->set_name(name);
      if (is_lost_partition(site, name)) continue;
      proto::Removal& removal = *site.add_removals();
      removal.set_partition(name);
      removal.set_order(order);
    }
    std::ranges::sort(*site.mutable_superseded(), {}, &proto::Partition::name);
    const std::string value = site.SerializeAsString();
    parameters.insert(parameters.end(), {compute_sql_checksum(value), SqlBytes{value}});
    transaction.execute("UPDATE catalog_sites SET checksum = $3, value = $4 WHERE dataset = $1 AND site = $2",
                        parameters);
  }
}

void migrate_catalog_to_version_4(Transaction& transaction) {
  // pg_restore keeps a table that its dump lacks.
  transaction.execute("DROP TABLE IF EXISTS catalog_site_copies");
  transaction.execute(
      "CREATE TABLE catalog_site_copies (dataset TEXT NOT NULL, site TEXT NOT NULL, checksum BIGINT NOT NULL,"
      " value BYTEA NOT NULL, PRIMARY KEY (dataset, site))");
  // Damaged key columns may repeat another row's. SQLite needs a WHERE clause to parse ON CONFLICT here.
  transaction.execute(
      "INSERT INTO catalog_site_copies SELECT dataset, site, checksum, value FROM catalog_sites"
      " WHERE value IS NOT NULL ON CONFLICT DO NOTHING");
}

}  // namespace coreset
