#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "sample_index/row_identity.h"
#include "sample_index/segment_index.h"
#include "sample_index/segment_source.h"

namespace coreset {

// Indexes rows that are in memory, for tests.
class MemorySegmentSource final : public SegmentSource {
 public:
  explicit MemorySegmentSource(std::string site, double size_share = kIndexSizeShare)
      : site_(std::move(site)), size_share_(size_share) {}

  // `rows` and `weights` must outlive the source.
  void add_partition(const std::string& name, MatrixView rows, std::span<const double> weights = {}) {
    OccurrenceCounter counter;
    const std::size_t segment_size = get_segment_row_count(rows.dimension);
    for (std::size_t first = 0; first < rows.row_count; first += segment_size) {
      const MatrixView slice = rows.slice_rows(first, std::min(segment_size, rows.row_count - first));
      const auto slice_weights = weights.empty() ? weights : weights.subspan(first, slice.row_count);
      std::vector<std::uint64_t> hashes(slice.row_count);
      for (std::size_t row = 0; row < slice.row_count; ++row) hashes[row] = compute_checksum(slice.get_row(row));
      SegmentIndex index = build_segment_index(
          {compute_partition_key(site_, name), first, slice, hashes, slice_weights}, counter, size_share_);
      segments_.push_back({name, first, row_count_, slice.row_count, std::move(index.summary), index.body.size()});
      contents_.push_back({slice, slice_weights, std::move(index.body)});
      row_count_ += slice.row_count;
    }
  }

  [[nodiscard]] std::uint64_t get_read_row_count() const { return read_row_count_; }

  [[nodiscard]] const std::vector<SnapshotSegment>& list_segments() const override { return segments_; }

  [[nodiscard]] std::vector<std::string> read_index(std::span<const IndexRange> ranges) const override {
    std::vector<std::string> contents;
    for (const IndexRange& range : ranges) {
      contents.push_back(contents_[range.segment_index].body.substr(range.offset, range.size_bytes));
    }
    return contents;
  }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t index = 0; index < row_indexes.size(); ++index) {
      const std::size_t segment =
          std::ranges::upper_bound(segments_, row_indexes[index], {}, &SnapshotSegment::first_row) - segments_.begin() -
          1;
      std::ranges::copy(contents_[segment].rows.get_row(row_indexes[index] - segments_[segment].first_row),
                        output.get_row(index).begin());
    }
    read_row_count_ += row_indexes.size();
  }

  [[nodiscard]] bool is_generated() const override { return true; }

  [[nodiscard]] std::vector<double> read_weights(std::size_t segment_index) const override {
    return {std::from_range, contents_[segment_index].weights};
  }

 private:
  struct Content {
    MatrixView rows;
    std::span<const double> weights;
    std::string body;
  };

  std::string site_;
  double size_share_;
  std::vector<SnapshotSegment> segments_;
  std::vector<Content> contents_;
  std::uint64_t row_count_ = 0;
  mutable std::atomic<std::uint64_t> read_row_count_ = 0;
};

}  // namespace coreset
