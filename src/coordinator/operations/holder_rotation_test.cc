#include "coordinator/operations/holder_rotation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace coreset
