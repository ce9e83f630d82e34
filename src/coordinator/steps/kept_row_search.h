#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "algorithm/solver/solver.h"
#include "coordinator/steps/background_task.h"
#include "coordinator/steps/coreset_step.h"

namespace coreset {

// Searches from scratch on the kept slices: those that a job inherits with its plan. Their parts are stored before the
// job begins, so the search can run during its first round trips. Not thread-safe.
class KeptRowSearch {
 public:
  // Returns the slices that the job has if it inherits the plan, or throws if it cannot.
  using PredictSlices = std::function<std::vector<RegionSlices>()>;

  // The arguments must outlive the object.
  KeptRowSearch(JobOperation& operation, DecodedParts& decoded_parts)
      : operation_(operation), decoded_parts_(decoded_parts) {}

  // Begins the search on the parts of `source`, which must outlive the object. No result depends on this call.
  void start_search(const SourceJob& source, const SolverOptions& options, PredictSlices predict_slices);

  // Returns the solution for the kept slices of `transfer`. Returns nothing if the others have more than
  // kMaxUnsearchedShare of the weight, or if the kept rows alone have no solution of positive cost.
  [[nodiscard]] std::optional<Solution> finish_search(const CoresetTransfer& transfer, const SolverOptions& options);

  // Ends the search that start_search() began, and frees its result.
  void discard_search();

 private:
  JobOperation& operation_;
  DecodedParts& decoded_parts_;
  // Both are set by task_ if it succeeds.
  std::vector<std::string> part_keys_;
  std::optional<Solution> solution_;
  std::optional<BackgroundTask> task_;
};

}  // namespace coreset
