#include "coordinator/steps/calibrate_step.h"

#include "kernels/nearest/center_index.h"

namespace coreset {
namespace {

// Parts that are decoded at once. Their moments are added in order.
constexpr std::size_t kBatchPartCount = 12;

}  // namespace

LabeledCoreset run_calibrate_step(JobOperation& operation, const CoresetTransfer& transfer,
                                  Float64MatrixView partition_centers) {
  operation.progress.start_step("calibrate");
  LabeledCoreset coreset{SampleMoments(partition_centers)};
  const CenterIndex centers(partition_centers, SearchAccuracy::kApproximate);
  std::vector<Assignment> anchor_clusters;
  for (const std::string& key : transfer.list_header_keys()) {
    anchor_clusters.push_back(centers.find_nearest(transfer.get_codec(anchor_clusters.size()).get_anchors()));
    coreset.stored.add_header_keys(key);
  }

  for (std::span<const PartLocation> parts = transfer.list_parts(); !parts.empty();) {
    struct LabeledPart {
      WeightedPoints rows;
      Assignment assignment;
      proto::CalibratedPart stored;
    };
    std::vector<LabeledPart> batch(std::min(kBatchPartCount, parts.size()));
    run_concurrently(operation.dependencies.runtime, batch.size(), batch.size(), [&](std::size_t index) {
      operation.run_task([&] {
        const PartLocation& location = parts[index];
        const PartCodec& codec = transfer.get_codec(location.region);
        const PartRows part = transfer.read_part(location);
        auto& [rows, assignment, stored] = batch[index];
        rows = {Matrix(part.hashes.size(), partition_centers.dimension),
                codec.rescale_weights(part.attributes, location.range.is_priority)};
        codec.dequantize_rows(part.rows, rows.points.get_mutable_view());
        std::vector<std::uint32_t> hints = part.attributes.labels;
        for (std::uint32_t& hint : hints) hint = anchor_clusters[location.region].labels[hint];
        assignment = centers.find_nearest(rows.points, hints);

        stored.set_region_index(location.region);
        stored.set_key(location.key);
        stored.set_part_index(location.part_index);
        *stored.mutable_attributes() = encode_attributes(part.attributes);
        stored.set_clusters(compress_sequence(assignment.labels));
        stored.set_digest(part.compute_digest());
      });
    });
    for (LabeledPart& part : batch) {
      coreset.moments.add_rows(part.rows, part.assignment);
      *coreset.stored.add_parts() = std::move(part.stored);
    }
    parts = parts.subspan(batch.size());
  }
  operation.progress.finish_step("calibrate");
  return coreset;
}

}  // namespace coreset
