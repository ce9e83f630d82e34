// Random schedules of leaders, messages and faults, within the fault limit of docs/catalog-log.md and beyond it.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <cstdlib>
#include <ranges>

#include "simulation/log/log_world.h"

namespace coreset {
namespace {

constexpr std::size_t kFaultCount = 40;

struct Scenario {
  std::string name;
  LogWorldOptions world;
  bool has_two_stores = false;
  bool changes_members = false;
  // The host of a relay that has left the members may get an empty disk at any time.
  bool erases_former_members = false;
  bool erases_disks = false;
  bool rolls_back_disks = true;
  // Operators declare relays lost that only look so, and that still answer other leaders.
  bool forces_recoveries = false;
  // Beyond the fault limit: rolls a replica back while another is unrepaired.
  bool ignores_repair = false;
  bool has_idle_leaders = false;
};

void PrintTo(const Scenario& scenario, std::ostream* stream) { *stream << scenario.name; }

// Three coordinators compete without any lease, while faults are injected. Afterwards one must lead with every commit.
class Schedule {
 public:
  Schedule(const Scenario& scenario, std::uint64_t seed) : scenario_(scenario), world_(seed, scenario.world) {
    world_.set_fault_probability(seed % 3 == 0 ? 0.05 : 0.01);
    world_.run_script([&] {
      std::vector<std::shared_future<void>> tasks;
      for (const char* store : {"s0", "s0", scenario.has_two_stores ? "s1" : "s0"}) {
        tasks.push_back(world_.get_runtime().start_task([this, store] { run_coordinator(store); }));
      }
      for (std::size_t index = 0; index < kFaultCount; ++index) inject_fault();
      is_over_ = true;
      for (const auto& task : tasks) task.get();
      check_final_recovery();
    });
  }

  [[nodiscard]] const LogWorld& get_world() const { return world_; }
  [[nodiscard]] std::size_t get_rollback_count() const { return rollback_count_; }

 private:
  std::size_t draw_index(std::size_t count) { return world_.get_scheduler().get_random().draw_index(count); }
  void sleep_randomly(Milliseconds max_duration) {
    world_.get_scheduler().sleep_for(world_.get_scheduler().draw_delay(max_duration));
  }
  std::string draw_relay() { return world_.get_relays()[draw_index(world_.get_relays().size())]; }

  void run_coordinator(const std::string& store) {
    for (LogWorld::Leader leader{.store = store}; !is_over_; sleep_randomly(Milliseconds(30'000))) {
      if (draw_index(4) == 0) leader = {.store = store};
      leader.unreachable_relays.clear();
      if (draw_index(2) == 0) leader.unreachable_relays = {draw_relay()};
      std::optional<ForcedRecovery> forced;
      if (scenario_.forces_recoveries && draw_index(3) == 0) forced = {.lost_nodes = {"r0"}};
      // An operator returns to a replaced job store.
      if (!leader.history.standby_reason.empty() && !scenario_.erases_disks) forced = {.discards_successor = true};
      try {
        world_.open_log(leader, forced);
        logs_.push_back(leader.log);
        for (std::size_t count = draw_index(20); count > 0 && !is_over_; --count) use_log(leader);
      } catch (const Error&) {
        // The faults can fail any attempt.
      }
    }
  }

  void use_log(LogWorld::Leader& leader) {
    ReplicatedLog& log = *leader.log;
    if (draw_index(5) == 0) leader.unreachable_relays.insert(draw_relay());
    if (draw_index(5) == 0) leader.unreachable_relays.clear();
    sleep_randomly(Milliseconds(draw_index(2) == 0 ? 100 : 5000));
    if (scenario_.has_idle_leaders && draw_index(4) == 0) sleep_randomly(3 * kSimulatedHeartbeatInterval);
    const std::size_t operation = draw_index(8);
    if (operation == 0 && scenario_.changes_members) {
      // Small sets are those whose recovery omits an empty member.
      std::vector<std::string> relays(1 + draw_index(scenario_.erases_former_members ? 2 : 5));
      std::ranges::generate(relays, [&] { return draw_relay(); });
      ++change_count_;
      const boost::scope::scope_exit end_change([&] { --change_count_; });
      log.change_members(relays);
    } else if (operation <= 2) {
      world_.confirm_leadership(log);
    } else {
      // Uncommitted entries make a deposed leader's log the longest.
      for (std::size_t count = operation <= 4 ? 10 : 0; count > 0; --count) log.append_entry({"unacknowledged"});
      world_.commit_entry(log);
    }
  }

  // As `coreset nodes` shows it, after the last fault.
  bool is_repaired() {
    if (!unrepaired_time_) return true;
    const std::shared_ptr<ReplicatedLog> log = logs_.empty() ? nullptr : logs_.back().lock();
    if (!log || world_.get_scheduler().get_time() < *unrepaired_time_ + kRoundTimeout) return false;
    return log->probe_members(2 * kRoundTimeout).is_repaired && !log->is_fenced();
  }

  void erase_former_members() {
    const std::shared_ptr<ReplicatedLog> log = logs_.empty() ? nullptr : logs_.back().lock();
    if (!log) return;
    const LogStatus status = log->probe_members(2 * kRoundTimeout);
    if (!status.is_repaired || log->is_fenced() || change_count_ > 0) return;
    for (const std::string& relay : world_.get_relays()) {
      if (!std::ranges::contains(log->get_status().members, relay, &MemberStatus::node)) world_.erase_disk(relay);
    }
  }

  void inject_fault() {
    sleep_randomly(Milliseconds(8000));
    const std::string name =
        draw_index(4) == 0 ? fmt::format("s{}", draw_index(scenario_.has_two_stores ? 2 : 1)) : draw_relay();
    LogNode& node = world_.get_node(name);
    const std::size_t fault = draw_index(10);
    if (scenario_.erases_former_members) erase_former_members();
    if (fault < 3) {
      node.is_reachable = false;
    } else if (fault < 6) {
      heal_nodes();
      backups_[name].push_back(node.disk);
    } else if (fault == 6) {
      node.is_full = true;
      world_.replace_disk(name, node.disk);
    } else if (fault == 7 && scenario_.erases_disks) {
      if (!scenario_.ignores_repair && !is_repaired()) return;
      world_.erase_disk(name);
      backups_.erase(name);
      unrepaired_time_ = world_.get_scheduler().get_time();
    } else if (scenario_.rolls_back_disks && (scenario_.ignores_repair || is_repaired())) {
      // To a backup, or to the first moment of its ID.
      const std::vector<ReplicaState>& backups = backups_[name];
      const std::size_t index = draw_index(backups.size() + 1);
      const bool has_backup = index < backups.size() && backups[index].replica_id == node.disk.replica_id;
      world_.replace_disk(name, has_backup
                                    ? backups[index]
                                    : ReplicaState{.replica_id = node.disk.replica_id, .location = node.location});
      unrepaired_time_ = world_.get_scheduler().get_time();
      ++rollback_count_;
    }
  }

  void heal_nodes() {
    std::vector<std::string> names = world_.get_relays();
    names.insert(names.end(), {"s0", "s1"});
    for (const std::string& name : names) {
      world_.get_node(name).is_reachable = true;
      world_.get_node(name).is_full = false;
    }
  }

  void check_final_recovery() {
    heal_nodes();
    world_.set_fault_probability(0);
    // Outlasts the repeated requests.
    world_.get_scheduler().sleep_for(std::chrono::minutes(2));
    std::string errors;
    // The second attempt knows the promises of the replicas that the first did not wait for.
    LogWorld::Leader leader{.store = "s0"};
    for (std::size_t attempt = 0; attempt < 3; ++attempt) {
      try {
        world_.open_log(leader, scenario_.has_two_stores ? std::optional(ForcedRecovery{.discards_successor = true})
                                                         : std::nullopt);
        world_.commit_entry(*leader.log);
        return;
      } catch (const Error& error) {
        errors = error.what();
      }
    }
    world_.record_violation("no coordinator leads after the faults: " + errors);
  }

  const Scenario& scenario_;
  LogWorld world_;
  bool is_over_ = false;
  std::vector<std::weak_ptr<ReplicatedLog>> logs_;
  std::map<std::string, std::vector<ReplicaState>> backups_;
  std::optional<Milliseconds> unrepaired_time_;
  std::size_t rollback_count_ = 0;
  // Running calls of change_members.
  std::size_t change_count_ = 0;
};

std::uint64_t get_seed_count() {
  const char* text = std::getenv("CORESET_LOG_SEED_COUNT");
  return text != nullptr ? std::stoull(text) : 100;
}

class ScheduleTest : public testing::TestWithParam<Scenario> {
 protected:
  ScheduleTest() { spdlog::set_level(spdlog::level::off); }
};

using SafeScheduleTest = ScheduleTest;
using WeakenedScheduleTest = ScheduleTest;

TEST_P(SafeScheduleTest, KeepsEveryCommit) {
  std::size_t commit_count = 0;
  std::size_t rollback_count = 0;
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    const Schedule schedule(GetParam(), seed);
    ASSERT_EQ(schedule.get_world().get_violation(), "");
    commit_count += schedule.get_world().get_commit_count();
    rollback_count += schedule.get_rollback_count();
  }
  EXPECT_GT(commit_count, 3 * get_seed_count());
  if (GetParam().rolls_back_disks) {
    EXPECT_GT(rollback_count, get_seed_count() / 4);
  }
  fmt::print("commit_count={} rollback_count={}\n", commit_count, rollback_count);
}

TEST_P(WeakenedScheduleTest, LosesACommit) {
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    const std::string violation = Schedule(GetParam(), seed).get_world().get_violation();
    if (!violation.contains("lacks the commit") && !violation.contains("two entries")) continue;
    fmt::print("{}\n", violation);
    return;
  }
  FAIL() << "no schedule shows the missing rule";
}

LogWorldOptions make_members(std::size_t relay_count, MissingRule missing_rule = MissingRule::kNone) {
  return {.relay_count = relay_count, .member_relay_count = relay_count, .missing_rule = missing_rule};
}

TEST(CompactionScheduleTest, RemovalBeforeItsCommitLosesAnAttachment) {
  spdlog::set_level(spdlog::level::off);
  const Scenario scenario{"PrematureRemoval", make_members(3, MissingRule::kCommittedRemoval)};
  const auto loses_attachment = [&](std::uint64_t seed) {
    return Schedule(scenario, seed).get_world().get_violation().contains("has no attachments");
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0, 20'000), loses_attachment));
}

INSTANTIATE_TEST_SUITE_P(
    Log, SafeScheduleTest,
    testing::Values(
        Scenario{"TwoMembers", make_members(1)}, Scenario{"ThreeMembers", make_members(2)},
        Scenario{"FourMembers", make_members(3)}, Scenario{"FiveMembers", make_members(4)},
        Scenario{"SixMembers", make_members(5)},
        Scenario{.name = "TwoMembersErased", .world = make_members(1), .erases_disks = true},
        Scenario{.name = "ThreeMembersErased", .world = make_members(2), .erases_disks = true},
        Scenario{.name = "FourMembersErased", .world = make_members(3), .erases_disks = true},
        Scenario{.name = "FourMembersTwoStores", .world = make_members(3), .has_two_stores = true},
        Scenario{.name = "ThreeMembersTwoStores",
                 .world = make_members(2),
                 .has_two_stores = true,
                 .rolls_back_disks = false},
        Scenario{.name = "ChangingMembers", .world = {.relay_count = 6}, .changes_members = true},
        Scenario{.name = "FormerMembersErased",
                 .world = {.relay_count = 3, .member_relay_count = 1},
                 .changes_members = true,
                 .erases_former_members = true,
                 .has_idle_leaders = true},
        Scenario{.name = "IdleLeaders", .world = make_members(3), .erases_disks = true, .has_idle_leaders = true},
        Scenario{
            .name = "LostMembers", .world = make_members(3), .rolls_back_disks = false, .forces_recoveries = true}),
    testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(
    Log, WeakenedScheduleTest,
    testing::Values(Scenario{"PlainMajority", make_members(2, MissingRule::kDoubleOverlap)},
                    Scenario{"SmallerWriteQuorum", make_members(3, MissingRule::kWriteQuorum)},
                    Scenario{"NoAppendFence", make_members(3, MissingRule::kAppendFence)},
                    Scenario{.name = "NoEpochRanking",
                             .world = make_members(3, MissingRule::kEpochRanking),
                             .has_two_stores = true},
                    Scenario{.name = "NoReplicaId",
                             .world = make_members(3, MissingRule::kReplicaId),
                             .erases_disks = true,
                             .rolls_back_disks = false,
                             .ignores_repair = true},
                    Scenario{.name = "ConcurrentRollbacks", .world = make_members(3), .ignores_repair = true}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace coreset
