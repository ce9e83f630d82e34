#include "algorithm/sampling/seed_cache.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

const std::string kFirstSeed = encode_exact_sketch({1});
const std::string kBothSeeds = kFirstSeed + encode_exact_sketch({2});

std::shared_ptr<const SeedTables> make_tables() {
  const auto tables = std::make_shared<SeedTables>(1);
  tables->extend_seeds(kFirstSeed);
  tables->extend_seeds(kBothSeeds);
  return tables;
}

TEST(SeedCacheTest, TablesMatchOnlyEqualSeedsAndCostScale) {
  SeedCache cache;
  const std::shared_ptr<const SeedTables> tables = make_tables();
  cache.store_tables(tables, "job");

  EXPECT_EQ(tables->assignment.get_seed_count(), 2);
  EXPECT_EQ(cache.find_tables(kBothSeeds, 1), tables);
  EXPECT_EQ(cache.find_tables(kBothSeeds, 4), nullptr);
  EXPECT_EQ(cache.find_tables(kFirstSeed, 1), nullptr);
  EXPECT_EQ(cache.find_tables(kFirstSeed + kFirstSeed, 1), nullptr);
}

TEST(SeedCacheTest, RetentionWithoutTheLastJobFreesTheTables) {
  SeedCache cache;
  cache.store_tables(make_tables(), "first");
  cache.store_tables(cache.find_tables(kBothSeeds, 1), "second");
  const std::weak_ptr<const SeedTables> tables = cache.find_tables(kBothSeeds, 1);

  cache.apply_retention([](const std::string& job_id) { return job_id == "second"; });
  EXPECT_FALSE(tables.expired());

  cache.apply_retention([](const std::string& job_id) { return job_id == "first"; });
  EXPECT_TRUE(tables.expired());
}

}  // namespace
}  // namespace coreset
