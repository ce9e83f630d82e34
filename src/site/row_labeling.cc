#include "site/row_labeling.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <optional>

#include "algorithm/analytics/label_summary.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "features/column_transform.h"
#include "model/predictor.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

// Enough rows to occupy every thread.
constexpr std::size_t kMinBatchRowCount = 8192;
constexpr std::size_t kMaxBatchValueCount = std::size_t{8} << 20;

Model make_model(Float64Matrix centers, const proto::RowTransform& message) {
  ColumnTransform transform = decode_transform(message, centers.get_dimension());
  transform.restore_centers(centers);
  transform.origin.clear();
  transform.skips_zero_vectors = true;
  return {.centers = std::move(centers), .transform = std::move(transform)};
}

// Returns the source values of the snapshot's rows from `first_row_index`, or no rows if `rows` has them already.
Float64Matrix add_origins(std::span<const SnapshotSegment> segments, MatrixView rows, std::uint64_t first_row_index) {
  Float64Matrix source_rows;
  auto segment = std::ranges::upper_bound(segments, first_row_index, {}, &SnapshotSegment::first_row) - 1;
  for (std::size_t row = 0, end = 0; row < rows.row_count; row = end, ++segment) {
    end = std::min(rows.row_count, segment->first_row + segment->row_count - first_row_index);
    if (!segment->origin.empty() && source_rows.get_row_count() == 0) source_rows = convert_matrix<double>(rows);
    for (; !segment->origin.empty() && row < end; ++row)
      std::ranges::transform(source_rows.get_row(row), segment->origin, source_rows.get_row(row).begin(), std::plus());
  }
  return source_rows;
}

// Labels rows with one job's centers, in that job's units.
class Labeler {
 public:
  Labeler(const proto::JobSetup& setup, const proto::RowTransform& transform, std::string_view centers, bool is_float64)
      : predictor_(make_model(parse_as_float64(centers, is_float64, setup.dimension(), "centers"), transform)) {}

  [[nodiscard]] int get_center_count() const {
    return static_cast<int>(predictor_.get_model().centers.get_row_count());
  }

  // `source_rows` is a result of add_origins. `costs` is empty, or has one entry per row.
  void label_rows(MatrixView rows, Float64MatrixView source_rows, std::vector<std::int32_t>& labels,
                  std::span<double> costs = {}) const {
    Buffer<std::int64_t> wide_labels(rows.row_count);
    source_rows.row_count == 0 ? predictor_.find_labels<float>({rows}, wide_labels, costs)
                               : predictor_.find_labels<double>({source_rows}, wide_labels, costs);
    labels.assign(wide_labels.begin(), wide_labels.end());
  }

  // Fills the labels and distances of `output`, and adds the rows to `summary`. Batch sizes depend on the holder's
  // files, so `summary` must not depend on them.
  void label_batch(const RowBatch& batch, Float64MatrixView source_rows, std::uint64_t first_row_index,
                   LabelBatch& output, proto::LabelSummary& summary) const {
    Buffer<double> costs(batch.rows.get_row_count());
    label_rows(batch.rows, source_rows, output.labels, costs);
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

 private:
  Predictor predictor_;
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

double compute_rounding_cost(std::span<const double> columns, const proto::RowTransform& transform) {
  // Rounding turns a raw vector by at most 2^-24, which is the precision of the labels' distances.
  if (transform.should_normalize() && transform.means().empty()) return 0;
  double cost = 0;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const double scale = transform.scales().empty() ? 1 : transform.scales(static_cast<int>(index));
    cost += columns[index] / (scale * scale);
  }
  // The mean squared length of standardized rows is their dimension, and a cosine distance is half a squared one.
  return transform.should_normalize() ? cost / (2 * transform.scales_size()) : cost;
}

}  // namespace

proto::LabelSummary label_rows(const Snapshot& snapshot, const LabelingTask& task, const LabelDirectory& directory,
                               const std::stop_token& stop_token) {
  const proto::AssignCenters& centers = task.centers;
  const Labeler labeler(task.setup, task.transform, centers.centers(), task.setup.has_float64_centers());
  proto::LabelSummary summary;
  summary.mutable_cluster_sizes()->resize(labeler.get_center_count(), 0);
  summary.mutable_cluster_weights()->resize(labeler.get_center_count(), 0);
  summary.mutable_cluster_costs()->resize(labeler.get_center_count(), 0);
  std::optional<Labeler> previous_labeler;
  if (centers.has_previous_transform()) {
    previous_labeler.emplace(task.setup, centers.previous_transform(), centers.previous_centers(),
                             centers.has_float64_previous_centers());
  }
  MoveCounter moves(std::max(labeler.get_center_count(), previous_labeler ? previous_labeler->get_center_count() : 0));
  const std::size_t min_batch_row_count = std::min(
      {kMinBatchRowCount, std::size_t{8} * labeler.get_center_count(), kMaxBatchValueCount / task.setup.dimension()});

  const std::vector<SnapshotSegment>& segments = snapshot.list_segments();
  snapshot.check_files();
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  directory.write_labels(task.job_id, snapshot.make_label_header(), [&](const LabelDirectory::BatchSink& append_batch) {
    // A later purge finds the file by its header.
    snapshot.check_not_purged();
    FileSplitter splitter(snapshot.list_files(), append_batch);
    LabelBatch output;
    std::vector<std::int32_t> previous_labels;
    scan_rows(*reader, min_batch_row_count, stop_token, [&](RowBatch& batch, std::uint64_t first_row_index) {
      const Float64Matrix source_rows = add_origins(segments, batch.rows, first_row_index);
      if (previous_labeler) previous_labeler->label_rows(batch.rows, source_rows, previous_labels);
      labeler.label_batch(batch, source_rows, first_row_index, output, summary);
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
  summary.set_rounding_cost(compute_rounding_cost(snapshot.sum_rounding_errors(), task.transform));
  if (previous_labeler) *summary.mutable_moves() = moves.get_moves();
  return summary;
}

}  // namespace coreset
