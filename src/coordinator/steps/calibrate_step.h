#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>

#include "coordinator/steps/coreset_labeling.h"

namespace coreset {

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
  // Starts on `partition_centers`, unless it already has, and cancels the work on any others. No result depends on it.
  void start_labeling(Float64MatrixView partition_centers);
  // Returns clusters that stand for those of target.partition_centers, index by index. May be called once.
  [[nodiscard]] LabeledCoreset finish_labeling(const RefinedCenters& target);
  // Returns whether calibration to `target` would shift the clusters of `coreset` by little more than sampling errors.
  [[nodiscard]] bool are_shifts_small(const LabeledCoreset& coreset, const RefinedCenters& target) const;
  // Labels all rows with exactly `partition_centers`. Follows finish_labeling().
  [[nodiscard]] LabeledCoreset repeat_labeling(Float64MatrixView partition_centers);

 private:
  struct Task {
    std::stop_source stop_source;
    std::shared_future<void> future;
    std::optional<LabeledCoreset> coreset;
  };

  void start_task(Task& task, std::function<std::optional<LabeledCoreset>()> body);
  // The arguments are those of measure_partition_drift().
  [[nodiscard]] bool can_keep_clusters(const SampleMoments& moments, Float64MatrixView centers,
                                       std::span<const double> weights, std::span<const double> costs) const;
  // Decodes all rows. Requires that update_ has ended, and waits for search_.
  [[nodiscard]] LabeledCoreset label_all_rows(std::shared_ptr<const Float64Matrix> centers) const;

  JobOperation& operation_;
  const CoresetTransfer& transfer_;
  Task update_;
  std::optional<EarlierClusters> earlier_;  // Set by update_.
  std::optional<Task> search_;
  std::optional<CoresetCandidates> candidates_;  // Set by search_.
  std::deque<Task> labelings_;
  std::shared_ptr<const Float64Matrix> centers_;  // Of the last of them.
};

}  // namespace coreset
