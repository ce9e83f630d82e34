#include <gmock/gmock.h>

#include "job_store/testing/error_matchers.h"
#include "simulation/log/leader_script.h"

namespace coreset {
namespace {

using testing::ElementsAre;

TEST(ReplicatedLogTest, SlowMemberDelaysNeitherCommitNorRecovery) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    world.get_node("r1").extra_delay = std::chrono::minutes(1);
    const Milliseconds start_time = world.get_scheduler().get_time();
    world.commit_entry(*leader.log);
    EXPECT_LE(world.get_scheduler().get_time() - start_time, Milliseconds(200));
    world.open_log(leader);
    EXPECT_LE(world.get_scheduler().get_time() - start_time, Milliseconds(2000));
  });
}

TEST(ReplicatedLogTest, RecoveryOutlastsAHandshakeThatExceedsTheRoundTimeout) {
  run_leader(1, [](LogWorld& world, LogWorld::Leader& leader) {
    leader = {.store = "s0"};
    world.get_scheduler().sleep_for(Milliseconds(1000));
    LogNode& node = world.get_node("r0");
    const std::uint64_t start_count = node.request_count;
    // The first call takes three round trips.
    leader.on_step = [&] { node.extra_delay = (node.request_count == start_count ? 3 : 1) * kRoundTimeout / 2; };
    world.open_log(leader);
  });
}

TEST(ReplicatedLogTest, ConcurrentEntriesShareRequestsAndAnIdleLogSendsOnlyHeartbeats) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    const std::uint64_t start_count = world.get_node("r0").request_count;
    run_concurrently(world.get_runtime(), 100, 100, [&](std::size_t) { world.commit_entry(*leader.log); });
    world.get_scheduler().sleep_for(kSimulatedHeartbeatInterval / 2);
    const std::uint64_t commit_count = world.get_node("r0").request_count;
    EXPECT_LE(commit_count - start_count, 2);
    world.get_scheduler().sleep_for(100 * kSimulatedHeartbeatInterval);
    EXPECT_EQ(world.get_node("r0").request_count - commit_count, 100);
  });
}

TEST(ReplicatedLogTest, EmptyReplicasCatchUpInBoundedMessages) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    for (std::size_t index = 0; index < 40; ++index) world.commit_entry(*leader.log, 100'000);
    world.erase_disk("r0");
    world.commit_entry(*leader.log);
    world.get_scheduler().sleep_for(Milliseconds(5000));
    LogWorld::Leader successor{.store = "s1"};
    world.open_log(successor);
    world.get_scheduler().sleep_for(Milliseconds(5000));
    for (const char* node : {"r0", "s1"}) {
      EXPECT_EQ(world.get_node(node).disk.chain.get_entry_count(), successor.log->get_committed_position().index());
      EXPECT_LE(world.get_node(node).max_request_bytes, kMaxLogBatchBytes + 1000);
    }
  });
}

TEST(ReplicatedLogTest, EntryWithoutQuorumBlocksOthersAndCommitsLater) {
  run_leader(1, [](LogWorld& world, LogWorld::Leader& leader) {
    world.get_node("r0").is_full = true;
    const proto::LogPosition position = leader.log->append_entry({"first"});
    EXPECT_THAT([&] { leader.log->wait_for_commit(position.index()); },
                throws_error(ErrorCode::kResourceExhausted, "relay=r0: the disk is full"));
    EXPECT_THAT([&] { leader.log->append_entry({"second"}); }, throws_error(ErrorCode::kResourceExhausted));
    world.get_scheduler().sleep_for(std::chrono::minutes(1));
    world.get_node("r0").is_full = false;
    leader.log->wait_for_commit(position.index());
    EXPECT_EQ(leader.log->get_committed_position().index(), position.index());
  });
}

TEST(ReplicatedLogTest, AcknowledgmentExpiresAfterTheRoundTimeout) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    for (const char* relay : {"r1", "r2"}) world.get_node(relay).is_reachable = false;
    const proto::LogPosition position = leader.log->append_entry({"entry"});
    world.get_scheduler().sleep_for(Milliseconds(1000));
    world.get_node("r0").is_reachable = false;
    world.get_scheduler().sleep_for(kRoundTimeout);
    world.get_node("r1").is_reachable = true;
    world.get_scheduler().sleep_for(kRoundTimeout);
    EXPECT_LT(leader.log->get_committed_position().index(), position.index());
  });
}

TEST(ReplicatedLogTest, DeposedLeaderCannotConfirmAndThenStandsBy) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    LogWorld::Leader successor{.store = "s1"};
    world.open_log(successor);
    EXPECT_THAT([&] { leader.log->confirm_leadership(); }, throws_error(ErrorCode::kFenced));
    world.get_scheduler().sleep_for(Milliseconds(1000));
    EXPECT_THAT([&] { world.open_log(leader); },
                throws_error(ErrorCode::kConflict, "replaced its job store with that at s1"));
    world.commit_entry(*successor.log);
  });
}

TEST(ReplicatedLogTest, LeaderStandsByForACopyOfItsStoreThatKeptTheId) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    world.clone_store("s0", "s1");
    world.get_node("s1").server = "s0";
    LogWorld::Leader copy{.store = "s1"};
    world.open_log(copy);
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kConflict, "a copy of its job store"));
    world.commit_entry(*copy.log);
  });
}

TEST(ReplicatedLogTest, TwoErasedMembersOfThreeNeedConsent) {
  run_leader(2, [](LogWorld& world, LogWorld::Leader& leader) {
    leader = {.store = "s0"};
    for (const char* node : {"s0", "r0"}) world.erase_disk(node);
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable, "has no vote"));
    EXPECT_THAT([&] { world.open_log(leader, ForcedRecovery()); },
                throws_error(ErrorCode::kConflict, "--accept-data-loss"));
    world.open_log(leader, ForcedRecovery{.accepts_data_loss = true});
    EXPECT_EQ(leader.log->get_status().members.size(), 3);
  });
}

TEST(ReplicatedLogTest, BackupThatIsAQuorumByItselfYieldsToALaterMember) {
  for (const bool is_backup_alone : {false, true}) {
    run_leader(
        1,
        [&](LogWorld& world, LogWorld::Leader& leader) {
          const ForcedRecovery forced{.lost_nodes = {"r0"}};
          if (is_backup_alone) world.open_log(leader, forced);
          const ReplicaState backup = world.get_node("s0").disk;
          leader.log->change_members({"r1"});
          world.commit_entry(*leader.log);
          leader = {.store = "s0", .unreachable_relays = {"r0"}};
          world.replace_disk("s0", backup);
          world.open_log(leader, is_backup_alone ? std::nullopt : std::optional(forced));
        },
        1);
  }
}

TEST(ReplicatedLogTest, DamageToEveryReplicaStartsNoNewLog) {
  run_leader(1, [](LogWorld& world, LogWorld::Leader& leader) {
    leader = {.store = "s0"};
    for (const char* node : {"s0", "r0"}) world.replace_disk(node, {.damage = "damaged"});
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kConflict, "--accept-data-loss"));
  });
}

TEST(ReplicatedLogTest, UnfinishedChangeNeedsBothSets) {
  for (const bool reaches_old_set : {false, true}) {
    run_leader(
        3,
        [&](LogWorld& world, LogWorld::Leader& leader) {
          const std::vector<std::string> old_relays{"r0", "r1", "r2"};
          const std::vector<std::string> new_relays{"r3", "r4", "r5"};
          const std::uint64_t joint_index = leader.log->get_committed_position().index() + 1;
          const auto change = world.get_runtime().start_task([&] {
            EXPECT_THAT([&] { leader.log->change_members(new_relays); }, throws_error(ErrorCode::kUnavailable));
          });
          // The new members have answered, and the first entry of the change is queued.
          world.get_scheduler().wait_until([&] { return leader.log->get_status().members.back().node == "r5"; });
          for (const std::string& relay : reaches_old_set ? new_relays : old_relays)
            world.get_node(relay).is_reachable = false;
          change.wait();
          EXPECT_LT(leader.log->get_committed_position().index(), joint_index);
          EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable));
          for (const std::string& relay : world.get_relays()) world.get_node(relay).is_reachable = true;
          world.open_log(leader);
          EXPECT_EQ(leader.log->get_status().members.back().node, "r5");
        },
        3);
  }
}

TEST(ReplicatedLogTest, CreationNeedsEveryMember) {
  LogWorld world(0, {});
  world.run_script([&] {
    LogWorld::Leader leader{.store = "s0"};
    const auto task = world.get_runtime().start_task(
        [&] { EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kResourceExhausted, "relay=r2")); });
    world.get_scheduler().wait_until([&] { return world.get_node("r2").disk.promised_epoch > 0; });
    world.get_node("r2").is_full = true;
    task.wait();
    world.get_node("r2").is_reachable = false;
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable, "without 4 of its 4 members"));
  });
}

TEST(ReplicatedLogTest, ReplicaSealsEachEpochOnceAndKeepsEntriesAfterARepeatedRequest) {
  run_leader(1, [](LogWorld& world, LogWorld::Leader& leader) {
    LogNode& node = world.get_node("r0");
    const std::uint64_t entry_count = node.disk.chain.get_entry_count();
    proto::LogRequest request;
    request.set_cluster_id(node.disk.chain.get_cluster_id());
    request.set_epoch(leader.log->get_epoch());
    request.set_kind(proto::LogRequest::KIND_SEAL);
    EXPECT_FALSE(node.replica->handle_request(request).is_accepted());
    request.set_kind(proto::LogRequest::KIND_APPEND);
    request.add_entries(node.disk.chain.get_entry(1));
    EXPECT_TRUE(node.replica->handle_request(request).is_accepted());
    EXPECT_EQ(node.disk.chain.get_entry_count(), entry_count);
  });
}

// Returns the number of member relays in each region. The first region is local.
std::vector<std::size_t> count_default_relays(std::size_t region_count, std::size_t relays_per_region) {
  std::vector<RelayRegion> regions(region_count);
  regions[0].is_local = true;
  for (std::size_t index = 0; index < region_count * relays_per_region; ++index) {
    regions[index % region_count].relays.push_back(fmt::format("{} {}", index % region_count, index));
  }
  std::vector<std::size_t> counts(region_count);
  for (const std::string& relay : select_default_relays(regions)) ++counts[std::stoul(relay)];
  return counts;
}

TEST(MembershipTest, DefaultMembersFollowTheManualsTable) {
  EXPECT_THAT(count_default_relays(1, 1), ElementsAre(1));
  EXPECT_THAT(count_default_relays(2, 1), ElementsAre(1, 1));
  EXPECT_THAT(count_default_relays(2, 2), ElementsAre(2, 2));
  EXPECT_THAT(count_default_relays(3, 1), ElementsAre(1, 1, 1));
  EXPECT_THAT(count_default_relays(4, 1), ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(count_default_relays(3, 2), ElementsAre(1, 2, 2));
  EXPECT_THAT(count_default_relays(4, 2), ElementsAre(0, 2, 2, 1));
  EXPECT_THAT(count_default_relays(7, 2), ElementsAre(0, 1, 1, 1, 1, 1, 0));
}

TEST(MembershipTest, DefaultMembersOfFourRegionsRecoverWithoutAnyOne) {
  for (std::size_t layout = 0; layout < 81; ++layout) {
    std::vector<RelayRegion> regions(4);
    regions[0].is_local = true;
    for (std::size_t index = 0, digits = layout; index < regions.size(); ++index, digits /= 3) {
      while (regions[index].relays.size() <= digits % 3) {
        regions[index].relays.push_back(fmt::format("{} {}", index, regions[index].relays.size()));
      }
    }
    const std::vector<std::string> relays = select_default_relays(regions);
    std::vector<std::size_t> member_counts{1, 0, 0, 0};
    for (const std::string& relay : relays) ++member_counts[std::stoul(relay)];
    EXPECT_GE(relays.size() + 1 - std::ranges::max(member_counts),
              get_quorum_size(QuorumKind::kRecovery, relays.size() + 1))
        << "layout=" << layout;
  }
}

}  // namespace
}  // namespace coreset
