#include "site/row_labeling.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <optional>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/analytics/previous_centers.h"
#include "algorithm/clusters/center_arithmetic.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "features/column_transform.h"
#include "features/original_units.h"
#include "model/label_updater.h"
#include "sample_index/index_format.h"
#include "site/earlier_labels.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

// Enough rows to occupy every thread.
constexpr std::size_t kMinBatchRowCount = 8192;
constexpr std::size_t kMaxBatchValueCount = std::size_t{8} << 20;
constexpr std::size_t kBlockRowCount = 8192;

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

struct RowLabels {
  std::vector<std::int64_t> labels;
  std::vector<double> costs;
};

// Labels rows with one job's centers, in that job's units. Builds its indexes on first use.
class Labeler {
 public:
  Labeler(const proto::JobSetup& setup, const proto::RowTransform& transform, std::string_view centers, bool is_float64)
      : model_(make_model(parse_as_float64(centers, is_float64, setup.dimension(), "centers"), transform)),
        checksums_(compute_center_checksums(model_)) {}

  [[nodiscard]] std::span<const std::uint64_t> get_checksums() const { return checksums_; }
  [[nodiscard]] int get_center_count() const { return static_cast<int>(checksums_.size()); }
  [[nodiscard]] bool has_centers(std::span<const std::uint64_t> checksums) const {
    return std::ranges::equal(checksums, checksums_);
  }

  template <typename T>
  void find_labels(BasicMatrixView<const T> rows, RowLabels& result) {
    get_predictor().find_labels<T>({rows}, result.labels, result.costs);
  }

  // `result` has the labels under the centers of `earlier_checksums`, which are the same in every call.
  template <typename T>
  void update_labels(BasicMatrixView<const T> rows, std::span<const std::uint64_t> earlier_checksums,
                     RowLabels& result) {
    if (has_centers(earlier_checksums)) return;
    if (!updater_ && is_update_faster(list_changed_centers(earlier_checksums, checksums_).size(), checksums_.size()))
      updater_.emplace(get_predictor(), earlier_checksums, checksums_);
    if (updater_) {
      updater_->update_labels<T>(rows, result.labels, result.costs);
    } else {
      find_labels(rows, result);
    }
  }

 private:
  const Predictor& get_predictor() { return predictor_ ? *predictor_ : predictor_.emplace(std::move(model_)); }

  Model model_;  // Moved to predictor_.
  std::vector<std::uint64_t> checksums_;
  std::optional<Predictor> predictor_;
  std::optional<LabelUpdater> updater_;
};

// Divides consecutive rows into blocks that depend only on the input files' row counts, and names each one's file.
class BlockSplitter {
 public:
  BlockSplitter(std::vector<IngestedFile> files, const LabelDirectory::BatchSink& append_batch)
      : files_(std::move(files)), append_batch_(append_batch) {}

  // Moves the IDs out of `rows`.
  void append_rows(LabelBatch& rows) {
    for (std::size_t first = 0, count = 0; first < rows.labels.size(); first += count) {
      IngestedFile& file = files_.at(file_index_);
      count = std::min({file.row_count, rows.labels.size() - first, kBlockRowCount - block_.labels.size()});
      const auto append_column = [&](auto column) {
        if (!(rows.*column).empty())
          (block_.*column).append_range(std::span(rows.*column).subspan(first, count) | std::views::as_rvalue);
      };
      append_column(&LabelBatch::ids);
      append_column(&LabelBatch::labels);
      append_column(&LabelBatch::costs);
      append_column(&LabelBatch::weights);
      if (file.has_row_indexes) append_column(&LabelBatch::file_row_indexes);
      file.row_count -= count;
      if (file.row_count > 0 && block_.labels.size() < kBlockRowCount) continue;
      block_.file = file.name;
      append_batch_(block_);
      block_ = {};
      if (file.row_count == 0) ++file_index_;
    }
  }

 private:
  std::vector<IngestedFile> files_;  // With the rows that remain.
  std::size_t file_index_ = 0;
  const LabelDirectory::BatchSink& append_batch_;
  LabelBatch block_;
};

// One attempt to write a job's label file.
class LabelingPass {
 public:
  // All arguments outlive the object.
  LabelingPass(const Snapshot& snapshot, const LabelingTask& task, const std::stop_token& stop_token)
      : snapshot_(snapshot),
        stop_token_(stop_token),
        labeler_(task.setup, task.transform, task.centers.centers(), task.setup.has_float64_centers()),
        header_(snapshot.make_label_header()) {
    if (task.centers.has_previous_transform()) {
      previous_labeler_.emplace(task.setup, task.centers.previous_transform(),
                                decode_previous_centers(task.centers, task.setup.dimension()),
                                task.centers.has_float64_previous_centers());
      moves_.emplace(std::max(labeler_.get_center_count(), previous_labeler_->get_center_count()));
    }
    header_.set_is_cosine(task.transform.should_normalize());
    header_.mutable_center_checksums()->Assign(labeler_.get_checksums().begin(), labeler_.get_checksums().end());
    summary_.mutable_cluster_sizes()->resize(labeler_.get_center_count(), 0);
    summary_.mutable_cluster_weights()->resize(labeler_.get_center_count(), 0);
    summary_.mutable_cluster_costs()->resize(labeler_.get_center_count(), 0);
  }

  [[nodiscard]] const proto::LabelHeader& get_header() const { return header_; }

  // `earlier` may be null.
  proto::LabelSummary write_labels(const LabelDirectory& directory, const std::string& job_id, EarlierLabels* earlier) {
    const proto::LabelHeader& earlier_header =
        earlier == nullptr ? proto::LabelHeader::default_instance() : earlier->get_header();
    const bool has_same_centers =
        labeler_.has_centers(earlier_header.center_checksums()) &&
        (!previous_labeler_ || previous_labeler_->has_centers(earlier_header.center_checksums()));
    directory.write_labels(job_id, header_, [&](const LabelDirectory::BatchSink& append_batch) {
      // A later purge finds the file by its header.
      snapshot_.check_not_purged();
      BlockSplitter splitter(snapshot_.list_files(), append_batch);
      for (const PartitionRun& run : list_partition_runs(header_, earlier_header)) {
        if (earlier == nullptr || !run.earlier_first_row) {
          scan_run(run, nullptr, 0, splitter);
        } else if (has_same_centers) {
          copy_run(run, *earlier, *run.earlier_first_row, splitter);
        } else {
          scan_run(run, earlier, *run.earlier_first_row, splitter);
        }
      }
    });
    summary_.set_cost(std::accumulate(summary_.cluster_costs().begin(), summary_.cluster_costs().end(), 0.0));
    if (moves_) *summary_.mutable_moves() = moves_->get_moves();
    return std::move(summary_);
  }

 private:
  void copy_run(const PartitionRun& run, EarlierLabels& earlier, std::uint64_t earlier_first_row,
                BlockSplitter& splitter) {
    for (std::uint64_t row = 0; row < run.row_count;) {
      if (stop_token_.stop_requested())
        throw Error(ErrorCode::kCancelled, "the scan was cancelled at row_index={}", run.first_row + row);
      LabelBatch& block = earlier.read_block(earlier_first_row + row);
      count_rows(block, block.labels, run.first_row + row);
      splitter.append_rows(block);
      row += block.labels.size();
    }
  }

  void scan_run(const PartitionRun& run, EarlierLabels* earlier, std::uint64_t earlier_first_row,
                BlockSplitter& splitter) {
    const std::vector<SnapshotSegment>& segments = snapshot_.list_segments();
    const std::size_t min_batch_row_count = std::min({kMinBatchRowCount, std::size_t{8} * labeler_.get_center_count(),
                                                      kMaxBatchValueCount / snapshot_.get_version().dimension()});
    const std::unique_ptr<RowReader> reader = snapshot_.open_reader(run.first_partition, run.partition_count);
    RowLabels current;
    RowLabels previous;
    scan_rows(*reader, min_batch_row_count, stop_token_, [&](RowBatch& batch, std::uint64_t row) {
      current.labels.resize(batch.rows.get_row_count());
      current.costs.resize(batch.rows.get_row_count());
      std::span<const std::uint64_t> earlier_checksums;
      if (earlier != nullptr) {
        earlier->read_labels(earlier_first_row + row, current.labels, current.costs);
        earlier_checksums = earlier->get_header().center_checksums();
      }
      const Float64Matrix source_rows = add_origins(segments, batch.rows, run.first_row + row);
      source_rows.get_row_count() == 0 ? label_batch<float>(batch.rows, earlier_checksums, current, previous)
                                       : label_batch<double>(source_rows, earlier_checksums, current, previous);
      LabelBatch output{.ids = std::move(batch.ids),
                        .labels = {current.labels.begin(), current.labels.end()},
                        .costs = current.costs,
                        .file_row_indexes = std::move(batch.file_row_indexes),
                        .weights = std::move(batch.weights)};
      count_rows(output, std::vector<std::int32_t>(previous.labels.begin(), previous.labels.end()),
                 run.first_row + row);
      splitter.append_rows(output);
    });
  }

  // Unless `earlier_checksums` is empty, `current` has the labels under those centers. Sets `previous` to the labels
  // under the comparison job's centers, if there is one.
  template <typename T>
  void label_batch(BasicMatrixView<const T> rows, std::span<const std::uint64_t> earlier_checksums, RowLabels& current,
                   RowLabels& previous) {
    const bool has_previous_labels = previous_labeler_ && previous_labeler_->has_centers(earlier_checksums);
    if (has_previous_labels) previous = current;
    earlier_checksums.empty() ? labeler_.find_labels(rows, current)
                              : labeler_.update_labels(rows, earlier_checksums, current);
    if (!previous_labeler_ || has_previous_labels) return;
    previous = current;
    previous_labeler_->update_labels(rows, labeler_.get_checksums(), previous);
  }

  // Batch sizes depend on the holder's files, so the summary must not depend on them.
  void count_rows(const LabelBatch& batch, std::span<const std::int32_t> previous_labels, std::uint64_t first_row) {
    std::uint64_t digest = summary_.digest();
    for (std::size_t row = 0; row < batch.labels.size(); ++row) {
      const std::int32_t label = batch.labels[row];
      if (label == kNoLabel) continue;
      const double weight = batch.weights.empty() ? 1 : batch.weights[row];
      const float distance = convert_to_distance(batch.costs[row], header_.is_cosine());
      ++(*summary_.mutable_cluster_sizes())[label];
      (*summary_.mutable_cluster_weights())[label] += weight;
      (*summary_.mutable_cluster_costs())[label] += weight * batch.costs[row];
      digest += compute_checksum(std::array{label, std::bit_cast<std::int32_t>(distance)}, first_row + row);
    }
    summary_.set_zero_vector_count(summary_.zero_vector_count() + std::ranges::count(batch.labels, kNoLabel));
    summary_.set_digest(digest);
    if (moves_) moves_->add_rows(previous_labels, batch.labels);
  }

  const Snapshot& snapshot_;
  const std::stop_token& stop_token_;
  Labeler labeler_;
  std::optional<Labeler> previous_labeler_;
  proto::LabelHeader header_;
  proto::LabelSummary summary_;
  std::optional<MoveCounter> moves_;
};

proto::LabelSummary write_label_file(const Snapshot& snapshot, const LabelingTask& task,
                                     const LabelDirectory& directory, const std::stop_token& stop_token) {
  LabelingPass pass(snapshot, task, stop_token);
  std::optional<EarlierLabels> earlier = EarlierLabels::find_best_file(directory, pass.get_header());
  try {
    return pass.write_labels(directory, task.job_id, earlier ? &*earlier : nullptr);
  } catch (const Error&) {
    if (!earlier || !earlier->has_failed()) throw;
  }
  return LabelingPass(snapshot, task, stop_token).write_labels(directory, task.job_id, nullptr);
}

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

// Returns the largest root mean square of a column, without the outliers.
double find_inlier_magnitude(const Snapshot& snapshot) {
  ColumnMoments moments;
  for (const SnapshotSegment& segment : snapshot.list_segments()) {
    ColumnMoments inliers = decode_summary(segment.summary).inliers;
    std::ranges::transform(inliers.means, segment.origin, inliers.means.begin(), std::plus());
    merge_moments(moments, inliers);
  }
  double max_square = 0;
  for (const auto [mean, scatter] : std::views::zip(moments.means, moments.scatters))
    max_square = std::max(max_square, mean * mean + scatter / moments.weight);
  return std::sqrt(max_square);
}

// Returns each column's median magnitude among the task's centers, in the units of the source rows.
std::vector<double> find_center_magnitudes(const LabelingTask& task, const Snapshot& snapshot) {
  auto model = make_model(
      parse_as_float64(task.centers.centers(), task.setup.has_float64_centers(), task.setup.dimension(), "centers"),
      task.transform);
  const ColumnTransform& transform = model.transform;
  restore_original_centers(transform.means, transform.scales, transform.is_cosine, model.centers);
  std::vector<double> magnitudes;
  std::vector<double> values(model.centers.get_row_count());
  for (std::size_t column = 0; column < task.setup.dimension(); ++column) {
    for (const auto [center, value] : std::views::enumerate(values))
      value = std::abs(model.centers.get_row(center)[column]);
    const auto median = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, median);
    magnitudes.push_back(*median);
  }
  // Unit centers lack the rows' length.
  if (const double largest = std::ranges::max(magnitudes);
      transform.is_cosine && transform.means.empty() && largest > 0) {
    const double factor = find_inlier_magnitude(snapshot) / largest;
    for (double& magnitude : magnitudes) magnitude *= factor;
  }
  return magnitudes;
}

// A distant row's own error changes no label, so each column's is limited to that of values near the centers.
double compute_center_rounding_cost(std::vector<double> columns, const LabelingTask& task, const Snapshot& snapshot) {
  constexpr double kMaxSquaredRelativeError = 0x1p-48;
  if (columns.empty()) return 0;
  const std::vector<double> magnitudes = find_center_magnitudes(task, snapshot);
  for (auto [error_sum, magnitude] : std::views::zip(columns, magnitudes))
    error_sum =
        std::min(error_sum, kMaxSquaredRelativeError * snapshot.get_version().total_weight() * magnitude * magnitude);
  if (!task.transform.should_normalize() || !task.transform.means().empty())
    return compute_rounding_cost(columns, task.transform);
  const double length = compute_norm(magnitudes);
  return length > 0 ? std::accumulate(columns.begin(), columns.end(), 0.0) / (2 * length * length) : 0;
}

}  // namespace

proto::LabelSummary label_rows(const Snapshot& snapshot, const LabelingTask& task, const LabelDirectory& directory,
                               const std::stop_token& stop_token) {
  snapshot.check_files();
  const std::vector<double> rounding_errors = snapshot.sum_rounding_errors();
  proto::LabelSummary summary = write_label_file(snapshot, task, directory, stop_token);
  // A release may have looked for the file just before it appeared.
  if (stop_token.stop_requested()) {
    directory.remove_labels(task.job_id);
    throw Error(ErrorCode::kCancelled, "job_id={} was cancelled", task.job_id);
  }
  summary.set_rounding_cost(compute_rounding_cost(rounding_errors, task.transform));
  summary.set_center_rounding_cost(compute_center_rounding_cost(rounding_errors, task, snapshot));
  return summary;
}

}  // namespace coreset
