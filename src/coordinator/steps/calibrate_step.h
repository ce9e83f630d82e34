#pragma once

#include <deque>
#include <future>
#include <optional>
#include <stop_token>

#include "algorithm/coreset/calibration.h"
#include "coordinator/steps/coreset_step.h"

namespace coreset {

struct LabeledCoreset {
  SampleMoments moments;
  std::vector<std::uint64_t> center_checksums;
  std::uint64_t weight_checksum = 0;
  proto::StoredCoreset stored;  // Without its version, units and calibration.
};

// Assigns every row of the coreset to its nearest partition center, in the background and as the parts arrive.
// Not thread-safe.
class CalibrateStep {
 public:
  // The arguments must outlive the object. The rows of parts that `plan_source` has start from their clusters there.
  CalibrateStep(JobOperation& operation, const CoresetTransfer& transfer, const SourceJob* plan_source)
      : operation_(operation), transfer_(transfer), plan_source_(plan_source) {}
  // Cancels the tasks and waits for them, which includes the parts that they wait for.
  ~CalibrateStep();

  // Starts on `partition_centers`, unless it already has, and cancels the work on any others.
  void start_labeling(Float64MatrixView partition_centers);
  // May be called once.
  [[nodiscard]] LabeledCoreset finish_labeling(Float64MatrixView partition_centers);

 private:
  struct Labeling {
    Float64Matrix partition_centers;
    std::stop_source stop_source;
    std::shared_future<void> task;
    std::optional<LabeledCoreset> coreset;
  };

  JobOperation& operation_;
  const CoresetTransfer& transfer_;
  const SourceJob* plan_source_;
  std::deque<Labeling> labelings_;
};

}  // namespace coreset
