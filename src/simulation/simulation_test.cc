#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coreset {
namespace {

constexpr std::uint64_t kSeedsPerTest = 150;

// `options` are those of the simulate program that select `moment_fault`.
EventCounts run_seeds(std::uint64_t first_seed, std::uint64_t seed_count, MomentFault moment_fault,
                      const std::string& options) {
  EventCounts events;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const SimulationReport report = run_simulation(seed, moment_fault);
    EXPECT_THAT(report.violations, testing::IsEmpty())
        << "replay with: build/tests/simulate " << seed << " --trace " << options;
    for (const auto& [name, count] : report.events) events[name] += count;
  }
  return events;
}

class SeedRangeTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(FirstSeeds, SeedRangeTest, testing::Values(0, kSeedsPerTest));

TEST_P(SeedRangeTest, SeedsKeepEveryInvariantAndReachEveryFaultAndPath) {
  EventCounts events = run_seeds(GetParam(), kSeedsPerTest, MomentFault::kNone, "");

  for (const char* name : {"client: ingest during a job",
                           "client: assign",
                           "client: rerun",
                           "fault: coordinator crash",
                           "fault: coordinator partition",
                           "fault: coordinator pause",
                           "fault: delayed reply",
                           "fault: delayed request",
                           "fault: disk rollback",
                           "fault: dropped reply",
                           "fault: dropped request",
                           "fault: duplicated request",
                           "fault: full disk",
                           "fault: isolated relay",
                           "fault: job store outage",
                           "fault: late request",
                           "fault: lost relay",
                           "fault: lost site",
                           "fault: relay crash",
                           "fault: relay partition",
                           "fault: relay pause",
                           "fault: site crash",
                           "fault: site partition",
                           "fault: site pause",
                           "job: cancelled",
                           "job: done",
                           "job: refused",
                           "path: calibrated coreset",
                           "path: exact byte report",
                           "path: exact coreset",
                           "path: failover",
                           "path: float64 centers of an exact coreset",
                           "path: modulo-coded reservoir",
                           "path: refined float64 centers"}) {
    EXPECT_GT(events[name], 0) << name;
  }
}

TEST(SimulationTest, EstimateAboveEpsilonGivesTheSameEnlargedCoresetUnderFaults) {
  // Few workloads need a second attempt, and a seed that loses a site ends before it.
  EventCounts events = run_seeds(0, 4 * kWorkloadCount, MomentFault::kLowCost, "--moment-fault low-cost");

  EXPECT_GT(events["path: enlarged coreset"], 0);
  EXPECT_GT(events["fault: coordinator crash"], 0);
}

TEST(SimulationTest, EstimateThatNoCoresetMeetsRefusesTheJobUnderFaults) {
  EventCounts events = run_seeds(0, 2 * kWorkloadCount, MomentFault::kNegligibleCost, "--moment-fault negligible-cost");

  EXPECT_GT(events["path: refused for an altered cost"], 0);
  EXPECT_GT(events["fault: coordinator crash"], 0);
}

TEST(SimulationTest, JobsWithAProvisionalCoresetGiveTheSameResultsUnderFaults) {
  EventCounts events;
  for (std::uint64_t seed = 0; seed < 8 * kPartitionedWorkloadCount; ++seed) {
    const SimulationReport report = run_partitioned_simulation(seed);
    EXPECT_THAT(report.violations, testing::IsEmpty())
        << "replay with: build/tests/simulate " << seed << " --partitioned --trace";
    for (const auto& [name, count] : report.events) events[name] += count;
  }

  for (const char* name :
       {"fault: coordinator crash", "fault: relay crash", "path: cached parts", "path: provisional coreset"})
    EXPECT_GT(events[name], 0) << name;
}

TEST(SimulationTest, NightsGiveTheSameResultsWhateverTheFaultsReplicasAndCachedRows) {
  EventCounts events;
  for (std::uint64_t seed = 0; seed < 5 * kNightWorkloadCount; ++seed) {
    const SimulationReport report = run_night_simulation(seed);
    EXPECT_THAT(report.violations, testing::IsEmpty())
        << "replay with: build/tests/simulate " << seed << " --nights --trace";
    for (const auto& [name, count] : report.events) events[name] += count;
  }

  for (const char* name :
       {"client: concurrent job", "fault: coordinator pause", "fault: damaged cache blob", "fault: lost cache blob",
        "fault: lost site", "path: reused rows", "path: served by a replica"}) {
    EXPECT_GT(events[name], 0) << name;
  }
}

TEST(SimulationTest, InheritingNightsGiveTheSameResultsWhateverTheRelaysHoldAndLeaveNoPurgedRow) {
  EventCounts events;
  for (std::uint64_t seed = 0; seed < 2 * kNightWorkloadCount; ++seed) {
    const SimulationReport report = run_chain_simulation(seed);
    EXPECT_THAT(report.violations, testing::IsEmpty())
        << "replay with: build/tests/simulate " << seed << " --chains --trace";
    for (const auto& [name, count] : report.events) events[name] += count;
  }

  for (const char* name :
       {"fault: coordinator crash", "fault: emptied relay store", "fault: full relay disk", "fault: overwritten slice",
        "fault: relay crash", "fault: swapped slice", "fault: truncated slice", "path: erased exact rows",
        "path: inherited plan", "path: purge during an inheriting job", "path: rerun of an inheriting job"}) {
    EXPECT_GT(events[name], 0) << name;
  }
}

TEST(SimulationTest, SeedReplaysItsTrace) {
  std::vector<std::uint64_t> digests(12);
  for (std::uint64_t seed = 0; seed < digests.size(); ++seed) digests[seed] = run_simulation(seed).trace_digest;

  for (std::uint64_t seed = digests.size(); seed-- > 0;) EXPECT_EQ(run_simulation(seed).trace_digest, digests[seed]);
  EXPECT_NE(run_simulation(kWorkloadCount).trace_digest, digests[0]);
}

}  // namespace
}  // namespace coreset
