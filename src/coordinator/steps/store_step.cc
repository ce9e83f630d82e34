#include "coordinator/steps/store_step.h"

#include "base/hash.h"
#include "base/value_scale.h"
#include "coordinator/results/stored_calibration.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

void run_store_step(JobOperation& operation, const proto::JobSetup& job, proto::StoredCoreset stored,
                    const Calibration& calibration, const RefinedCenters& clusters, Float64MatrixView centers,
                    proto::JobResult& result) {
  operation.progress.start_step("store");
  const double value_scale = compute_value_scale(job.max_magnitude());
  stored.set_format_version(kResultFormatVersion);
  stored.set_dimension(job.dimension());
  stored.set_value_scale(value_scale);
  encode_calibration(calibration, clusters, stored);
  const std::string serialized = stored.SerializeAsString();
  JobContext& context = operation.dependencies.context;
  operation.check_running();

  // The parts' blobs depend on what was cached, but their digests in `stored` do not.
  result.set_digest(fmt::format("{:016x}", compute_checksum(serialized)));
  result.add_blob_keys(kResultKey);
  result.set_coreset_row_count(calibration.appended_clusters.size());
  for (const proto::CalibratedPart& part : stored.parts()) {
    result.add_blob_keys(part.key());
    result.set_coreset_row_count(result.coreset_row_count() + part.attributes().row_count());
  }
  result.set_point_count(job.row_count());
  result.set_dimension(job.dimension());
  result.set_estimated_cost(clusters.estimated_cost / value_scale / value_scale);
  store_centers(context, centers, result, {{kResultKey, serialized}});
  operation.progress.finish_step("store");
}

}  // namespace coreset
