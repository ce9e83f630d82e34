#include "job_store/catalog.h"

#include <algorithm>
#include <bit>
#include <map>

#include "base/error.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

constexpr std::string_view kSelectVersions = "SELECT site, checksum, value FROM site_versions";

// Dimension 0 leaves the other sites unconstrained.
void write_dimension(Transaction& transaction, const std::string& dataset, const std::string& site,
                     std::int64_t dimension, std::uint64_t projection_seed) {
  transaction.execute(
      "INSERT INTO site_dimensions VALUES ($1, $2, $3, $4, 0)"
      " ON CONFLICT (dataset, site) DO UPDATE SET dimension = excluded.dimension,"
      " projection_seed = excluded.projection_seed",
      {dataset, site, dimension, std::bit_cast<std::int64_t>(projection_seed)});
}

// `other` holds another site's name, dimension and projection seed.
std::string describe_difference(const SqlRow& other, std::uint32_t dimension, std::uint64_t projection_seed) {
  if (other.get_integer(1) != dimension)
    return fmt::format("dimension={}, expected {}", dimension, other.get_integer(1));
  const auto other_seed = std::bit_cast<std::uint64_t>(other.get_integer(2));
  if (other_seed != projection_seed) return fmt::format("projection_seed={}, expected {}", projection_seed, other_seed);
  return "the feature columns differ in name or order; use --feature-columns to list the same ones";
}

void write_site_version(Transaction& transaction, const std::string& dataset, const proto::SiteVersion& version) {
  const std::string value = version.SerializeAsString();
  transaction.execute(
      "INSERT INTO site_versions VALUES ($1, $2, $3, $4)"
      " ON CONFLICT (dataset, site) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
      {dataset, version.site(), compute_sql_checksum(value), SqlBytes{value}});
  write_dimension(transaction, dataset, version.site(), version.row_count() > 0 ? version.dimension() : 0,
                  version.projection_seed());
}

bool is_same_version(const proto::SiteVersion& left, const proto::SiteVersion& right) {
  return left.store_id() == right.store_id() && left.version() == right.version() && left.digest() == right.digest();
}

// Version 0 holds no data, so any store may follow it.
bool is_later_version(const proto::SiteVersion& version, const proto::SiteVersion& recorded) {
  return version.version() > recorded.version() &&
         (recorded.version() == 0 || version.store_id() == recorded.store_id());
}

}  // namespace

proto::VersionList Catalog::list_site_versions(const std::string& dataset) {
  std::vector<SqlRow> rows = database_.run_query(fmt::format("{} WHERE dataset = $1", kSelectVersions), {dataset});
  // ORDER BY would depend on the database's collation.
  std::ranges::sort(rows, {}, [](const SqlRow& row) -> const std::string& { return row.get_string(0); });
  proto::VersionList list;
  for (const SqlRow& row : rows) *list.add_versions() = parse_stored_message<proto::SiteVersion>(row);
  return list;
}

std::optional<proto::SiteVersion> Catalog::find_site_version(const std::string& dataset, const std::string& site) {
  return parse_optional_message<proto::SiteVersion>(
      database_.run_query(fmt::format("{} WHERE dataset = $1 AND site = $2", kSelectVersions), {dataset, site}));
}

std::optional<proto::SiteVersion> Catalog::lock_site_version(Transaction& transaction, const std::string& dataset,
                                                             const std::string& site) {
  return parse_optional_message<proto::SiteVersion>(
      transaction.execute(fmt::format("{} WHERE dataset = $1 AND site = $2 {}", kSelectVersions,
                                      database_.get_dialect().exclusive_row_lock),
                          {dataset, site}));
}

void Catalog::reserve_dimension(const std::string& dataset, const std::string& site, std::uint32_t dimension,
                                std::uint64_t projection_seed, std::uint64_t feature_name_checksum) {
  const auto name_checksum = std::bit_cast<std::int64_t>(feature_name_checksum);
  const std::scoped_lock lock(insert_mutex_);
  database_.run_write_transaction([&](Transaction& transaction) {
    const std::vector<SqlRow> rows = transaction.execute(
        "SELECT site, dimension, projection_seed FROM site_dimensions WHERE dataset = $1 AND site <> $2"
        " AND dimension <> 0 AND (dimension <> $3 OR projection_seed <> $4"
        " OR (feature_name_checksum NOT IN (0, $5) AND $5 <> 0)) ORDER BY site LIMIT 1",
        {dataset, site, std::int64_t{dimension}, std::bit_cast<std::int64_t>(projection_seed), name_checksum});
    if (!rows.empty()) {
      throw Error(ErrorCode::kConflict, "cannot ingest into dataset={} at site={}: {} as at site={}", dataset, site,
                  describe_difference(rows[0], dimension, projection_seed), rows[0].get_string(0));
    }
    write_dimension(transaction, dataset, site, dimension, projection_seed);
    transaction.execute("UPDATE site_dimensions SET feature_name_checksum = $3 WHERE dataset = $1 AND site = $2",
                        {dataset, site, name_checksum});
  });
}

void Catalog::record_site_version(const std::string& dataset, const proto::SiteVersion& version) {
  const std::scoped_lock lock(insert_mutex_);
  database_.run_write_transaction([&](Transaction& transaction) {
    const auto recorded = lock_site_version(transaction, dataset, version.site());
    if (recorded && recorded->version() > 0 && !is_same_version(version, *recorded) &&
        !is_later_version(version, *recorded)) {
      throw Error(ErrorCode::kConflict,
                  "cannot record version={} (store_id={:016x}) of dataset={} at site={}: it does not follow the "
                  "recorded version={} (store_id={:016x}); restore the site's disk or accept its state",
                  version.version(), version.store_id(), dataset, version.site(), recorded->version(),
                  recorded->store_id());
    }
    write_site_version(transaction, dataset, version);
  });
}

void Catalog::accept_site_version(const std::string& dataset, const proto::SiteVersion& version) {
  const std::scoped_lock lock(insert_mutex_);
  database_.run_write_transaction([&](Transaction& transaction) { write_site_version(transaction, dataset, version); });
}

void Catalog::record_pinned_versions(const std::string& dataset, const proto::VersionList& required,
                                     const proto::VersionList& pinned) {
  std::map<std::string_view, proto::SiteVersion> required_by_site;
  for (const proto::SiteVersion& version : required.versions()) required_by_site[version.site()] = version;
  std::vector<const proto::SiteVersion*> later_versions;
  for (const proto::SiteVersion& version : pinned.versions()) {
    if (is_later_version(version, required_by_site[version.site()])) later_versions.push_back(&version);
  }
  if (later_versions.empty()) return;

  const std::scoped_lock lock(insert_mutex_);
  database_.run_write_transaction([&](Transaction& transaction) {
    for (const proto::SiteVersion* version : later_versions) {
      const auto recorded = lock_site_version(transaction, dataset, version->site());
      if (is_same_version(recorded.value_or(proto::SiteVersion()), required_by_site[version->site()])) {
        write_site_version(transaction, dataset, *version);
      }
    }
  });
}

}  // namespace coreset
