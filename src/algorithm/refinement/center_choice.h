#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "algorithm/refinement/center_refinement.h"
#include "algorithm/solver/refined_centers.h"
#include "proto/job.pb.h"

// No local move tells the best centers from a plateau or a fixed point of Lloyd's iteration that costs several percent
// more. So a warm job whose rows have changed also solves and refines from scratch, and compares the two costs.
namespace coreset {

struct RefineOutcome {
  RefinedCenters clusters;
  proto::SolverStatistics statistics;
  // The clusters of a warm solution's first round, if later rounds changed little. Their partition is known before any
  // round trip, so the coreset can be calibrated to them meanwhile.
  std::optional<RefinedCenters> first_round;
};

// The work of choose_centers() that needs a job's relays, checkpoints or tasks.
struct ChoiceSteps {
  // Returns every region's reply to refinement.get_update(). `round` counts the rounds of all solutions.
  std::function<std::vector<proto::RegionMoments>(const CenterRefinement& refinement, std::uint32_t round)> run_round;
  // Returns the encoded result of solve_coreset(), which may have been started earlier.
  std::function<proto::CenterSolution()> solve_cold;
  // Calls task(0) and task(1), which may overlap, and may wait for rows.
  std::function<void(const std::function<void(std::size_t)>& task)> run_both;
  // Receives the refined warm solution, which usually wins, while the relays refine the cold one.
  std::function<void(const RefineOutcome&)> propose_outcome = [](const RefineOutcome&) {};
};

// Refines `solution`, which is the encoded result of start_warm() for `initial` or else a cold one, and returns the
// job's centers. A warm solution wins unless a cold one gains enough to give up the stable labels.
RefineOutcome choose_centers(const proto::CenterSolution& solution, const InitialCenters& initial,
                             const RefinementOptions& options, const ChoiceSteps& steps);

}  // namespace coreset
