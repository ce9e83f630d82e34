#pragma once

#include <memory>
#include <optional>
#include <string>

#include "algorithm/coreset/calibration.h"
#include "coordinator/results/earlier_clusters.h"
#include "coordinator/steps/part_labeler.h"

// These find the clusters and the moments of a coreset, and wait for the parts that they need.
namespace coreset {

struct LabeledCoreset {
  SampleMoments moments;
  proto::StoredCoreset stored;                  // Without its version, units and calibration.
  std::vector<std::uint64_t> weight_checksums;  // Per part.
  // Of the ordinary rows: the centers of their clusters, and a proto::StoredMoments.
  std::shared_ptr<const Float64Matrix> centers;
  std::string stored_moments;
  // Whether it is from update_earlier_coreset().
  bool has_earlier_centers = false;
};

// Decodes every row, and assigns it to the nearest of `centers`. `candidates` may be null.
LabeledCoreset label_coreset(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
                             std::shared_ptr<const Float64Matrix> centers, const CoresetCandidates* candidates);

// Leaves out the priority parts. Keeps the centers, the clusters and the anchors' factors of `earlier`, which is from
// `source`, and decodes only the parts that one of the two jobs lacks. Returns nothing if those and the priority parts
// are most rows, if a blob of `source` is damaged, or if the job's own factors differ too much for its epsilon.
std::optional<LabeledCoreset> update_earlier_coreset(Runtime& runtime, const CoresetTransfer& transfer,
                                                     const EarlierClusters& earlier, BlobReader& source);

// Completes a result of update_earlier_coreset(). Its clusters without ordinary rows, such as those of outliers, which
// change every night, first take their entries of `centers`.
LabeledCoreset add_priority_parts(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
                                  LabeledCoreset coreset, Float64MatrixView centers);

}  // namespace coreset
