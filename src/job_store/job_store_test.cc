#include "job_store/job_store.h"

#include <gmock/gmock.h>

#include <boost/scope/scope_exit.hpp>
#include <future>
#include <thread>

#include "base/runtime.h"
#include "job_store/lease.h"
#include "job_store/operation_table.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/job_store_fixture.h"

namespace coreset {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""h;

proto::JobRecord make_record(const std::string& job_id, const std::string& idempotency_key = "") {
  proto::JobRecord record;
  record.mutable_specification()->set_job_id(job_id);
  record.set_idempotency_key(idempotency_key);
  return record;
}

void mark_done(proto::JobRecord& record) {
  record.set_state(proto::JOB_STATE_DONE);
  record.mutable_result()->add_blob_keys("result");
}

using JobStoreTest = JobStoreFixture;
using PostgresqlJobStoreTest = JobStoreFixture;

INSTANTIATE_TEST_SUITE_P(, JobStoreTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });
INSTANTIATE_TEST_SUITE_P(, PostgresqlJobStoreTest, testing::Values("postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(JobStoreTest, JobsAndKeysSurviveRestartInSubmissionOrder) {
  store->insert_job(make_record("b", "it's \"the\" key; $1"));
  store->insert_job(make_record("007"));
  store->insert_job(make_record("a"));
  store->update_job("007", [](proto::JobRecord& record) { record.set_is_released(true); });
  restart_leader();

  const auto get_ids = [](const std::vector<proto::JobRecord>& records) {
    std::vector<std::string> ids;
    ids.reserve(records.size());
    for (const auto& record : records) ids.push_back(record.specification().job_id());
    return ids;
  };
  EXPECT_THAT(get_ids(store->list_jobs(100, 2)), testing::ElementsAre("a", "007"));
  EXPECT_THAT(get_ids(store->list_jobs(2, 2)), testing::ElementsAre("b"));
  EXPECT_THAT(get_ids(store->list_unreleased_jobs()), testing::ElementsAre("b", "a"));
  EXPECT_EQ(store->find_job_by_key("it's \"the\" key; $1").value().sequence(), 1);
  EXPECT_FALSE(store->find_job_by_key(""));
  EXPECT_THAT([&] { return store->get_job("7"); }, throws_error(ErrorCode::kNotFound, "job_id=7"));
}

TEST_P(JobStoreTest, SearchMatchesStatesAndLiteralText) {
  store->insert_job(make_record("a1", "100%_Night!"));
  store->insert_job(make_record("b2", "100 nights"));
  store->update_job("b2", [](proto::JobRecord& record) { record.set_state(proto::JOB_STATE_REFUSED); });
  for (const auto& [text, expected_count] : {std::pair("", 2),
                                             {"night", 2},
                                             {"%", 1},
                                             {"_n", 1},
                                             {"t!", 1},
                                             {"A1", 1},
                                             {"refused", 1},
                                             {"done", 0},
                                             {"'\\", 0}}) {
    EXPECT_EQ(store->list_jobs(100, 100, text).size(), expected_count) << text;
  }
}

TEST_P(JobStoreTest, BlobsOfAnySizeRoundTrip) {
  store->insert_job(make_record("job"));
  std::string value(3'000'000, '\0');
  for (std::size_t index = 0; index < value.size(); ++index) value[index] = static_cast<char>(index * index % 251);
  store->store_blob("job", "large", "replaced");
  store->store_blob("job", "large", value);
  store->store_blob("job", "empty", {});
  restart_leader();
  EXPECT_TRUE(store->load_blob("job", "large") == value);
  EXPECT_EQ(store->load_blob("job", "empty"), "");
  EXPECT_EQ(store->load_blob("job", "missing"), std::nullopt);
}

TEST_P(JobStoreTest, DamagedRecordFailsOnlyItsJobAndIsNotOverwritten) {
  store->insert_job(make_record("job", "key"));
  run_statement("UPDATE jobs SET checksum = checksum + 1");
  store->insert_job(make_record("other"));
  const std::vector<proto::JobRecord> records = store->list_unreleased_jobs();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].state(), proto::JOB_STATE_FAILED);
  EXPECT_EQ(records[0].error_code(), std::to_underlying(ErrorCode::kDataLoss));
  EXPECT_THAT(records[0].error_message(), testing::HasSubstr("key=job"));
  EXPECT_EQ(records[1].state(), proto::JOB_STATE_PINNING);
  EXPECT_THAT([&] { return store->find_job_by_key("key"); }, throws_error(ErrorCode::kDataLoss, "key=job"));

  store->update_job("job", [](proto::JobRecord&) {});
  run_statement("UPDATE jobs SET checksum = checksum - 1 WHERE job_id = 'job'");
  EXPECT_EQ(store->get_job("job").state(), proto::JOB_STATE_PINNING);
}

TEST_P(JobStoreTest, RejectedStatementIsNotAnOutage) {
  for (const char* statement : {"SELEKT 1", "SELECT unknown FROM lease", "INSERT INTO lease SELECT * FROM lease"}) {
    EXPECT_THAT([&] { run_statement(statement); }, throws_error(ErrorCode::kInternal)) << statement;
  }
}

TEST_P(JobStoreTest, ErrorOfADeferredStatementRollsBackEveryBatch) {
  run_statement("CREATE TABLE numbers (value BIGINT PRIMARY KEY)");
  std::vector<SqlParameters> rows;
  for (std::int64_t value = -5000; value < 5000; ++value) rows.push_back({value});
  const auto insert_rows = [&] {
    database->run_transaction(Access::kWrite,
                              [&](Transaction& transaction) { transaction.insert_rows("numbers", rows); });
  };
  rows.push_back({0});
  EXPECT_THAT(insert_rows, throws_error(ErrorCode::kInternal));
  rows.pop_back();
  insert_rows();
  const SqlRow row = FencedDatabase(*database, 0).run_query("SELECT count(*), min(value) FROM numbers").at(0);
  EXPECT_EQ(row.get_integer(0), 10'000);
  EXPECT_EQ(row.get_integer(1), -5000);
}

TEST_P(JobStoreTest, JobIsDoneOnlyWithItsBlobsAndThenNeverChanges) {
  store->insert_job(make_record("job"));
  EXPECT_THAT([&] { store->update_job("job", mark_done); }, throws_error(ErrorCode::kDataLoss, "key=result"));
  EXPECT_EQ(store->get_job("job").state(), proto::JOB_STATE_PINNING);
  store->store_blob("job", "result", "coreset");
  store->store_blob("job", "checkpoint", "seeds");
  EXPECT_THAT([&] { store->delete_checkpoints("job"); }, throws_error(ErrorCode::kConflict));
  store->update_job("job", mark_done);

  const auto mark_cancelled = [](proto::JobRecord& record) { record.set_state(proto::JOB_STATE_CANCELLED); };
  EXPECT_THAT([&] { store->update_job("job", mark_cancelled); }, throws_error(ErrorCode::kConflict));
  EXPECT_THAT([&] { store->store_blob("job", "result", "other"); }, throws_error(ErrorCode::kCancelled));
  store->delete_checkpoints("job");
  EXPECT_EQ(store->load_blob("job", "result"), "coreset");
  EXPECT_EQ(store->load_blob("job", "checkpoint"), std::nullopt);
}

TEST_P(JobStoreTest, ReadDoesNotWaitForOpenWriteTransaction) {
  store->insert_job(make_record("job"));
  store->update_job("job", [&](proto::JobRecord& record) {
    record.set_state(proto::JOB_STATE_QUEUED);
    EXPECT_EQ(std::async([&] { return store->get_job("job"); }).get().state(), proto::JOB_STATE_PINNING);
  });
  EXPECT_EQ(store->get_job("job").state(), proto::JOB_STATE_QUEUED);
}

TEST_P(JobStoreTest, SecondCoordinatorStandsByWhileTheLeaseIsHeld) {
  const LeaseAttempt attempt = acquire_lease(*open_database(), "second", 1h);
  EXPECT_FALSE(attempt.epoch);
  EXPECT_EQ(attempt.holder, "first");
}

TEST_P(JobStoreTest, EveryWriteOfAnEarlierEpochIsFenced) {
  store->insert_job(make_record("job"));
  store->insert_job(make_record("ended"));
  store->store_blob("ended", "checkpoint", "seeds");
  store->update_job("ended", [](proto::JobRecord& record) { record.set_state(proto::JOB_STATE_FAILED); });
  const std::uint64_t old_epoch = store->get_epoch();
  restart_leader();
  EXPECT_GT(store->get_epoch(), old_epoch);

  JobStore former(*database, old_epoch);
  const std::vector<std::function<void()>> writes = {
      [&] { former.insert_job(make_record("other")); },
      [&] { former.update_job("job", [](proto::JobRecord& record) { record.set_state(proto::JOB_STATE_FAILED); }); },
      [&] { former.store_blob("job", "key", "value"); }, [&] { former.delete_checkpoints("ended"); },
      [&] { renew_lease(*database, old_epoch, 1h); }};
  for (const auto& write : writes) EXPECT_THAT(write, throws_error(ErrorCode::kFenced));
  EXPECT_EQ(store->list_jobs(100, 100).size(), 2);
  EXPECT_EQ(store->get_job("job").state(), proto::JOB_STATE_PINNING);
  EXPECT_FALSE(store->load_blob("job", "key"));
  EXPECT_TRUE(store->load_blob("ended", "checkpoint"));
}

TEST_P(JobStoreTest, EpochRisesAfterRestoreFromBackupAndAfterClockStepsBack) {
  const std::uint64_t forgotten_epoch = store->get_epoch();
  std::this_thread::sleep_for(2ms);
  run_statement("UPDATE lease SET epoch = 1, expiry_unix_ms = 0");
  EXPECT_GT(acquire_lease(*database, "first", 0ms).epoch.value(), forgotten_epoch);

  constexpr std::int64_t kFutureEpoch = std::int64_t{1} << 60;
  run_statement("UPDATE lease SET epoch = $1", {kFutureEpoch});
  EXPECT_EQ(acquire_lease(*database, "first", 0ms).epoch, kFutureEpoch + 1);
}

TEST_P(JobStoreTest, OutlinesAreMigratedAndUpdatedAndReplaceTheRecordsUnlessUnusable) {
  for (const char* job_id : {"a", "b", "c"}) {
    proto::JobRecord record = make_record(job_id);
    for (int site = 0; site < 100; ++site) record.mutable_versions()->add_versions()->set_row_count(2);
    store->insert_job(record);
  }
  run_statement("DROP TABLE job_outlines");
  run_statement("UPDATE schema_version SET version = 7");
  restart_leader();
  store->update_job("c", [](proto::JobRecord& record) { record.mutable_versions()->add_versions()->set_row_count(1); });
  const auto list_row_counts = [&] {
    std::vector<std::uint64_t> row_counts;
    store->visit_job_outlines([&](const proto::JobRecord& outline) {
      row_counts.push_back(is_damaged_job(outline) ? 0 : outline.versions().versions(0).row_count());
    });
    return row_counts;
  };
  run_statement("UPDATE job_outlines SET checksum = 0 WHERE job_id = 'b'");
  EXPECT_THAT(list_row_counts(), testing::ElementsAre(201, 200, 200));
  // Only a job whose record is read appears damaged.
  run_statement("UPDATE jobs SET value = $1", {SqlBytes{"damaged"}});
  EXPECT_THAT(list_row_counts(), testing::ElementsAre(201, 0, 200));
  run_statement("UPDATE jobs SET checksum = 0 WHERE job_id = 'a'");
  EXPECT_THAT(list_row_counts(), testing::ElementsAre(201, 0, 0));
}

TEST_P(JobStoreTest, OutlinesSpanSeveralPages) {
  constexpr int kJobCount = 1030;
  database->run_transaction(Access::kWrite, [&](Transaction& transaction) {
    for (int sequence = 1; sequence <= kJobCount; ++sequence) {
      const std::string job_id = std::to_string(sequence);
      transaction.execute_deferred("INSERT INTO jobs VALUES ($1, $2, NULL, 1, 1, 0, $3, '', 0, 0, 0)",
                                   {job_id, sequence, SqlBytes{"unread"}});
      write_job_outline(transaction, make_record(job_id), 0);
    }
  });
  int expected_sequence = kJobCount;
  store->visit_job_outlines([&](const proto::JobRecord& outline) {
    EXPECT_EQ(outline.specification().job_id(), std::to_string(expected_sequence--));
  });
  EXPECT_EQ(expected_sequence, 0);
}

TEST_P(JobStoreTest, UnknownSchemaVersionIsRefused) {
  run_statement("UPDATE schema_version SET version = 99");
  EXPECT_THAT([&] { return acquire_lease(*database, "first", 1h); },
              throws_error(ErrorCode::kConflict, "schema_version=99, expected at most 10"));
}

TEST_P(PostgresqlJobStoreTest, ExactlyOneOfConcurrentCoordinatorsLeadsANewStore) {
  const std::string new_store = PostgresqlServer::get_instance().create_schema();
  std::atomic<int> leader_count = 0;
  run_concurrently(get_system_runtime(), 6, 6, [&](std::size_t index) {
    if (acquire_lease(*open_postgresql_database(new_store), std::to_string(index), 1h).epoch) ++leader_count;
  });
  EXPECT_EQ(leader_count, 1);
}

TEST_P(PostgresqlJobStoreTest, ConcurrentInsertsOfOperationsAllSucceed) {
  constexpr std::size_t kOperationCount = 64;
  OperationTable table(FencedDatabase(*database, store->get_epoch()));
  run_concurrently(get_system_runtime(), kOperationCount, 8, [&](std::size_t index) {
    proto::OperationRecord record;
    record.set_operation_id(std::to_string(index));
    table.insert_record(record, 0);
  });
  EXPECT_EQ(table.list_all_records().size(), kOperationCount);
}

TEST_P(PostgresqlJobStoreTest, LeaderPausedBeforeCommitCannotBlockTakeoverOrCommitLater) {
  store->insert_job(make_record("job"));
  renew_lease(*database, store->get_epoch(), 0ms);
  const auto commit_after_takeover = [&] {
    database->run_transaction(Access::kWrite, [&](Transaction& transaction) {
      transaction.execute("DELETE FROM jobs");
      check_lease(*database, transaction, store->get_epoch());
      EXPECT_GT(acquire_lease(*open_database(), "second", 1h).epoch, store->get_epoch());
    });
  };
  EXPECT_THAT(commit_after_takeover, throws_error(ErrorCode::kUnavailable));
  EXPECT_EQ(store->list_unreleased_jobs().size(), 1);
}

TEST_P(PostgresqlJobStoreTest, TransactionWaitsForSynchronousReplicasAtEveryConfiguredLevel) {
  for (const auto& [level, expected_level] :
       {std::pair("off", "on"), {"local", "on"}, {"on", "on"}, {"remote_apply", "remote_apply"}}) {
    const std::string options = fmt::format("{} options='-c synchronous_commit={}'", connection_string, level);
    open_postgresql_database(options)->run_transaction(Access::kWrite, [&](Transaction& transaction) {
      const SqlRow row =
          transaction.execute("SELECT setting, source FROM pg_settings WHERE name = 'synchronous_commit'").at(0);
      EXPECT_EQ(row.get_string(0), expected_level);
      EXPECT_EQ(row.get_string(1), "session");
    });
  }
}

TEST_P(PostgresqlJobStoreTest, ValuesAreReadableWhateverTheConfiguredOutputFormat) {
  const std::string options = connection_string + " options='-c bytea_output=escape'";
  open_postgresql_database(options)->run_transaction(Access::kRead, [&](Transaction& transaction) {
    EXPECT_EQ(transaction.execute("SELECT CAST($1 AS BYTEA)", {SqlBytes{"a\xff"}}).at(0).get_string(0), "a\xff");
  });
}

TEST_P(PostgresqlJobStoreTest, NewStoreWorksUnderAPublicationOfAllTables) {
  run_statement("CREATE PUBLICATION all_changes FOR ALL TABLES");
  const boost::scope::scope_exit drop_publication([&] { run_statement("DROP PUBLICATION all_changes"); });
  const auto new_database = open_postgresql_database(PostgresqlServer::get_instance().create_schema());
  JobStore new_store(*new_database, acquire_lease(*new_database, "first", 1h).epoch.value());
  new_database->reserve_space();
  new_store.insert_job(make_record("job"), {{"result", "value"}, {"checkpoint", "value"}});
  new_store.update_job("job", mark_done);
  new_store.delete_checkpoints("job");
  EXPECT_THAT(new_store.list_blob_keys("job"), testing::ElementsAre("result"));
}

TEST_P(PostgresqlJobStoreTest, CorruptionIsDataLossAndNotAnOutage) {
  EXPECT_THAT([&] { run_statement("DO $$ BEGIN RAISE 'invalid page' USING ERRCODE = 'data_corrupted'; END $$"); },
              throws_error(ErrorCode::kDataLoss, "invalid page"));
}

TEST_P(PostgresqlJobStoreTest, OnlyAnUpdateMayUseTheReservedSpace) {
  store->insert_job(make_record("job"));
  database->reserve_space();
  run_statement(
      "CREATE FUNCTION check_space() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
      " IF to_regclass('space_reserve') IS NOT NULL THEN RAISE disk_full; END IF; RETURN NEW; END $$");
  run_statement("CREATE TRIGGER full_disk BEFORE INSERT OR UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION check_space()");
  EXPECT_THAT([&] { store->insert_job(make_record("other")); }, throws_error(ErrorCode::kResourceExhausted));
  store->update_job("job", [](proto::JobRecord& record) { record.set_state(proto::JOB_STATE_CANCELLED); });
  EXPECT_EQ(store->get_job("job").state(), proto::JOB_STATE_CANCELLED);
  database->reserve_space();
  run_statement("SELECT 1 FROM space_reserve");
}

TEST_P(PostgresqlJobStoreTest, ReservingSpaceDoesNotWaitForABackup) {
  database->reserve_space();
  for (const char* statement : {"SELECT 1", "TRUNCATE space_reserve"}) {
    run_statement(statement);
    database->run_transaction(Access::kWrite, [&](Transaction& backup) {
      backup.execute("LOCK TABLE space_reserve IN ACCESS SHARE MODE");
      open_database()->reserve_space();
      EXPECT_EQ(backup.execute("SELECT sum(pg_column_size(value)) FROM space_reserve").at(0).get_integer(0), 8 << 20);
    });
  }
}

TEST_P(PostgresqlJobStoreTest, ReconnectsAfterServerCrash) {
  store->insert_job(make_record("job"));
  EXPECT_EQ(store->list_unreleased_jobs().size(), 1);
  PostgresqlServer::get_instance().stop_server();
  EXPECT_THAT([&] { store->store_blob("job", "key", "value"); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_THAT([&] { return store->get_job("job"); }, throws_error(ErrorCode::kUnavailable));
  PostgresqlServer::get_instance().start_server();
  store->store_blob("job", "key", "value");
  EXPECT_EQ(store->load_blob("job", "key"), "value");
}

}  // namespace
}  // namespace coreset
