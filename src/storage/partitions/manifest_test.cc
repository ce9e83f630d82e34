#include "storage/partitions/manifest.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace coreset {
namespace {

TEST(ManifestTest, DropInFormat2HasTheOrderOfItsOwnVersion) {
  proto::Manifest manifest;
  for (const int unix_ms : {10, 20, 30, 40}) manifest.add_versions()->set_commit_unix_ms(unix_ms);
  manifest.mutable_versions(3)->set_order(40);
  const auto add_entry = [&](const char* name, std::uint64_t added_version, std::uint64_t removed_version) {
    proto::PartitionEntry* entry = manifest.add_partitions();
    entry->set_name(name);
    entry->set_added_version(added_version);
    entry->set_removed_version(removed_version);
    return entry;
  };
  add_entry("dropped", 1, 3);
  add_entry("followed", 1, 3)->set_follows_drop(true);
  add_entry("recorded", 1, 2);
  add_entry("replaced", 1, 3);
  add_entry("replaced", 3, 0);

  const proto::SiteRecord record = make_site_record(manifest, "a", 2);
  ASSERT_EQ(record.removals_size(), 1);
  EXPECT_EQ(record.removals(0).partition(), "dropped");
  EXPECT_EQ(record.removals(0).order(), 30);
}

// Expected to fail: without a removal, a restore returns the replaced partitions that only other holders had.
TEST(ManifestTest, ReplacementInFormat2HasARemoval) {
  proto::Manifest manifest;
  for (const int unix_ms : {10, 20}) manifest.add_versions()->set_commit_unix_ms(unix_ms);
  manifest.mutable_versions(1)->set_is_replacement(true);

  const proto::SiteRecord record = make_site_record(manifest, "a", 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record.removals_size(), 1), "removals_size");
}

}  // namespace
}  // namespace coreset
