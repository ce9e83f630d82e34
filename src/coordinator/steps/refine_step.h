#pragma once

#include <functional>
#include <optional>

#include "algorithm/refinement/center_choice.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "proto/refinement.pb.h"
#include "proto/result.pb.h"

namespace coreset {

struct RefineRequest {
  const proto::JobSetup& job;
  const InitialCenters& initial;
  // The initial centers of a warm job, as every relay has decoded them.
  MatrixView shared_centers;
  bool is_complete = false;  // As for solve_cold().
  // Receives the partition centers before the first round.
  std::function<void(Float64MatrixView)> propose_partition;
  // See ChoiceSteps.
  std::function<void(const RefinedCenters&)> propose_clusters;
};

// Runs choose_centers() for the result of run_solve_step(), over the regions' reservoirs. Each round has a checkpoint.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            CoresetSampler& sampler, const proto::CenterSolution& solution,
                                            const RefineRequest& request);

// Returns the baseline that the done job with `result` and `blobs` has stored, if any.
[[nodiscard]] std::optional<proto::ChallengerBaseline> load_baseline(const proto::JobResult& result, BlobReader& blobs);

// Stores the baseline of `outcome`, or else that of `initial`, with the rows' `labels` under its centers, and lists
// both in `result`.
void store_baseline(JobContext& context, const RefineOutcome& outcome, const InitialCenters& initial,
                    const proto::StoredLabels& labels, proto::JobResult& result);

}  // namespace coreset
