#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "api/job_json.h"
#include "catalog/testing/memory_log.h"
#include "coordinator/lifecycle/catalog_operations.h"
#include "coordinator/testing/test_cluster.h"
#include "job_store/lease.h"
#include "job_store/testing/error_matchers.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {

inline constexpr std::uint64_t kSiteRowCount = 100;

// Calls hooks around transactions. One that throws after the commit makes a successful write look failed.
class HookedDatabase final : public Database {
 public:
  explicit HookedDatabase(const std::filesystem::path& path) : database_(open_sqlite_database(path)) {}

  [[nodiscard]] SqlDialect get_dialect() const override { return database_->get_dialect(); }
  ProcessLock try_lock_process() override { return database_->try_lock_process(); }
  std::optional<std::uint64_t> get_free_bytes() override { return free_bytes; }
  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override {
    if (is_write(access) && before_write) before_write();
    database_->run_transaction(access, body);
    if (is_write(access) && after_write) after_write();
    if (access == Access::kRead && after_next_read) std::exchange(after_next_read, nullptr)();
  }

  std::optional<std::uint64_t> free_bytes;
  std::function<void()> before_write;
  std::function<void()> after_write;
  std::function<void()> after_next_read;

 private:
  std::unique_ptr<Database> database_;
};

// Without a quorum, entries are appended, and commit only when it returns.
class InterruptibleLog final : public MemoryLog {
 public:
  void set_quorum(bool has_quorum) {
    *last_position_.lock() = has_quorum ? std::nullopt : std::optional(MemoryLog::get_committed_position());
  }
  void wait_for_commit(std::uint64_t index) override {
    if (index > get_committed_position().index()) confirm_leadership();
    if (after_next_wait) std::exchange(after_next_wait, nullptr)();
  }
  void confirm_leadership() override {
    if (*last_position_.lock()) throw Error(ErrorCode::kUnavailable, "the log has no quorum");
  }
  [[nodiscard]] proto::LogPosition get_committed_position() const override {
    return last_position_.lock()->value_or(MemoryLog::get_committed_position());
  }

  std::function<void()> after_next_wait;

 private:
  Guarded<std::optional<proto::LogPosition>> last_position_;
};

inline proto::JobParameters make_parameters(std::uint32_t k = 3) {
  return decode_parameters(
      JsonRequest(fmt::format(R"({{"k": {}, "site_timeout_seconds": 20}})", k), {"k", "site_timeout_seconds"}));
}

class JobLifecycleTest : public testing::Test {
 protected:
  JobLifecycleTest() {
    spdlog::set_level(spdlog::level::err);
    restart_coordinator();
    cluster.set_catalog_handler([this](const auto&... arguments) { return operations->handle_request(arguments...); });
    for (const char* site : {"east/0", "east/1", "west/0", "west/1"}) cluster.ingest_rows(site, kSiteRowCount);
  }

  void restart_coordinator() {
    operations.reset();
    jobs.reset();
    database.before_write = database.after_write = nullptr;
    store.emplace(database, acquire_lease(database, "coordinator", Milliseconds(0)).epoch.value());
    catalog.emplace(log);
    jobs.emplace(config, *store, *catalog, cluster, runtime);
    operations.emplace(config, *catalog, *store, *jobs, runtime);
    operations->recover_jobs();
  }

  // Returns the number of jobs whose pins keep their partitions.
  std::size_t count_pins() {
    return std::ranges::count(catalog->read_state()->get_jobs() | std::views::values, false, &JobPin::is_released);
  }

  std::string submit_job(const proto::JobParameters& parameters = make_parameters(), const std::string& key = "") {
    return jobs->submitter.submit_job(parameters, key).specification().job_id();
  }

  // Advances jobs until none is ready, with enough time between stages for any release to become due.
  void run_jobs() {
    for (int round = 0; round < 10; ++round) {
      for (const std::string& job_id : jobs->scheduler.list_ready_jobs()) jobs->scheduler.advance_job(job_id);
      runtime.sleep_for(std::chrono::minutes(1), {});
    }
  }

  proto::JobRecord run_job(const proto::JobParameters& parameters = make_parameters()) {
    const std::string job_id = submit_job(parameters);
    run_jobs();
    return store->get_job(job_id);
  }

  std::string get_state(const std::string& job_id) { return get_state_name(jobs->lifecycle.get_job(job_id).state()); }

  TemporaryDirectory directory{testing::TempDir(), "lifecycle-"};
  VirtualTimeRuntime runtime;
  TestCluster cluster{runtime};
  ClusterConfig config = cluster.get_config();
  HookedDatabase database{directory.get_path() / "jobs.sqlite"};
  std::optional<JobStore> store;
  InterruptibleLog log;
  std::optional<CatalogLeader> catalog;
  std::optional<JobServices> jobs;
  std::optional<CatalogOperations> operations;
};

}  // namespace coreset
