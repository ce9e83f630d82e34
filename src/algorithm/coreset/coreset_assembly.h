#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "algorithm/coreset/calibration.h"
#include "algorithm/solver/refinement.h"
#include "codec/residual_codec.h"

namespace coreset {

// A coreset that is ready to store, as a transformation of the assembled rows.
struct CoresetCandidate {
  std::optional<Calibration> calibration;
  // Clusters without a sampled row, whose means follow the assembled rows.
  std::vector<std::uint32_t> appended_centers;
  std::vector<double> weights;
  // The largest relative difference from the reservoirs' cost on any probe center set.
  double max_probe_error = 0;
  std::uint32_t probe_count = 0;
};

// Collects the decoded rows of all regions, calibrates them and checks them against the reservoirs.
// Performs no I/O. Not thread-safe.
class CoresetAssembly {
 public:
  // Memory is touched only as rows are added.
  CoresetAssembly(std::size_t max_row_count, std::size_t dimension) : points_(max_row_count, dimension) {}

  // `anchors` are those of the rows' region, and must outlive the assembly.
  void add_rows(const DecodedRows& rows, MatrixView anchors);

  [[nodiscard]] MatrixView get_points() const { return points_.get_view().slice_rows(0, weights_.size()); }
  [[nodiscard]] const std::vector<double>& get_weights() const { return weights_; }
  [[nodiscard]] const Assignment& get_assignment() const { return assignment_; }

  // Assigns added rows in batches of a fixed size, so that the result does not depend on when it is called. A last,
  // smaller batch waits until `includes_remainder`, in the last call. Every call has the same `partition_centers`.
  void assign_rows(Float64MatrixView partition_centers, bool includes_remainder);

  // Requires that all rows are assigned. The weights sum to the job's row count.
  [[nodiscard]] CoresetCandidate build_candidate(const RefinementResult& reservoirs, bool is_calibrated,
                                                 const proto::JobSetup& job) const;

 private:
  // Returns the candidate's cost on each probe subset, on the partition centers, and on the anchors.
  [[nodiscard]] std::vector<double> measure_costs(const CoresetCandidate& candidate, const RefinementResult& reservoirs,
                                                  std::uint64_t seed) const;

  Matrix points_;
  std::vector<double> weights_;
  std::vector<double> distortions_;
  std::vector<const float*> anchors_;  // Each row's anchor.
  Assignment assignment_;
};

}  // namespace coreset
