// What a leader learns about its members while it is idle, and what it reports about them.
#include <gmock/gmock.h>

#include "simulation/log/leader_script.h"

namespace coreset {
namespace {

using Leader = LogWorld::Leader;

constexpr Milliseconds kProbeTimeout{2000};

TEST(IdleLeaderTest, RefillsEachMemberThatIsEmptyOrOld) {
  for (const std::size_t relay_count : {1, 2, 3}) {
    for (const bool is_restarted : {false, true}) {
      run_leader(relay_count, [&](LogWorld& world, Leader& leader) {
        for (const std::string& relay : world.get_relays()) {
          const ReplicaState backup = world.get_node(relay).disk;
          world.commit_entry(*leader.log);
          world.get_scheduler().sleep_for(Milliseconds(1000));
          for (const ReplicaState& disk : {backup, ReplicaState()}) {
            is_restarted ? world.replace_disk(relay, disk) : world.replace_disk_online(relay, disk);
            world.get_scheduler().sleep_for(2 * kSimulatedHeartbeatInterval);
            EXPECT_EQ(world.get_node(relay).disk.chain.get_entry_count(), leader.log->get_committed_position().index());
          }
        }
        leader = {.store = "s1"};
        world.open_log(leader);
      });
    }
  }
}

TEST(IdleLeaderTest, LearnsThatItWasReplaced) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    Leader successor{.store = "s1"};
    world.open_log(successor);
    world.get_scheduler().sleep_for(kSimulatedHeartbeatInterval);
    EXPECT_TRUE(leader.log->is_fenced());
  });
}

TEST(MemberStatusTest, ReturningMemberIsCurrentOnlyWithEveryEntry) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    world.get_scheduler().sleep_for(kRoundTimeout);
    ASSERT_TRUE(leader.log->probe_members(kProbeTimeout).is_repaired);
    LogNode& node = world.get_node("r2");
    node.is_reachable = false;
    for (std::size_t index = 0; index < 5; ++index) world.commit_entry(*leader.log, kMaxLogBatchBytes);
    node.is_reachable = true;
    while (node.disk.chain.get_entry_count() < leader.log->get_committed_position().index()) {
      const LogStatus status = leader.log->probe_members(kProbeTimeout);
      const MemberStatus& member = status.members.back();
      EXPECT_FALSE(status.is_repaired);
      EXPECT_TRUE(member.state != MemberStatus::State::kCurrent || member.missing_entry_count == 0);
    }
    world.get_scheduler().sleep_for(kRoundTimeout + Milliseconds(1000));
    EXPECT_TRUE(leader.log->probe_members(kProbeTimeout).is_repaired);
  });
}

TEST(MemberStatusTest, RefilledMemberIsCurrentOnlyOnceItCanReplaceTheJobStore) {
  run_leader(1, [](LogWorld& world, Leader& leader) {
    world.erase_disk("r0");
    std::ignore = leader.log->probe_members(kProbeTimeout);
    world.get_scheduler().wait_until(
        [&] { return leader.log->get_status().members.back().state == MemberStatus::State::kCurrent; });
    leader = {.store = "s1"};
    world.open_log(leader);
  });
}

TEST(MemberStatusTest, MemberThatHasNotAnsweredTheProbeIsNotCurrent) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    world.get_scheduler().sleep_for(kRoundTimeout);
    world.erase_disk("r2");
    world.get_node("r2").extra_delay = kRoundTimeout / 2;
    const LogStatus status = leader.log->probe_members(kProbeTimeout);
    EXPECT_NE(status.members.back().state, MemberStatus::State::kCurrent);
    EXPECT_FALSE(status.is_repaired);
  });
}

TEST(MemberStatusTest, SlowMemberOfABusyLogIsCurrent) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    world.get_node("r2").extra_delay = Milliseconds(3500);
    bool is_over = false;
    const auto commits = world.get_runtime().start_task([&] {
      while (!is_over) world.commit_entry(*leader.log);
    });
    world.get_scheduler().sleep_for(2 * kRoundTimeout);
    EXPECT_TRUE(leader.log->probe_members(kProbeTimeout).is_repaired);
    is_over = true;
    commits.get();
  });
}

TEST(MemberStatusTest, SingleMemberIsRepairedOnlyAfterARelayHasJoinedIt) {
  run_leader(1, [](LogWorld& world, Leader& leader) {
    leader.unreachable_relays = {"r0"};
    world.open_log(leader, ForcedRecovery{.lost_nodes = {"r0"}});
    const ReplicaState backup = world.get_node("s0").disk;
    world.commit_entry(*leader.log);
    world.get_scheduler().sleep_for(2 * kRoundTimeout);
    EXPECT_FALSE(leader.log->probe_members(kProbeTimeout).is_repaired);
    world.erase_disk("r0");
    leader.unreachable_relays.clear();
    world.get_scheduler().sleep_for(3 * kRoundTimeout);
    EXPECT_TRUE(leader.log->probe_members(kProbeTimeout).is_repaired);
    leader = {.store = "s0"};
    world.replace_disk("s0", backup);
    world.open_log(leader);
  });
}

TEST(MemberStatusTest, FormerMemberVotesOnlyAfterItHasCaughtUp) {
  run_leader(2, [](LogWorld& world, Leader& leader) {
    leader.log->change_members({"r0"});
    for (std::size_t index = 0; index < 5; ++index) world.commit_entry(*leader.log, kMaxLogBatchBytes);
    const std::uint64_t committed_index = leader.log->get_committed_position().index();
    const auto change = world.get_runtime().start_task([&] { leader.log->change_members({"r1"}); });
    world.get_scheduler().wait_until([&] { return leader.log->get_status().members.back().node == "r1"; });
    EXPECT_GE(world.get_node("r1").disk.chain.get_entry_count(), committed_index);
    change.get();
  });
}

}  // namespace
}  // namespace coreset
