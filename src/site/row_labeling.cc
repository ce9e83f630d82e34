#include "site/row_labeling.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "algorithm/clusters/underflow.h"
#include "algorithm/sampling/row_transform.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

// Enough rows to occupy every thread.
constexpr std::size_t kMinBatchRowCount = 8192;
constexpr std::size_t kMaxBatchValueCount = std::size_t{8} << 20;

// Fills the labels and distances of `output`, and adds the rows to `summary`.
void label_batch(const RowBatch& batch, std::span<const std::size_t> zero_rows, const LabelingTask& task,
                 const CenterIndex& index, LabelBatch& output, proto::LabelSummary& summary) {
  const MatrixView rows = batch.rows;
  Assignment assignment = index.find_nearest(rows);
  const std::vector<double> costs = resolve_underflows(rows, task.centers, assignment);
  output.labels.assign(assignment.labels.begin(), assignment.labels.end());
  output.distances.assign(assignment.labels.size(), std::numeric_limits<float>::quiet_NaN());
  for (const std::size_t row : zero_rows) output.labels[row] = kNoLabel;
  // Between unit vectors, the squared distance is twice the cosine distance.
  const bool is_cosine = task.transform.should_normalize();
  const double cost_factor = is_cosine ? 0.5 : 1 / task.value_scale / task.value_scale;
  auto& cluster_sizes = *summary.mutable_cluster_sizes();
  double batch_cost = 0;
  for (std::size_t row = 0; row < output.labels.size(); ++row) {
    if (output.labels[row] == kNoLabel) continue;
    const double cost = costs[row] * cost_factor;
    output.distances[row] = static_cast<float>(is_cosine ? cost : std::sqrt(cost));
    ++cluster_sizes[output.labels[row]];
    batch_cost += batch.weights.empty() ? cost : batch.weights[row] * cost;
  }
  summary.set_cost(summary.cost() + batch_cost);
  summary.set_zero_vector_count(summary.zero_vector_count() + zero_rows.size());
  summary.set_digest(compute_checksum(output.distances, compute_checksum(output.labels, summary.digest())));
}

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

}  // namespace

proto::LabelSummary label_rows(const Snapshot& snapshot, LabelingTask task, const LabelDirectory& directory,
                               const std::stop_token& stop_token) {
  const std::size_t dimension = snapshot.get_version().dimension();
  const RowTransformer transformer(task.transform, dimension);
  scale_values(task.centers.get_mutable_view(), task.value_scale);
  const CenterIndex index(task.centers, SearchAccuracy::kExact);
  proto::LabelSummary summary;
  summary.mutable_cluster_sizes()->resize(static_cast<int>(task.centers.get_row_count()), 0);
  const std::size_t min_batch_row_count =
      std::min({kMinBatchRowCount, 8 * task.centers.get_row_count(), kMaxBatchValueCount / dimension});

  snapshot.check_files();
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  directory.write_labels(task.job_id, snapshot.make_label_header(), [&](const LabelDirectory::BatchSink& append_batch) {
    // A later purge finds the file by its header.
    snapshot.check_not_purged();
    FileSplitter splitter(snapshot.list_files(), append_batch);
    LabelBatch output;
    scan_rows(*reader, min_batch_row_count, stop_token, [&](RowBatch& batch, std::uint64_t /*first_row_index*/) {
      const std::vector<std::size_t> zero_rows = transformer.transform_rows(batch.rows.get_mutable_view());
      scale_values(batch.rows.get_mutable_view(), task.value_scale);
      label_batch(batch, zero_rows, task, index, output, summary);
      splitter.append_rows(batch, output);
    });
  });
  // A release may have looked for the file just before it appeared.
  if (stop_token.stop_requested()) {
    directory.remove_labels(task.job_id);
    throw Error(ErrorCode::kCancelled, "job_id={} was cancelled", task.job_id);
  }
  return summary;
}

}  // namespace coreset
