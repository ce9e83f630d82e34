#include <gtest/gtest.h>

#include "catalog/commands/catalog_plans.h"
#include "catalog/commands/operation_plans.h"

namespace coreset {
namespace {

TEST(OperationHistoryTest, LaterStartForgetsOnlyOperationsThatEndedBeforeTheRetention) {
  CatalogState state;
  const auto apply_entry = [&](const proto::CatalogEntry& entry) { state.apply_entry(state.get_index() + 1, entry); };
  const auto start_operation = [&](const std::string& name, std::int64_t unix_ms) {
    proto::OperationRecord record;
    record.set_operation_id(name);
    record.set_idempotency_key(name);
    record.set_submit_unix_ms(unix_ms);
    record.add_sites()->set_name("site");
    apply_entry(plan_operation_start(state, make_logged_record(record)));
  };
  for (const char* name : {"running", "expired", "recent"}) start_operation(name, 1);
  apply_entry(plan_operation_cancellation(state, "expired", 9));
  apply_entry(plan_operation_cancellation(state, "recent", 10));
  start_operation("new", kOperationRetention.count() + 10);
  for (const std::string_view name : {"running", "expired", "recent", "new"}) {
    EXPECT_EQ(state.get_operations().find_record(name) == nullptr, name == "expired") << name;
    EXPECT_EQ(state.get_operations().find_record_by_key(name) == nullptr, name == "expired") << name;
  }
}

TEST(DatasetDeletionTest, HolderOfAnIngestThatNeverCommittedMustErase) {
  CatalogState state;
  proto::CatalogEntry entry;
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset("d");
  change.set_site("s");
  change.mutable_holder()->set_name("s");
  state.apply_entry(1, entry);
  state.apply_entry(2, plan_dataset_deletion(state, "d", 1));
  EXPECT_TRUE(state.find_site("d", "s")->holders.at("s").has_pending_purge());
  EXPECT_EQ(plan_dataset_deletion(state, "d", 2).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace coreset
