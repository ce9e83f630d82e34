#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/fault_injector.h"

namespace coreset {

struct SimulationReport {
  // Each names a broken invariant, with the actual and expected values.
  std::vector<std::string> violations;
  // The faults, outcomes and code paths that occurred.
  EventCounts events;
  std::uint64_t trace_digest = 0;
  // The largest fraction of its total or cross-region budget that a done job reported.
  double max_budget_fraction = 0;
};

// Runs the production coordinator, relays and sites through the jobs and faults that `seed` selects, and checks the
// invariants of docs/testing.md. A pure function of `seed`. Ends the process, naming the seed, on a deadlock or a
// livelock. Not thread-safe, and changes the process's thread count and log level.
[[nodiscard]] SimulationReport run_simulation(std::uint64_t seed, MomentFault moment_fault = MomentFault::kNone,
                                              bool prints_trace = false);

// Likewise on the partitioned workloads, whose jobs send a provisional coreset.
[[nodiscard]] SimulationReport run_partitioned_simulation(std::uint64_t seed, bool prints_trace = false);

inline constexpr std::uint32_t kNightWorkloadCount = 8;

// Likewise runs three nights on a sliding window of partitions, with warm starts, a purge, replicas and damage to the
// row cache. Each result must equal that of a run without faults, replicas or cached rows.
[[nodiscard]] SimulationReport run_night_simulation(std::uint64_t seed, bool prints_trace = false);

// Likewise runs a chain of nights that inherit a plan, with damaged relay stores, a rerun, the deletion of old jobs,
// and the purge of a partition that has left the window while a job inherits from it. No purged row may remain.
[[nodiscard]] SimulationReport run_chain_simulation(std::uint64_t seed, bool prints_trace = false);

}  // namespace coreset
