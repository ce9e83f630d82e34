#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "algorithm/refinement/center_choice.h"
#include "coordinator/steps/background_task.h"
#include "coordinator/steps/coreset_labeling.h"

namespace coreset {

struct CalibratedCoreset {
  LabeledCoreset coreset;
  Calibration factors;
};

// Assigns the coreset's rows to clusters and sums their moments, in the background and as the parts arrive. It keeps
// the clusters of the plan's source job while the partition centers stay near theirs. Not thread-safe.
class CalibrateStep {
 public:
  // The arguments must outlive the object. `plan_source` may be null.
  CalibrateStep(JobOperation& operation, const CoresetTransfer& transfer, const SourceJob* plan_source);
  // Cancels the tasks and waits for them, which includes the parts that they wait for.
  ~CalibrateStep();

  // Starts to search for each row's candidates among a cold solution's `centers`, unless a search takes little longer
  // than decoding twice. Labeling then compares a row only with those. May be called once, before the other methods.
  void start_search(Float64MatrixView centers);
  // Starts on the partition that calibrate_coreset() first tries for `refined`.
  void start_labeling(const RefineOutcome& refined);
  // Starts on `partition_centers`, unless it already has, and cancels the work on any others. No result depends on it.
  void start_labeling(Float64MatrixView partition_centers);
  // Returns clusters that stand for those of `refined`, index by index. `is_complete` says that the coreset consists of
  // all reservoir rows. No result depends on earlier calls.
  [[nodiscard]] CalibratedCoreset calibrate_coreset(const RefineOutcome& refined, double total_weight,
                                                    bool is_complete);

 private:
  struct Labeling {
    std::optional<LabeledCoreset> coreset;
    std::optional<BackgroundTask> task;
  };

  // Returns clusters that stand for those of target.partition_centers.
  [[nodiscard]] LabeledCoreset finish_labeling(const RefinedCenters& target);
  // Returns whether calibration to `target` would shift the clusters of `coreset` by little more than sampling errors.
  [[nodiscard]] bool are_shifts_small(const LabeledCoreset& coreset, const RefinedCenters& target) const;
  // The arguments are those of measure_partition_drift().
  [[nodiscard]] bool can_keep_clusters(const SampleMoments& moments, Float64MatrixView centers,
                                       std::span<const double> weights, std::span<const double> costs) const;
  // Decodes all rows. Requires that update_task_ has ended, and waits for search_task_.
  [[nodiscard]] LabeledCoreset label_all_rows(std::shared_ptr<const Float64Matrix> centers) const;

  JobOperation& operation_;
  const CoresetTransfer& transfer_;
  std::optional<EarlierClusters> earlier_;  // Set by update_task_, as is the next one.
  std::optional<LabeledCoreset> updated_coreset_;
  std::optional<CoresetCandidates> candidates_;   // Set by search_task_.
  std::shared_ptr<const Float64Matrix> centers_;  // Of the last labeling, until it is finished.
  BackgroundTask update_task_;
  std::optional<BackgroundTask> search_task_;
  std::deque<Labeling> labelings_;
};

}  // namespace coreset
