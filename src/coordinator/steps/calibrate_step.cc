#include "coordinator/steps/calibrate_step.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "algorithm/coreset/row_relabeling.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/task_context.h"
#include "coordinator/results/earlier_clusters.h"
#include "coordinator/results/stored_calibration.h"

namespace coreset {
namespace {

// A search is fastest with many rows per center. The concurrent batches fill the threads between each one's phases.
constexpr double kBatchValueCount = 8 << 20;
constexpr std::size_t kConcurrentBatchCount = 4;
// The parts that start below this fraction estimate the rounding cost. Each range has about a million values or more.
constexpr double kRoundingFraction = 0.125;

struct PartBatch {
  std::span<const PartLocation> parts;
  std::vector<proto::CalibratedPart*> descriptions;
};

// Assigns the rows of parts to their nearest centers. Thread-safe.
class PartLabeler {
 public:
  PartLabeler(Runtime& runtime, const CoresetTransfer& transfer, const SourceJob* plan_source,
              Float64MatrixView centers)
      : runtime_(runtime),
        transfer_(transfer),
        centers_(centers),
        earlier_(plan_source),
        relabeler_(centers, earlier_.get_center_checksums()) {
    const DeliveredError error = transfer.get_delivered_error();
    expected_scale_ = error.noise_cost > 0 ? std::sqrt(error.anchor_cost / (error.anchor_cost + error.noise_cost)) : 1;
    for (std::size_t region = 0; region < transfer.get_request().regions.size(); ++region)
      anchor_clusters_.push_back(relabeler_.get_index().find_nearest(transfer.get_codec(region).get_anchors()).labels);
  }

  [[nodiscard]] const std::vector<std::uint64_t>& get_center_checksums() const { return relabeler_.get_checksums(); }

  void describe_regions(proto::StoredCoreset& stored) const {
    const std::vector<double>& factors = transfer_.get_request().stratum_factors;
    stored.mutable_stratum_factors()->Assign(factors.begin(), factors.end());
    for (std::size_t region = 0; region < anchor_clusters_.size(); ++region) {
      stored.add_header_keys(transfer_.get_keys(region).get_header_key());
      proto::CalibratedRegion& description = *stored.add_regions();
      *description.mutable_anchor_weights() = transfer_.get_weights(region).get_anchor_weights();
      description.set_anchor_clusters(compress_sequence(anchor_clusters_[region]));
    }
  }

  // Sets the batch's descriptions, and reuses the memory of `labeled`.
  void label_batch(const PartBatch& batch, LabeledRows& labeled) const {
    std::vector<std::shared_ptr<const PartRows>> parts(batch.parts.size());
    run_concurrently(runtime_, parts.size(), get_thread_count() / 2 + 1,
                     [&](std::size_t index) { parts[index] = transfer_.read_part(batch.parts[index]); });
    std::vector<double>& weights = labeled.rows.weights;
    weights.clear();
    std::vector<std::size_t> first_rows;
    std::vector<std::uint32_t> hints;
    std::vector<const PartCodec*> codecs;
    for (const auto [location, part] : std::views::zip(batch.parts, parts)) {
      first_rows.push_back(hints.size());
      codecs.push_back(&transfer_.get_codec(location.region));
      weights.append_range(
          transfer_.get_weights(location.region).rescale_weights(part->attributes, location.range.is_priority));
      for (const std::uint32_t anchor : part->attributes.labels)
        hints.push_back(anchor_clusters_[location.region][anchor]);
      describe_part(location, *part, *batch.descriptions[codecs.size() - 1]);
    }
    labeled.rows.points.resize_rows(0);
    labeled.rows.points.resize_rows(weights.size());
    const auto get_points = [&](std::size_t index) {
      return labeled.rows.points.get_mutable_view().slice_rows(first_rows[index], parts[index]->hashes.size());
    };
    std::vector<std::uint32_t> earlier_labels(weights.size());
    run_parallel(parts.size(), [&](std::size_t index) {
      codecs[index]->dequantize_rows(parts[index]->rows, get_points(index));
      std::ranges::copy(earlier_.list_clusters(batch.descriptions[index]->key(), parts[index]->attributes.labels,
                                               codecs[index]->get_anchors().row_count),
                        earlier_labels.data() + first_rows[index]);
    });
    labeled.assignment = relabeler_.label_rows(labeled.rows.points, earlier_labels, hints);

    // Calibration scales each row around its cluster, from which a light row's anchor can be far away.
    std::vector<double> rounding_costs(weights.size());
    run_parallel(parts.size(), [&](std::size_t index) {
      const MutableMatrixView points = get_points(index);
      const auto labels =
          std::span<const std::uint32_t>(labeled.assignment.labels).subspan(first_rows[index], points.row_count);
      encode_clusters(labels, std::span(hints).subspan(first_rows[index], points.row_count),
                      *batch.descriptions[index]);
      const PartRange& range = batch.parts[index].range;
      if (!range.is_priority && range.first_fraction >= kRoundingFraction) return;
      const double fraction = range.is_priority ? 1 : std::max(range.end_fraction, kRoundingFraction);
      codecs[index]->dequantize_rows(parts[index]->rows, points, [&](std::size_t row, std::span<double> values) {
        rounding_costs[first_rows[index] + row] =
            compute_rounding_cost(values, centers_.get_row(labels[row]), expected_scale_) / fraction;
      });
    });
    labeled.rounding_cost = std::inner_product(weights.begin(), weights.end(), rounding_costs.begin(), 0.0);
  }

 private:
  void describe_part(const PartLocation& location, const PartRows& part, proto::CalibratedPart& stored) const {
    stored.set_region_index(location.region);
    stored.set_key(transfer_.get_keys(location.region).get_part_key(location.slice, location.part_index));
    stored.set_part_index(location.part_index);
    stored.set_age(location.age);
    stored.mutable_attributes()->set_row_count(part.hashes.size());
    stored.set_digest(part.compute_digest());
  }

  Runtime& runtime_;
  const CoresetTransfer& transfer_;
  Float64MatrixView centers_;
  EarlierClusters earlier_;
  RowRelabeler relabeler_;
  double expected_scale_ = 1;
  std::vector<Buffer<std::uint32_t>> anchor_clusters_;  // Per region.
};

LabeledCoreset label_coreset(Runtime& runtime, const CoresetTransfer& transfer, const SourceJob* plan_source,
                             Float64MatrixView partition_centers) {
  const PartLabeler labeler(runtime, transfer, plan_source, partition_centers);
  LabeledCoreset coreset{SampleMoments(partition_centers), labeler.get_center_checksums()};
  labeler.describe_regions(coreset.stored);
  std::vector<PartBatch> batches;
  for (std::span<const PartLocation> parts = transfer.list_parts(); !parts.empty();) {
    PartBatch& batch = batches.emplace_back();
    for (double value_count = 0; batch.descriptions.size() < parts.size() && value_count < kBatchValueCount;) {
      value_count +=
          parts[batch.descriptions.size()].expected_row_count * static_cast<double>(partition_centers.dimension);
      batch.descriptions.push_back(coreset.stored.add_parts());
    }
    batch.parts = parts.first(batch.descriptions.size());
    parts = parts.subspan(batch.parts.size());
  }
  std::vector<LabeledRows> rows(kConcurrentBatchCount, {{Matrix(0, partition_centers.dimension)}});
  for (std::size_t first = 0; first < batches.size(); first += rows.size()) {
    rows.resize(std::min(rows.size(), batches.size() - first));
    run_concurrently(runtime, rows.size(), rows.size(),
                     [&](std::size_t index) { labeler.label_batch(batches[first + index], rows[index]); });
    coreset.moments.add_rows(rows);
    for (const LabeledRows& batch : rows)
      coreset.weight_checksum = compute_checksum(batch.rows.weights, coreset.weight_checksum);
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
    labeling.coreset = label_coreset(runtime, transfer_, plan_source_, labeling.partition_centers);
  });
}

LabeledCoreset CalibrateStep::finish_labeling(Float64MatrixView partition_centers) {
  start_labeling(partition_centers);
  operation_.run_task([&] { labelings_.back().task.get(); });
  operation_.progress.finish_step("calibrate");
  return std::move(labelings_.back().coreset).value();
}

}  // namespace coreset
