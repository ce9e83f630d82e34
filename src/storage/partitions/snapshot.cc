#include "storage/partitions/snapshot.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "features/rounding_error.h"
#include "sample_index/index_format.h"
#include "storage/partitions/extent_scan.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/prefetcher.h"
#include "storage/partitions/stored_partition.h"

namespace coreset {
namespace {

constexpr std::size_t kBatchSizeBytes = std::size_t{4} << 20;
// Bounds memory: an index that is being rebuilt holds one segment's rows.
constexpr std::size_t kMaxConcurrentLoadCount = 2;
// From this magnitude on, the estimate of unrecorded rounding errors reads the rows instead of their moments.
constexpr float kMinScannedMagnitude = 0x1p13F;

using Partitions = std::span<const std::unique_ptr<StoredPartition>>;

// Format 1 allowed strings after integers. Integers are stored in decimal, so all are then strings.
IdType find_id_type(Partitions partitions) {
  std::uint32_t id_type = 0;
  for (const auto& partition : partitions) id_type = std::max(id_type, partition->get_entry().layout().id_type());
  return static_cast<IdType>(id_type);
}

// Adds the errors that the rows have if their source had more digits than float32.
void add_estimated_rounding(const ColumnMoments& moments, std::span<double> columns) {
  for (std::size_t index = 0; index < moments.scatters.size(); ++index) {
    const double square_sum = moments.scatters[index] + moments.weight * moments.means[index] * moments.means[index];
    columns[index] += kFloat32Distortion * square_sum;
  }
}

// Returns the moments of `rows` with 0 for each value that counts as exact: an integer that float32 distinguishes from
// its neighbors. At a spacing of 1 every value is an integer, so only a column's extremes count, which is where
// constants and fill values are.
ColumnMoments measure_inexact_values(MatrixView rows) {
  std::vector<float> minima(std::from_range, rows.get_row(0));
  std::vector<float> maxima = minima;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    std::ranges::transform(minima, rows.get_row(row), minima.begin(), std::ranges::min);
    std::ranges::transform(maxima, rows.get_row(row), maxima.begin(), std::ranges::max);
  }
  ColumnMoments moments;
  ColumnMoments point{1, std::vector<double>(rows.dimension), std::vector<double>(rows.dimension)};
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      const float value = rows.get_row(row)[column];
      const bool is_extreme = value == minima[column] || value == maxima[column];
      const bool is_exact = value == std::trunc(value) && std::abs(value) < (is_extreme ? 0x1p24F : 0x1p23F);
      point.means[column] = is_exact ? 0 : value;
    }
    merge_moments(moments, point);
  }
  return moments;
}

bool is_small_object(const proto::Extent& extent) {
  return is_object_uri(extent.registered().path()) && extent.registered().size_bytes() <= kMaxPrefetchedSizeBytes;
}

std::unique_ptr<ExtentScan> open_scan(const StoredPartition& partition, std::size_t extent_index) {
  return std::make_unique<ExtentScan>(partition.get_context(), partition.get_entry().layout(), partition.get_table(),
                                      extent_index);
}

class SnapshotReader final : public PartitionReader {
 public:
  SnapshotReader(Partitions partitions, std::size_t dimension)
      : remaining_(partitions),
        dimension_(dimension),
        id_type_(find_id_type(partitions)),
        has_weights_(!partitions.empty() && partitions.front()->get_entry().layout().has_weights()) {}

  // Call before the first batch, and only if no file will be skipped.
  void prefetch_objects() {
    std::vector<std::pair<const StoredPartition*, std::size_t>> objects;
    for (const auto& partition : remaining_) {
      for (const auto& [index, extent] : partition->get_entry().layout().extents() | std::views::enumerate) {
        if (is_small_object(extent)) objects.emplace_back(partition.get(), index);
      }
    }
    if (objects.empty()) return;
    object_scans_.emplace(remaining_.front()->get_context().runtime, objects.size(), [objects](std::size_t index) {
      return open_scan(*objects[index].first, objects[index].second);
    });
  }

  [[nodiscard]] std::size_t get_dimension() const override { return dimension_; }
  [[nodiscard]] IdType get_id_type() const override { return id_type_; }
  [[nodiscard]] bool has_weights() const override { return has_weights_; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const override { return 0; }

  bool read_batch(RowBatch& batch) override {
    if (remaining_.empty()) return false;
    const StoredPartition& partition = *remaining_.front();
    const RowTable& table = partition.get_table();
    const ExtentRange range = table.locate_rows(next_row_, kBatchSizeBytes / (dimension_ * sizeof(float)));
    if (is_decoded(table.get_extent(range.extent_index))) {
      if (range.first_row == 0) {
        scan_ = object_scans_ && is_small_object(table.get_extent(range.extent_index))
                    ? object_scans_->take_next()
                    : open_scan(partition, range.extent_index);
      }
      scan_->read_batch(batch);
    } else {
      read_stored_batch(partition, range, batch);
    }
    next_row_ += batch.rows.get_row_count();
    if (next_row_ == partition.get_entry().row_count()) {
      remaining_ = remaining_.subspan(1);
      next_row_ = 0;
      id_reader_.reset();
      skipped_id_count_ = 0;
    }
    return true;
  }

  void skip_to_file(std::uint64_t first_row) override {
    while (next_row_ < first_row) {
      const RowTable& table = remaining_.front()->get_table();
      const ExtentRange range = table.locate_rows(next_row_, first_row - next_row_);
      if (!is_decoded(table.get_extent(range.extent_index))) skipped_id_count_ += range.row_count;
      next_row_ += range.row_count;
    }
  }

 private:
  void read_stored_batch(const StoredPartition& partition, const ExtentRange& range, RowBatch& batch) {
    std::vector<std::uint64_t> row_indexes(range.row_count);
    std::ranges::iota(row_indexes, next_row_);
    if (batch.rows.get_dimension() != dimension_) batch.rows = Matrix(0, dimension_);
    batch.rows.resize_rows(range.row_count);
    partition.read_rows(row_indexes, batch.rows.get_mutable_view());
    batch.weights = partition.read_weights(next_row_, range.row_count);
    batch.file_row_indexes = partition.get_table().read_file_row_indexes(range);
    const proto::PartitionEntry& entry = partition.get_entry();
    batch.ids.resize(entry.layout().id_type() == 0 ? 0 : range.row_count);
    if (batch.ids.empty()) return;
    if (!id_reader_) {
      const DatasetDirectory& directory = partition.get_context().directory;
      id_reader_.emplace(directory.get_file_system(), directory.get_data_path(entry.file_id(), kIdExtension),
                         entry.file_id());
    }
    for (; skipped_id_count_ > 0; --skipped_id_count_) id_reader_->read_ids(std::span(batch.ids).first(1));
    id_reader_->read_ids(batch.ids);
  }

  Partitions remaining_;
  std::size_t dimension_;
  IdType id_type_;
  bool has_weights_;
  std::optional<Prefetcher<std::unique_ptr<ExtentScan>>> object_scans_;
  // These belong to the first remaining partition.
  std::uint64_t next_row_ = 0;
  std::optional<IdFileReader> id_reader_;
  std::uint64_t skipped_id_count_ = 0;  // That id_reader_ has yet to pass.
  std::unique_ptr<ExtentScan> scan_;
};

}  // namespace

Snapshot::Snapshot(StoreContext context, proto::SiteVersion version, proto::DatasetSchema schema,
                   const PartitionList& partitions)
    : context_(std::move(context)),
      version_(std::move(version)),
      schema_(std::move(schema)),
      decoded_files_(context_, schema_, partitions) {
  version_.set_site(context_.site);
  version_.set_dimension(schema_.dimension());
  summarize_partitions(partitions, version_);
  for (const proto::PartitionEntry* entry : partitions) {
    if (entry->row_count() == 0) continue;
    partitions_.push_back(std::make_unique<StoredPartition>(context_, *entry, decoded_files_));
    first_rows_.push_back(first_rows_.back() + entry->row_count());
  }
}

Snapshot::~Snapshot() = default;

std::vector<std::string> Snapshot::get_feature_names() const {
  return {schema_.feature_names().begin(), schema_.feature_names().end()};
}

std::vector<double> Snapshot::sum_rounding_errors() const {
  std::vector<double> columns;
  for (const auto& partition : partitions_) {
    const std::span<const double> sums = partition->get_squared_error_sums();
    if (!sums.empty()) columns.resize(version_.dimension());
    std::ranges::transform(columns, sums, columns.begin(), std::plus());
  }
  for (const SnapshotSegment& segment : list_segments()) {
    const proto::PartitionEntry& entry = partitions_[find_partition(segment.first_row)]->get_entry();
    if (!has_format_1_copy(entry.layout()) || !entry.layout().column_rounding().empty()) continue;
    columns.resize(version_.dimension());
    if (entry.max_magnitude() < kMinScannedMagnitude) {
      SegmentSummary summary = decode_summary(segment.summary);
      merge_moments(summary.inliers, summary.outliers);
      add_estimated_rounding(summary.inliers, columns);
    } else {
      Matrix rows(segment.row_count, version_.dimension());
      std::vector<std::uint64_t> row_indexes(segment.row_count);
      std::ranges::iota(row_indexes, segment.first_row);
      read_rows(row_indexes, rows.get_mutable_view());
      add_estimated_rounding(measure_inexact_values(rows), columns);
    }
  }
  return columns;
}

std::vector<std::size_t> Snapshot::find_merged_columns() const {
  std::set<std::size_t> columns;
  for (const auto& partition : partitions_) {
    for (const auto [index, column] : std::views::enumerate(partition->get_entry().layout().column_rounding())) {
      if (column.has_merged_values()) columns.insert(index);
    }
  }
  return {std::from_range, columns};
}

std::uint64_t Snapshot::count_lossy_rows() const {
  std::uint64_t row_count = 0;
  for (const auto& partition : partitions_)
    row_count += partition->get_entry().layout().allows_precision_loss() ? partition->get_entry().row_count() : 0;
  return row_count;
}

std::vector<IngestedFile> Snapshot::list_files() const {
  std::vector<IngestedFile> files;
  for (const auto& partition : partitions_) {
    const proto::PartitionLayout& layout = partition->get_entry().layout();
    for (const proto::Extent& extent : layout.extents()) {
      if (extent.row_count() == 0) continue;
      files.push_back({std::string(extent.name()), extent.row_count(), !is_format_1_copy(layout, extent)});
    }
  }
  return files;
}

proto::LabelHeader Snapshot::make_label_header() const {
  proto::LabelHeader header;
  header.set_id_type(static_cast<std::uint32_t>(find_id_type(partitions_)));
  header.set_has_weights(!partitions_.empty() && partitions_.front()->get_entry().layout().has_weights());
  header.set_site(context_.site);
  header.set_dataset(context_.dataset);
  for (const auto& partition : partitions_) {
    proto::Partition& labelled = *header.add_partitions();
    labelled.set_name(partition->get_entry().name());
    labelled.set_digest(partition->get_entry().digest());
    header.add_partition_row_counts(partition->get_entry().row_count());
    header.add_object_ids(partition->get_entry().file_id());
  }
  return header;
}

void Snapshot::check_files() const {
  const bool has_objects = std::ranges::any_of(
      partitions_, [](const auto& partition) { return has_object_sources(partition->get_entry()); });
  run_source_checks(context_, partitions_.size(), has_objects,
                    [&](std::size_t index) { partitions_[index]->check_files(); });
}

void Snapshot::check_not_purged() const {
  for (const auto& partition : partitions_) {
    if (context_.directory.has_header(partition->get_entry().file_id())) continue;
    throw Error(ErrorCode::kNotFound, "partition={} of dataset={:?} was purged; submit a new job",
                partition->get_entry().name(), context_.dataset);
  }
}

const std::vector<SnapshotSegment>& Snapshot::list_segments() const {
  const std::scoped_lock lock(mutex_);
  if (segments_) return *segments_;
  check_files();
  run_parallel_in_order(partitions_.size(), kMaxConcurrentLoadCount,
                        [&](std::size_t index, std::size_t /*worker_index*/) {
                          std::ignore = partitions_[index]->load_index_directory();
                        });
  std::vector<SnapshotSegment> segments;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    const proto::PartitionEntry& entry = partitions_[index]->get_entry();
    for (std::uint64_t first_row = 0; const auto& segment : partitions_[index]->load_index_directory().segments()) {
      segments.push_back(
          {.partition = std::string(entry.name()),
           .first_partition_row = first_row,
           .first_row = first_rows_[index] + first_row,
           .row_count = std::min(context_.get_segment_size(version_.dimension()), entry.row_count() - first_row),
           .summary = std::string(segment.summary()),
           .index_size_bytes = segment.body_size_bytes(),
           .origin = partitions_[index]->get_origin()});
      first_row += segments.back().row_count;
    }
  }
  return segments_.emplace(std::move(segments));
}

std::size_t Snapshot::find_partition(std::uint64_t row_index) const {
  return static_cast<std::size_t>(std::ranges::upper_bound(first_rows_, row_index) - first_rows_.begin()) - 1;
}

std::vector<std::string> Snapshot::read_index(std::span<const IndexRange> ranges) const {
  struct PartitionRead {
    std::vector<IndexRange> ranges;
    std::vector<std::size_t> result_indexes;
  };
  const std::vector<SnapshotSegment>& segments = list_segments();
  std::map<std::size_t, PartitionRead> reads_by_partition;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    IndexRange range = ranges[index];
    const SnapshotSegment& segment = segments.at(range.segment_index);
    range.segment_index = segment.first_partition_row / context_.get_segment_size(version_.dimension());
    PartitionRead& read = reads_by_partition[find_partition(segment.first_row)];
    read.ranges.push_back(range);
    read.result_indexes.push_back(index);
  }
  const std::vector reads(std::from_range, reads_by_partition | std::views::as_rvalue);
  std::vector<std::string> results(ranges.size());
  run_parallel(reads.size(), [&](std::size_t read_index) {
    const auto& [partition_index, read] = reads[read_index];
    for (std::size_t index = 0; std::string& bytes : partitions_[partition_index]->read_index(read.ranges)) {
      results[read.result_indexes[index++]] = std::move(bytes);
    }
  });
  return results;
}

void Snapshot::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  if (row_indexes.empty()) return;
  check_argument(output.row_count == row_indexes.size() && output.dimension == version_.dimension(),
                 "cannot read rows: output has row_count={} and dimension={}, expected {} and {}", output.row_count,
                 output.dimension, row_indexes.size(), version_.dimension());
  check_argument(std::ranges::is_sorted(row_indexes) && row_indexes.back() < version_.row_count(),
                 "cannot read rows: row_indexes end at {}, expected ascending values below row_count={}",
                 row_indexes.back(), version_.row_count());
  const auto groups =
      split_row_indexes(row_indexes, [&](std::uint64_t row) { return first_rows_[find_partition(row) + 1]; });
  run_parallel_in_order(groups.size(), get_max_reader_count(),
                        [&](std::size_t group_index, std::size_t /*worker_index*/) {
                          const std::span<const std::uint64_t> group = groups[group_index];
                          const std::size_t partition_index = find_partition(group.front());
                          std::vector<std::uint64_t> rows_in_partition(group.begin(), group.end());
                          for (std::uint64_t& row : rows_in_partition) row -= first_rows_[partition_index];
                          partitions_[partition_index]->read_rows(
                              rows_in_partition, output.slice_rows(group.data() - row_indexes.data(), group.size()));
                        });
}

std::vector<double> Snapshot::read_weights(std::size_t segment_index) const {
  const SnapshotSegment& segment = list_segments().at(segment_index);
  return partitions_[find_partition(segment.first_row)]->read_weights(segment.first_partition_row, segment.row_count);
}

bool Snapshot::is_generated() const { return std::ranges::all_of(partitions_, &StoredPartition::is_generated); }

std::unique_ptr<RowReader> Snapshot::open_reader() const { return open_reader(0, partitions_.size()); }

std::unique_ptr<RowReader> Snapshot::open_reader(std::size_t first_partition, std::size_t partition_count) const {
  auto reader = std::make_unique<SnapshotReader>(Partitions(partitions_).subspan(first_partition, partition_count),
                                                 version_.dimension());
  reader->prefetch_objects();
  return reader;
}

std::unique_ptr<PartitionReader> Snapshot::open_partition_reader(std::size_t partition_index) const {
  return std::make_unique<SnapshotReader>(Partitions(partitions_).subspan(partition_index, 1), version_.dimension());
}

}  // namespace coreset
