#include "catalog/catalog_leader.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "catalog/commands/catalog_plans.h"
#include "catalog/commands/file_list_expiry.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/testing/memory_log.h"
#include "catalog/testing/test_requests.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The arguments of one ingest or drop. A put without a name is an append.
struct Arguments {
  std::map<std::string, std::vector<std::string>> puts;
  std::vector<std::string> drops;
  std::string key;
  std::optional<std::uint64_t> if_version;
  bool is_replacement = false;
  bool is_purge = false;
  bool has_ids = false;
  bool has_origin = false;
  std::string column_name;
  std::string holder = "s";
  std::string site = "s";
  std::optional<std::uint64_t> base_index;
};

// Commits only when a caller waits, and counts those waits.
class LazyLog : public MemoryLog {
 public:
  void wait_for_commit(std::uint64_t index) override {
    if (index <= committed_.index()) return;
    ++round_count;
    committed_ = MemoryLog::get_committed_position();
  }
  [[nodiscard]] proto::LogPosition get_committed_position() const override { return committed_; }

  int round_count = 0;

 private:
  proto::LogPosition committed_;
};

class CatalogLeaderTest : public testing::Test {
 protected:
  struct Disk {
    std::set<ObjectId> objects;
    proto::LogPosition watermark;
  };

  // Of every input file.
  std::uint64_t byte_checksum_ = 0;

  proto::CatalogReply send_request(const Arguments& arguments, proto::CatalogRequest request) {
    Disk& disk = disks_[{arguments.site, arguments.holder}];
    *request.mutable_listing()->mutable_watermark() = disk.watermark;
    request.mutable_listing()->mutable_object_ids()->Assign(disk.objects.begin(), disk.objects.end());
    request.mutable_listing()->set_is_locked(true);
    proto::CatalogReply reply = leader_.handle_request({"d", arguments.site, arguments.holder}, request);
    for (const ObjectId object_id : reply.dead_objects()) disk.objects.erase(object_id);
    disk.watermark = reply.position();
    return reply;
  }

  proto::CatalogReply synchronize_holder(const Arguments& arguments = {}) {
    proto::CatalogReply reply = send_request(arguments, {});
    while (reply.needs_repetition()) reply = send_request(arguments, {});
    return reply;
  }

  proto::CommandOutcome run_command(const Arguments& arguments) {
    const proto::CatalogReply base = synchronize_holder(arguments);
    for (std::string append_name = base.next_append_name();;) {
      proto::CatalogRequest request;
      proto::Command& command = *request.mutable_command();
      command.set_command_id(compute_digest(std::to_string(++last_identifier_)));
      command.set_base_index(arguments.base_index.value_or(base.position().index()));
      if (arguments.if_version) command.set_if_version(*arguments.if_version);
      command.set_key(arguments.key);
      command.mutable_drops()->Assign(arguments.drops.begin(), arguments.drops.end());
      command.set_is_append(arguments.puts.contains(""));
      command.set_is_replacement(arguments.is_replacement);
      command.set_is_purge(arguments.is_purge);
      command.set_has_names_for_all_rows(!arguments.column_name.empty());
      for (const auto& [name, files] : arguments.puts) {
        *command.mutable_schema() = make_test_schema(arguments.has_ids);
        command.mutable_schema()->set_vector_column(arguments.column_name);
        proto::PartitionPut& put = *command.add_puts();
        *put.mutable_partition() = make_test_partition(name.empty() ? append_name : name, files, arguments.has_ids);
        for (proto::PartitionFile& file : *put.mutable_partition()->mutable_files())
          file.set_byte_checksum(byte_checksum_);
        put.set_has_origin(arguments.has_origin);
        put.set_object_id(++last_identifier_);
        disks_[{arguments.site, arguments.holder}].objects.insert(put.object_id());
      }
      const proto::CommandOutcome outcome = send_request(arguments, request).outcome();
      if (outcome.required_name().empty()) return outcome;
      append_name = outcome.required_name();
    }
  }

  void expect_refusal(const Arguments& arguments, const std::string& text, ErrorCode code = ErrorCode::kConflict) {
    const std::string digest = synchronize_holder(arguments).version().digest();
    EXPECT_THAT([&] { run_command(arguments); },
                testing::Throws<Error>(testing::AllOf(testing::Property(&Error::get_code, code),
                                                      testing::Property(&Error::what, HasSubstr(text)))));
    EXPECT_EQ(synchronize_holder(arguments).version().digest(), digest);
  }

  // Returns "name:row_count:holders" of each current partition.
  std::vector<std::string> list_partitions() {
    std::vector<std::string> descriptions;
    const auto state = leader_.read_state();
    const SiteState& site = *state->find_site("d", "s");
    for (const PartitionState* partition : site.list_current_partitions()) {
      descriptions.push_back(fmt::format("{}:{}:{}", partition->get_name(), partition->description.row_count(),
                                         list_holders(site, {&partition, 1}).size()));
    }
    return descriptions;
  }

  void pin_current_partitions(const std::string& job_id) {
    leader_.commit_entry([&](const CatalogState& state) {
      const SiteState& site = *state.find_site("d", "s");
      proto::VersionList versions;
      *versions.add_versions() = describe_selection(site, site.list_current_partitions());
      return plan_job_pin(state, job_id, "d", versions, 0);
    });
  }

  // Returns "name:checksums:names" with the file counts of each partition, and checks that a replay has the same.
  std::vector<std::string> expire_files(const FileHistoryLimits& limits = {}) {
    leader_.commit_entry([&](const CatalogState& state) { return plan_file_list_expiry(state, limits); });
    const auto describe_files = [](CatalogLeader& leader) {
      std::vector<std::string> descriptions;
      for (const auto state = leader.read_state(); const auto& partition : state->find_site("d", "s")->partitions) {
        descriptions.push_back(fmt::format("{}:{}:{}", partition.get_name(), partition.files.view_checksums().size(),
                                           partition.files.decode_files().size()));
      }
      return descriptions;
    };
    CatalogLeader next_leader(log_);
    EXPECT_EQ(describe_files(next_leader), describe_files(leader_));
    return describe_files(leader_);
  }

  // Commits versions as an import does: each replaces the one before, and holder "s" has the last.
  void import_versions(const std::vector<std::map<std::string, std::string>>& versions) {
    proto::CatalogEntry entry;
    proto::SiteChange& change = *entry.add_site_changes();
    change.set_dataset("d");
    change.set_site("s");
    change.set_version(versions.size());
    change.set_last_imported_version(versions.size());
    change.mutable_holder()->set_name("s");
    *change.mutable_schema() = make_test_schema();
    for (std::size_t version = 1; version <= versions.size(); ++version) {
      for (const auto& [name, rows] : versions[version - 1]) {
        proto::CatalogPartition& partition = *change.add_added_partitions() = make_test_partition(name, {rows});
        partition.set_number(change.added_partitions_size());
        partition.set_added_version(version);
        partition.set_digest(partition.float32_digest());
        partition.clear_row_set_hash();
        partition.mutable_files(0)->clear_row_set_checksum();
        partition.mutable_files(0)->clear_float32_set_checksum();
        partition.mutable_files(0)->clear_feature_set_checksum();
        if (version < versions.size()) {
          proto::PartitionRemoval& removal = *change.add_removals();
          removal.set_number(partition.number());
          removal.set_version(version + 1);
          continue;
        }
        proto::ObjectBinding& binding = *change.add_objects();
        binding.set_object_id(++last_identifier_);
        binding.set_partition_number(partition.number());
        disks_[{"s", "s"}].objects.insert(binding.object_id());
      }
    }
    leader_.commit_entry([&](const CatalogState&) { return entry; });
  }

  std::size_t count_objects(const std::string& holder = "s") {
    synchronize_holder({.holder = holder});
    return disks_[{"s", holder}].objects.size();
  }
  std::vector<std::string> list_affected_jobs() {
    const auto state = leader_.read_state();
    return list_jobs_with_purged_rows(*state, *state->find_site("d", "s"));
  }

  LazyLog log_;
  CatalogLeader leader_{log_};
  std::map<std::pair<std::string, std::string>, Disk> disks_;
  std::uint64_t last_identifier_ = 0;
};

TEST_F(CatalogLeaderTest, CopiesAndRepetitionsKeepTheVersion) {
  EXPECT_EQ(run_command({.puts = {{"a", {"xy"}}}}).version(), 1);
  EXPECT_EQ(run_command({.puts = {{"a", {"xy"}}}}).version(), 1);
  EXPECT_EQ(run_command({.puts = {{"a", {"x", "y"}}}, .holder = "r"}).version(), 1);
  EXPECT_THAT(list_partitions(), ElementsAre("a:2:2"));
  EXPECT_EQ(count_objects(), 1);
}

TEST_F(CatalogLeaderTest, CommandAtSeveralSitesTakesOneRoundAndIsRefusedPerSite) {
  run_command({.puts = {{"a", {"x"}}}});
  run_command({.puts = {{"a", {"y"}}}, .holder = "t", .site = "t"});
  proto::CatalogRequest request;
  request.mutable_command()->set_command_id(compute_digest("drop"));
  request.mutable_command()->set_base_index(log_.get_committed_position().index());
  request.mutable_command()->add_drops("a");
  log_.round_count = 0;
  const std::vector<RequestContext> contexts{{"d", "s"}, {"d", "unknown"}, {"d", "t"}};
  EXPECT_THAT(leader_.handle_requests(contexts, request), ElementsAre(nullptr, testing::Ne(nullptr), nullptr));
  EXPECT_EQ(log_.round_count, 1);
  for (const char* site : {"s", "t"}) EXPECT_EQ(leader_.read_state()->find_site("d", site)->row_count, 0);
}

TEST_F(CatalogLeaderTest, ConfirmationAndOtherSitesSynchronizationWaitForNoCommit) {
  const Arguments other{.puts = {{"a", {"z"}}}, .holder = "t", .site = "t"};
  run_command(other);
  run_command({.puts = {{"a", {"x"}}}});
  run_command({.puts = {{"a", {"y"}}}});
  log_.round_count = 0;
  const std::uint64_t committed_index = log_.get_committed_position().index();
  proto::CatalogRequest confirmation;
  confirmation.set_is_confirmation(true);
  send_request({}, confirmation);
  EXPECT_EQ(synchronize_holder(other).position().index(), committed_index);
  EXPECT_EQ(log_.round_count, 0);

  disks_[{"s", "s"}].watermark = log_.get_committed_position();
  EXPECT_EQ(synchronize_holder().position().index(), committed_index + 1);
  EXPECT_EQ(log_.round_count, 1);
  EXPECT_FALSE(leader_.read_state()->find_site("d", "s")->holders.at("s").needs_synchronization());
}

TEST_F(CatalogLeaderTest, PurgeIsConfirmedOnlyWithACommit) {
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}});
  for (const bool is_purge : {false, true}) {
    leader_.handle_request({"d", "s", "s"}, [&] {
      proto::CatalogRequest request;
      request.mutable_command()->set_command_id(std::string(16, is_purge ? 'p' : 'd'));
      request.mutable_command()->set_base_index(log_.get_committed_position().index());
      request.mutable_command()->add_drops(is_purge ? "b" : "a");
      request.mutable_command()->set_is_purge(is_purge);
      return request;
    }());
    const proto::CatalogReply reply = send_request({}, {});
    EXPECT_TRUE(reply.needs_repetition());
    EXPECT_EQ(reply.can_confirm_without_waiting(), !is_purge);
  }
}

TEST_F(CatalogLeaderTest, ReplacementReportsTheRemovedRows) {
  run_command({.puts = {{"a", {"xyz"}}}});
  const proto::CommandOutcome outcome = run_command({.puts = {{"a", {"w"}}}});
  ASSERT_EQ(outcome.removed_partitions_size(), 1);
  EXPECT_EQ(outcome.removed_partitions(0).row_count(), 3);
  EXPECT_EQ(outcome.added_partitions(0).row_count(), 1);
}

TEST_F(CatalogLeaderTest, AppendOfEqualRowsInAnyOrderOrDivisionAddsNone) {
  run_command({.puts = {{"", {"xy"}}}});
  run_command({.puts = {{"", {"zw", "v"}}}});
  for (const std::vector<std::string>& files : {std::vector<std::string>{"yx"}, {"vx", "wyz"}, {"v", "yx"}}) {
    EXPECT_THAT(run_command({.puts = {{"", files}}}).added_partitions(), IsEmpty());
  }
  expect_refusal({.puts = {{"", {"v", "u"}}}}, "is new, but");
  run_command({.puts = {{"", {"xy"}}}, .key = "k"});
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:2:1", "+00000002:3:1", "+00000003:2:1"));
  EXPECT_EQ(count_objects(), 3);
}

TEST_F(CatalogLeaderTest, AppendOfRowsThatRoundToStoredOnesNeedsANewKey) {
  run_command({.puts = {{"", {"xy"}}}});
  run_command({.puts = {{"a", {"Z", "w"}}}});
  for (const std::vector<std::string>& files : {std::vector<std::string>{"yX"}, {"zw"}, {"z", "u"}, {"Xz", "wy"}}) {
    expect_refusal({.puts = {{"", files}}}, "only before rounding");
  }
  expect_refusal({.puts = {{"b", {"Xy"}}}}, "only before rounding");
  run_command({.puts = {{"", {"Xy"}}}, .key = "k"});
  run_command({.puts = {{"b", {"z", "w"}}}});
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:2:1", "+00000002:2:1", "a:2:1", "b:2:1"));
}

TEST_F(CatalogLeaderTest, RowsThatRoundEquallyReplaceAPartitionWithoutAKeyOnlyAtItsHolder) {
  run_command({.puts = {{"a", {"xy"}}}});
  expect_refusal({.puts = {{"a", {"Xy"}}}, .holder = "r"}, "only before rounding");
  EXPECT_EQ(run_command({.puts = {{"a", {"Xy"}}}}).version(), 2);
  EXPECT_EQ(run_command({.puts = {{"a", {"XY"}}}, .key = "k", .holder = "r"}).version(), 3);
}

TEST_F(CatalogLeaderTest, RetryWithOtherLastDigitsUndoesNoLaterCommand) {
  byte_checksum_ = 1;
  run_command({.puts = {{"a", {"X"}}}, .is_replacement = true});
  run_command({.puts = {{"b", {"Y"}}}});
  expect_refusal({.puts = {{"a", {"x"}}}, .is_replacement = true}, "is superseded");
  run_command({.puts = {{"b", {"w"}}}});
  expect_refusal({.puts = {{"b", {"y"}}}}, "replaced or dropped");
  run_command({.puts = {{"", {"Z"}}}});
  run_command({.drops = {"a", "+00000001"}});
  expect_refusal({.puts = {{"a", {"x"}}}}, "replaced or dropped");
  expect_refusal({.puts = {{"", {"z"}}}}, "replaced or dropped");
  run_command({.puts = {{"a", {"x"}}}, .key = "k"});
  EXPECT_THAT(list_partitions(), ElementsAre("a:1:1", "b:1:1"));
}

TEST_F(CatalogLeaderTest, RoundedCopyOfAnotherSitesFileWithIdsNeedsANewKey) {
  run_command({.puts = {{"a", {"Xy"}}}, .has_ids = true});
  Arguments copy{.puts = {{"a", {"xy"}}}, .has_ids = true, .holder = "t", .site = "t"};
  expect_refusal(copy, "only before rounding");
  copy.key = "k";
  EXPECT_EQ(run_command(copy).added_partitions_size(), 1);
}

TEST_F(CatalogLeaderTest, RoundedCopyOfPurgedRowsNeedsIfVersion) {
  run_command({.puts = {{"a", {"Xy", "z"}}}});
  run_command({.drops = {"a"}, .is_purge = true});
  for (const char* rows : {"xy", "zyx"}) expect_refusal({.puts = {{"b", {rows}}}, .key = "k"}, "--if-version 2");
}

TEST_F(CatalogLeaderTest, OnlyRowsThatTheLastPurgeKeptReturnWithoutIfVersion) {
  run_command({.puts = {{"a", {"x"}}}});
  run_command({.puts = {{"a", {"y"}}}, .is_purge = true});
  run_command({.drops = {"a"}});
  for (const char* rows : {"x", "z"}) expect_refusal({.puts = {{"a", {rows}}}, .key = "k"}, "--if-version 3");
  run_command({.puts = {{"a", {"y"}}}, .key = "k"});
  run_command({.drops = {"a"}, .is_purge = true});
  expect_refusal({.puts = {{"a", {"y"}}}, .key = "l"}, "--if-version 5");
}

TEST_F(CatalogLeaderTest, KeysTellTheCopiesOfEqualAppendsApart) {
  for (const char* key : {"k1", "k2"}) run_command({.puts = {{"", {"x"}}}, .key = key});
  run_command({.puts = {{"", {"x"}}}, .key = "k2", .holder = "r"});
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:1:1", "+00000002:1:2"));
  expect_refusal({.puts = {{"", {"y"}}}, .holder = "r"}, "lacks the current partition=+00000001");
  run_command({.drops = {"+00000001"}});
  expect_refusal({.puts = {{"", {"x"}}}, .key = "k1"}, "superseded");
  expect_refusal({.puts = {{"", {"y"}}}, .key = "k2"}, "was used before");
}

TEST_F(CatalogLeaderTest, AppendNeverTakesTheNameOfDroppedRows) {
  run_command({.puts = {{"", {"x"}}}});
  run_command({.drops = {"+00000001"}});
  run_command({.puts = {{"", {"y"}}}});
  EXPECT_THAT(list_partitions(), ElementsAre("+00000002:1:1"));
}

TEST_F(CatalogLeaderTest, OtherOrderReplacesOnlyRowsWithoutIdsAtTheirHolder) {
  run_command({.puts = {{"a", {"xy"}}}});
  expect_refusal({.puts = {{"a", {"yx"}}}, .holder = "r"}, "in another order");
  EXPECT_EQ(run_command({.puts = {{"a", {"yx"}}}}).added_partitions_size(), 1);
  expect_refusal({.puts = {{"a", {"xy"}}}}, "were ingested before");
  run_command({.puts = {{"a", {"vw"}}}, .has_ids = true});
  EXPECT_EQ(run_command({.puts = {{"a", {"wv"}}}, .has_ids = true}).repeated_partitions_size(), 1);
}

TEST_F(CatalogLeaderTest, LateReplacementInAnotherOrderDropsNoLaterPartition) {
  for (const char* rows : {"xyz", "zyx"}) run_command({.puts = {{"a", {rows}}}, .is_replacement = true});
  run_command({.puts = {{"b", {"w"}}}});
  for (const char* rows : {"xyz", "zyx", "yxz"}) {
    expect_refusal({.puts = {{"a", {rows}}}, .is_replacement = true}, "superseded");
  }
}

TEST_F(CatalogLeaderTest, SupersededCommandStillBindsItsCurrentCopies) {
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}});
  run_command({.drops = {"a"}});
  expect_refusal({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .holder = "r"}, "superseded");
  EXPECT_THAT(list_partitions(), ElementsAre("b:1:2"));
}

TEST_F(CatalogLeaderTest, OnlyANewKeyRepeatsASupersededDrop) {
  run_command({.puts = {{"a", {"x"}}}});
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(run_command({.drops = {"a"}}).version(), 2);
  expect_refusal({.puts = {{"a", {"x"}}}}, "new --key");
  run_command({.puts = {{"a", {"x"}}}, .key = "k1"});
  expect_refusal({.drops = {"a"}}, "new --key");
  run_command({.drops = {"a"}, .key = "k2"});
  EXPECT_THAT(list_partitions(), IsEmpty());
}

TEST_F(CatalogLeaderTest, DropTellsAnUnknownNameFromAnUnknownSite) {
  expect_refusal({.drops = {"a"}}, "has no version", ErrorCode::kInvalidArgument);
  run_command({.puts = {{"b", {"x"}}}});
  expect_refusal({.drops = {"a", "b"}}, "has never had", ErrorCode::kNotFound);
}

TEST_F(CatalogLeaderTest, CommandDoesNotUndoOneAfterItsBase) {
  run_command({.puts = {{"a", {"x"}}}});
  const std::uint64_t base_index = log_.get_committed_position().index();
  run_command({.puts = {{"a", {"x"}}}});
  expect_refusal({.puts = {{"a", {"y"}}}, .base_index = base_index}, "while this one ran");
  run_command({.puts = {{"b", {"y"}}}, .base_index = base_index});
  expect_refusal({.puts = {{"b", {"z"}}}, .if_version = 1}, "after --if-version 1");
  expect_refusal({.puts = {{"b", {"z"}}}, .if_version = 3}, "at most the site's version=2");
}

TEST_F(CatalogLeaderTest, WaitingCommandReplacesTheRowsOfOneThatStartedEarlier) {
  const std::uint64_t first_base_index = synchronize_holder().position().index();
  proto::CatalogRequest request;
  request.set_is_waiting(true);
  const std::uint64_t second_base_index = leader_.handle_request({"d", "s", "s"}, request).position().index();
  run_command({.puts = {{"a", {"x"}}}, .base_index = first_base_index});
  run_command({.puts = {{"a", {"yz"}}}, .base_index = second_base_index});
  expect_refusal({.puts = {{"a", {"w"}}}, .base_index = first_base_index}, "while this one ran");
  EXPECT_THAT(list_partitions(), ElementsAre("a:2:1"));
}

TEST_F(CatalogLeaderTest, PurgedNamesRowsAndFilesReturnOnlyWithALaterVersion) {
  run_command({.puts = {{"a", {"xy", "z"}}}});
  run_command({.drops = {"a"}, .is_purge = true});
  expect_refusal({.puts = {{"a", {"w"}}}, .key = "k1"}, "--if-version 2");
  expect_refusal({.puts = {{"b", {"zyx"}}}, .key = "k1"}, "--if-version 2");
  expect_refusal({.puts = {{"", {"z", "w"}}}, .key = "k1", .if_version = 1}, "version");
  run_command({.puts = {{"a", {"w"}}}, .if_version = 2});
  EXPECT_THAT(list_partitions(), ElementsAre("a:1:1"));
}

TEST_F(CatalogLeaderTest, PurgeCoversPinnedRowsAndFormerAppendsOfTheirFiles) {
  run_command({.puts = {{"", {"x", "y"}}}});
  pin_current_partitions("job1");
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .is_replacement = true});
  run_command({.puts = {{"a", {"x"}}}, .holder = "r"});
  pin_current_partitions("job2");
  EXPECT_EQ(count_objects(), 3);
  EXPECT_THAT(run_command({.drops = {"a"}, .is_purge = true}).pending_holders(), ElementsAre("r"));
  EXPECT_EQ(count_objects(), 1);
  EXPECT_THAT(list_affected_jobs(), testing::UnorderedElementsAre("job1", "job2"));
  EXPECT_EQ(count_objects("r"), 0);
  EXPECT_FALSE(leader_.read_state()->find_site("d", "s")->holders.at("r").has_pending_purge());
}

TEST_F(CatalogLeaderTest, PinKeepsRemovedRowsUntilItsReleaseAndNotAfter) {
  run_command({.puts = {{"a", {"x"}}}});
  pin_current_partitions("job");
  proto::VersionList versions;
  *versions.add_versions() = synchronize_holder().version();
  versions.mutable_versions(0)->mutable_partition_runs()->Add(1);
  versions.mutable_versions(0)->mutable_partition_runs()->Add(1);
  run_command({.drops = {"a"}});
  EXPECT_EQ(count_objects(), 1);
  leader_.commit_entry([](const CatalogState& state) { return plan_job_release(state, "job"); });
  EXPECT_TRUE(leader_.read_state()->find_site("d", "s")->holders.at("s").needs_synchronization());
  EXPECT_THAT(
      [&] { leader_.commit_entry([&](const auto& state) { return plan_job_pin(state, "rerun", "d", versions, 0); }); },
      testing::ThrowsMessage<Error>(HasSubstr("no longer stored")));
  EXPECT_EQ(count_objects(), 0);
}

TEST_F(CatalogLeaderTest, FilesOfDeadPartitionsExpireInTheOrderOfTheirRemovals) {
  run_command({.puts = {{"a", {"p", "q"}}, {"b", {"r", "s"}}, {"c", {"t"}}, {"d", {"u"}}}});
  run_command({.drops = {"b"}});
  run_command({.drops = {"a"}});
  run_command({.drops = {"c"}, .is_purge = true});

  EXPECT_THAT(expire_files({.removal_unix_ms = -1}), ElementsAre("a:2:2", "b:2:2", "c:1:1", "d:1:1"));
  EXPECT_THAT(expire_files({.max_file_count = 4}), ElementsAre("a:2:2", "b:2:2", "c:1:1", "d:1:1"));
  EXPECT_THAT(expire_files({.max_file_count = 3}), ElementsAre("a:2:2", "b:0:0", "c:1:1", "d:1:1"));
  EXPECT_THAT(expire_files(), ElementsAre("a:0:0", "b:0:0", "c:1:1", "d:1:1"));
  EXPECT_EQ(plan_file_list_expiry(*leader_.read_state(), {}).ByteSizeLong(), 0);
  expect_refusal({.puts = {{"e", {"t", "v"}}}}, "was purged");
}

TEST_F(CatalogLeaderTest, PinKeepsChecksumsAndAStoredJobKeepsNames) {
  run_command({.puts = {{"a", {"p", "q"}}}});
  run_command({.puts = {{"a", {"pq"}}}, .holder = "replica"});
  pin_current_partitions("job");
  run_command({.drops = {"a"}});
  EXPECT_THAT(expire_files(), ElementsAre("a:2:2"));

  leader_.commit_entry([](const CatalogState& state) { return plan_job_release(state, "job"); });
  EXPECT_THAT(expire_files(), ElementsAre("a:0:2"));

  leader_.commit_entry([](const CatalogState& state) { return plan_job_deletion(state, "job"); });
  EXPECT_THAT(expire_files({.reported_job_ids = {"job"}}), ElementsAre("a:0:2"));
  EXPECT_THAT(expire_files(), ElementsAre("a:0:0"));
  std::vector<SharedBytes> attachments;
  log_.replay_entries([&](std::uint64_t, const LogPayload& payload) { attachments.append_range(payload.attachments); });
  EXPECT_THAT(attachments, ElementsAre(nullptr, nullptr, nullptr, nullptr));
}

TEST_F(CatalogLeaderTest, RetriesAndPurgesHoldAfterTheFilesHaveExpired) {
  run_command({.puts = {{"a", {"P", "q"}}}});
  run_command({.puts = {{"", {"q", "r"}}}, .key = "append"});
  run_command({.drops = {"a", "+00000001"}});
  ASSERT_THAT(expire_files(), ElementsAre("a:0:0", "+00000001:0:0"));

  expect_refusal({.puts = {{"a", {"qP"}}}}, "have since been replaced or dropped");
  EXPECT_EQ(run_command({.drops = {"a"}, .is_purge = true}).purged_partitions_size(), 2);

  expect_refusal({.puts = {{"a", {"q"}}}, .key = "under its name"}, "was purged");
  expect_refusal({.puts = {{"b", {"qP"}}}, .key = "its rows"}, "was purged");
  expect_refusal({.puts = {{"b", {"p", "q"}}}, .key = "their float32 copy"}, "was purged");
}

TEST_F(CatalogLeaderTest, PurgeOfExpiredFilesCoversALaterAppendOfOne) {
  run_command({.puts = {{"a", {"p", "q"}}}});
  run_command({.drops = {"a"}});
  ASSERT_THAT(expire_files(), ElementsAre("a:0:0"));
  run_command({.puts = {{"", {"q"}}}});
  run_command({.drops = {"+00000001"}});

  EXPECT_EQ(run_command({.drops = {"a"}, .is_purge = true}).purged_partitions_size(), 2);
}

TEST_F(CatalogLeaderTest, EarlierObjectStaysWhileAJobMayReadIt) {
  run_command({.puts = {{"a", {"xy"}}}});
  pin_current_partitions("job1");
  run_command({.puts = {{"a", {"x", "y"}}}});
  pin_current_partitions("job2");
  EXPECT_EQ(count_objects(), 2);
  for (const auto& [job_id, file_count] : {std::pair("job1", 1), std::pair("job2", 2)}) {
    const auto state = leader_.read_state();
    const JobPin::Selection& selection = *state->find_job(job_id)->find_selection("s");
    EXPECT_EQ(get_partition_files(selection.site->get_partition(1), "s", selection.index).get_file_count(), file_count);
  }
  leader_.commit_entry([](const CatalogState& state) { return plan_job_deletion(state, "job1"); });
  EXPECT_EQ(count_objects(), 2);
  leader_.commit_entry([](const CatalogState& state) { return plan_job_deletion(state, "job2"); });
  EXPECT_EQ(count_objects(), 1);
}

TEST_F(CatalogLeaderTest, CopyDeletesNoObjectBeforeTheViewNamesTheLaterOne) {
  run_command({.puts = {{"a", {"xy"}}}});
  run_command({.puts = {{"a", {"x", "y"}}}});
  EXPECT_EQ(disks_.begin()->second.objects.size(), 2);
  EXPECT_EQ(count_objects(), 1);
}

TEST_F(CatalogLeaderTest, EmptyDiskIsNoLongerAHolderUntilItCopiesTheRows) {
  run_command({.puts = {{"", {"x"}}}});
  disks_.clear();
  synchronize_holder();
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:1:0"));
  run_command({.puts = {{"", {"x"}}}});
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:1:1"));
}

TEST_F(CatalogLeaderTest, DiskWithUndecidedObjectsAndNoViewHasDiverged) {
  disks_[{"s", "s"}].objects = {7};
  EXPECT_THAT([&] { synchronize_holder(); }, testing::ThrowsMessage<Error>(HasSubstr("site-accept")));
  EXPECT_EQ(log_.get_committed_position().index(), 0);
}

TEST_F(CatalogLeaderTest, SitesShareTheirColumnsAndNoFileWithIds) {
  run_command({.puts = {{"a", {"xy"}}}, .has_ids = true, .column_name = "u"});
  expect_refusal({.puts = {{"a", {"z"}}}, .site = "t"}, "id_type=none");
  expect_refusal({.puts = {{"a", {"z"}}}, .has_ids = true, .column_name = "v", .site = "t"}, "vector_column=v");
  expect_refusal({.puts = {{"b", {"yx"}}}, .has_ids = true, .site = "t"}, "also at site=s");
  run_command({.drops = {"a"}});
  EXPECT_EQ(run_command({.puts = {{"b", {"yx"}}}, .has_ids = true, .site = "t"}).version(), 1);
}

TEST_F(CatalogLeaderTest, ColumnNamesChangeOnlyWithAllRowsAndReturnOnlyWithAKey) {
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .column_name = "u"});
  expect_refusal({.puts = {{"a", {"x"}}}, .column_name = "v"}, "vector_column=v", ErrorCode::kInvalidArgument);
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .column_name = "v"});
  run_command({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .holder = "r"});
  expect_refusal({.puts = {{"a", {"x"}}, {"b", {"y"}}}, .column_name = "u"}, "column names");
  EXPECT_EQ(synchronize_holder().schema().vector_column(), "v");
}

TEST_F(CatalogLeaderTest, AppendedFileIsNotAddedAgainUnderAName) {
  run_command({.puts = {{"", {"xy"}}}});
  expect_refusal({.puts = {{"a", {"xy"}}}}, "count them twice");
  expect_refusal({.puts = {}, .is_replacement = true}, "--allow-empty", ErrorCode::kInvalidArgument);
}

TEST_F(CatalogLeaderTest, RetiredSiteLosesPinnedRowsAndReturnsEmpty) {
  run_command({.puts = {{"a", {"x"}}}});
  pin_current_partitions("job");
  leader_.commit_entry([](const CatalogState& state) { return plan_site_retirement(state, "d", "s", false, 0); });
  EXPECT_EQ(count_objects(), 0);
  EXPECT_THAT(list_affected_jobs(), IsEmpty());
  expect_refusal({.puts = {{"b", {"y"}}}}, "--undo");
  leader_.commit_entry([](const CatalogState& state) { return plan_site_retirement(state, "d", "s", true, 0); });
  EXPECT_THAT(list_affected_jobs(), ElementsAre("job"));
  leader_.commit_entry([](const CatalogState& state) { return plan_site_return(state, "d", "s", 0); });
  run_command({.puts = {{"b", {"y"}}}});
  EXPECT_THAT(list_partitions(), ElementsAre("b:1:1"));
}

TEST_F(CatalogLeaderTest, RetriesOfImportedCommandsChangeNothing) {
  import_versions({{{"a", "X"}, {"c", "v"}}, {{"a", "X"}}, {{"+00000001", "Yz"}, {"c", "w"}}});
  EXPECT_THAT(run_command({.puts = {{"", {"Yz"}}}}).added_partitions(), IsEmpty());
  expect_refusal({.puts = {{"a", {"X"}}}, .is_replacement = true}, "superseded");
  expect_refusal({.puts = {{"a", {"X"}}}}, "were ingested before");
  expect_refusal({.drops = {"c"}}, "superseded");
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:2:1", "c:1:1"));
}

TEST_F(CatalogLeaderTest, IngestOfAnImportedPartitionsSourceRemovesItsRounding) {
  import_versions({{{"a", "X"}, {"b", "y"}}});
  const proto::CommandOutcome outcome = run_command({.puts = {{"a", {"X"}}, {"b", {"y"}}}, .has_origin = true});
  ASSERT_EQ(outcome.added_partitions_size(), 1);
  EXPECT_EQ(outcome.added_partitions(0).name(), "a");
}

TEST_F(CatalogLeaderTest, ReplicaOfAnImportedPartitionNeverReplacesIt) {
  import_versions({{{"+00000001", "Z"}, {"a", "X"}}});
  for (const char* name : {"", "a"}) {
    Arguments copy{.puts = {{name, {*name == 0 ? "Z" : "X"}}}, .has_origin = true, .holder = "r"};
    expect_refusal(copy, "an earlier release stored");
    copy.has_origin = false;
    for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(run_command(copy).version(), 1);
  }
  EXPECT_THAT(list_partitions(), ElementsAre("+00000001:1:2", "a:1:2"));
}

TEST(PartitionRunsTest, DecodesWhatItEncodesAndRefusesOtherRuns) {
  const PartitionRuns runs = encode_partition_runs({9, 2, 3, 4, 3, 7});
  EXPECT_THAT(runs, ElementsAre(2, 3, 7, 1, 9, 1));
  EXPECT_THAT(decode_partition_runs(runs, 5), ElementsAre(2, 3, 4, 7, 9));
  for (const PartitionRuns& invalid : {PartitionRuns{1}, {0, 1}, {1, 2, 2, 1}, {1, 6}, {UINT32_MAX, 2}}) {
    EXPECT_THROW(std::ignore = decode_partition_runs(invalid, 5), Error);
  }
}

TEST_F(CatalogLeaderTest, RefusesARoundedCompactionBesideANewFile) {
  run_command({.puts = {{"", {"X"}}}});
  run_command({.puts = {{"", {"Y"}}}});
  expect_refusal({.puts = {{"", {"xy", "z"}}}}, "only before rounding");
}

TEST_F(CatalogLeaderTest, KeepsAnAdoptedObjectThatNeedsAnotherName) {
  run_command({.puts = {{"", {"xy"}}}});
  const Arguments replica{.holder = "r"};
  const proto::CatalogReply base = synchronize_holder(replica);
  proto::CatalogRequest request;
  proto::Command& command = *request.mutable_command();
  command.set_command_id(compute_digest("adoption"));
  command.set_base_index(base.position().index());
  command.set_is_append(true);
  command.set_is_adoption(true);
  *command.mutable_schema() = make_test_schema();
  proto::PartitionPut& put = *command.add_puts();
  *put.mutable_partition() = make_test_partition(base.next_append_name(), {"xy"});
  put.set_object_id(++last_identifier_);
  disks_[{replica.site, replica.holder}].objects.insert(put.object_id());

  const proto::CatalogReply reply = send_request(replica, request);
  EXPECT_EQ(reply.outcome().required_name(), "+00000001");
  // An abort is final, so the object must stay undecided.
  EXPECT_FALSE(leader_.read_state()->find_site("d", "s")->objects.contains(put.object_id()));
}

}  // namespace
}  // namespace coreset
