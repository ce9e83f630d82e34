// tests/stored_formats/test_upgraded_commands.py describes the fixture upgrade-3.
#include <gmock/gmock.h>

#include "base/message.h"
#include "catalog/commands/catalog_plans.h"
#include "job_store/testing/error_matchers.h"
#include "migration/catalog_conversion.h"
#include "migration/earlier_manifest.h"
#include "migration/upgrade_fixture.h"

namespace coreset {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using FileContents = std::map<std::filesystem::path, std::string>;

std::filesystem::path locate_dataset(FileSystem& disk, const std::string& dataset) {
  return DatasetDirectory::locate_dataset(disk, "/store", dataset).get_path();
}

FileContents read_files(FileSystem& disk, const std::filesystem::path& directory, std::string_view name_part = "") {
  FileContents files;
  for (const std::string& name : disk.list_directory(directory)) {
    if (disk.has_directory(directory / name)) {
      files.merge(read_files(disk, directory / name, name_part));
    } else if (name.contains(name_part)) {
      // A view's watermark depends on the number of attempts.
      files[directory / name] = name == "view" ? "" : read_whole_file(disk, directory / name);
    }
  }
  return files;
}

// Omits the indexes, which a site rebuilds on demand and never syncs.
FileContents read_synced_files(FileSystem& disk) {
  FileContents files = read_files(disk, "/store");
  std::erase_if(files, [](const auto& file) { return file.first.extension() == kIndexExtension; });
  return files;
}

std::string describe_catalog(const CatalogState& state) {
  std::string text;
  for (const auto& [name, dataset] : state.get_datasets()) {
    for (const SiteState& site : dataset.sites | std::views::values) {
      text += fmt::format("{} {} {} {}\n", name, site.version, site.key_checksums, site.schema.SerializeAsString());
      for (const PartitionState& partition : site.partitions) {
        text += fmt::format("{} {} {} {}\n", partition.description.SerializeAsString(), partition.removed_version,
                            site.is_dead(partition), UpgradeFixture::describe_partitions(site, {&partition}));
      }
    }
  }
  return text;
}

TEST(DirectoryImportTest, JobsOfVersion1HaveNoHolderUntilItsImportListsTheirPartitions) {
  UpgradeFixture upgrade("fixture-1");
  upgrade.import_tables();
  EXPECT_EQ(upgrade.describe_site("strings"), "+00000001:12 @");
  EXPECT_EQ(upgrade.describe_pin("exact-strings"), "+00000001:12 @");
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const FileContents row_files = read_files(disk, "/store", ".rows");
  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
  EXPECT_EQ(upgrade.describe_site("strings"), "+00000001:7 +00000002:5 @" + kSite);
  EXPECT_EQ(upgrade.describe_pin("exact-strings"), "+00000001:7 +00000002:5 @" + kSite);
  EXPECT_EQ(read_files(disk, "/store", ".rows"), row_files);
  for (const char* name : {"manifest-0", "pin", ".sketch"}) EXPECT_THAT(read_files(disk, "/store", name), IsEmpty());
}

// Each earlier release reads the manifest with the highest number, and refuses one that has no digest.
TEST(DirectoryImportTest, ConvertedDirectoryKeepsAManifestThatEarlierReleasesRefuse) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const std::filesystem::path directory = locate_dataset(disk, "replicas");
  for (int start_count = 0; start_count < 2; ++start_count) {
    upgrade.start_holder(disk, kSite);
    disk.simulate_crash();
    EXPECT_EQ(read_files(disk, directory, "manifest-"), (FileContents{{directory / "manifest-99999999", ""}}));
  }
  EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @" + kSite);
}

TEST(DirectoryImportTest, FullDiskIsConvertedInTheSpaceOfItsIndexes) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const std::filesystem::path directory = locate_dataset(disk, "replicas");
  const FileContents row_files = read_files(disk, directory, ".rows");
  std::uint64_t size_bytes = 0;
  for (const auto& [path, bytes] : read_files(disk, "/store")) size_bytes += bytes.size();
  disk.set_capacity(size_bytes);
  import_directory(DatasetDirectory::locate_dataset(disk, "/store", "replicas"), kSite,
                   [&](const std::string& dataset, const std::string& site, const proto::HolderImport& request) {
                     return commit_holder_import(*upgrade.leader, {dataset, site, kSite}, request,
                                                 HolderPermission::kWholeSite);
                   });
  EXPECT_EQ(read_files(disk, directory, ".rows"), row_files);
  upgrade.start_holder(disk, kSite);
  EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @" + kSite);
}

// Release 0.1.0 wrote store-format-1 from files of 10 rows:
//   ingest --key first; ingest --replace; ingest; submit; assign; ingest --replace; ingest
TEST(DirectoryImportTest, ReplacedVersionOfFormat1KeepsItsRowsForAJobAndItsKey) {
  MemoryFileSystem disk = load_store(std::filesystem::path(FIXTURE_DIRECTORY) / "store-format-1");
  const DatasetDirectory directory = DatasetDirectory::locate_dataset(disk, "/store", "default");
  const proto::earlier::Manifest manifest = read_earlier_manifest(directory, list_earlier_files(directory));
  const auto make_version = [&](int number) {
    proto::SiteVersion version;
    version.set_site(kSite);
    version.set_store_id(manifest.store_id());
    version.set_version(number);
    version.set_digest(manifest.versions(number - 1).digest());
    version.set_row_count(20);
    return version;
  };
  EarlierSite site;
  site.entry.set_last_unlisted_version(5);
  site.entry.add_holders()->set_name(kSite);
  *site.entry.mutable_version() = *site.entry.mutable_holders(0)->mutable_version() = make_version(5);
  proto::JobRecord job;
  job.mutable_specification()->set_job_id("job");
  job.mutable_specification()->mutable_parameters()->set_dataset("default");
  *job.mutable_versions()->add_versions() = make_version(3);
  CatalogConversion conversion({{{"default", kSite}, site}});
  conversion.add_job(job);
  UpgradeFixture upgrade("fixture-1");
  upgrade.leader->commit_entry([&](const CatalogState& /*state*/) { return std::move(conversion).build_entry(); });

  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
  EXPECT_THAT(read_files(disk, "/store", ".rows"), SizeIs(4));
  EXPECT_THAT(upgrade.leader->read_state()->find_site("default", kSite)->key_checksums,
              testing::ElementsAre(compute_checksum(std::string_view("first"))));
  upgrade.leader->commit_entry([](const CatalogState& state) { return plan_job_release(state, "job"); });
  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
  EXPECT_THAT(read_files(disk, "/store", ".rows"), SizeIs(2));
  EXPECT_EQ(upgrade.describe_site("default"), "+00000001:10 +00000002:10 @" + kSite);
}

TEST(DirectoryImportTest, OlderDiskOfVersion1LosesNoRowsAndShrinksNoVersion) {
  UpgradeFixture upgrade("fixture-1");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const std::filesystem::path directory = locate_dataset(disk, "strings");
  disk.remove_file(directory / "manifest-00000002");
  EXPECT_THAT(upgrade.start_holder(disk, kSite), HasSubstr("site-accept"));
  EXPECT_EQ(upgrade.describe_site("strings"), "+00000001:12 @");
  EXPECT_THAT(read_files(disk, directory, ".rows"), SizeIs(2));

  disk = upgrade.load_disk(kSite);
  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
  EXPECT_EQ(upgrade.describe_site("strings"), "+00000001:7 +00000002:5 @" + kSite);
}

TEST(DirectoryImportTest, OnlyAcknowledgedRowsThatTheCatalogLacksWaitForAnAcceptance) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  disk.create_file(locate_dataset(disk, "interrupted") / "data-0000000000000001.rows");
  EXPECT_THAT(upgrade.start_holder(disk, kSite), HasSubstr("site-accept"));
  EXPECT_THAT(read_files(disk, locate_dataset(disk, "lost"), ".rows"), SizeIs(2));
  EXPECT_THAT(read_files(disk, locate_dataset(disk, "interrupted"), ".rows"), SizeIs(1));
  EXPECT_EQ(upgrade.describe_site("interrupted"), "1:10 @" + kSite);
}

TEST(DirectoryImportTest, RowsThatAnAcknowledgedCommandReplacedDoNotReturnSilently) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  disk.create_file(locate_dataset(disk, "interrupted") / "acknowledged1-00000002");
  upgrade.start_holder(disk, kSite);
  EXPECT_THAT(read_files(disk, locate_dataset(disk, "interrupted"), ".rows"), SizeIs(2));
  EXPECT_EQ(upgrade.describe_site("interrupted"), "1:10 @");
}

TEST(DirectoryImportTest, FilesOfAnInterruptedFirstIngestAreDeleted) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk;
  const std::filesystem::path directory = locate_dataset(disk, "first");
  create_durable_directory(disk, directory);
  disk.create_file(directory / "data-0000000000000001.rows");
  disk.create_file(directory / "data-0000000000000001-0.sketch");
  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
  LeaderClient client(*upgrade.leader, {"first", kSite, kSite});
  SegmentStore(disk, "/store", kSite, get_system_runtime()).try_synchronize_dataset("first", client);
  EXPECT_THAT(read_files(disk, directory, ".rows"), IsEmpty());
}

TEST(DirectoryImportTest, DamagedOrForeignManifestChangesNothing) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const std::filesystem::path directory = locate_dataset(disk, "replicas");
  const DatasetDirectory dataset = DatasetDirectory::locate_dataset(disk, "/store", "replicas");
  EXPECT_THAT([&] { import_directory(dataset, kReplica, {}); }, throws_error(ErrorCode::kDataLoss, "belongs to site"));
  disk.create_file(directory / "manifest-00000004")->write_at(30, "damage");
  const FileContents files = read_files(disk, directory);
  EXPECT_THAT([&] { import_directory(dataset, kSite, {}); }, throws_error(ErrorCode::kDataLoss, "manifest-00000004"));
  EXPECT_EQ(read_files(disk, directory), files);
}

TEST(DirectoryImportTest, MalformedRequestCommitsNothing) {
  UpgradeFixture upgrade("fixture-1");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  proto::HolderImport request;
  import_directory(DatasetDirectory::locate_dataset(disk, "/store", "strings"), kSite,
                   [&](const auto& /*dataset*/, const auto& /*site*/, const proto::HolderImport& sent) {
                     request = sent;
                     return proto::HolderImportReply();
                   });
  const auto commit_request = [&] {
    commit_holder_import(*upgrade.leader, {"strings", kSite, kSite}, request, HolderPermission::kWholeSite);
  };
  request.mutable_partitions(1)->mutable_description()->set_name("+00000001");
  EXPECT_THAT(commit_request, throws_error(ErrorCode::kInvalidArgument, "overlaps"));
  request.mutable_partitions()->RemoveLast();
  EXPECT_THAT(commit_request, throws_error(ErrorCode::kInvalidArgument, "row_count=7, expected 12"));
  EXPECT_EQ(upgrade.log.get_committed_position().index(), 1);
}

TEST(DirectoryImportTest, HolderWithoutWritePermissionCannotReplaceAPlaceholder) {
  UpgradeFixture upgrade("fixture-1");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kSite);
  const FileContents files = read_files(disk, "/store", ".rows");

  EXPECT_THAT(upgrade.start_holder(disk, kSite, HolderPermission::kOwnCopies), testing::HasSubstr("may not import"));

  EXPECT_EQ(read_files(disk, "/store", ".rows"), files);
  for (const auto state = upgrade.leader->read_state(); const auto& [dataset, catalog] : state->get_datasets())
    EXPECT_TRUE(catalog.sites.at(kSite).holders.at(kSite).needs_import) << dataset;
  EXPECT_EQ(upgrade.start_holder(disk, kSite), "");
}

TEST(DirectoryImportTest, ReplicaWithoutWritePermissionKeepsItsRowsAndChangesNoPartition) {
  UpgradeFixture upgrade("fixture-3");
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(kReplica);
  const std::size_t file_count = read_files(disk, "/store", ".rows").size();

  EXPECT_EQ(upgrade.start_holder(disk, kReplica, HolderPermission::kOwnCopies), "");

  EXPECT_EQ(read_files(disk, "/store", ".rows").size(), file_count);
  upgrade.log.replay_entries([](std::uint64_t index, const LogPayload& payload) {
    const auto entry = parse_message<proto::CatalogEntry>(payload.bytes);
    if (entry.is_import()) return;
    EXPECT_THAT(entry.job_changes(), IsEmpty()) << index;
    for (const proto::SiteChange& change : entry.site_changes())
      EXPECT_EQ(change.added_partitions_size() + change.removals_size() + change.used_key_checksums_size(), 0) << index;
  });
}

using FixtureHolder = std::pair<std::string, std::string>;
class HolderImportTest : public testing::TestWithParam<FixtureHolder> {};
INSTANTIATE_TEST_SUITE_P(Fixtures, HolderImportTest,
                         testing::Values(FixtureHolder("fixture-1", kSite), FixtureHolder("upgrade-1", kSite),
                                         FixtureHolder("fixture-3", kReplica), FixtureHolder("upgrade-2", kSite),
                                         FixtureHolder("upgrade-3", kSite), FixtureHolder("upgrade-3", kReplica)));

TEST_P(HolderImportTest, CrashAtEachMutationOrRequestGivesTheSameDiskAndCatalog) {
  const auto& [name, holder] = GetParam();
  UpgradeFixture upgrade(name);
  upgrade.import_tables();
  const MemoryFileSystem earlier_disk = upgrade.load_disk(holder);
  MemoryFileSystem disk = earlier_disk;
  const std::string expected_failure = upgrade.start_holder(disk, holder);
  const FileContents expected_files = read_synced_files(disk);
  const std::string expected_catalog = describe_catalog(*upgrade.leader->read_state());

  bool has_fault = true;
  for (std::uint64_t fault_index = 0; has_fault && !HasFailure(); ++fault_index) {
    for (const double survival_probability : {0.0, 0.5, 1.0}) {
      SCOPED_TRACE(fmt::format("fault_index={}, survival_probability={}", fault_index, survival_probability));
      upgrade.log.roll_back(1);
      upgrade.restart_leader();
      disk = earlier_disk;
      std::uint64_t operation_count = 0;
      upgrade.on_request = [&] {
        if (operation_count++ >= fault_index) throw Error(ErrorCode::kUnavailable, "injected fault");
      };
      disk.set_fault_hook([&](FileOperation, const std::filesystem::path&) { upgrade.on_request(); });
      upgrade.start_holder(disk, holder);
      has_fault = operation_count > fault_index;
      upgrade.on_request = [] {};
      disk.simulate_crash(survival_probability, fault_index);
      EXPECT_EQ(upgrade.start_holder(disk, holder), expected_failure);
      EXPECT_EQ(read_synced_files(disk), expected_files);
      EXPECT_EQ(describe_catalog(*upgrade.leader->read_state()), expected_catalog);
    }
  }
}

TEST_P(HolderImportTest, ReturningDiskCommitsNothingAndLosesItsPurgedRows) {
  const auto& [name, holder] = GetParam();
  UpgradeFixture upgrade(name);
  upgrade.import_tables();
  MemoryFileSystem disk = upgrade.load_disk(holder);
  upgrade.start_holder(disk, holder);
  const std::uint64_t index = upgrade.log.get_committed_position().index();
  disk = upgrade.load_disk(holder);
  upgrade.start_holder(disk, holder);
  EXPECT_EQ(upgrade.log.get_committed_position().index(), index);

  for (const auto datasets =
           upgrade.leader->read_state()->get_datasets() | std::views::keys | std::ranges::to<std::vector>();
       const std::string& dataset : datasets) {
    upgrade.leader->commit_entry(
        [&](const auto& state) { return plan_site_retirement(state, dataset, kSite, true, 1); });
  }
  disk = upgrade.load_disk(holder);
  upgrade.start_holder(disk, holder);
  FileContents row_files = read_files(disk, "/store", ".rows");
  std::erase_if(row_files, [&](const auto& file) { return file.first.parent_path() == locate_dataset(disk, "lost"); });
  EXPECT_THAT(row_files, IsEmpty());
  EXPECT_THAT(read_files(disk, "/store", ".labels"), IsEmpty());
}

}  // namespace
}  // namespace coreset
