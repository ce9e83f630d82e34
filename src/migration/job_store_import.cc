#include "migration/job_store_import.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "job_store/job_table.h"
#include "migration/catalog_conversion.h"

namespace coreset {
namespace {

proto::CatalogEntry read_import_entry(Transaction& transaction, const TableNames& tables,
                                      const std::filesystem::path& sqlite_path) {
  CatalogConversion conversion(read_earlier_sites(transaction, tables, sqlite_path));
  const std::string select_page = fmt::format("{} WHERE sequence > $1 ORDER BY sequence LIMIT $2", kSelectJobs);
  for (std::vector<SqlRow> rows = transaction.execute(select_page, {0, kPageJobCount}); !rows.empty();
       rows = transaction.execute(select_page, {rows.back().get_integer(3), kPageJobCount})) {
    for (const SqlRow& row : rows) conversion.add_job(parse_job(row));
  }
  return std::move(conversion).build_entry();
}

}  // namespace

void import_job_store(const FencedDatabase& database, CatalogLeader& catalog,
                      const std::filesystem::path& sqlite_path) {
  TableNames tables;
  database.run_read_transaction(
      [&](Transaction& transaction) { tables = list_earlier_tables(database.get_dialect(), transaction); });
  if (tables.empty()) return;
  if (catalog.read_state()->get_import_index() == 0) {
    proto::CatalogEntry entry;
    database.run_read_transaction(
        [&](Transaction& transaction) { entry = read_import_entry(transaction, tables, sqlite_path); },
        Access::kBulkRead);
    spdlog::info("importing the earlier catalog into the log: size_bytes={}", entry.ByteSizeLong());
    catalog.commit_entry([&](const CatalogState& state) {
      if (state.get_index() == 0) return std::move(entry);
      throw Error(ErrorCode::kConflict,
                  "cannot upgrade the job store: it has the catalog of an earlier release, but the log was started "
                  "without it and has commands up to log_index={}. Either use the job store of that log, or stop all "
                  "nodes and empty the relays' directories, which discards those commands",
                  state.get_index());
    });
  }
  if (!sqlite_path.empty()) std::filesystem::remove(get_commit_count_path(sqlite_path));
  database.run_write_transaction([&](Transaction& transaction) {
    for (const std::string& table : tables) transaction.execute(fmt::format("DROP TABLE IF EXISTS {}", table));
  });
}

}  // namespace coreset
