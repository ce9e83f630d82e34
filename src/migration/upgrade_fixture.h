#pragma once

#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "catalog/state/catalog_queries.h"
#include "catalog/testing/memory_log.h"
#include "job_store/lease.h"
#include "migration/directory_import.h"
#include "migration/holder_import_planner.h"
#include "migration/job_store_import.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/file_system/temporary_directory.h"
#include "storage/store/segment_store.h"

namespace coreset {

inline const std::string kSite = "region-0/site-0";
inline const std::string kReplica = "region-0/site-2";

class LeaderClient final : public CatalogClient {
 public:
  LeaderClient(CatalogLeader& leader, RequestContext context) : leader_(leader), context_(std::move(context)) {}
  proto::CatalogReply send_request(const proto::CatalogRequest& request) override {
    return leader_.handle_request(context_, request);
  }

 private:
  CatalogLeader& leader_;
  RequestContext context_;
};

// Returns a disk with a durable copy of `source` in /store.
inline MemoryFileSystem load_store(const std::filesystem::path& source) {
  MemoryFileSystem disk;
  for (const auto& file : std::filesystem::recursive_directory_iterator(source)) {
    if (file.is_directory()) continue;
    const std::filesystem::path path = "/store" / file.path().lexically_relative(source);
    create_durable_directory(disk, path.parent_path());
    disk.create_file(path)->write_at(0, read_whole_file(get_system_file_system(), file.path()));
    disk.open_file(path)->sync_contents();
    disk.sync_directory(path.parent_path());
  }
  return disk;
}

// A copy of a cluster of tests/stored_formats, and a new log.
struct UpgradeFixture {
  explicit UpgradeFixture(const std::string& name)
      : source(std::filesystem::path(FIXTURE_DIRECTORY) / name / "cluster") {
    spdlog::set_level(spdlog::level::off);
    restore_job_store();
    restart_leader();
  }

  void restore_job_store() {
    database.reset();
    sqlite_path = directory.get_path() / fmt::format("jobs-{}.sqlite", ++copy_count);
    std::filesystem::copy_file(source / "jobs.sqlite", sqlite_path);
    database = open_sqlite_database(sqlite_path);
    epoch = acquire_lease(*database, "coordinator", std::chrono::hours(1)).epoch.value_or(0);
  }
  void restart_leader() { leader = std::make_unique<CatalogLeader>(log); }
  void import_tables() { import_job_store({*database, epoch}, *leader, epoch, sqlite_path); }

  std::vector<SqlRow> run_statement(const std::string& statement) const {
    std::vector<SqlRow> rows;
    database->run_transaction(Access::kWrite, [&](Transaction& transaction) { rows = transaction.execute(statement); });
    return rows;
  }
  [[nodiscard]] bool has_tables() const {
    return !run_statement("SELECT 1 FROM sqlite_master WHERE name IN ('catalog_sites', 'site_versions')").empty();
  }

  // Returns the holder's disk as the earlier release left it, in /store.
  [[nodiscard]] MemoryFileSystem load_disk(std::string holder) const {
    std::ranges::replace(holder, '/', '_');
    for (const auto& node : std::filesystem::directory_iterator(source / "nodes")) {
      if (node.path().filename().string().starts_with(holder)) return load_store(node.path() / "store");
    }
    return {};
  }

  // Does what a site's daemon does when it starts. Returns the message of the first failure, or an empty string.
  std::string start_holder(FileSystem& disk, const std::string& holder,
                           HolderPermission permission = HolderPermission::kWholeSite) {
    const auto send_import = [&](const std::string& dataset, const std::string& site, const auto& request) {
      on_request();
      const proto::HolderImportReply reply =
          commit_holder_import(*leader, {dataset, site, holder}, request, permission);
      on_request();
      return reply;
    };
    SegmentStore store(
        disk, "/store", holder, get_system_runtime(),
        {.import_directory = [&](const auto& earlier) { import_directory(earlier, holder, send_import); },
         .retention = std::chrono::years(1000)});
    try {
      store.synchronize_all({}, [&](const std::string& dataset, const std::string& site) {
        return std::make_unique<LeaderClient>(*leader, RequestContext{dataset, site, holder});
      });
    } catch (const Error& error) {
      return error.what();
    }
    return {};
  }

  // Returns "NAME:ROW_COUNT ... @ HOLDER ...".
  static std::string describe_partitions(const SiteState& site, const std::vector<const PartitionState*>& partitions) {
    std::string text;
    for (const PartitionState* partition : partitions) {
      text += fmt::format("{}:{}{} ", partition->get_name(), partition->description.row_count(),
                          partition->is_purged() ? ":purged" : "");
    }
    return text + fmt::format("@{}", fmt::join(list_holders(site, partitions), ","));
  }
  [[nodiscard]] std::string describe_site(const std::string& dataset) const {
    const auto state = leader->read_state();
    const SiteState& site = *state->find_site(dataset, kSite);
    return describe_partitions(site, site.list_current_partitions());
  }
  // `key` is the job's idempotency key.
  [[nodiscard]] std::string describe_pin(const std::string& key) const {
    const std::string job_id =
        run_statement(fmt::format("SELECT job_id FROM jobs WHERE idempotency_key = '{}'", key)).at(0).get_string(0);
    const auto state = leader->read_state();
    const JobPin::Selection& selection = *state->find_job(job_id)->find_selection(kSite);
    return describe_partitions(*selection.site, selection.site->list_partitions(*selection.runs));
  }

  std::filesystem::path source;
  TemporaryDirectory directory{testing::TempDir(), "upgrade-"};
  int copy_count = 0;
  std::filesystem::path sqlite_path;
  std::unique_ptr<Database> database;
  std::uint64_t epoch = 0;
  MemoryLog log;
  std::unique_ptr<CatalogLeader> leader;
  // Called before and after the leader commits a holder's import.
  std::function<void()> on_request = [] {};
};

}  // namespace coreset
