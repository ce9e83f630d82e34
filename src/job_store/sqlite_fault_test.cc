#include <gmock/gmock.h>

#include <fstream>
#include <tuple>

#include "job_store/job_store.h"
#include "job_store/lease.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/faulty_vfs.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {
namespace {

constexpr std::chrono::seconds kLeaseDuration(5);

// One write, and a check of whether its effect is present.
struct Operation {
  std::function<void(JobStore&)> write;
  std::function<bool(JobStore&)> is_applied;
};

// The writes from a submission to a released job.
std::vector<Operation> list_commit_path() {
  static const std::string kResult(40'000, 'r');
  return {
      {[](JobStore& store) {
         proto::JobRecord record;
         record.mutable_specification()->set_job_id("job");
         record.set_idempotency_key("key");
         if (!store.find_job_by_key("key")) store.insert_job(record);
       },
       [](JobStore& store) { return store.find_job_by_key("key").has_value(); }},
      {[](JobStore& store) { store.store_blob("job", "result", kResult); },
       [](JobStore& store) { return store.load_blob("job", "result") == kResult; }},
      {[](JobStore& store) { store.store_blob("job", "checkpoint", "seeds"); },
       [](JobStore& store) {
         return store.load_blob("job", "checkpoint") == "seeds" ||
                std::ranges::any_of(store.list_jobs(2, 1), &proto::JobRecord::has_result);
       }},
      {[](JobStore& store) {
         store.update_job("job", [](proto::JobRecord& record) {
           record.set_state(proto::JOB_STATE_DONE);
           record.mutable_result()->add_blob_keys("result");
         });
       },
       [](JobStore& store) { return std::ranges::any_of(store.list_jobs(2, 1), &proto::JobRecord::has_result); }},
      {[](JobStore& store) { store.delete_checkpoints("job"); },
       [](JobStore& store) {
         return std::ranges::any_of(store.list_jobs(2, 1), &proto::JobRecord::has_result) &&
                !store.load_blob("job", "checkpoint");
       }},
  };
}

// Makes every connection copy its log to the database file after each few pages, so that this path is failed too.
int enable_frequent_checkpoints(sqlite3* handle, char** /*message*/, const sqlite3_api_routines* /*routines*/) {
  // SQLite sets its default after it has run the extensions, so the value is set at each commit.
  sqlite3_commit_hook(
      handle, [](void* connection) { return sqlite3_wal_autocheckpoint(static_cast<sqlite3*>(connection), 16); },
      handle);
  return SQLITE_OK;
}

// The parameters are the fault's status, whether it persists, and whether the crash that follows is a power loss.
class SqliteFaultTest : public testing::TestWithParam<std::tuple<int, bool, bool>> {
 protected:
  SqliteFaultTest() { sqlite3_auto_extension(reinterpret_cast<void (*)()>(enable_frequent_checkpoints)); }
  ~SqliteFaultTest() override { sqlite3_reset_auto_extension(); }
};

INSTANTIATE_TEST_SUITE_P(, SqliteFaultTest,
                         testing::Combine(testing::Values(SQLITE_IOERR, SQLITE_FULL), testing::Bool(),
                                          testing::Bool()));

TEST_P(SqliteFaultTest, EachWriteAndSyncFailsInTurnAndNothingAcknowledgedIsLost) {
  const auto [status, is_persistent, loses_power] = GetParam();
  const std::vector<Operation> operations = list_commit_path();
  int fault_index = 0;
  for (;; ++fault_index) {
    SCOPED_TRACE(fmt::format("fault_index={}", fault_index));
    const TemporaryDirectory directory(testing::TempDir(), "job-store-");
    FaultyVfs vfs;
    vfs.inject_faults(fault_index, is_persistent ? 1'000'000 : 1, status);
    auto database = open_sqlite_database(directory.get_path() / "jobs.sqlite", FaultyVfs::kName);
    std::optional<JobStore> store;
    std::uint64_t acknowledged_epoch = 0;
    std::size_t acknowledged_count = 0;
    // The second attempt is the caller's retry, which gets past a transient fault.
    for (int attempt = 0; attempt < 2; ++attempt) {
      try {
        if (!store) store.emplace(*database, acquire_lease(*database, "first", kLeaseDuration).epoch.value());
        acknowledged_epoch = store->get_epoch();
        for (; acknowledged_count < operations.size(); ++acknowledged_count) {
          operations[acknowledged_count].write(*store);
        }
      } catch (const Error& error) {
        ASSERT_EQ(error.get_code(), status == SQLITE_FULL ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable)
            << error.what();
        // A write that failed may not be durable, so it must not be visible.
        if (store) {
          ASSERT_FALSE(operations[acknowledged_count].is_applied(*store));
        }
      }
    }
    if (!is_persistent) {
      ASSERT_EQ(acknowledged_count, operations.size());
    }
    if (!vfs.has_injected_fault()) break;

    database.reset();
    if (loses_power) vfs.simulate_power_loss();
    vfs.inject_faults(0, 0, SQLITE_OK);
    database = open_sqlite_database(directory.get_path() / "jobs.sqlite", FaultyVfs::kName);
    store.emplace(*database, acquire_lease(*database, "second", kLeaseDuration).epoch.value());
    ASSERT_GT(store->get_epoch(), acknowledged_epoch);
    for (std::size_t index = 0; index < operations.size(); ++index) {
      if (index >= acknowledged_count) operations[index].write(*store);
      ASSERT_TRUE(operations[index].is_applied(*store)) << "operation_index=" << index;
    }
  }
  EXPECT_GT(fault_index, 50);
}

TEST(SqliteDatabaseTest, OnlyTheOwnerCanReadANewStore) {
  const TemporaryDirectory directory(testing::TempDir(), "job-store-");
  ASSERT_TRUE(
      acquire_lease(*open_sqlite_database(directory.get_path() / "jobs.sqlite"), "first", kLeaseDuration).epoch);
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    using enum std::filesystem::perms;
    EXPECT_EQ(entry.status().permissions(), owner_read | owner_write) << entry.path();
  }
}

TEST(SqliteDatabaseTest, FileThatIsNotADatabaseIsRefusedAndKept) {
  const TemporaryDirectory directory(testing::TempDir(), "job-store-");
  const std::filesystem::path path = directory.get_path() / "jobs.sqlite";
  std::ofstream(path) << std::string(5000, 'x');
  EXPECT_THAT([&] { return acquire_lease(*open_sqlite_database(path), "first", kLeaseDuration); },
              throws_error(ErrorCode::kDataLoss, path.string()));
  EXPECT_EQ(std::filesystem::file_size(path), 5000);
}

}  // namespace
}  // namespace coreset
