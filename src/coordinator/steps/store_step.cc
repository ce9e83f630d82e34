#include "coordinator/steps/store_step.h"

#include "base/hash.h"
#include "base/value_scale.h"
#include "coordinator/results/earlier_clusters.h"
#include "coordinator/results/stored_calibration.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

void run_store_step(JobOperation& operation, const proto::JobSetup& job, LabeledCoreset coreset,
                    const Calibration& calibration, const RefinedCenters& clusters, Float64MatrixView centers,
                    proto::JobResult& result) {
  operation.progress.start_step("store");
  proto::StoredCoreset& stored = coreset.stored;
  const double value_scale = compute_value_scale(job.max_magnitude());
  stored.set_format_version(kResultFormatVersion);
  stored.set_dimension(job.dimension());
  stored.set_value_scale(value_scale);
  encode_calibration(calibration, clusters, stored);
  const std::string serialized = stored.SerializeAsString();
  JobContext& context = operation.dependencies.context;
  operation.check_running();

  result.add_blob_keys(kResultKey);
  std::map<std::string, std::string_view> blobs{{kResultKey, serialized}, {kMomentsKey, coreset.stored_moments}};
  std::string partition;
  if (!coreset.has_earlier_centers || context.link_blobs({kPartitionKey}).empty())
    blobs[kPartitionKey] = partition = encode_stored_centers(*coreset.centers).SerializeAsString();
  result.add_blob_keys(kPartitionKey);
  result.add_blob_keys(kMomentsKey);
  result.set_coreset_row_count(calibration.appended_clusters.size());
  for (proto::CalibratedPart& part : *stored.mutable_parts()) {
    result.add_blob_keys(part.key());
    part.clear_key();
    result.set_coreset_row_count(result.coreset_row_count() + part.attributes().row_count());
  }
  // The keys depend on the partitions' names and bytes, and the blobs on what was cached. The parts' digests do not.
  stored.clear_header_keys();
  result.set_digest(
      fmt::format("{:016x}", compute_checksum(stored.SerializeAsString(), compute_checksum(coreset.weight_checksums))));
  result.set_point_count(job.row_count());
  result.set_dimension(job.dimension());
  result.set_estimated_cost(clusters.estimated_cost / value_scale / value_scale);
  store_centers(context, centers, result, std::move(blobs));
  operation.progress.finish_step("store");
}

}  // namespace coreset
