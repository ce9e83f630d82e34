// Recoveries that read an old member set, a cloned job store, or replies from before a pause.
#include <gmock/gmock.h>

#include <boost/scope/scope_exit.hpp>

#include "job_store/testing/error_matchers.h"
#include "simulation/log/leader_script.h"

namespace coreset {
namespace {

using Leader = LogWorld::Leader;

const std::vector<std::string> kLaterRelays = {"r2", "r3", "r4"};

// Moves the log from the first relays to kLaterRelays, and then restores the job store from before that. Relay r0 is
// empty or as old as the backup, and any r1 is as old.
void run_restore_before_change(const std::function<void(LogWorld&, Leader&, bool is_erased)>& script) {
  for (const std::size_t relay_count : {1, 2}) {
    for (const bool is_erased : {false, true}) {
      const auto restore_store = [&](LogWorld& world, Leader& leader) {
        std::map<std::string, ReplicaState> backups;
        for (const char* node : {"s0", "r0", "r1"}) backups[node] = world.get_node(node).disk;
        leader.log->change_members(kLaterRelays);
        world.commit_entry(*leader.log);
        world.set_default_relays(kLaterRelays);
        leader = {.store = "s0"};
        world.get_scheduler().sleep_for(kRoundTimeout);
        for (const auto& [node, backup] : backups) world.replace_disk(node, backup);
        if (is_erased) world.erase_disk("r0");
        script(world, leader, is_erased);
      };
      run_leader(relay_count, restore_store, 5 - relay_count);
    }
  }
}

TEST(OldMemberSetTest, RecoveryWaitsForSlowLaterMembers) {
  run_restore_before_change([](LogWorld& world, Leader& leader, bool /*is_erased*/) {
    for (const std::string& relay : kLaterRelays) world.get_node(relay).extra_delay = kRoundTimeout / 2;
    world.open_log(leader);
    EXPECT_EQ(leader.log->get_status().members.back().node, "r4");
  });
}

TEST(OldMemberSetTest, QuorumThatOmitsAMemberNeedsEveryRelay) {
  run_restore_before_change([](LogWorld& world, Leader& leader, bool is_erased) {
    leader.unreachable_relays = {std::from_range, kLaterRelays};
    const auto forced = is_erased ? std::nullopt : std::optional(ForcedRecovery{.lost_nodes = {"r0"}});
    EXPECT_THAT([&] { world.open_log(leader, forced); }, throws_error(ErrorCode::kUnavailable, "relay=r2"));
    leader.unreachable_relays.clear();
    world.open_log(leader);
  });
}

TEST(OldMemberSetTest, SealThatReachesOnlyOldReplicasAdoptsNothing) {
  run_leader(
      1,
      [](LogWorld& world, Leader& leader) {
        const ReplicaState store_backup = world.get_node("s0").disk;
        leader.log->change_members({"r0", "r1", "r2"});
        world.commit_entry(*leader.log);
        leader = {.store = "s0"};
        world.get_scheduler().sleep_for(kRoundTimeout);
        world.replace_disk("s0", store_backup);
        world.erase_disk("r0");
        world.get_node("r0").disk.replica_id = store_backup.chain.get_epoch_entries().at(1).new_members(1).replica_id();
        leader.on_step = [&] {
          if (world.get_node("s0").disk.promised_epoch > store_backup.promised_epoch)
            leader.unreachable_relays = {"r1", "r2"};
        };
        EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable));
      },
      2);
}

TEST(OldMemberSetTest, BackupOfASingleMemberNeedsEveryRelay) {
  run_leader(1, [](LogWorld& world, Leader& leader) {
    world.open_log(leader, ForcedRecovery{.lost_nodes = {"r0"}});
    const ReplicaState backup = world.get_node("s0").disk;
    leader.log->change_members({"r0"});
    world.commit_entry(*leader.log);
    leader = {.store = "s0", .unreachable_relays = {"r0"}};
    world.replace_disk("s0", backup);
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable, "relay=r0"));
  });
}

TEST(OldMemberSetTest, LostMembersThatReturnDoNotOutvoteASurvivor) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    const ReplicaState backup = world.get_node("s0").disk;
    world.open_log(leader, ForcedRecovery{.lost_nodes = {"r0", "r1"}});
    world.commit_entry(*leader.log);
    leader = {.store = "s0"};
    world.replace_disk("s0", backup);
    world.get_node("r2").extra_delay = Milliseconds(500);
    world.open_log(leader);
  });
}

TEST(OldMemberSetTest, ReplacedLeaderDoesNotRefillAFormerMember) {
  run_leader(
      1,
      [](LogWorld& world, Leader& leader) {
        leader.unreachable_relays = {"r0"};
        Leader successor{.store = "s1"};
        world.open_log(successor);
        successor.log->change_members({"r1"});
        world.commit_entry(*successor.log);
        world.erase_disk("r0");
        leader.unreachable_relays.clear();
        EXPECT_THAT([&] { world.commit_entry(*leader.log); }, throws_error(ErrorCode::kFenced));
        EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kConflict, "stands by"));
      },
      1);
}

void expect_standby(LogWorld& world, const std::string& store) {
  Leader leader{.store = store};
  EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kConflict, "stands by"));
}

TEST(ClonedStoreTest, OriginalStandsByAfterItsCloneHasLed) {
  for (const std::size_t relay_count : {1, 3}) {
    for (const bool has_new_id : {false, true}) {
      run_leader(relay_count, [&](LogWorld& world, Leader& leader) {
        leader = {.store = "s1"};
        world.clone_store("s0", "s1");
        world.open_log(leader);
        if (has_new_id) {
          leader = {.store = "s1"};
          world.erase_disk("s1");
          world.open_log(leader);
        }
        expect_standby(world, "s0");
        world.commit_entry(*leader.log);

        leader = {.store = "s0"};
        expect_standby(world, "s0");
        EXPECT_THAT([&] { world.open_log(leader, ForcedRecovery()); },
                    throws_error(ErrorCode::kUnavailable, "stands by"));
        world.open_log(leader, ForcedRecovery{.discards_successor = true});
        expect_standby(world, "s1");
      });
    }
  }
}

TEST(ClonedStoreTest, FormerPrimaryStandsByAfterAFailoverWithinATerm) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    world.clone_store("s0", "s1");
    world.get_node("s1").server = "s0";
    world.get_node("s0").server = "promoted replica";
    world.get_scheduler().sleep_for(2 * kSimulatedHeartbeatInterval);
    expect_standby(world, "s1");
    world.commit_entry(*leader.log);
  });
}

TEST(ClonedStoreTest, OneBackupLeadsOnEachNewServerAndOnTheLastOne) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    for (const char* server : {"second", "third", "third"}) {
      leader = {.store = "s1"};
      world.clone_store("s0", "s1");
      world.get_node("s1").server = server;
      world.open_log(leader);
      world.commit_entry(*leader.log);
    }
  });
}

TEST(ClonedStoreTest, CoordinatorsWithTheirOwnAddressesShareAStoreAndRestoreItsDump) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    const auto lead_through = [&](const char* address) {
      leader = {.store = "s0"};
      world.get_scheduler().sleep_for(Milliseconds(1000));
      world.get_node("s0").server = address;
      world.open_log(leader);
      world.commit_entry(*leader.log);
    };
    ReplicaState dump = world.get_node("s0").disk;
    for (const char* address : {"proxy", "s0", "proxy"}) lead_through(address);
    ++dump.table_id;
    world.replace_disk("s0", dump);
    lead_through("s0");
  });
}

TEST(ClonedStoreTest, CoordinatorThatStoodByLeadsOnceItReachesTheCurrentServer) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    leader = {.store = "s0"};
    world.clone_store("s0", "s1");
    Leader successor{.store = "s1"};
    world.open_log(successor);
    EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kConflict, "stands by"));
    leader.store = "s1";
    world.open_log(leader);
  });
}

TEST(ClonedStoreTest, RecoveryThatRemovesARelayDoesNotReturnToAFormerServer) {
  for (const bool is_erased : {false, true}) {
    run_leader(3, [&](LogWorld& world, Leader& leader) {
      leader = {.store = "s1"};
      world.clone_store("s0", "s1");
      world.open_log(leader);
      world.get_scheduler().sleep_for(kRoundTimeout);
      leader = {.store = "s0"};
      ForcedRecovery forced{.lost_nodes = {"r0"}, .accepts_data_loss = true};
      if (is_erased) {
        world.erase_disk("r0");
        forced.lost_nodes.clear();
      }
      EXPECT_THAT([&] { world.open_log(leader, forced); }, throws_error(ErrorCode::kUnavailable, "stands by"));
      forced.discards_successor = true;
      world.open_log(leader, forced);
      expect_standby(world, "s1");
    });
  }
}

std::string format_server(std::string_view address, std::uint64_t timeline) {
  return fmt::format("address={}, timeline={}", address, timeline);
}

void restart_leader(LogWorld& world, Leader& leader, const std::string& server) {
  leader = {.store = "s0"};
  world.get_scheduler().sleep_for(kRoundTimeout);
  world.get_node("s0").server = server;
  world.open_log(leader);
}

// The relays have the EpochEntry of a leader under the address "second", of which the job store has only the seal.
void interrupt_takeover(LogWorld& world, Leader& leader) {
  restart_leader(world, leader, format_server("first", 1));
  world.get_scheduler().sleep_for(kRoundTimeout);
  LogNode& store = world.get_node("s0");
  const std::uint64_t first_epoch = store.disk.promised_epoch;
  store.server = format_server("second", 1);
  leader = {.store = "s0", .on_step = [&] { store.is_full = store.disk.promised_epoch > first_epoch; }};
  // The relays are a write quorum.
  world.open_log(leader);
  EXPECT_EQ(store.disk.chain.get_epoch_entries().rbegin()->second.epoch(), first_epoch);
  leader = {.store = "s0"};
  world.get_scheduler().sleep_for(kRoundTimeout);
  store.is_full = false;
}

TEST(TimelineTest, ServerLeadsAfterAnInterruptedTakeoverUnderAnotherAddress) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    interrupt_takeover(world, leader);
    restart_leader(world, leader, format_server("first", 1));
    world.commit_entry(*leader.log);
  });
}

TEST(TimelineTest, ServerLeadsAfterAnInterruptedTakeoverAndAFailedSeal) {
  for (const char* address : {"first", "third"}) {
    run_leader(3, [&](LogWorld& world, Leader& leader) {
      interrupt_takeover(world, leader);
      LogNode& store = world.get_node("s0");
      const std::uint64_t second_epoch = store.disk.promised_epoch;
      store.server = format_server(address, 1);
      leader.on_step = [&] {
        if (store.disk.promised_epoch > second_epoch) leader.unreachable_relays = {"r0", "r1", "r2"};
      };
      EXPECT_THAT([&] { world.open_log(leader); }, throws_error(ErrorCode::kUnavailable));
      restart_leader(world, leader, format_server(address, 1));
      world.commit_entry(*leader.log);
    });
  }
}

TEST(TimelineTest, FormerServerStandsByForASuccessorOnTheSameOrALaterTimeline) {
  for (const std::uint64_t timeline : {1, 2}) {
    run_leader(3, [&](LogWorld& world, Leader& leader) {
      restart_leader(world, leader, format_server("first", 1));
      world.clone_store("s0", "s1");
      world.get_node("s1").server = format_server("first", 1);
      restart_leader(world, leader, format_server("second", timeline));
      expect_standby(world, "s1");
      world.get_node("s1").server = format_server("address that has never led", 1);
      expect_standby(world, "s1");
    });
  }
}

TEST(MountPointTest, FormerFileStandsByUnderAnyMountPoint) {
  for (const char* former_server : {"inode=1", "inode=1, mount_point=/old"}) {
    run_leader(3, [&](LogWorld& world, Leader& leader) {
      restart_leader(world, leader, former_server);
      world.clone_store("s0", "s1");
      restart_leader(world, leader, "inode=2, mount_point=/");
      world.get_node("s1").server = "inode=1, mount_point=/";
      expect_standby(world, "s1");
    });
  }
}

TEST(TimelineTest, WaitCommitsAPromotionBeforeTheNextHeartbeat) {
  run_leader(3, [](LogWorld& world, Leader& leader) {
    restart_leader(world, leader, format_server("primary", 1));
    world.get_scheduler().sleep_for(Milliseconds(1000));
    world.clone_store("s0", "s1");
    world.get_node("s1").server = std::exchange(world.get_node("s0").server, format_server("replica", 2));
    leader.unreachable_relays = {"r0", "r1"};
    leader.log->wait_for_timeline(format_server("primary", 1));
    EXPECT_THAT([&] { leader.log->wait_for_timeline(format_server("replica", 2)); },
                throws_error(ErrorCode::kUnavailable));
    leader.unreachable_relays.clear();
    leader.log->wait_for_timeline(format_server("replica", 2));
    expect_standby(world, "s1");
  });
}

TEST(TimelineTest, ReplicaWithoutARecordedServerStandsByOnlyAfterAPromotion) {
  for (const std::uint64_t timeline : {1, 2}) {
    run_leader(3, [&](LogWorld& world, Leader& leader) {
      restart_leader(world, leader, "");
      world.get_scheduler().sleep_for(kRoundTimeout);
      world.clone_store("s0", "s1");
      world.get_node("s1").server = format_server("first", 1);
      restart_leader(world, leader, format_server("second", timeline));
      leader = {.store = "s1"};
      if (timeline == 2) return expect_standby(world, "s1");
      world.open_log(leader);
    });
  }
}

TEST(PausedRecoveryTest, CoordinatorLeadsAgainAfterAPauseAtAnyStep) {
  for (const std::size_t relay_count : {1, 3}) {
    bool was_paused = true;
    for (std::size_t pause_index = 0; was_paused; ++pause_index) {
      was_paused = false;
      run_leader(relay_count, [&](LogWorld& world, Leader& leader) {
        std::size_t step_index = 0;
        bool is_paused = false;
        bool has_ended = false;
        leader.log->stop();
        leader.checks_lease = true;
        leader.on_step = [&] {
          if (step_index++ == pause_index) was_paused = is_paused = true;
          world.get_scheduler().wait_until([&] { return !is_paused; });
        };
        const auto attempt = world.get_runtime().start_task([&] {
          const boost::scope::scope_exit end_attempt([&] { has_ended = true; });
          world.open_log(leader);
        });
        world.get_scheduler().wait_until([&] { return is_paused || has_ended; });
        step_index = pause_index + 1;
        Leader standby{.store = "s0"};
        world.open_log(standby);
        world.commit_entry(*standby.log);
        is_paused = false;
        attempt.wait();
        standby.log.reset();
        world.open_log(leader);
        world.commit_entry(*leader.log);
        leader.log.reset();
      });
    }
  }
}

}  // namespace
}  // namespace coreset
