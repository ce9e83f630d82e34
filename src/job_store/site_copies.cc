#include "job_store/site_copies.h"

#include "job_store/stored_value.h"

namespace coreset {
namespace {

// Returns nothing if the row is missing or damaged.
std::optional<proto::CatalogSite> load_entry(Transaction& transaction, std::string_view table,
                                             const std::string& dataset, const std::string& site) {
  const std::vector<SqlRow> rows = transaction.execute(
      fmt::format("SELECT site, checksum, value FROM {} WHERE dataset = $1 AND site = $2", table), {dataset, site});
  try {
    return parse_optional_message<proto::CatalogSite>(rows);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

void write_site_copy(Transaction& transaction, const proto::CatalogSite& site) {
  const std::string value = site.SerializeAsString();
  transaction.insert_rows(
      "catalog_site_copies", {{site.dataset(), site.version().site(), compute_sql_checksum(value), SqlBytes{value}}},
      "ON CONFLICT (dataset, site) DO UPDATE SET checksum = excluded.checksum, value = excluded.value");
}

std::optional<proto::CatalogSite> load_site_copy(Transaction& transaction, const std::string& dataset,
                                                 const std::string& site) {
  std::optional<proto::CatalogSite> copy = load_entry(transaction, "catalog_site_copies", dataset, site);
  // No checksum covers the key columns.
  if (copy && (copy->dataset() != dataset || copy->version().site() != site)) return std::nullopt;
  return copy;
}

void repair_site_entry(Transaction& transaction, const std::string& dataset, const std::string& site) {
  if (load_entry(transaction, "catalog_sites", dataset, site)) return;
  const std::optional<proto::CatalogSite> copy = load_site_copy(transaction, dataset, site);
  if (!copy) return;
  const std::string value = copy->SerializeAsString();
  transaction.execute("UPDATE catalog_sites SET checksum = $3, value = $4 WHERE dataset = $1 AND site = $2",
                      {dataset, site, compute_sql_checksum(value), SqlBytes{value}});
}

}  // namespace coreset
