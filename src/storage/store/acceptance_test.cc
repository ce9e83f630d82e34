// Adoption restores what the disk had committed.
#include <spdlog/spdlog.h>

#include "storage/partitions/object_files.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using testing::UnorderedElementsAre;

const AcceptanceRequest kAdoptAll{.default_decision = ObjectDecision::kAdopt};

PartitionInput make_day(const std::string& name, const std::string& shopper) {
  return {name, {make_input({.rows = make_rows(1, compute_checksum(shopper)), .ids = {shopper}})}};
}

struct DivergedSite : SiteFixture {
  // Stores one row with the ID `shopper`.
  void ingest_shopper(const std::string& shopper, const std::string& partition = "", IngestOptions options = {}) {
    const IngestInput input = make_input({.rows = make_rows(1, compute_checksum(shopper)), .ids = {shopper}});
    IngestRequest request{std::move(options)};
    (partition.empty() ? request.inputs : request.partitions.emplace_back(partition).inputs).push_back(input);
    run_request(request);
  }
  void mark_log() { log_index = catalog->log.get_committed_position().index(); }
  void lose_log() const { catalog->roll_back(log_index); }
  std::vector<std::string> read_ids() { return read_all_batches(*open_snapshot(select_partitions())).ids; }

  void write_earlier_headers() {
    const DatasetDirectory directory = open_store().locate_dataset("default").directory;
    for (const DatasetListing listing = directory.list_files(); const auto& [object_id, paths] : listing.objects) {
      proto::ObjectHeader header = read_object_header(directory, object_id);
      header.clear_is_replacement();
      header.clear_key_checksum();
      write_object_header(directory, header);
    }
  }

  std::uint64_t log_index = 0;
};

class AcceptanceTest : public testing::Test, public DivergedSite {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    replica_.join_catalog(*this, "b");
  }

  DivergedSite replica_;
};

TEST_F(AcceptanceTest, EqualAppendsKeepTheirKeysAtEveryHolder) {
  for (const char* key : {"monday", "tuesday"}) {
    ingest_shopper("x", "", {.key = key});
    replica_.ingest_shopper("x", "", {.key = key});
  }
  lose_log();
  for (DivergedSite* holder : {static_cast<DivergedSite*>(this), &replica_}) {
    holder->accept_disk(kAdoptAll);
    holder->ingest_shopper("x", "", {.key = "tuesday"});
    EXPECT_THAT(holder->read_ids(), ElementsAre("x", "x"));
  }
}

TEST_F(AcceptanceTest, EqualAppendsOfAnEarlierReleaseSurviveTheLossOfTheFirstName) {
  for (const char* key : {"monday", "tuesday"}) ingest_shopper("x", "", {.key = key});
  write_earlier_headers();
  lose_log();
  replica_.ingest_shopper("later");
  accept_disk(kAdoptAll);
  ingest_shopper("later");
  EXPECT_THAT(read_ids(), ElementsAre("later", "x", "x"));
}

TEST_F(AcceptanceTest, AppendThatAnotherHolderHasRepeatedCountsOnce) {
  ingest_shopper("x");
  lose_log();
  replica_.ingest_shopper("later");
  replica_.ingest_shopper("x");
  accept_disk(kAdoptAll);
  EXPECT_THAT(replica_.read_ids(), ElementsAre("later", "x"));
  EXPECT_THAT(find_files(".rows"), SizeIs(1));
}

TEST_F(AcceptanceTest, OnlyTheLastOfThreePinnedReplacementsIsAdopted) {
  for (const bool has_earlier_headers : {false, true}) {
    DivergedSite site;
    site.ingest_shopper("first");
    site.ingest_shopper("second");
    site.pin_newest("job");
    site.mark_log();
    for (const char* shopper : {"x", "y", "z"}) {
      site.ingest_shopper(shopper, "", {.should_replace = true});
      site.pin_newest(shopper);
    }
    if (has_earlier_headers) site.write_earlier_headers();
    site.lose_log();
    site.accept_disk(kAdoptAll);
    EXPECT_THAT(site.read_ids(), ElementsAre("z"));
    EXPECT_TRUE(site.has_stored_bytes("second"));
  }
}

TEST_F(AcceptanceTest, ReplacementKeepsThePartitionsThatItRepeatedAndLaterOnesOfOtherHolders) {
  ingest_shopper("removed", "1");
  ingest_shopper("repeated", "2");
  mark_log();
  ingest_partitions({make_day("2", "repeated"), make_day("3", "new")}, {.should_replace = true});
  lose_log();
  replica_.ingest_shopper("later", "4");
  EXPECT_THAT(list_names(accept_disk(kAdoptAll).outcome.removed_partitions()), ElementsAre("1"));
  ingest_shopper("later", "4");
  EXPECT_THAT(read_ids(), ElementsAre("repeated", "new", "later"));
}

TEST_F(AcceptanceTest, ReplacementKeepsARepeatedPartitionWhoseFilesTheHolderHasLost) {
  for (const bool has_view : {true, false}) {
    DivergedSite site;
    DivergedSite replica;
    replica.join_catalog(site, "b");
    for (DivergedSite* holder : {&site, &replica}) holder->ingest_shopper("repeated", "1");
    const std::vector<std::filesystem::path> lost_paths = site.find_files("data-");
    site.mark_log();
    site.ingest_partitions({make_day("1", "repeated"), make_day("2", "new")}, {.should_replace = true});
    for (const std::filesystem::path& path : lost_paths) site.disk.remove_file(path);
    if (!has_view) site.disk.remove_file(site.find_files(kViewFileName).at(0));
    site.collect_garbage();
    site.lose_log();
    const proto::CommandOutcome outcome = site.accept_disk(kAdoptAll).outcome;
    EXPECT_THAT(list_names(outcome.added_partitions()), ElementsAre("2"));
    EXPECT_THAT(list_names(outcome.removed_partitions()), ElementsAre());
    replica.collect_garbage();
    EXPECT_TRUE(replica.has_stored_bytes("repeated"));
  }
}

TEST_F(AcceptanceTest, SuccessiveReplacementsRemoveThePartitionsThatTheLastOneOmitted) {
  ingest_partitions({make_day("1", "w"), make_day("2", "x")});
  mark_log();
  ingest_partitions({make_day("2", "x"), make_day("3", "y")}, {.should_replace = true});
  ingest_partitions({make_day("3", "y"), make_day("4", "z")}, {.should_replace = true});
  collect_garbage();
  lose_log();
  EXPECT_THAT(list_names(accept_disk(kAdoptAll).outcome.removed_partitions()), ElementsAre("1", "2"));
  EXPECT_THAT(read_ids(), ElementsAre("y", "z"));
}

TEST_F(AcceptanceTest, AppendIsAdoptedAfterALostDrop) {
  ingest_shopper("dropped", "1");
  mark_log();
  drop_partitions({"1"});
  ingest_shopper("x");
  lose_log();
  accept_disk(kAdoptAll);
  drop_partitions({"1"});
  EXPECT_THAT(read_ids(), ElementsAre("x"));
}

TEST_F(AcceptanceTest, LaterRowsOfAnotherHolderAreReplacedOnlyWithAVersion) {
  ingest_shopper("x", "1");
  ingest_shopper("y", "1", {.should_append = true});
  lose_log();
  replica_.ingest_shopper("later", "1");
  EXPECT_ERROR(accept_disk(kAdoptAll), ErrorCode::kConflict, "--if-version 1");
  replica_.collect_garbage();
  EXPECT_THAT(replica_.read_ids(), ElementsAre("later"));
  accept_disk({.default_decision = ObjectDecision::kAdopt, .if_version = 1});
  EXPECT_THAT(read_ids(), UnorderedElementsAre("x", "y"));
}

TEST_F(AcceptanceTest, PartitionThatAnotherHolderHasAdoptedIsRemovedOnlyWithAVersion) {
  replica_.ingest_shopper("returned", "1");
  mark_log();
  replica_.ingest_partitions({make_day("2", "new")}, {.should_replace = true});
  ingest_shopper("returned", "1", {.key = "return"});
  lose_log();
  accept_disk(kAdoptAll);
  EXPECT_ERROR(replica_.accept_disk(kAdoptAll), ErrorCode::kConflict, "--if-version 1");
  collect_garbage();
  EXPECT_THAT(read_ids(), ElementsAre("returned"));
  replica_.accept_disk({.default_decision = ObjectDecision::kAdopt, .if_version = 1});
  EXPECT_THAT(replica_.read_ids(), ElementsAre("new"));
}

TEST_F(AcceptanceTest, CopyOfAnotherHolderRequiresAVersionOnlyIfItFollowsTheOwnCopy) {
  replica_.ingest_shopper("x", "1");
  ingest_partitions({make_day("1", "x"), make_day("2", "y")});
  replica_.ingest_shopper("y", "2");
  mark_log();
  ingest_partitions({make_day("3", "z")}, {.should_replace = true});
  lose_log();
  EXPECT_ERROR(accept_disk(kAdoptAll), ErrorCode::kConflict, R"(partitions=["2"])");
  accept_disk({.default_decision = ObjectDecision::kAdopt, .if_version = 2});
  EXPECT_THAT(read_ids(), ElementsAre("z"));
}

TEST_F(AcceptanceTest, SameRequestCompletesAfterACrashAtAnyMutation) {
  for (const bool names_objects : {false, true}) {
    for (std::size_t fault_index = 0;; ++fault_index) {
      SCOPED_TRACE(fault_index);
      DivergedSite site;
      DivergedSite replica;
      replica.join_catalog(site, "b");
      for (const char* shopper : {"x", "y", "discarded"}) site.ingest_shopper(shopper);
      site.lose_log();
      replica.ingest_shopper("later");
      const std::vector<UnlistedObject> objects = site.accept_disk().objects;
      AcceptanceRequest request = kAdoptAll;
      if (names_objects) {
        request = {.adopted_object_ids = {objects.at(0).object_id, objects.at(1).object_id},
                   .default_decision = ObjectDecision::kDiscard};
      } else {
        request.discarded_object_ids = {objects.at(2).object_id};
      }
      std::size_t mutation_count = 0;
      site.disk.set_fault_hook([&](FileOperation, const auto&) {
        if (mutation_count++ >= fault_index) throw Error(ErrorCode::kUnavailable, "injected fault");
      });
      try {
        site.accept_disk(request);
      } catch (const Error& error) {
        ASSERT_EQ(error.get_code(), ErrorCode::kUnavailable);
      }
      site.disk.set_fault_hook(nullptr);
      site.disk.simulate_crash(0.5, fault_index);
      ASSERT_TRUE(site.accept_disk(request).is_accepted);
      site.ingest_shopper("later");
      ASSERT_THAT(site.read_ids(), UnorderedElementsAre("later", "x", "y"));
      EXPECT_THAT(site.find_files(".header"), SizeIs(3));
      if (mutation_count <= fault_index) break;
    }
  }
}

}  // namespace
}  // namespace coreset
