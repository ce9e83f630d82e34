#include "coordinator/steps/part_labeler.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/parallel.h"
#include "coordinator/results/stored_calibration.h"

namespace coreset {
namespace {

// A search is fastest with many rows per center. The concurrent batches fill the threads between each one's phases.
constexpr std::size_t kMinBatchValueCount = 8 << 20;
constexpr std::size_t kMaxBatchValueCount = 32 << 20;
constexpr std::size_t kConcurrentBatchCount = 4;
// The parts that start below this fraction estimate the rounding cost. Each range has about a million values or more.
constexpr double kRoundingFraction = 0.125;

template <typename Part>
std::vector<std::span<const Part>> divide_parts(std::span<const Part> parts, std::size_t k, std::size_t dimension) {
  const double max_row_count =
      static_cast<double>(std::clamp(k * dimension, kMinBatchValueCount, kMaxBatchValueCount)) /
      static_cast<double>(dimension);
  std::vector<std::span<const Part>> batches;
  while (!parts.empty()) {
    std::size_t count = 0;
    for (double row_count = 0; count < parts.size() && row_count < max_row_count; ++count)
      row_count += parts[count].expected_row_count;
    batches.push_back(parts.first(count));
    parts = parts.subspan(count);
  }
  return batches;
}

}  // namespace

CoresetCandidates find_candidates(Runtime& runtime, const CoresetTransfer& transfer, Matrix centers) {
  const std::span<const PartLocation> locations = transfer.list_parts();
  CoresetCandidates candidates{std::move(centers), std::vector<std::vector<RowCandidates>>(locations.size())};
  const std::size_t dimension = candidates.centers.get_dimension();
  const CenterIndex index(candidates.centers, choose_search_accuracy(candidates.centers.get_row_count(), dimension));
  const auto batches = divide_parts(locations, candidates.centers.get_row_count(), dimension);
  run_concurrently(runtime, batches.size(), kConcurrentBatchCount, [&](std::size_t batch_index) {
    const std::span<const PartLocation> batch = batches[batch_index];
    std::vector<std::shared_ptr<const PartRows>> parts(batch.size());
    run_concurrently(runtime, parts.size(), get_thread_count() / 2 + 1,
                     [&](std::size_t part) { parts[part] = transfer.read_part(batch[part]); });
    std::vector<std::size_t> first_rows;
    std::vector<RowCandidates*> outputs;
    std::vector<const PartCodec*> codecs;
    for (const auto [location, part] : std::views::zip(batch, parts)) {
      first_rows.push_back(outputs.size());
      codecs.push_back(&transfer.get_codec(location.region));
      std::vector<RowCandidates>& lists = candidates.parts[&location - locations.data()];
      lists.resize(part->hashes.size());
      for (RowCandidates& list : lists) outputs.push_back(&list);
    }
    if (outputs.empty()) return;
    Matrix points(outputs.size(), dimension);
    run_parallel(parts.size(), [&](std::size_t part) {
      codecs[part]->dequantize_rows(parts[part]->rows,
                                    points.get_mutable_view().slice_rows(first_rows[part], parts[part]->hashes.size()));
    });
    index.search_rows({.rows = points}, [&](std::size_t row, const NearCenters& nearest) {
      outputs[row]->front() = nearest.label;
      std::ranges::copy(nearest.alternatives, outputs[row]->begin() + 1);
    });
  });
  return candidates;
}

PartLabeler::PartLabeler(Runtime& runtime, const CoresetTransfer& transfer, const EarlierClusters& earlier,
                         Float64MatrixView centers, LabelingOptions options)
    : runtime_(runtime),
      transfer_(transfer),
      earlier_(earlier),
      centers_(centers),
      candidates_(options.candidates),
      uses_hints_(!options.keeps_anchor_clusters),
      relabeler_(centers,
                 earlier.get_centers() ? list_center_checksums(*earlier.get_centers()) : std::vector<std::uint64_t>()) {
  for (std::size_t center = 0; candidates_ != nullptr && center < centers.row_count; ++center) {
    movements_.push_back(compute_float64_cost(
        std::vector<double>(std::from_range, candidates_->centers.get_row(center)), centers.get_row(center)));
  }
  const DeliveredError error = transfer.get_delivered_error();
  expected_scale_ = error.noise_cost > 0 ? std::sqrt(error.anchor_cost / (error.anchor_cost + error.noise_cost)) : 1;
  for (std::size_t region = 0; region < transfer.get_request().regions.size(); ++region) {
    const RowView anchors = transfer.get_codec(region).get_anchors();
    earlier_anchor_clusters_.push_back(
        earlier.list_anchor_clusters(transfer.get_keys(region).get_header_key(), anchors.row_count));
    const std::span<const std::uint32_t> clusters = earlier_anchor_clusters_.back();
    anchor_clusters_.push_back(options.keeps_anchor_clusters ? Buffer<std::uint32_t>(std::from_range, clusters)
                                                             : relabeler_.label_rows(anchors, clusters, {}).labels);
  }
}

PartRange PartLabeler::get_range(const proto::CalibratedPart& description) const {
  return get_part_range(transfer_.get_request().regions[description.region_index()].plan.layout(),
                        description.part_index());
}

void PartLabeler::label_parts(std::span<const PartTask> tasks, SampleMoments& moments) const {
  const auto batches = divide_parts(tasks, centers_.row_count, centers_.dimension);
  std::vector<LabeledRows> rows(kConcurrentBatchCount, {{Matrix(0, centers_.dimension)}});
  for (std::size_t first = 0; first < batches.size(); first += rows.size()) {
    rows.resize(std::min(rows.size(), batches.size() - first));
    run_concurrently(runtime_, rows.size(), rows.size(),
                     [&](std::size_t index) { label_batch(batches[first + index], rows[index]); });
    moments.add_rows(rows);
  }
}

void PartLabeler::label_batch(std::span<const PartTask> tasks, LabeledRows& labeled) const {
  std::vector<std::shared_ptr<const PartRows>> parts(tasks.size());
  run_concurrently(runtime_, parts.size(), get_thread_count() / 2 + 1,
                   [&](std::size_t index) { parts[index] = tasks[index].read_part(); });
  std::vector<double>& weights = labeled.rows.weights;
  weights.clear();
  std::vector<std::size_t> first_rows;
  std::vector<std::uint32_t> hints;
  std::vector<const PartCodec*> codecs;
  for (const auto [task, part] : std::views::zip(tasks, parts)) {
    proto::CalibratedPart& description = *task.description;
    description.mutable_attributes()->set_row_count(part->hashes.size());
    description.set_digest(part->compute_digest());
    first_rows.push_back(hints.size());
    codecs.push_back(&transfer_.get_codec(description.region_index()));
    for (const double weight : task.weights->rescale_weights(part->attributes, get_range(description).is_priority))
      weights.push_back(task.is_removed ? -weight : weight);
    for (const std::uint32_t anchor : part->attributes.labels)
      hints.push_back(anchor_clusters_[description.region_index()][anchor]);
  }
  labeled.rows.points.resize_rows(0);
  labeled.rows.points.resize_rows(weights.size());
  const auto get_points = [&](std::size_t index) {
    return labeled.rows.points.get_mutable_view().slice_rows(first_rows[index], parts[index]->hashes.size());
  };
  std::vector<std::uint32_t> earlier_labels(weights.size(), kNoCenter);
  run_parallel(parts.size(), [&](std::size_t index) {
    codecs[index]->dequantize_rows(parts[index]->rows, get_points(index));
    const proto::CalibratedPart& description = *tasks[index].description;
    // The earlier job may have assigned its priority rows to other centers than those that it stored.
    if (get_range(description).is_priority) return;
    if (const proto::CalibratedPart* earlier = earlier_.find_part(description.key())) {
      std::ranges::copy(decode_clusters(*earlier, parts[index]->attributes.labels,
                                        earlier_anchor_clusters_[description.region_index()],
                                        earlier_.get_centers()->get_row_count()),
                        earlier_labels.data() + first_rows[index]);
    }
  });
  if (candidates_ != nullptr) {
    std::vector<RowCandidates> candidates;
    for (const PartTask& task : tasks) candidates.append_range(candidates_->parts[task.index]);
    labeled.assignment = relabeler_.label_rows(labeled.rows.points, candidates, movements_);
  } else {
    labeled.assignment = relabeler_.label_rows(labeled.rows.points, earlier_labels,
                                               uses_hints_ ? hints : std::span<const std::uint32_t>());
  }

  // Calibration scales each row around its cluster, from which a light row's anchor can be far away.
  std::vector<double> rounding_costs(weights.size());
  run_parallel(parts.size(), [&](std::size_t index) {
    const MutableMatrixView points = get_points(index);
    const auto labels =
        std::span<const std::uint32_t>(labeled.assignment.labels).subspan(first_rows[index], points.row_count);
    encode_clusters(labels, std::span(hints).subspan(first_rows[index], points.row_count), *tasks[index].description);
    const PartRange range = get_range(*tasks[index].description);
    if (!range.is_priority && range.first_fraction >= kRoundingFraction) return;
    const double fraction = range.is_priority ? 1 : std::max(range.end_fraction, kRoundingFraction);
    codecs[index]->dequantize_rows(parts[index]->rows, points, [&](std::size_t row, std::span<double> values) {
      rounding_costs[first_rows[index] + row] =
          compute_rounding_cost(values, centers_.get_row(labels[row]), expected_scale_) / fraction;
    });
  });
  labeled.rounding_cost = std::inner_product(weights.begin(), weights.end(), rounding_costs.begin(), 0.0);
}

}  // namespace coreset
