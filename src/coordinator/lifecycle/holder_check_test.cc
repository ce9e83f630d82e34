#include "coordinator/lifecycle/holder_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace coreset {
namespace {

using testing::ElementsAre;

proto::SiteVersion make_version(std::uint64_t store_id, std::uint64_t number, std::int64_t commit_unix_ms) {
  proto::SiteVersion version;
  version.set_site("a");
  version.set_store_id(store_id);
  version.set_version(number);
  version.set_commit_unix_ms(commit_unix_ms);
  return version;
}

// Site a, whose holders a and b have recorded version 3 of store 7 at time 300.
CatalogSnapshot make_catalog(const proto::SiteVersion& discarded_version = {}) {
  proto::CatalogSite site;
  for (const char* name : {"a", "b"}) {
    proto::CatalogHolder& holder = *site.add_holders();
    holder.set_name(name);
    *holder.mutable_version() = make_version(7, 3, 300);
    *holder.mutable_discarded_version() = discarded_version;
  }
  return {{"a", std::make_shared<proto::CatalogSite>(site)}};
}

bool is_listed(const CatalogSnapshot& catalog, const proto::SiteVersion& reply) {
  proto::VersionList pinned;
  *pinned.add_versions() = reply;
  return !list_unrecorded_holders("data", catalog, pinned).empty();
}

TEST(HolderCheckTest, LaterCommitIsUnrecordedWhateverItsNumberAndStore) {
  for (const auto& reply : {make_version(7, 4, 400), make_version(7, 3, 400), make_version(8, 1, 400)}) {
    EXPECT_TRUE(is_listed(make_catalog(), reply)) << reply.ShortDebugString();
    EXPECT_TRUE(is_later_than_catalog(make_catalog(), reply)) << reply.ShortDebugString();
  }
}

TEST(HolderCheckTest, EmptyOlderAndDiscardedDisksAreNotUnrecorded) {
  for (const auto& reply : {make_version(0, 0, 0), make_version(7, 2, 200), make_version(7, 3, 300),
                            make_version(6, 9, 100), make_version(7, 5, 500)}) {
    EXPECT_FALSE(is_listed(make_catalog(make_version(7, 5, 500)), reply)) << reply.ShortDebugString();
  }
}

TEST(HolderCheckTest, EveryHolderIsProbedAndMustAnswerOnceAfterARestore) {
  ClusterConfig config;
  config.regions.push_back({.name = "east", .sites = {{.name = "a"}, {.name = "b"}, {.name = "empty"}}});
  proto::VersionList versions;
  proto::SiteVersion& version = *versions.add_versions() = make_version(7, 3, 300);
  version.set_row_count(10);
  version.add_holders("a");
  versions.add_versions()->set_site("empty");
  const auto describe_probes = [&](const RestoreConfirmation& confirmation) {
    std::vector<std::string> descriptions;
    for (const proto::HolderProbe& probe : list_holder_probes(config, make_catalog(), versions, confirmation)) {
      descriptions.push_back(fmt::format("{} {} {}", probe.site(), probe.holder(), probe.is_required()));
    }
    return descriptions;
  };
  EXPECT_THAT(describe_probes({}), ElementsAre("a b false", "empty empty false"));
  EXPECT_THAT(describe_probes({.epoch = 400}), ElementsAre("a b true", "empty empty true"));
  EXPECT_THAT(describe_probes({.epoch = 200}), ElementsAre("a b false", "empty empty true"));
  EXPECT_THAT(describe_probes({.epoch = 400, .verified_holders = {{"empty", "empty"}}}),
              ElementsAre("a b true", "empty empty false"));
}

}  // namespace
}  // namespace coreset
