#include "job_store/log_tables.h"

#include "catalog/log/log_replica.h"
#include "catalog/testing/test_entries.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/job_store_fixture.h"

namespace coreset {
namespace {

class LogTablesTest : public JobStoreFixture {
 protected:
  LogTablesTest() {
    state = make_replica_state(open_tables().load_state().location);
    // More than one query's rows.
    for (std::size_t index = 0; index < 5000; ++index)
      state.chain.append_entry(make_payload_entry(std::to_string(index)));
    open_tables().store_state(state, 0);
  }

  LogTables open_tables() {
    return {*database, store->get_epoch(), GetParam() == "sqlite" ? directory.get_path() / "jobs.sqlite" : ""};
  }

  ReplicaState state;
};

TEST_P(LogTablesTest, ReplacedSuffixSurvivesARestart) {
  state.chain.truncate_entries(4500);
  state.chain.append_entry(make_payload_entry(std::string("\0\xff", 2)));
  state.promised_epoch = 2;
  open_tables().store_state(state, 4500);
  restart_leader();
  EXPECT_EQ(describe_state(open_tables().load_state()), describe_state(state));
}

TEST_P(LogTablesTest, CompactionDeletesAnAttachmentAndKeepsEveryPosition) {
  const std::uint64_t index = append_removable_attachment("attachment", state.chain);
  open_tables().store_state(state, index - 1);
  EXPECT_NE(open_tables().load_state().chain.get_payload(index)->attachments.at(0), nullptr);

  open_tables().compact_entries(state, state.chain.remove_attachments(index + 1));

  const ReplicaState loaded = open_tables().load_state();
  EXPECT_EQ(describe_state(loaded), describe_state(state));
  EXPECT_EQ(loaded.chain.get_payload(index)->attachments.at(0), nullptr);
}

TEST_P(LogTablesTest, CompactionFreesTheSpaceOfAttachments) {
  const bool is_sqlite = GetParam() == "sqlite";
  const auto measure_size = [&] {
    // PostgreSQL frees the pages of deleted rows later.
    const std::string query = is_sqlite ? "PRAGMA page_count" : "SELECT SUM(LENGTH(value)) FROM log_entries";
    return FencedDatabase(*database, store->get_epoch()).run_query(query).at(0).get_integer(0);
  };
  const std::int64_t first_size = measure_size();
  const std::uint64_t kept_count = state.chain.get_entry_count();
  for (int count = 0; count < 200; ++count) append_removable_attachment(std::string(16'000, 'x'), state.chain);
  LogTables tables = open_tables();
  tables.store_state(state, kept_count);
  const std::int64_t added_size = measure_size() - first_size;

  tables.compact_entries(state, state.chain.remove_attachments(state.chain.get_entry_count()));

  EXPECT_LT(measure_size() - first_size, added_size / 5);
}

TEST_P(LogTablesTest, ChangedAttachmentIsDamage) {
  const std::uint64_t index = append_removable_attachment("attachment", state.chain);
  open_tables().store_state(state, index - 1);
  std::string entry = state.chain.get_entry(index);
  entry.back() ^= 1;
  run_statement("UPDATE log_entries SET value = $1 WHERE entry_index = $2",
                {SqlBytes{entry}, static_cast<std::int64_t>(index)});

  const ReplicaState loaded = open_tables().load_state();

  EXPECT_EQ(loaded.replica_id, 0);
  EXPECT_EQ(loaded.chain.get_entry_count(), index - 1);
}

TEST_P(LogTablesTest, EarlierEpochNeitherWritesNorVotes) {
  LogTables tables = open_tables();
  const std::uint64_t epoch = raise_lease_epoch(*database, store->get_epoch(), store->get_epoch() + 10);
  EXPECT_THAT([&] { tables.store_state(make_replica_state(), 0); }, throws_error(ErrorCode::kFenced));
  EXPECT_THAT([&] { tables.check_ownership(); }, throws_error(ErrorCode::kFenced));
  EXPECT_THAT([&] { std::ignore = raise_lease_epoch(*database, store->get_epoch(), epoch + 1); },
              throws_error(ErrorCode::kFenced));
  tables.set_epoch(epoch);
  tables.check_ownership();
  EXPECT_EQ(describe_state(tables.load_state()), describe_state(state));
}

// PostgreSQL logs a row lock, so its commit would hang while a synchronous replica is down.
TEST_P(LogTablesTest, OwnershipCheckLocksNoRow) {
  if (GetParam() == "sqlite") GTEST_SKIP();
  const auto get_lock_holder = [&] {
    return FencedDatabase(*database, store->get_epoch())
        .run_query("SELECT CAST(xmax AS TEXT) FROM lease")
        .at(0)
        .get_string(0);
  };
  const std::string lock_holder = get_lock_holder();
  open_tables().check_ownership();
  EXPECT_EQ(get_lock_holder(), lock_holder);
}

TEST_P(LogTablesTest, DamagedReplicaKeepsItsValidEntriesUnderANewId) {
  for (const char* statement :
       {"UPDATE log_entries SET value = 'x' WHERE entry_index = 100", "DELETE FROM log_entries WHERE entry_index = 100",
        "DELETE FROM log_entries WHERE entry_index > 5000", "UPDATE log_state SET checksum = 0",
        "DELETE FROM log_state"}) {
    open_tables().store_state(state, 0);
    run_statement(statement);
    LogTables tables = open_tables();
    proto::LogRequest request;
    request.set_kind(proto::LogRequest::KIND_SEAL);
    request.set_epoch(2);
    const proto::LogReply reply = LogReplica(tables, get_system_runtime()).handle_request(request);
    EXPECT_NE(reply.replica_id(), state.replica_id) << statement;
    EXPECT_GE(reply.last().index(), 99);
    EXPECT_TRUE(state.chain.has_position(reply.last()));
    EXPECT_EQ(tables.load_state().replica_id, reply.replica_id());
  }
}

TEST_P(LogTablesTest, MissingTableIsCreatedAgain) {
  for (const char* statement : {"DROP TABLE log_state", "DROP TABLE log_entries"}) {
    run_statement(statement);
    LogTables tables = open_tables();
    EXPECT_THAT(tables.load_state().damage, testing::HasSubstr("a table is missing"));
    tables.store_state(state, 0);
    EXPECT_EQ(describe_state(open_tables().load_state()), describe_state(state));
  }
}

TEST_P(LogTablesTest, StateFromAnotherLocationHasNoId) {
  state.location = "elsewhere";
  open_tables().store_state(state, state.chain.get_entry_count());
  state.replica_id = 0;
  EXPECT_EQ(describe_state(open_tables().load_state()), describe_state(state));
}

TEST_P(LogTablesTest, ReplicaThatWasRemovedWhileInUseDoesNotVote) {
  LogTables tables = open_tables();
  LogReplica replica(tables, get_system_runtime());
  proto::LogRequest heartbeat;
  heartbeat.set_kind(proto::LogRequest::KIND_APPEND);
  heartbeat.set_epoch(state.promised_epoch);
  *heartbeat.mutable_previous() = state.chain.get_last_position();
  EXPECT_TRUE(replica.handle_request(heartbeat).is_accepted());
  if (GetParam() == "sqlite") {
    std::filesystem::remove(directory.get_path() / "jobs.sqlite");
  } else {
    run_statement("DELETE FROM log_entries WHERE entry_index > 10");
  }
  EXPECT_THAT([&] { std::ignore = replica.handle_request(heartbeat); },
              GetParam() == "sqlite" ? throws_error(ErrorCode::kUnavailable, "was removed")
                                     : throws_error(ErrorCode::kDataLoss, "has lost"));
}

TEST_P(LogTablesTest, WriteAfterLostEntriesIsRefused) {
  run_statement("DELETE FROM log_entries WHERE entry_index > 10");
  EXPECT_THAT([&] { open_tables().store_state(state, 20); }, throws_error(ErrorCode::kDataLoss));
}

INSTANTIATE_TEST_SUITE_P(BackEnds, LogTablesTest, testing::Values("sqlite", "postgresql"));

}  // namespace
}  // namespace coreset
