#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "algorithm/coreset/calibration.h"
#include "algorithm/solver/row_relabeling.h"
#include "coordinator/results/earlier_clusters.h"
#include "coordinator/steps/coreset_step.h"

namespace coreset {

// Of a coreset's rows among some centers.
struct CoresetCandidates {
  Matrix centers;
  std::vector<std::vector<RowCandidates>> parts;  // In the order of CoresetTransfer::list_parts().
};

// Searches all centers for every row.
CoresetCandidates find_candidates(Runtime& runtime, const CoresetTransfer& transfer, Matrix centers);

struct PartTask {
  // Has the part's region, key and index, and gets its row count, digest and clusters.
  proto::CalibratedPart* description = nullptr;
  double expected_row_count = 0;
  std::function<std::shared_ptr<const PartRows>()> read_part;
  const RegionWeights* weights = nullptr;
  bool is_removed = false;
  std::size_t index = 0;  // In CoresetTransfer::list_parts(), unless it is removed.
};

struct LabelingOptions {
  const CoresetCandidates* candidates = nullptr;  // If set, all rows start from these.
  bool keeps_anchor_clusters = false;             // Those of the earlier job, which must have the same headers.
};

// Assigns the rows of parts to their nearest centers. Thread-safe.
class PartLabeler {
 public:
  // The references outlive the object. The rows of ordinary parts that `earlier` knows start from their clusters there.
  PartLabeler(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
              Float64MatrixView centers, LabelingOptions options);

  [[nodiscard]] std::span<const std::uint32_t> get_anchor_clusters(std::size_t region) const {
    return anchor_clusters_[region];
  }

  // Adds the rows of the parts to `moments`, which have the same centers, or removes them. Holds few parts at a time.
  void label_parts(std::span<const PartTask> tasks, SampleMoments& moments) const;

 private:
  [[nodiscard]] PartRange get_range(const proto::CalibratedPart& description) const;
  // Reuses the memory of `labeled`.
  void label_batch(std::span<const PartTask> tasks, LabeledRows& labeled) const;

  Runtime& runtime_;
  const CoresetTransfer& transfer_;
  const EarlierClusters& earlier_;
  Float64MatrixView centers_;
  const CoresetCandidates* candidates_;
  bool uses_hints_;                // They take a search of all centers, which pays off only for a whole coreset.
  std::vector<double> movements_;  // Of the centers since then, squared.
  RowRelabeler relabeler_;
  double expected_scale_ = 1;
  // Per region.
  std::vector<std::vector<std::uint32_t>> earlier_anchor_clusters_;
  std::vector<Buffer<std::uint32_t>> anchor_clusters_;
};

}  // namespace coreset
