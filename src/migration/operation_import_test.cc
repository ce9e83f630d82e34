#include "migration/operation_import.h"

#include "catalog/commands/operation_plans.h"
#include "catalog/testing/test_requests.h"
#include "job_store/operation_table.h"
#include "job_store/testing/error_matchers.h"
#include "migration/upgrade_fixture.h"

namespace coreset {
namespace {

class OperationImportTest : public testing::Test {
 protected:
  // Stores a running operation of the sites a and b, as job store version 7 did.
  proto::OperationRecord store_operation(const std::string& operation_id) {
    proto::OperationRecord record;
    record.set_operation_id(operation_id);
    record.set_idempotency_key("key-" + operation_id);
    record.mutable_parameters()->set_dataset("d");
    record.mutable_parameters()->add_paths("/data/{site}");
    record.set_base_index(get_index());
    for (const char* site : {"a", "b"}) record.add_sites()->set_name(site);
    OperationTable(get_database()).insert_record(record, 0);
    return record;
  }

  void ingest_rows(const std::string& site, const std::string& rows, const std::string& command_name,
                   const std::string& operation_id = {}) {
    proto::CatalogRequest request;
    request.mutable_listing()->set_is_locked(true);
    request.mutable_listing()->set_is_accepted(true);
    request.mutable_listing()->add_object_ids(compute_checksum(command_name));
    proto::Command& command = *request.mutable_command();
    command.set_command_id(compute_digest(command_name));
    command.set_base_index(get_index());
    command.set_operation_id(operation_id);
    *command.mutable_schema() = make_test_schema();
    command.add_puts()->set_object_id(compute_checksum(command_name));
    *command.mutable_puts(0)->mutable_partition() = make_test_partition("day", {rows});
    upgrade_.leader->handle_request({"d", site, site}, request);
  }

  void start_leader() {
    upgrade_.restart_leader();
    import_operations(get_database(), *upgrade_.leader);
  }
  [[nodiscard]] FencedDatabase get_database() const { return {*upgrade_.database, upgrade_.epoch}; }
  [[nodiscard]] std::uint64_t get_index() const { return upgrade_.log.get_committed_position().index(); }

  UpgradeFixture upgrade_{"upgrade-3"};
};

TEST_F(OperationImportTest, RunningOperationKeepsItsKeyItsBaseAndItsCommits) {
  ingest_rows("b", "w", "earlier");
  const proto::OperationRecord stored = store_operation("first");
  ingest_rows("a", "xy", "first");
  ingest_rows("b", "v", "later");
  start_leader();
  ingest_rows("a", "xyz", "second attempt", "first");
  EXPECT_THAT([&] { ingest_rows("b", "z", "first attempt", "first"); },
              throws_error(ErrorCode::kConflict, "another command named"));
  const auto state = upgrade_.leader->read_state();
  EXPECT_EQ(state->find_site("d", "a")->row_count, 2);
  const proto::OperationRecord* record = find_repeated_operation(*state, make_logged_record(stored));
  ASSERT_NE(record, nullptr);
  EXPECT_FALSE(has_ended(*record));
  EXPECT_EQ(record->sites(0).status().added_row_count(), 2);
}

TEST_F(OperationImportTest, BackupFromBeforeTheUpgradeRevivesNoOperation) {
  store_operation("first");
  start_leader();
  upgrade_.leader->commit_entry([](const auto& state) { return plan_operation_cancellation(state, "first", 1); });
  upgrade_.restore_job_store();
  store_operation("expired");
  store_operation("first");
  start_leader();
  EXPECT_TRUE(upgrade_.leader->read_state()->get_operations().get_running_ids().empty());
}

}  // namespace
}  // namespace coreset
