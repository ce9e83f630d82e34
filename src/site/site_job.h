#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "algorithm/sampling/site_sample.h"
#include "kernels/sketch/cell_assignment.h"
#include "proto/protocol.pb.h"
#include "rpc/job_log.h"
#include "site/job_rows.h"
#include "storage/partitions/segment_store.h"

namespace coreset {

// One job's cached state at a site. Each reply is a pure function of the request and the pinned rows.
// Not thread-safe.
class SiteJob {
 public:
  // `store`, `rows` and `log` must outlive the job.
  SiteJob(SegmentStore& store, const proto::SiteRequest& request, const JobRows& rows, const JobLog& log);

  // Serves draw, count, reference and sample requests whose log prefix is in `log`.
  [[nodiscard]] proto::SiteReply handle_request(const proto::SiteRequest& request);

  // Returns rows of the sample that the request's log prefix defines: transformed, times the value scale, without -0.
  // `sample_indexes` may be in any order.
  [[nodiscard]] Matrix read_sampled_rows(const proto::SiteRequest& request,
                                         std::span<const std::uint32_t> sample_indexes);

 private:
  // Makes assignment_ reflect exactly the seeds in the first `log_size` entries.
  void apply_seeds(std::size_t log_size);
  [[nodiscard]] const SiteCells& get_cells();
  // Both return scaled rows without -0.
  [[nodiscard]] Matrix read_sorted_rows(std::span<const std::uint64_t> row_indexes) const;
  [[nodiscard]] Matrix read_rows(std::span<const std::uint64_t> row_indexes) const;
  [[nodiscard]] std::string read_references(const proto::ReferenceRequest& request);
  [[nodiscard]] std::string read_sample(const proto::SampleRequest& request);
  // `rows` has the values of `sample`. Requires cells_.
  [[nodiscard]] double estimate_unresolved_cost(std::span<const SampledRow> sample, MatrixView rows) const;
  [[nodiscard]] proto::SampledRows encode_page(std::span<const SampledRow> page) const;

  SegmentStore& store_;
  proto::JobSetup setup_;
  JobPlan plan_;
  std::uint64_t site_key_;
  double value_scale_;
  const JobRows& rows_;

  const JobLog& log_;
  std::vector<Sketch> seeds_;
  std::vector<std::size_t> seed_counts_{0};  // After each prefix of log_.

  std::unique_ptr<ScratchBuffer> scratch_;
  std::unique_ptr<CellAssignment> assignment_;
  // Derived from assignment_, and cleared when it changes.
  std::optional<SiteCells> cells_;
  std::optional<std::vector<SampledRow>> sample_;
  std::vector<CellRate> rates_;
};

}  // namespace coreset
