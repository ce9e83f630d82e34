#include "job_store/catalog.h"

#include <gmock/gmock.h>

#include "base/runtime.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/job_store_fixture.h"

namespace coreset {
namespace {

proto::SiteVersion make_version(const std::string& site, std::uint64_t number, std::uint64_t store_id = 7) {
  proto::SiteVersion version;
  version.set_site(site);
  version.set_store_id(store_id);
  version.set_version(number);
  version.set_digest(fmt::format("digest {}", number));
  version.set_row_count(10 * number);
  version.set_dimension(4);
  return version;
}

proto::VersionList make_list(std::initializer_list<proto::SiteVersion> versions) {
  proto::VersionList list;
  list.mutable_versions()->Add(versions.begin(), versions.end());
  return list;
}

using CatalogTest = JobStoreFixture;

INSTANTIATE_TEST_SUITE_P(, CatalogTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(CatalogTest, RecordedVersionRegressesOnlyByAccept) {
  store->get_catalog().record_site_version("data", make_version("site", 2));
  store->get_catalog().record_site_version("data", make_version("site", 2));
  proto::SiteVersion forked = make_version("site", 2);
  forked.set_digest("forked");
  for (const auto& version : {make_version("site", 1), make_version("site", 3, 8), forked}) {
    EXPECT_THAT([&] { store->get_catalog().record_site_version("data", version); },
                throws_error(ErrorCode::kConflict, "site=site"));
  }
  EXPECT_EQ(store->get_catalog().find_site_version("data", "site").value().digest(), "digest 2");
  EXPECT_FALSE(store->get_catalog().find_site_version("other data", "site"));

  store->get_catalog().accept_site_version("data", make_version("site", 0, 0));
  store->get_catalog().record_site_version("data", make_version("site", 1, 8));
  EXPECT_EQ(store->get_catalog().list_site_versions("data").versions(0).store_id(), 8);
}

TEST_P(CatalogTest, PinnedVersionIsRecordedUnlessTheRecordChangedMeanwhile) {
  for (const char* site : {"accepted", "ingested", "unacknowledged"}) {
    store->get_catalog().record_site_version("data", make_version(site, 2));
  }
  const proto::VersionList required = store->get_catalog().list_site_versions("data");
  store->get_catalog().accept_site_version("data", make_version("accepted", 1));
  store->get_catalog().record_site_version("data", make_version("ingested", 4));
  store->get_catalog().record_pinned_versions(
      "data", required,
      make_list({make_version("accepted", 3), make_version("ingested", 3), make_version("unacknowledged", 3),
                 make_version("unrecorded", 5), make_version("empty", 0, 0)}));
  std::map<std::string, int> numbers;
  for (const auto list = store->get_catalog().list_site_versions("data"); const auto& version : list.versions()) {
    numbers[version.site()] = static_cast<int>(version.version());
  }
  const std::map<std::string, int> expected = {
      {"accepted", 1}, {"ingested", 4}, {"unacknowledged", 3}, {"unrecorded", 5}};
  EXPECT_EQ(numbers, expected);
}

TEST_P(CatalogTest, SitesOfOneDatasetMustAgreeOnDimensionAndProjectionSeed) {
  store->get_catalog().reserve_dimension("data", "first", 8, 0);
  store->get_catalog().record_site_version("data", make_version("first", 1));
  EXPECT_THAT([&] { store->get_catalog().reserve_dimension("data", "second", 8, 0); },
              throws_error(ErrorCode::kConflict, "dimension=8, expected 4 as at site=first"));
  EXPECT_THAT([&] { store->get_catalog().reserve_dimension("data", "second", 4, ~0ULL); },
              throws_error(ErrorCode::kConflict, "projection_seed=18446744073709551615, expected 0"));
  store->get_catalog().reserve_dimension("data", "second", 4, 0);
  store->get_catalog().reserve_dimension("other data", "second", 8, 0);
}

TEST_P(CatalogTest, NamedFeatureColumnsMustAgreeAndUnnamedOnesMatchAny) {
  store->get_catalog().reserve_dimension("data", "unnamed", 4, 0, 0);
  store->get_catalog().reserve_dimension("data", "first", 4, 0, ~0ULL);
  store->get_catalog().record_site_version("data", make_version("first", 1));
  EXPECT_THAT([&] { store->get_catalog().reserve_dimension("data", "second", 4, 0, 9); },
              throws_error(ErrorCode::kConflict, "feature columns differ"));
  store->get_catalog().reserve_dimension("data", "second", 4, 0, ~0ULL);
  store->get_catalog().reserve_dimension("data", "third", 4, 0, 0);
}

TEST_P(CatalogTest, ExactlyOneOfConcurrentDifferentDimensionsIsReserved) {
  std::atomic<int> success_count = 0;
  run_concurrently(get_system_runtime(), 8, 8, [&](std::size_t index) {
    try {
      store->get_catalog().reserve_dimension("data", std::to_string(index), index + 1, 0);
      ++success_count;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kConflict) << error.what();
    }
  });
  EXPECT_EQ(success_count, 1);
}

TEST_P(CatalogTest, EveryWriteOfAnEarlierEpochIsFenced) {
  const std::uint64_t old_epoch = store->get_epoch();
  restart_leader();
  JobStore former(*database, old_epoch);
  const std::vector<std::function<void()>> writes = {
      [&] { former.get_catalog().reserve_dimension("data", "site", 4, 0); },
      [&] { former.get_catalog().record_site_version("data", make_version("site", 1)); },
      [&] { former.get_catalog().accept_site_version("data", make_version("site", 1)); },
      [&] { former.get_catalog().record_pinned_versions("data", {}, make_list({make_version("site", 1)})); }};
  for (const auto& write : writes) EXPECT_THAT(write, throws_error(ErrorCode::kFenced));
  EXPECT_FALSE(store->get_catalog().find_site_version("data", "site"));
}

}  // namespace
}  // namespace coreset
