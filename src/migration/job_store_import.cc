#include "migration/job_store_import.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.h"
#include "job_store/job_table.h"
#include "migration/catalog_conversion.h"

namespace coreset {
namespace {

proto::CatalogEntry read_import_entry(Transaction& transaction, const TableNames& tables,
                                      const std::filesystem::path& sqlite_path) {
  check_restore_confirmed(transaction, tables, sqlite_path);
  CatalogConversion conversion(read_earlier_sites(transaction, tables));
  const std::string select_page = fmt::format("{} WHERE sequence > $1 ORDER BY sequence LIMIT $2", kSelectJobs);
  for (std::vector<SqlRow> rows = transaction.execute(select_page, {0, kPageJobCount}); !rows.empty();
       rows = transaction.execute(select_page, {rows.back().get_integer(3), kPageJobCount})) {
    for (const SqlRow& row : rows) conversion.add_job(parse_job(row));
  }
  return std::move(conversion).build_entry();
}

Error make_other_log_error(std::string_view difference) {
  return {ErrorCode::kConflict,
          "cannot upgrade the job store: it has the catalog of an earlier release, but {}. Either use the job store of "
          "that log, or stop all nodes, restore this job store's backup and move the relays' directories away, which "
          "discards the log's commands",
          difference};
}

void commit_import(const FencedDatabase& database, const TableNames& tables, CatalogLeader& catalog,
                   const std::filesystem::path& sqlite_path) {
  proto::CatalogEntry entry;
  database.run_read_transaction(
      [&](Transaction& transaction) { entry = read_import_entry(transaction, tables, sqlite_path); },
      Access::kBulkRead);
  spdlog::info("importing the earlier catalog into the log: size_bytes={}", entry.ByteSizeLong());
  catalog.commit_entry([&](const CatalogState& state) {
    if (state.get_index() == 0) return std::move(entry);
    throw make_other_log_error(
        fmt::format("the log was started without it and has commands up to log_index={}", state.get_index()));
  });
}

// A takeover's epoch is at least the database's time, so the log's first epoch exceeds that of every earlier backup.
void check_lease_precedes_log(const FencedDatabase& database, std::uint64_t first_log_epoch) {
  const std::int64_t epoch = database.run_query("SELECT epoch FROM earlier_lease").at(0).get_integer(0);
  if (std::cmp_less(epoch, first_log_epoch)) return;
  throw make_other_log_error(
      fmt::format("that release led again with epoch={} after the log began with epoch={}", epoch, first_log_epoch));
}

// The earlier release may have run again since the import, on a backup.
void check_tables_imported(const FencedDatabase& database, const TableNames& tables, CatalogLeader& catalog) {
  EarlierSites sites;
  try {
    database.run_read_transaction([&](Transaction& transaction) { sites = read_earlier_sites(transaction, tables); },
                                  Access::kBulkRead);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    spdlog::warn("discarding a damaged earlier catalog, since the log has an import");
  }
  for (const auto state = catalog.read_state(); const auto& [key, site] : sites) {
    const SiteState* imported = state->find_site(key.first, key.second);
    const std::uint64_t imported_version = imported == nullptr ? 0 : imported->last_imported_version;
    if (site.entry.version().version() <= imported_version) continue;
    throw make_other_log_error(fmt::format("the log has imported version={} of site={} of dataset={}, not version={}",
                                           imported_version, key.second, key.first, site.entry.version().version()));
  }
}

}  // namespace

void import_job_store(const FencedDatabase& database, CatalogLeader& catalog, std::uint64_t first_log_epoch,
                      const std::filesystem::path& sqlite_path) {
  TableNames tables;
  database.run_read_transaction(
      [&](Transaction& transaction) { tables = list_earlier_tables(database.get_dialect(), transaction); });
  if (tables.empty()) return;
  if (const bool has_import = catalog.read_state()->get_import_index() > 0; has_import) {
    if (tables.contains("earlier_lease")) check_lease_precedes_log(database, first_log_epoch);
    check_tables_imported(database, tables, catalog);
  } else {
    commit_import(database, tables, catalog, sqlite_path);
  }
  if (!sqlite_path.empty()) std::filesystem::remove(get_commit_count_path(sqlite_path));
  database.run_write_transaction([&](Transaction& transaction) {
    for (const std::string& table : tables) transaction.execute(fmt::format("DROP TABLE IF EXISTS {}", table));
  });
}

}  // namespace coreset
