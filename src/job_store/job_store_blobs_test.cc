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

  // Its result is all of its blobs.
  void commit_job(const std::string& job_id) {
    const std::vector<std::string> keys = store->list_blob_keys(job_id);
    store->update_job(job_id, [&](proto::JobRecord& record) {
      record.set_state(proto::JOB_STATE_DONE);
      record.mutable_result()->mutable_blob_keys()->Assign(keys.begin(), keys.end());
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

TEST_P(BlobTest, LinkTakesOnlyMissingKeysOfAJobThatHasEnded) {
  insert_job("source");
  insert_job("job");
  store->store_blobs("source", {{"a", "source a"}, {"b", "source b"}, {"c", "source c"}});
  store->store_blobs("job", {{"b", "own b"}, {"d", "own d"}});
  EXPECT_THAT(store->link_blobs("job", "source", {"a", "b"}), ElementsAre("b"));
  commit_job("source");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(store->link_blobs("job", "source", {"a", "a", "b", "missing"}), ElementsAre("a", "b"));
  }
  EXPECT_THAT(store->list_blob_keys("job"), ElementsAre("a", "b", "d"));
  EXPECT_EQ(store->load_blob("job", "a"), "source a");
  EXPECT_EQ(store->load_blob("job", "b"), "own b");
  store->store_blob("job", "a", "own a");
  EXPECT_EQ(store->load_blob("job", "a"), "own a");
  EXPECT_EQ(store->load_blob("source", "a"), "source a");
  commit_job("job");
  EXPECT_THAT([&] { store->link_blobs("job", "source", {"c"}); }, throws_error(ErrorCode::kCancelled));
}

TEST_P(BlobTest, SharedValueIsErasedWithItsLastJobInAnyOrderOfDeletion) {
  std::array nights{0, 1, 2};
  do {
    const std::string chain = fmt::format("{}{}{}", nights[0], nights[1], nights[2]);
    const auto get_job_id = [&](int night) { return fmt::format("{}-{}", chain, night); };
    const auto get_marker = [&](int day) { return fmt::format("rows of {} day {}", chain, day); };
    const auto get_value = [&](int day) { return make_value(day == 1 ? 3'500'000 : 5000, get_marker(day)); };
    // Night n has the days n and n + 1.
    for (int night = 0; night < 3; ++night) {
      insert_job(get_job_id(night));
      for (const int day : {night, night + 1}) {
        if (store->link_blobs(get_job_id(night), get_job_id(night - 1), {std::to_string(day)}).empty()) {
          ASSERT_TRUE(night == 0 || day > night);
          store->store_blob(get_job_id(night), std::to_string(day), get_value(day));
        }
      }
      commit_job(get_job_id(night));
    }
    for (std::set remaining_nights{0, 1, 2}; const int deleted_night : nights) {
      purge_job(get_job_id(deleted_night));
      remaining_nights.erase(deleted_night);
      std::set<int> remaining_days;
      for (const int night : remaining_nights) {
        for (const int day : {night, night + 1}) {
          EXPECT_TRUE(store->load_blob(get_job_id(night), std::to_string(day)) == get_value(day)) << chain;
          remaining_days.insert(day);
        }
      }
      for (const int day : {deleted_night, deleted_night + 1}) {
        EXPECT_EQ(are_bytes_stored(get_marker(day)), remaining_days.contains(day)) << get_marker(day);
      }
    }
  } while (std::ranges::next_permutation(nights).found);
}

TEST_P(BlobTest, ActiveJobsKeepAndReplaceTheirLinksAfterTheSourceIsPurged) {
  for (const char* job_id : {"source", "older", "newer"}) insert_job(job_id);
  const std::string value = make_value(5000, "linked rows");
  store->store_blob("source", "part", value);
  commit_job("source");
  for (const char* job_id : {"older", "newer"}) store->link_blobs(job_id, "source", {"part"});
  purge_job("source");
  store->store_blob("newer", "part", "new rows");
  EXPECT_EQ(store->load_blob("newer", "part"), "new rows");
  EXPECT_TRUE(store->load_blob("older", "part") == value);
  store->store_blob("older", "part", "other rows");
  for (const char* job_id : {"older", "newer"}) {
    commit_job(job_id);
    purge_job(job_id);
  }
  EXPECT_FALSE(are_bytes_stored("linked rows"));
}

TEST_P(BlobTest, LinksAndReadsDuringThePurgeOfTheirSourceSeeWholeValues) {
  std::vector<std::string> keys;
  insert_job("0");
  for (int index = 0; index < 40; ++index) {
    store->store_blob("0", keys.emplace_back(std::to_string(index)), make_value(100'000, std::to_string(index)));
  }
  commit_job("0");
  insert_job("reader");
  store->link_blobs("reader", "0", keys);
  for (int night = 1; night <= 6; ++night) {
    const std::string job_id = std::to_string(night);
    insert_job(job_id);
    store->link_blobs(job_id, std::to_string(night - 1), {keys.begin(), keys.end() - (3L * night)});
    auto purge = std::async([&] { purge_job(std::to_string(night - 1)); });
    const std::set<std::string> linked_keys = store->link_blobs(job_id, std::to_string(night - 1), keys);
    for (const std::string& key : keys) {
      EXPECT_TRUE(store->load_blob("reader", key) == make_value(100'000, key));
      EXPECT_TRUE(store->load_blob(job_id, key) ==
                  (linked_keys.contains(key) ? std::optional(make_value(100'000, key)) : std::nullopt));
    }
    try {
      purge.get();
    } catch (const Error& error) {
      // A slow reader prevents the truncation of SQLite's log, and the coordinator then repeats this step.
      ASSERT_THAT(error.what(), testing::HasSubstr("it has a reader"));
      store->delete_checkpoints(std::to_string(night - 1));
    }
    commit_job(job_id);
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
  record.mutable_specification()->set_job_id("next");
  record.clear_state();
  migrated.insert_job(record);
  migrated.link_blobs("next", "job", {"large"});
  EXPECT_TRUE(migrated.load_blob("next", "large") == blobs.at("large"));
}

}  // namespace
}  // namespace coreset
