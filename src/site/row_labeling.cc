#include "site/row_labeling.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <optional>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/analytics/rounding_offsets.h"
#include "algorithm/sampling/rounding_check.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "model/predictor.h"
#include "sample_index/index_format.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

// Enough rows to occupy every thread.
constexpr std::size_t kMinBatchRowCount = 8192;
constexpr std::size_t kMaxBatchValueCount = std::size_t{8} << 20;

ColumnMoments merge_segment_moments(const Snapshot& snapshot) {
  ColumnMoments moments;
  for (const SnapshotSegment& segment : snapshot.list_segments()) {
    const SegmentSummary summary = decode_summary(segment.summary);
    merge_moments(moments, summary.inliers);
    merge_moments(moments, summary.outliers);
  }
  return moments;
}

Model make_model(Float64Matrix centers, proto::RowTransform transform, std::span<const double> row_offsets) {
  rebase_centers(transform, centers, row_offsets);
  return {.centers = std::move(centers),
          .transform = {.means = {std::from_range, transform.means()},
                        .scales = {std::from_range, transform.scales()},
                        .is_cosine = transform.should_normalize(),
                        .skips_zero_vectors = true}};
}

// Returns the squared distance, in the units of `transform`, between its rounding offsets and `row_offsets`.
double compute_shift_cost(const proto::RowTransform& transform, std::span<const double> row_offsets) {
  if (!transform.has_measured_offsets()) return 0;
  const std::span<const double> offsets = transform.rounding_offsets();
  const std::span<const double> scales = transform.scales();
  double cost = 0;
  for (std::size_t index = 0; index < std::max(offsets.size(), row_offsets.size()); ++index) {
    double shift = (offsets.empty() ? 0 : offsets[index]) - (row_offsets.empty() ? 0 : row_offsets[index]);
    if (!scales.empty()) shift /= scales[index];
    cost += shift * shift;
  }
  return cost;
}

// Labels rows that have `row_offsets` with one job's centers, in that job's units.
class Labeler {
 public:
  Labeler(const proto::JobSetup& setup, const proto::RowTransform& transform, std::string_view centers, bool is_float64,
          std::span<const double> row_offsets)
      : predictor_(
            make_model(parse_as_float64(centers, is_float64, setup.dimension(), "centers"), transform, row_offsets)),
        shift_cost_(compute_shift_cost(transform, row_offsets)) {}

  [[nodiscard]] const Float64Matrix& get_centers() const { return predictor_.get_model().centers; }

  [[nodiscard]] int get_center_count() const {
    return static_cast<int>(predictor_.get_model().centers.get_row_count());
  }

  // `costs` is empty, or has one entry per row.
  void label_rows(MatrixView rows, std::vector<std::int32_t>& labels, std::span<double> costs = {}) const {
    Buffer<std::int64_t> wide_labels(rows.row_count);
    predictor_.find_labels<float>({rows}, wide_labels, costs);
    labels.assign(wide_labels.begin(), wide_labels.end());
  }

  // Fills the labels and distances of `output`, and adds the rows to `summary`. Batch sizes depend on the holder's
  // files, so `summary` must not depend on them.
  void label_batch(const RowBatch& batch, std::uint64_t first_row_index, LabelBatch& output,
                   proto::LabelSummary& summary) const {
    Buffer<double> costs(batch.rows.get_row_count());
    label_rows(batch.rows, output.labels, costs);
    const bool is_cosine = predictor_.get_model().transform.is_cosine;
    output.distances.assign(costs.size(), std::numeric_limits<float>::quiet_NaN());
    std::uint64_t digest = summary.digest();
    for (std::size_t row = 0; row < costs.size(); ++row) {
      const std::int32_t label = output.labels[row];
      if (label == kNoLabel) continue;
      const double weight = batch.weights.empty() ? 1 : batch.weights[row];
      output.distances[row] = static_cast<float>(is_cosine ? costs[row] : std::sqrt(costs[row]));
      ++(*summary.mutable_cluster_sizes())[label];
      (*summary.mutable_cluster_weights())[label] += weight;
      (*summary.mutable_cluster_costs())[label] += weight * costs[row];
      digest += compute_checksum(std::array{label, std::bit_cast<std::int32_t>(output.distances[row])},
                                 first_row_index + row);
    }
    summary.set_zero_vector_count(summary.zero_vector_count() + std::ranges::count(output.labels, kNoLabel));
    summary.set_digest(digest);
  }

  // Whether every row of `summary` is a center. Standardized centers are rounded to float32 and the rows are not, so
  // the cost of such rows is that rounding error instead of 0. Offsets other than the centers' add their own cost.
  [[nodiscard]] bool is_exact_fit(const proto::LabelSummary& summary) const {
    constexpr double kRelativeError = 2 * std::numeric_limits<float>::epsilon();
    const auto& model = predictor_.get_model();
    const auto& weights = summary.cluster_weights();
    const double shift_norm = std::sqrt(shift_cost_ * std::accumulate(weights.begin(), weights.end(), 0.0));
    double square_sum = 0;
    for (int label = 0; !model.transform.scales.empty() && label < get_center_count(); ++label) {
      for (const double value : model.centers.get_row(label))
        square_sum += summary.cluster_weights(label) * value * value;
    }
    return std::abs(std::sqrt(summary.cost()) - shift_norm) <= kRelativeError * (std::sqrt(square_sum) + shift_norm);
  }

 private:
  Predictor predictor_;
  double shift_cost_;
};

// Divides consecutive batches at the ends of the input files, and adds each row's file, index in it and ID.
class FileSplitter {
 public:
  FileSplitter(std::vector<IngestedFile> files, const LabelDirectory::BatchSink& append_batch)
      : files_(std::move(files)), append_batch_(append_batch) {}

  void append_rows(RowBatch& rows, const LabelBatch& labels) {
    for (std::size_t first = 0; first < labels.labels.size(); first += part_.labels.size()) {
      IngestedFile& file = files_.at(file_index_);
      const std::size_t count = std::min(file.row_count, labels.labels.size() - first);
      part_.file = file.name;
      part_.labels.assign_range(std::span(labels.labels).subspan(first, count));
      part_.distances.assign_range(std::span(labels.distances).subspan(first, count));
      part_.file_row_indexes.assign_range(std::span(rows.file_row_indexes).subspan(first, count));
      if (!file.has_row_indexes) part_.file_row_indexes.clear();
      if (!rows.ids.empty()) part_.ids.assign_range(std::span(rows.ids).subspan(first, count) | std::views::as_rvalue);
      append_batch_(part_);
      file.row_count -= count;
      if (file.row_count == 0) ++file_index_;
    }
  }

 private:
  std::vector<IngestedFile> files_;  // With the rows that remain.
  std::size_t file_index_ = 0;
  const LabelDirectory::BatchSink& append_batch_;
  LabelBatch part_;
};

double compute_rounding_cost(std::span<const ColumnRounding> columns, const proto::RowTransform& transform) {
  // Rounding turns a raw vector by at most 2^-24, which is the precision of the labels' distances.
  if (normalizes_raw_rows(transform)) return 0;
  double cost = 0;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const double scale = transform.scales().empty() ? 1 : transform.scales(static_cast<int>(index));
    cost += columns[index].squared_error_sum / (scale * scale);
  }
  // The mean squared length of standardized rows is their dimension, and a cosine distance is half a squared one.
  return transform.should_normalize() ? cost / (2 * transform.scales_size()) : cost;
}

}  // namespace

proto::LabelSummary label_rows(const Snapshot& snapshot, const LabelingTask& task, const LabelDirectory& directory,
                               const std::stop_token& stop_token) {
  const proto::AssignCenters& centers = task.centers;
  std::vector<ColumnRounding> rounding = snapshot.get_column_rounding();
  const ColumnMoments moments = rounding.empty() ? ColumnMoments() : merge_segment_moments(snapshot);
  std::vector<double> offsets;
  if (!normalizes_raw_rows(task.transform)) offsets = extract_rounding_offsets(rounding, moments);
  if (centers.has_row_offsets() && !centers.row_offsets().varies_by_site())
    offsets.assign_range(centers.row_offsets().values());
  const Labeler labeler(task.setup, task.transform, centers.centers(), task.setup.has_float64_centers(), offsets);
  proto::LabelSummary summary;
  summary.mutable_row_offsets()->mutable_values()->Assign(offsets.begin(), offsets.end());
  summary.mutable_cluster_sizes()->resize(labeler.get_center_count(), 0);
  summary.mutable_cluster_weights()->resize(labeler.get_center_count(), 0);
  summary.mutable_cluster_costs()->resize(labeler.get_center_count(), 0);
  std::optional<Labeler> previous_labeler;
  if (centers.has_previous_transform()) {
    previous_labeler.emplace(task.setup, centers.previous_transform(), centers.previous_centers(),
                             centers.has_float64_previous_centers(), offsets);
  }
  MoveCounter moves(std::max(labeler.get_center_count(), previous_labeler ? previous_labeler->get_center_count() : 0));
  const std::size_t min_batch_row_count = std::min(
      {kMinBatchRowCount, std::size_t{8} * labeler.get_center_count(), kMaxBatchValueCount / task.setup.dimension()});

  snapshot.check_files();
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  directory.write_labels(task.job_id, snapshot.make_label_header(), [&](const LabelDirectory::BatchSink& append_batch) {
    // A later purge finds the file by its header.
    snapshot.check_not_purged();
    FileSplitter splitter(snapshot.list_files(), append_batch);
    LabelBatch output;
    std::vector<std::int32_t> previous_labels;
    scan_rows(*reader, min_batch_row_count, stop_token, [&](RowBatch& batch, std::uint64_t first_row_index) {
      if (previous_labeler) previous_labeler->label_rows(batch.rows, previous_labels);
      labeler.label_batch(batch, first_row_index, output, summary);
      if (previous_labeler) moves.add_rows(previous_labels, output.labels);
      splitter.append_rows(batch, output);
    });
  });
  // A release may have looked for the file just before it appeared.
  if (stop_token.stop_requested()) {
    directory.remove_labels(task.job_id);
    throw Error(ErrorCode::kCancelled, "job_id={} was cancelled", task.job_id);
  }
  summary.set_cost(std::accumulate(summary.cluster_costs().begin(), summary.cluster_costs().end(), 0.0));
  // As in a clustering job, an exact fit is right unless distinct values were merged.
  const bool is_exact_fit = labeler.is_exact_fit(summary);
  if (is_exact_fit)
    infer_merged_values(rounding, moments, snapshot.get_version().row_count(), task.transform, labeler.get_centers());
  if (!is_exact_fit || std::ranges::any_of(rounding, &ColumnRounding::has_merged_values))
    summary.set_rounding_cost(compute_rounding_cost(rounding, task.transform));
  if (previous_labeler) *summary.mutable_moves() = moves.get_moves();
  return summary;
}

}  // namespace coreset
