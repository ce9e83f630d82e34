#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/sampling_driver.h"
#include "algorithm/solver/refined_centers.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "coordinator/steps/coreset_step.h"
#include "proto/refinement.pb.h"

namespace coreset {

// The steps that build the reservoirs. Each call to the relays is a checkpoint, and counts toward its step.
class ReservoirSteps final : private RegionChannel {
 public:
  using GetCenters = std::function<Float64MatrixView(const MeasureOutcome&)>;

  // `setups` has one entry, with at least one site, for each of `regions`, whose logs are empty. The arguments must
  // outlive the object.
  ReservoirSteps(JobOperation& operation, const RegionClients& regions, std::span<const proto::RegionSetup> setups,
                 DecodedParts& decoded_parts);

  // Uses the plan of `sources.plan_source` if it fits the rows, and otherwise makes one. `get_initial_centers` returns
  // the scaled centers of the warm start in the units of its argument, or none.
  [[nodiscard]] ReservoirOutcome sample_rows(const JobSources& sources, const GetCenters& get_initial_centers);

  // The others follow sample_rows. This has the transform of the job's plan.
  [[nodiscard]] const MeasureOutcome& get_measured() const {
    return inherited_measured_ ? *inherited_measured_ : measured_.value();
  }

  // Returns why the job must abandon the inherited plan of `outcome`, given the `cost` of its final centers without the
  // value scale, and their `estimated_error`. Returns nothing if it may keep the plan.
  [[nodiscard]] std::optional<std::string> find_renewal_reason(const ReservoirOutcome& outcome, double cost,
                                                               double estimated_error) const;

  // Abandons the inherited plan, and returns what sample_rows would have without it.
  [[nodiscard]] ReservoirOutcome renew_plan(const std::string& reason, const GetCenters& get_initial_centers);

  // Precedes the first refinement round. Returns the centers that all relays then have: under an inherited plan those
  // of a warm `solution`, and otherwise the initial ones.
  [[nodiscard]] MatrixView share_solution(const proto::CenterSolution& solution);

  // For a job without a warm start, after its last refinement round. Has the relays label their rows under the centers
  // from which the next job starts, so that it neither sends those nor searches the rows again.
  void share_centers(const ReservoirOutcome& outcome, const RefinedCenters& refined);

  // Stores the plan and the slices for later jobs, and describes them in `result`.
  void store_plan(const ReservoirOutcome& outcome, proto::JobResult& result) const;

  // Returns the encoded initial centers, unless the plan is inherited.
  [[nodiscard]] const proto::EncodedAnchors& get_anchor_predictions() const;

  // Returns null unless the job has started one. See provisional_step.h.
  [[nodiscard]] const CoresetTransfer* get_provisional_transfer() const { return provisional_transfer_.get(); }

 private:
  [[nodiscard]] std::vector<std::size_t> list_site_counts() const override;
  void append_entry(const proto::SamplingEntry& entry) override;
  [[nodiscard]] std::vector<std::string> call_regions(std::span<const proto::SamplingRequest> requests) override;
  void prepare_reservoirs(std::span<const RegionSlices> slices, std::span<const double> row_counts,
                          double mean_cost) override;

  void plan_prefetch(std::span<const RegionSlices> slices);
  void prefetch_batches();
  void append_setups();
  void append_centers(const proto::EncodedAnchors& differences, proto::EntryScope scope);
  void send_initial_centers(double mean_cost);
  // Throws StalePlan.
  [[nodiscard]] ReservoirOutcome inherit_plan(const SourceJob& source, const GetCenters& get_initial_centers);
  [[nodiscard]] ReservoirOutcome make_plan(const GetCenters& get_initial_centers);

  JobOperation& operation_;
  const RegionClients& regions_;
  std::span<const proto::RegionSetup> setups_;
  const proto::JobSetup& job_;
  DecodedParts& decoded_parts_;
  std::vector<RegionPartitions> partitions_;
  std::size_t call_count_ = 0;
  std::optional<MeasureOutcome> measured_;
  std::optional<MeasureOutcome> inherited_measured_;  // With the transform of the inherited plan, while that is in use.
  proto::PlanOrigin origin_;
  Float64MatrixView initial_centers_;
  std::vector<proto::EncodedAnchors> center_differences_;
  Matrix shared_centers_;
  std::unique_ptr<CoresetTransfer> provisional_transfer_;
  // Both are set only during inherit_plan.
  std::vector<proto::RegionHeader> inherited_headers_;
  std::optional<CoresetRequest> prefetch_request_;
};

}  // namespace coreset
