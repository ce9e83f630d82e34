#include "coordinator/steps/calibrate_step.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "base/task_context.h"
#include "kernels/nearest/center_index.h"

namespace coreset {
namespace {

// Parts that are decoded at once. Their moments are added in order.
constexpr std::size_t kBatchPartCount = 12;
constexpr std::size_t kTaskRowCount = 1024;

// Calibration scales each row around its cluster, from which a light row's anchor can be far away.
double sum_rounding_costs(Float64MatrixView unrounded_rows, std::span<const double> weights,
                          const Assignment& assignment, Float64MatrixView centers, double scale) {
  std::vector<double> costs(weights.size());
  run_parallel_blocks(costs.size(), kTaskRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row)
      costs[row] = compute_rounding_cost(unrounded_rows.get_row(row), centers.get_row(assignment.labels[row]), scale);
  });
  return std::inner_product(costs.begin(), costs.end(), weights.begin(), 0.0);
}

LabeledCoreset label_coreset(Runtime& runtime, const CoresetTransfer& transfer, Float64MatrixView partition_centers) {
  LabeledCoreset coreset{SampleMoments(partition_centers)};
  const CenterIndex centers(partition_centers, SearchAccuracy::kApproximate);
  const DeliveredError error = transfer.get_delivered_error();
  const double expected_scale =
      error.noise_cost > 0 ? std::sqrt(error.anchor_cost / (error.anchor_cost + error.noise_cost)) : 1;
  std::vector<Assignment> anchor_clusters;
  for (const std::string& key : transfer.list_header_keys()) {
    anchor_clusters.push_back(centers.find_nearest(transfer.get_codec(anchor_clusters.size()).get_anchors()));
    coreset.stored.add_header_keys(key);
  }

  for (std::span<const PartLocation> parts = transfer.list_parts(); !parts.empty();) {
    struct LabeledPart {
      WeightedPoints rows;
      Assignment assignment;
      double rounding_cost = 0;
      proto::CalibratedPart stored;
    };
    std::vector<LabeledPart> batch(std::min(kBatchPartCount, parts.size()));
    run_concurrently(runtime, batch.size(), batch.size(), [&](std::size_t index) {
      const PartLocation& location = parts[index];
      const PartCodec& codec = transfer.get_codec(location.region);
      const PartRows part = transfer.read_part(location);
      auto& [rows, assignment, rounding_cost, stored] = batch[index];
      rows = {Matrix(part.hashes.size(), partition_centers.dimension),
              codec.rescale_weights(part.attributes, location.range.is_priority)};
      Float64Matrix unrounded_rows(part.hashes.size(), partition_centers.dimension);
      codec.dequantize_rows(part.rows, rows.points.get_mutable_view(), [&](std::size_t row, std::span<double> values) {
        std::ranges::copy(values, unrounded_rows.get_row(row).begin());
      });
      std::vector<std::uint32_t> hints = part.attributes.labels;
      for (std::uint32_t& hint : hints) hint = anchor_clusters[location.region].labels[hint];
      assignment = centers.find_nearest(rows.points, hints);
      rounding_cost = sum_rounding_costs(unrounded_rows, rows.weights, assignment, partition_centers, expected_scale);

      stored.set_region_index(location.region);
      stored.set_key(location.key);
      stored.set_part_index(location.part_index);
      *stored.mutable_attributes() = encode_attributes(part.attributes);
      stored.set_clusters(compress_sequence(assignment.labels));
      stored.set_digest(part.compute_digest());
    });
    for (LabeledPart& part : batch) {
      coreset.moments.add_rows(part.rows, part.assignment, part.rounding_cost);
      *coreset.stored.add_parts() = std::move(part.stored);
    }
    parts = parts.subspan(batch.size());
  }
  return coreset;
}

}  // namespace

CalibrateStep::~CalibrateStep() {
  for (Labeling& labeling : labelings_) labeling.stop_source.request_stop();
  for (const Labeling& labeling : labelings_) labeling.task.wait();
}

void CalibrateStep::start_labeling(Float64MatrixView partition_centers) {
  Float64Matrix centers(partition_centers);
  if (!labelings_.empty()) {
    if (labelings_.back().partition_centers == centers) return;
    labelings_.back().stop_source.request_stop();
  }
  operation_.progress.start_step("calibrate");
  Labeling& labeling = labelings_.emplace_back(std::move(centers));
  Runtime& runtime = operation_.dependencies.runtime;
  labeling.task = runtime.start_task([this, &labeling, &runtime] {
    const std::stop_callback callback(operation_.get_stop_token(), [&] { labeling.stop_source.request_stop(); });
    const TaskScope scope({.stop_token = labeling.stop_source.get_token()});
    labeling.coreset = label_coreset(runtime, transfer_, labeling.partition_centers);
  });
}

LabeledCoreset CalibrateStep::finish_labeling(Float64MatrixView partition_centers) {
  start_labeling(partition_centers);
  operation_.run_task([&] { labelings_.back().task.get(); });
  operation_.progress.finish_step("calibrate");
  return std::move(labelings_.back().coreset).value();
}

}  // namespace coreset
