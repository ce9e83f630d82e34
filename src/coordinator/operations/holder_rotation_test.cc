#include "coordinator/operations/holder_rotation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/site_status.h"

namespace coreset {
namespace {

TEST(HolderRotationTest, OnlyATableOfObjectsHasASubstitute) {
  proto::CatalogEntry entry;
  entry.add_dataset_changes()->mutable_copy_settings()->set_copy_count(2);
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_site("a");
  change.mutable_holder()->set_name("b");
  change.mutable_holder()->set_is_assigned(true);
  CatalogState state;
  state.apply_entry(1, entry);
  const RegionConfig region;
  const auto list_table_holders = [&](const std::string& path) {
    proto::OperationParameters parameters;
    parameters.add_table_files()->set_path(path);
    return list_operation_holders(state, {{"a", &region}, {"b", &region}}, proto::OPERATION_KIND_INGEST, parameters,
                                  "a");
  };

  EXPECT_THAT(list_table_holders("/data/part-0.parquet"), testing::ElementsAre("a"));
  EXPECT_THAT(list_table_holders("s3://data/part-0.parquet"), testing::ElementsAre("a", "b"));
}

// Returns the holder that is chosen after the current one has answered with `state` for a minute.
std::string choose_after_failures(HolderRotation& rotation, proto::SiteStatus::State state) {
  for (const Milliseconds time : {Milliseconds(0), Milliseconds(60'000)}) {
    rotation.choose_holder({"a", "b"});
    proto::SiteStatus status = make_error_status(ErrorCode::kUnavailable, "unavailable", state);
    rotation.apply_status(status, time, std::chrono::minutes(5));
  }
  return rotation.choose_holder({"a", "b"});
}

TEST(HolderRotationTest, AnIngestLeavesTheSitesOwnNodeOnlyIfThatIsUnreachable) {
  HolderRotation rotation("a", proto::OPERATION_KIND_INGEST);
  EXPECT_EQ(choose_after_failures(rotation, proto::SiteStatus::STATE_FAILED), "a");
  EXPECT_EQ(choose_after_failures(rotation, proto::SiteStatus::STATE_UNREACHABLE), "b");
  EXPECT_EQ(choose_after_failures(rotation, proto::SiteStatus::STATE_FAILED), "a");
}

}  // namespace
}  // namespace coreset
