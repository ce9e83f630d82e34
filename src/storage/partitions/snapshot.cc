#include "storage/partitions/snapshot.h"

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "base/parallel.h"
#include "storage/partitions/version_part.h"

namespace coreset {
namespace {

// The number of scattered reads that one thread queues at a time.
constexpr std::size_t kReadBlockRowCount = 1024;
constexpr std::size_t kBatchSizeBytes = std::size_t{4} << 20;

class SnapshotReader final : public RowReader {
 public:
  SnapshotReader(std::span<const std::unique_ptr<VersionPart>> parts, std::size_t dimension)
      : remaining_parts_(parts), dimension_(dimension) {
    if (!parts.empty()) id_type_ = static_cast<IdType>(parts.back()->get_manifest().id_type());
  }

  [[nodiscard]] std::size_t get_dimension() const override { return dimension_; }
  [[nodiscard]] IdType get_id_type() const override { return id_type_; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const override { return 0; }

  bool read_batch(RowBatch& batch) override {
    while (!remaining_parts_.empty() && next_row_ == remaining_parts_.front()->get_row_count()) {
      remaining_parts_ = remaining_parts_.subspan(1);
      next_row_ = 0;
    }
    if (remaining_parts_.empty()) return false;
    const VersionPart& part = *remaining_parts_.front();
    if (next_row_ == 0) id_reader_ = part.open_ids();
    if (batch.rows.get_dimension() != dimension_) batch.rows = Matrix(0, dimension_);
    part.read_range(next_row_, kBatchSizeBytes / (dimension_ * sizeof(float)), batch.rows);
    batch.ids.resize(id_reader_ ? batch.rows.get_row_count() : 0);
    if (id_reader_) id_reader_->read_ids(batch.ids);
    next_row_ += batch.rows.get_row_count();
    return true;
  }

 private:
  std::span<const std::unique_ptr<VersionPart>> remaining_parts_;
  std::size_t dimension_;
  IdType id_type_ = IdType::kNone;
  std::uint64_t next_row_ = 0;  // In the first remaining part.
  std::optional<IdFileReader> id_reader_;
};

}  // namespace

Snapshot::Snapshot(proto::SiteVersion version, std::vector<std::unique_ptr<VersionPart>> parts)
    : version_(std::move(version)), parts_(std::move(parts)) {}

Snapshot::~Snapshot() = default;

std::vector<SketchSegment> Snapshot::get_sketches() const {
  std::vector<SketchSegment> sketches;
  for (const auto& part : parts_) {
    part->check_files();
    for (const auto& file : part->load_sketch_files()) sketches.push_back(file->get_sketches());
  }
  return sketches;
}

bool Snapshot::are_sketches_intact(SketchCheck check) const {
  return std::ranges::all_of(parts_, [&](const auto& part) { return part->are_sketches_intact(check); });
}

void Snapshot::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  if (row_indexes.empty()) return;
  check_argument(output.row_count == row_indexes.size() && output.dimension == version_.dimension(),
                 "cannot read rows: output has row_count={} and dimension={}, expected {} and {}", output.row_count,
                 output.dimension, row_indexes.size(), version_.dimension());
  check_argument(std::ranges::is_sorted(row_indexes) && row_indexes.back() < version_.row_count(),
                 "cannot read rows: row_indexes end at {}, expected ascending values below row_count={}",
                 row_indexes.back(), version_.row_count());
  std::uint64_t first_index = 0;
  std::size_t first = 0;
  for (const auto& part : parts_) {
    const std::uint64_t end_index = first_index + part->get_row_count();
    const auto last = static_cast<std::size_t>(std::ranges::lower_bound(row_indexes, end_index) - row_indexes.begin());
    if (last > first) part->load_sketch_files();
    run_parallel_blocks(last - first, kReadBlockRowCount, [&](std::size_t begin, std::size_t end) {
      part->read_rows(row_indexes.subspan(first + begin, end - begin), first_index,
                      output.slice_rows(first + begin, end - begin));
    });
    // Detects a change during the job to rows that were not sampled.
    part->check_files();
    first_index = end_index;
    first = last;
  }
}

std::unique_ptr<RowReader> Snapshot::open_reader() const {
  return std::make_unique<SnapshotReader>(parts_, version_.dimension());
}

}  // namespace coreset
