#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <sstream>

#include "job_store/blob_tables.h"
#include "job_store/schema.h"
#include "job_store/stored_value.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/job_store_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Repeats `marker` and a counter, so that no two chunks are equal.
std::string make_value(std::size_t size_bytes, std::string_view marker = "value") {
  std::string value;
  while (value.size() < size_bytes) value += fmt::format("{}\xff{}{}", marker, '\0', value.size());
  return value.substr(0, size_bytes);
}

class BlobTest : public JobStoreFixture {
 protected:
  void insert_job(const std::string& job_id, const std::string& dataset = "data",
                  proto::JobKind kind = proto::JOB_KIND_CLUSTER) {
    proto::JobRecord record;
    record.mutable_specification()->set_job_id(job_id);
    record.mutable_specification()->mutable_parameters()->set_dataset(dataset);
    record.mutable_specification()->mutable_parameters()->set_kind(kind);
    store->insert_job(record);
  }

  // A done job's result is the blob coreset/0.
  void finish_job(const std::string& job_id, proto::JobState state, const std::string& value = "rows") {
    store->store_blob(job_id, "coreset/0", value);
    store->store_blob(job_id, "seeds", value);
    store->update_job(job_id, [&](proto::JobRecord& record) {
      record.set_state(state);
      if (state == proto::JOB_STATE_DONE) record.mutable_result()->add_blob_keys("coreset/0");
    });
    store->delete_checkpoints(job_id);
  }

  void purge_job(const std::string& job_id) {
    store->update_job(job_id, [](proto::JobRecord& record) {
      record.set_is_deleted(true);
      record.set_purge_unix_ms(1);
      record.clear_result();
    });
    store->delete_checkpoints(job_id);
  }

  std::vector<std::string> list_cache() { return store->list_jobs_with_blobs("data", kCachedBlobPrefix, 10); }

  // Searches all of SQLite's files, or PostgreSQL's table files.
  bool are_bytes_stored(std::string_view marker) {
    if (GetParam() == "postgresql") run_statement("CHECKPOINT");
    const auto path =
        GetParam() == "sqlite" ? directory.get_path() : PostgresqlServer::get_instance().get_table_directory();
    std::vector entries(std::from_range, std::filesystem::directory_iterator(path));
    // A concurrent checkpoint moves pages from SQLite's log to the database file, so the log is read first.
    std::ranges::sort(entries, std::greater());
    return std::ranges::any_of(entries, [&](const auto& entry) {
      return (std::ostringstream() << std::ifstream(entry.path()).rdbuf()).view().contains(marker);
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, BlobTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(BlobTest, ValuesAroundChunkBoundariesReplaceEachOther) {
  insert_job("job");
  constexpr std::size_t kSize = kBlobChunkSizeBytes;
  for (const std::size_t size_bytes : {(11 * kSize) + 1, kSize, 0UZ, kSize + 1, kSize - 1, 2 * kSize}) {
    store->store_blob("job", "key", make_value(size_bytes));
    EXPECT_TRUE(store->load_blob("job", "key") == make_value(size_bytes)) << size_bytes;
  }
  EXPECT_EQ(store->load_blob("unknown job", "key"), std::nullopt);
}

TEST_P(BlobTest, ReaderSeesAWholeValueOrNoneDuringReplacementAndDeletion) {
  insert_job("job");
  const std::array values{make_value(5 * kBlobChunkSizeBytes, "a"), make_value(3 * kBlobChunkSizeBytes, "b")};
  store->store_blob("job", "key", values[0]);
  auto reader = std::async([&] {
    while (const auto value = store->load_blob("job", "key")) ASSERT_TRUE(std::ranges::contains(values, *value));
  });
  for (int index = 0; index < 7; ++index) store->store_blob("job", "key", values.at(index % 2));
  finish_job("job", proto::JOB_STATE_DONE);
  reader.get();
}

TEST_P(BlobTest, DamagedOrMissingChunkIsDataLoss) {
  insert_job("job");
  const std::string table = GetParam() == "sqlite" ? "chunks" : "coreset_chunks_6a6f62";
  for (const std::string& damage : {"UPDATE " + table + " SET value = 'x' WHERE chunk_index = 1",
                                    "DELETE FROM " + table + " WHERE chunk_index = 1", "DELETE FROM " + table}) {
    store->store_blob("job", "part", make_value(kBlobChunkSizeBytes + 5));
    run_statement(damage);
    EXPECT_THAT([&] { return store->load_blob("job", "part"); }, throws_error(ErrorCode::kDataLoss, "key=part"));
  }
}

TEST_P(BlobTest, NewestJobsWithoutAResultKeepCachedBlobsUntilALaterJobIsDone) {
  insert_job("other", "other data");
  finish_job("other", proto::JOB_STATE_REFUSED);
  for (const char* job_id : {"1", "2", "3", "4", "5", "6"}) insert_job(job_id);
  finish_job("1", proto::JOB_STATE_DONE);
  finish_job("2", proto::JOB_STATE_REFUSED);
  finish_job("3", proto::JOB_STATE_FAILED);
  finish_job("4", proto::JOB_STATE_CANCELLED);
  EXPECT_THAT(list_cache(), ElementsAre("4", "3", "2", "1"));
  EXPECT_THAT(store->list_blob_keys("2"), ElementsAre("coreset/0"));
  finish_job("6", proto::JOB_STATE_REFUSED);
  EXPECT_THAT(list_cache(), ElementsAre("6", "4", "3", "1"));
  finish_job("5", proto::JOB_STATE_DONE);
  EXPECT_THAT(list_cache(), ElementsAre("6", "5", "1"));
  insert_job("assign", "data", proto::JOB_KIND_ASSIGN);
  finish_job("assign", proto::JOB_STATE_DONE);
  EXPECT_EQ(store->load_blob("6", "coreset/0"), "rows");
  store->delete_cached_blobs("data", [](const std::string&) { return true; });
  EXPECT_THAT(list_cache(), ElementsAre("assign", "5", "1"));
  EXPECT_EQ(store->load_blob("other", "coreset/0"), "rows");
}

TEST_P(BlobTest, DeletionRemovesTheBytesFromTheFiles) {
  for (const std::size_t size_bytes : {100UZ, 70'000UZ, 3'000'000UZ}) {
    const auto run_job = [&](const char* name, proto::JobState state) {
      const std::string job_id = fmt::format("{}-{}", name, size_bytes);
      insert_job(job_id);
      store->store_blob(job_id, "coreset/0", make_value(2 * size_bytes, "rows of " + job_id));
      finish_job(job_id, state, make_value(size_bytes, "rows of " + job_id));
      return job_id;
    };
    const std::string done_job_id = run_job("done", proto::JOB_STATE_DONE);
    const std::string kept_job_id = run_job("kept", proto::JOB_STATE_DONE);
    run_job("refused", proto::JOB_STATE_REFUSED);
    ASSERT_TRUE(are_bytes_stored("rows of done"));
    purge_job(done_job_id);
    EXPECT_FALSE(are_bytes_stored("rows of done"));
    ASSERT_TRUE(are_bytes_stored("rows of refused"));
    store->delete_cached_blobs("data", [](const std::string&) { return true; });
    EXPECT_FALSE(are_bytes_stored("rows of refused"));
    EXPECT_TRUE(store->load_blob(kept_job_id, "coreset/0") == make_value(size_bytes, "rows of " + kept_job_id));
  }
}

TEST_P(BlobTest, DamagedRecordKeepsItsBlobsUntilTheJobIsDeleted) {
  insert_job("damaged");
  finish_job("damaged", proto::JOB_STATE_DONE);
  run_statement("UPDATE jobs SET checksum = checksum + 1, state = 5");
  store->delete_checkpoints("damaged");
  insert_job("later");
  finish_job("later", proto::JOB_STATE_DONE);
  EXPECT_EQ(store->load_blob("damaged", "coreset/0"), "rows");
  purge_job("damaged");
  EXPECT_THAT(store->list_blob_keys("damaged"), IsEmpty());
}

TEST_P(BlobTest, Version1IsMigratedAtomicallyAndNotUnderItsLeader) {
  const auto old_database = GetParam() == "sqlite"
                                ? open_sqlite_database(directory.get_path() / "old.sqlite")
                                : open_postgresql_database(PostgresqlServer::get_instance().create_schema());
  proto::JobRecord record;
  record.mutable_specification()->set_job_id("job");
  record.mutable_specification()->mutable_parameters()->set_dataset("data");
  record.set_state(proto::JOB_STATE_DONE);
  const std::map<std::string, std::string> blobs{{"empty", ""}, {"large", make_value(2'500'000)}, {"small", "1"}};
  old_database->run_transaction(Access::kWrite, [&](Transaction& transaction) {
    migrate_schema(*old_database, transaction, 1);
    const std::string bytes = record.SerializeAsString();
    transaction.insert_rows("jobs", {{"job", 1, "key", 1, 1, compute_sql_checksum(bytes), SqlBytes{bytes}},
                                     {"damaged", 2, "other key", 0, 0, 0, SqlBytes{bytes}}});
    for (const auto& [key, value] : blobs) {
      transaction.insert_rows("blobs", {{"job", key, compute_sql_checksum(value), SqlBytes{value}}});
    }
    transaction.execute("UPDATE lease SET holder = 'old leader', expiry_unix_ms = $1", {std::int64_t{1} << 60});
  });
  const auto interrupt_migration = [&](Transaction& transaction) {
    ASSERT_EQ(lock_schema(*old_database, transaction), 1);
    migrate_schema(*old_database, transaction);
    throw Error(ErrorCode::kCancelled, "crash");
  };
  if (GetParam() == "postgresql") {
    EXPECT_EQ(acquire_lease(*old_database, "new", {}).holder, "old leader");
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT([&] { old_database->run_transaction(Access::kMigration, interrupt_migration); },
                throws_error(ErrorCode::kCancelled));
  }

  renew_lease(*old_database, 0, {});
  JobStore migrated(*old_database, acquire_lease(*old_database, "new", {}).epoch.value());
  for (const auto& [key, value] : blobs) EXPECT_TRUE(migrated.load_blob("job", key) == value) << key;
  EXPECT_EQ(migrated.get_job("job").SerializeAsString(), record.SerializeAsString());
  EXPECT_THAT(migrated.list_jobs_with_blobs("data", "", 10), ElementsAre("job"));
  EXPECT_TRUE(is_damaged_job(migrated.get_job("damaged")));
}

}  // namespace
}  // namespace coreset
