#include "sample_index/index_reader.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "base/task_context.h"
#include "sample_index/row_identity.h"
#include "sample_index/row_statistics.h"

namespace coreset {
namespace {

// A batch stays in the processor's cache from the read to the projection.
constexpr std::size_t kThreadBatchSizeBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxBatchThreadCount = 4;
// Index reads are queued together up to this size.
constexpr std::size_t kQueueSizeBytes = std::size_t{4} << 20;

std::size_t get_batch_row_count(std::size_t dimension) {
  return std::min(get_thread_count(), kMaxBatchThreadCount) *
         (1 + kThreadBatchSizeBytes / get_record_size_bytes(dimension));
}

// Calls visit_range(index, bytes) for each of `ranges`, in order.
void read_ranges(const SegmentSource& source, std::span<const IndexRange> ranges,
                 const std::function<void(std::size_t, std::string)>& visit_range) {
  for (std::size_t first = 0; first < ranges.size();) {
    std::vector<IndexRange> queue;
    std::size_t end = first;
    for (std::size_t size_bytes = 0; end < ranges.size() && size_bytes < kQueueSizeBytes; ++end) {
      size_bytes += ranges[end].size_bytes;
      if (ranges[end].size_bytes > 0) queue.push_back(ranges[end]);
    }
    std::vector<std::string> contents = source.read_index(queue);
    for (auto content = contents.begin(); first < end; ++first) {
      report_progress();
      visit_range(first, ranges[first].size_bytes > 0 ? std::move(*content++) : std::string());
    }
  }
}

struct PriorityRange {
  [[nodiscard]] bool contains(const RecordHeader& header) const {
    const double priority = compute_priority(header.identity, header.score);
    return priority >= lower && priority < upper;
  }

  double lower;
  double upper;
};

// Collects rows into batches for a visitor.
class BatchWriter {
 public:
  BatchWriter(std::size_t dimension, const IndexReader::BatchVisitor& visit_batch)
      : values_(get_batch_row_count(dimension), dimension), visit_batch_(visit_batch) {}

  void add_row(const IndexedRow& row, ValueType type, const char* values) {
    widen_values(type, values, values_.get_row(rows_.size()));
    rows_.push_back(row);
    if (rows_.size() == values_.get_row_count()) flush_batch();
  }

  void flush_batch() {
    if (!rows_.empty()) visit_batch_(rows_, values_.get_mutable_view().slice_rows(0, rows_.size()));
    rows_.clear();
  }

 private:
  std::vector<IndexedRow> rows_;
  Matrix values_;
  const IndexReader::BatchVisitor& visit_batch_;
};

// Merges one segment's records and source rows by row index.
class SegmentMerger {
 public:
  // `record_bytes` starts at the first record, and has all that are below `range.upper`.
  SegmentMerger(const IndexReader& reader, std::uint32_t segment_index, PriorityRange range,
                std::string_view record_bytes, BatchWriter& writer)
      : source_(reader.get_source()),
        summary_(reader.get_summaries()[segment_index]),
        segment_index_(segment_index),
        range_(range),
        record_bytes_(record_bytes),
        record_size_bytes_(get_record_size_bytes(summary_.header)),
        writer_(writer) {
    for (std::uint32_t index = 0; index < record_bytes.size() / record_size_bytes_; ++index) {
      IndexedRow& record = records_.emplace_back(RecordHeader{}, RowLocation{segment_index, index, 1});
      std::memcpy(&record.header, &record_bytes[index * record_size_bytes_], sizeof(RecordHeader));
      check_argument(record.header.row_index < summary_.header.row_count,
                     "cannot read an index record: row_index={}, expected below {}", record.header.row_index,
                     summary_.header.row_count);
    }
    std::ranges::sort(records_, {}, [](const IndexedRow& record) { return record.header.row_index; });
  }

  // Writes the rows in the range that have no record, and the records before them. Returns the number of rows read.
  std::size_t write_source_rows(std::string_view row_table, Matrix& buffer) {
    const SummaryHeader& header = summary_.header;
    const std::size_t code_count = get_priority_code_count(header);
    const std::uint64_t first_row = source_.list_segments()[segment_index_].first_row;
    const Buffer<std::uint64_t> candidates = list_candidates(row_table.substr(0, code_count), first_row);
    const Buffer<std::uint32_t> occurrences = decode_occurrences(row_table.substr(code_count), header.row_count);
    const std::vector<double> weights = source_.read_weights(segment_index_);
    const RowScorer scorer(decode_summary(source_.list_segments()[segment_index_].summary).inliers, header.dimension);
    std::vector<RecordHeader> headers;
    for (const std::span<const std::uint64_t> batch :
         std::span(candidates) | std::views::chunk(buffer.get_row_count())) {
      source_.read_rows(batch, buffer.get_mutable_view().slice_rows(0, batch.size()));
      headers.resize(batch.size());
      run_parallel_blocks(batch.size(), 256, [&](std::size_t begin, std::size_t end) {
        for (std::size_t index = begin; index < end; ++index) {
          const auto row = static_cast<std::uint32_t>(batch[index] - first_row);
          const std::span<const float> values = buffer.get_row(index);
          const double weight = weights.empty() ? 1 : weights[row];
          headers[index] = {
              compute_row_identity(header.partition_key, header.first_row + row,
                                   compute_value_hash(values, compute_checksum(values)), occurrences[row]),
              weight, compute_score(header.score_factors, scorer.compute_terms(values), weight), row};
        }
      });
      for (std::size_t index = 0; index < batch.size(); ++index) {
        if (!range_.contains(headers[index])) continue;
        write_records_before(headers[index].row_index);
        writer_.add_row({headers[index], {segment_index_, headers[index].row_index, 0}}, ValueType::kFloat32,
                        reinterpret_cast<const char*>(buffer.get_row(index).data()));
      }
    }
    return candidates.size();
  }

  void write_records_before(std::uint32_t row_index) {
    for (; next_record_ < records_.size() && records_[next_record_].header.row_index < row_index; ++next_record_) {
      const IndexedRow& record = records_[next_record_];
      if (!range_.contains(record.header)) continue;
      writer_.add_row(record, summary_.header.record_type,
                      &record_bytes_[record.location.index * record_size_bytes_ + sizeof(RecordHeader)]);
    }
  }

 private:
  // Returns the rows without a record whose priority code is in the range.
  [[nodiscard]] Buffer<std::uint64_t> list_candidates(std::string_view codes, std::uint64_t first_row) const {
    const std::uint8_t min_code = encode_priority(range_.lower);
    const std::uint8_t max_code = encode_priority(range_.upper);
    std::vector<std::uint8_t> is_candidate(summary_.header.row_count, 1);
    std::ranges::transform(codes, is_candidate.begin(),
                           [&](std::uint8_t code) { return code >= min_code && code <= max_code ? 1 : 0; });
    for (const IndexedRow& record : records_) is_candidate[record.header.row_index] = 0;
    Buffer<std::uint64_t> candidates(std::ranges::count(is_candidate, 1) + 1);
    std::size_t count = 0;
    for (std::size_t row = 0; row < is_candidate.size(); ++row) {
      candidates[count] = first_row + row;
      count += is_candidate[row];
    }
    candidates.pop_back();
    return candidates;
  }

  const SegmentSource& source_;
  const SegmentSummary& summary_;
  std::uint32_t segment_index_;
  PriorityRange range_;
  std::string_view record_bytes_;
  std::size_t record_size_bytes_;
  BatchWriter& writer_;
  std::vector<IndexedRow> records_;  // In row order.
  std::size_t next_record_ = 0;
};

}  // namespace

IndexReader::IndexReader(const SegmentSource& source, std::size_t dimension) : source_(source), dimension_(dimension) {
  for (const SnapshotSegment& segment : source.list_segments()) {
    auto& [header, inliers, outliers, block_priorities] = summaries_.emplace_back(decode_summary(segment.summary));
    check_argument(header.dimension == dimension && header.row_count == segment.row_count,
                   "cannot read the index of partition={:?}: dimension={} and row_count={}, expected {} and {}",
                   segment.partition, header.dimension, header.row_count, dimension, segment.row_count);
    if (origins_.emplace_back(segment.origin).empty()) continue;
    for (std::vector<double>* means : {&inliers.means, &outliers.means})
      std::ranges::transform(*means, segment.origin, means->begin(), std::plus());
    // A column with an origin has no source value of 0.
    header.zero_vector_count = 0;
    header.nonzero_weight = inliers.weight + outliers.weight;
  }
}

std::uint64_t IndexReader::read_priority_range(std::size_t first_segment, std::span<const double> scales, double lower,
                                               double upper, const BatchVisitor& visit_batch) const {
  std::vector<IndexRange> ranges;  // Each segment's records, then its row table.
  for (std::size_t segment = first_segment; segment < first_segment + scales.size(); ++segment) {
    const auto& [header, inliers, outliers, block_priorities] = summaries_[segment];
    const std::size_t record_size_bytes = get_record_size_bytes(header);
    const double threshold = upper * scales[segment - first_segment];
    const std::size_t block_count = std::ranges::lower_bound(block_priorities, threshold) - block_priorities.begin();
    const std::size_t prefix_count =
        std::min<std::size_t>(header.prefix_count, block_count * get_block_record_count(dimension_));
    ranges.push_back({segment, 0, (header.outlier_count + prefix_count) * record_size_bytes});
    ranges.push_back({segment, (header.outlier_count + header.prefix_count) * record_size_bytes,
                      threshold > header.priority_limit ? header.row_table_size_bytes : 0});
  }
  BatchWriter writer(dimension_, visit_batch);
  Matrix buffer(get_batch_row_count(dimension_), dimension_);
  std::uint64_t size_bytes = 0;
  std::string record_bytes;
  read_ranges(source_, ranges, [&](std::size_t range_index, std::string bytes) {
    size_bytes += bytes.size();
    if (range_index % 2 == 0) {
      record_bytes = std::move(bytes);
      return;
    }
    const auto segment = static_cast<std::uint32_t>(first_segment + range_index / 2);
    const PriorityRange range{lower * scales[segment - first_segment], upper * scales[segment - first_segment]};
    SegmentMerger merger(*this, segment, range, record_bytes, writer);
    if (range.upper > summaries_[segment].header.priority_limit) {
      size_bytes += merger.write_source_rows(bytes, buffer) * dimension_ * sizeof(float);
    }
    merger.write_records_before(summaries_[segment].header.row_count);
  });
  writer.flush_batch();
  return size_bytes;
}

void IndexReader::read_rows(std::span<const RowLocation> locations, const RowVisitor& visit_row) const {
  std::vector<std::size_t> order(locations.size());
  std::ranges::iota(order, 0);
  std::ranges::sort(order, {}, [&](std::size_t row) {
    const RowLocation& location = locations[row];
    return std::uint64_t{location.is_record} << 63 | std::uint64_t{location.segment_index} << 31 | location.index;
  });
  const auto first_record = std::ranges::find_if(order, [&](std::size_t row) { return locations[row].is_record != 0; });

  // Each thread reads one ascending run, because a compressed file can only be decoded forward.
  const auto source_row_count = static_cast<std::size_t>(first_record - order.begin());
  const std::size_t run_size =
      std::max(get_batch_row_count(dimension_), source_row_count / source_.get_max_reader_count() + 1);
  run_parallel_blocks(source_row_count, run_size, [&](std::size_t begin, std::size_t end) {
    Matrix buffer(std::min(end - begin, get_batch_row_count(dimension_)), dimension_);
    for (const auto batch : std::span(order).first(end).subspan(begin) | std::views::chunk(buffer.get_row_count())) {
      std::vector<std::uint64_t> row_indexes;
      for (const std::size_t row : batch) {
        row_indexes.push_back(source_.list_segments()[locations[row].segment_index].first_row + locations[row].index);
      }
      report_progress();
      source_.read_rows(row_indexes, buffer.get_mutable_view().slice_rows(0, batch.size()));
      for (std::size_t index = 0; index < batch.size(); ++index) {
        visit_row(batch[index], buffer.get_row(index));
      }
    }
  });

  std::vector<std::span<const std::size_t>> groups;
  std::vector<IndexRange> ranges;
  const auto is_same_segment = [&](std::size_t left, std::size_t right) {
    return locations[left].segment_index == locations[right].segment_index;
  };
  for (const auto group : std::span(first_record, order.end()) | std::views::chunk_by(is_same_segment)) {
    const RowLocation& first = locations[group.front()];
    const std::size_t record_size_bytes = get_record_size_bytes(summaries_[first.segment_index].header);
    groups.emplace_back(group);
    ranges.push_back({first.segment_index, first.index * record_size_bytes,
                      (locations[group.back()].index + 1 - first.index) * record_size_bytes});
  }
  Buffer<float> values(dimension_);
  read_ranges(source_, ranges, [&](std::size_t range_index, const std::string& bytes) {
    const SummaryHeader& header = summaries_[ranges[range_index].segment_index].header;
    for (const std::size_t row : groups[range_index]) {
      const std::size_t offset = locations[row].index * get_record_size_bytes(header) - ranges[range_index].offset;
      widen_values(header.record_type, &bytes[offset + sizeof(RecordHeader)], values);
      visit_row(row, values);
    }
  });
}

}  // namespace coreset
