// Opens a store that was written in format 1 by these commands, where N.npy holds make_fixture_rows({N}):
//   ingest 1.npy --key first; ingest 2.npy --replace; ingest 3.npy; submit; assign; ingest 4.npy --replace;
//   ingest 5.npy
#include <spdlog/spdlog.h>

#include <fstream>

#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

Matrix make_fixture_rows(const std::vector<int>& file_numbers) {
  std::vector<Matrix> files;
  for (const int number : file_numbers) {
    const std::span<float> values = files.emplace_back(10, 2).get_mutable_view().get_values();
    std::ranges::copy(std::views::iota(100 * number, 100 * number + 20), values.begin());
  }
  return concatenate_rows(files);
}

struct Format1Site : SiteFixture {
  Format1Site() {
    spdlog::set_level(spdlog::level::off);
    const std::filesystem::path source = std::filesystem::path(FIXTURE_DIRECTORY) / "store-format-1";
    for (const auto& entry : std::filesystem::recursive_directory_iterator(source)) {
      if (entry.is_directory()) continue;
      const std::filesystem::path path = kStoreDirectory / entry.path().lexically_relative(source);
      create_durable_directory(disk, path.parent_path());
      disk.create_file(path)->write_at(0, read_whole_file(get_system_file_system(), entry.path()));
      disk.open_file(path)->sync_contents();
      disk.sync_directory(path.parent_path());
    }
    const auto directory = DatasetDirectory::locate_dataset(disk, kStoreDirectory, "default");
    runtime.unix_time = Milliseconds(directory.list_files().pins.at(0).unix_ms);
    // As a job store of format 1 has them: named by the last 16 bytes of the manifest.
    for (const std::filesystem::path& path : find_files("manifest-")) {
      const std::string bytes = read_whole_file(disk, path);
      proto::SiteVersion& version = versions.emplace_back();
      version.set_version(versions.size());
      version.set_store_id(directory.load_manifest().store_id());
      version.set_digest(bytes.substr(bytes.size() - 16));
    }
    catalog.recorded = versions.back();
    std::ifstream(source / "job_ids.txt") >> *catalog.retention.add_job_ids() >> assign_job_id;
    catalog.retention.add_job_ids(assign_job_id);
  }

  std::size_t count_labels() {
    std::size_t label_count = 0;
    LabelReader reader = open_store().locate_labels().open_labels(assign_job_id);
    for (LabelBatch batch; reader.read_batch(batch);) label_count += batch.labels.size();
    return label_count;
  }

  void check_old_contents() {
    EXPECT_ERROR(open_snapshot(versions[0]), ErrorCode::kNotFound, "garbage collected");
    EXPECT_EQ(read_version(versions[2]), make_fixture_rows({2, 3}));
    EXPECT_EQ(read_version(versions[4]), make_fixture_rows({4, 5}));
    EXPECT_EQ(count_labels(), 20);
  }

  std::vector<proto::SiteVersion> versions;
  std::string assign_job_id;
};

TEST(MigrationTest, OldVersionsOpenWithTheDigestAndIndexOfANewIngest) {
  Format1Site site;
  site.check_old_contents();
  SiteFixture new_site;
  new_site.ingest_rows(make_fixture_rows({4}));
  const proto::SiteVersion version = new_site.ingest_rows(make_fixture_rows({5})).version;
  EXPECT_EQ(read_whole_index(*site.open_snapshot(version)), read_whole_index(*new_site.open_snapshot(version)));
}

TEST(MigrationTest, CollectionRecordsThePartitionsAndRemovesOnlySketchFiles) {
  Format1Site site;
  EXPECT_EQ(site.collect_garbage().removed_file_count, 4);
  EXPECT_THAT(site.find_files(".sketch"), testing::IsEmpty());
  EXPECT_EQ(site.catalog.retention.current_size(), 2);
  site.check_old_contents();
}

TEST(MigrationTest, RetriesOfOldIngestsAddNothing) {
  Format1Site site;
  EXPECT_ERROR(site.ingest_rows(make_fixture_rows({1}), {.key = "first"}), ErrorCode::kConflict,
               "committed as version 1");
  EXPECT_ERROR(site.ingest_rows(make_fixture_rows({6}), {.key = "first"}), ErrorCode::kConflict, "used by version 1");
  const std::vector inputs{make_input({.rows = make_fixture_rows({5})}), make_input({.rows = make_fixture_rows({4})})};
  EXPECT_EQ(site.ingest_inputs(inputs).duplicate_version, 5);
}

TEST(MigrationTest, PowerLossAtEachMutationOfTheFirstIngestsKeepsEverything) {
  bool has_fault = true;
  for (std::uint64_t fault_index = 0; has_fault && !HasFailure(); ++fault_index) {
    for (const double survival_probability : {0.0, 0.5, 1.0}) {
      SCOPED_TRACE(fmt::format("fault_index={}, survival_probability={}", fault_index, survival_probability));
      Format1Site site;
      const auto ingest_twice = [&] {
        site.ingest_rows(make_fixture_rows({6}));
        return site.ingest_partition("day", make_fixture_rows({7})).version;
      };
      std::uint64_t mutation_count = 0;
      site.disk.set_fault_hook([&](FileOperation, const std::filesystem::path&) {
        if (mutation_count++ >= fault_index) throw Error(ErrorCode::kUnavailable, "injected fault");
      });
      try {
        ingest_twice();
      } catch (const Error& error) {
        ASSERT_THAT(error.what(), testing::EndsWith("injected fault"));
      }
      has_fault = mutation_count > fault_index;
      site.disk.set_fault_hook(nullptr);
      site.disk.simulate_crash(survival_probability, fault_index);
      site.check_old_contents();
      EXPECT_EQ(site.read_version(ingest_twice()), make_fixture_rows({4, 5, 6, 7}));
      site.check_old_contents();
      EXPECT_THAT(site.find_files("manifest-"), testing::SizeIs(2));
    }
  }
}

TEST(MigrationTest, PurgeRemovesOldRowsAndLabels) {
  Format1Site site;
  site.ingest_partition("day", make_fixture_rows({6}), {.should_replace = true, .should_purge = true});
  EXPECT_ERROR(site.count_labels(), ErrorCode::kNotFound);
  for (const int number : {2, 3, 4, 5}) {
    EXPECT_FALSE(site.has_stored_bytes(view_bytes(make_fixture_rows({number}).get_row(3)))) << number;
  }
}

TEST(MigrationTest, BrokenChainAndCopyAtASiteWithoutARecordAreRefused) {
  Format1Site copy;
  copy.catalog = {};
  EXPECT_ERROR(copy.ingest_rows(make_fixture_rows({6})), ErrorCode::kDataLoss, "may be another site's");
  Format1Site site;
  site.disk.remove_file(site.find_files("manifest-").at(1));
  EXPECT_ERROR(site.collect_garbage(), ErrorCode::kDataLoss, "manifest-00000002");
  EXPECT_THAT(site.find_files(".rows"), testing::SizeIs(4));
}

}  // namespace
}  // namespace coreset
