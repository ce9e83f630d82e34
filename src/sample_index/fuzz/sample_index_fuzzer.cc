// Mutates a segment's summary and index body, and reads priority ranges and their rows.
#include <limits>

#include "base/fuzz_input.h"
#include "base/random.h"
#include "sample_index/index_reader.h"
#include "sample_index/segment_index.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 200;

struct Segment {
  Matrix rows;
  SegmentIndex index;
};

// Has duplicates and an outlier.
Segment make_segment(std::size_t dimension, double size_share) {
  Matrix rows(kRowCount, dimension);
  std::vector<std::uint64_t> checksums;
  for (std::size_t row = 0; row < kRowCount; ++row) {
    RandomStream random{row % 180};
    for (float& value : rows.get_row(row)) value = static_cast<float>(random.draw_normal() * (row == 50 ? 1e6 : 1));
    checksums.push_back(compute_checksum(rows.get_row(row)));
  }
  OccurrenceCounter counter;
  SegmentIndex index = build_segment_index({.rows = rows, .checksums = checksums}, counter, size_share);
  return {std::move(rows), std::move(index)};
}

class MutatedSource final : public SegmentSource {
 public:
  MutatedSource(const Segment& segment, const FuzzInput& input) : rows_(segment.rows) {
    const std::string bytes = input.mutate_message(segment.index.summary + segment.index.body);
    const std::string summary = bytes.substr(0, segment.index.summary.size());
    body_ = bytes.substr(summary.size());
    segments_.push_back({.row_count = kRowCount, .summary = summary, .index_size_bytes = body_.size()});
  }

  [[nodiscard]] const std::vector<SnapshotSegment>& list_segments() const override { return segments_; }

  [[nodiscard]] std::vector<std::string> read_index(std::span<const IndexRange> ranges) const override {
    std::vector<std::string> contents;
    for (const IndexRange& range : ranges) {
      // Like read_section_ranges.
      check_argument(range.offset <= body_.size() && range.size_bytes <= body_.size() - range.offset,
                     "offset={} and size_bytes={} exceed the section", range.offset, range.size_bytes);
      contents.push_back(body_.substr(range.offset, range.size_bytes));
    }
    return contents;
  }

  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const override {
    for (std::size_t index = 0; index < row_indexes.size(); ++index) {
      check_invariant(row_indexes[index] < kRowCount);
      std::ranges::copy(rows_.get_row(row_indexes[index]), output.get_row(index).begin());
    }
  }

  [[nodiscard]] bool is_generated() const override { return false; }
  [[nodiscard]] std::vector<double> read_weights(std::size_t /*segment_index*/) const override { return {}; }

 private:
  MatrixView rows_;
  std::string body_;
  std::vector<SnapshotSegment> segments_;
};

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::array segments{make_segment(2, 0.3), make_segment(17, 0.1), make_segment(17, kIndexSizeShare)};
  const Segment& segment = segments[input.message_index % segments.size()];
  const MutatedSource source(segment, input);
  try {
    const IndexReader reader(source, segment.rows.get_dimension());
    for (const double upper : {0.01, 0.3, std::numeric_limits<double>::infinity()}) {
      std::vector<RowLocation> locations;
      reader.read_priority_range(0, std::array{1.0}, 0, upper,
                                 [&](std::span<const IndexedRow> rows, MutableMatrixView) {
                                   for (const IndexedRow& row : rows) locations.push_back(row.location);
                                 });
      reader.read_rows(locations, [](std::size_t, std::span<float>) {});
    }
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument && !input.edits.empty());
  }
  return 0;
}
