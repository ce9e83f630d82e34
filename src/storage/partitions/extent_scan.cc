#include "storage/partitions/extent_scan.h"

#include <algorithm>

#include "base/task_context.h"
#include "features/origin.h"

namespace coreset {

ExtentScan::ExtentScan(const StoreContext& context, const proto::PartitionLayout& layout, const RowTable& table,
                       std::size_t extent_index)
    : extent_(table.get_extent(extent_index)), dimension_(layout.dimension()), origin_(layout.origin()) {
  if (!is_decoded(extent_)) {
    flat_reader_.emplace(table.open_extent(extent_index));
    return;
  }
  const std::uint64_t last_file_row = table.read_file_row_indexes({extent_index, extent_.row_count() - 1, 1}).front();
  decoded_reader_.emplace(context, layout, extent_.registered()).select_rows(0, last_file_row + 1);
}

bool ExtentScan::read_batch(RowBatch& batch) {
  const std::uint64_t remaining_row_count = extent_.row_count() - row_count_;
  if (remaining_row_count == 0) return false;
  if (flat_reader_) {
    report_progress();
    if (batch.rows.get_dimension() != dimension_) batch.rows = Matrix(0, dimension_);
    batch.rows.resize_rows(std::min(remaining_row_count, get_chunk_row_count(dimension_)));
    flat_reader_->read_range(row_count_, batch.rows.get_mutable_view());
  } else if (decoded_reader_ && decoded_reader_->read_batch(batch) &&
             batch.rows.get_row_count() <= remaining_row_count) {
    attribute_term_sum_ += sum_attribute_terms(batch, row_count_);
  } else {
    report_changed_file(extent_.registered(), fmt::format("its row_count is no longer {}", extent_.row_count()));
  }
  row_term_sum_ += sum_row_terms(batch.rows.get_view(), row_count_);
  row_count_ += batch.rows.get_row_count();
  const std::uint64_t checksum = compute_content_checksum(row_term_sum_, attribute_term_sum_);
  if (row_count_ == extent_.row_count() && checksum != extent_.content_checksum()) {
    report_changed_file(extent_.registered(),
                        fmt::format("checksum={:016x}, expected {:016x}", checksum, extent_.content_checksum()));
  }
  if (origin_.empty()) return true;
  // The content checksum misses the digits that the origin keeps.
  const auto errors = decoded_reader_ ? decoded_reader_->get_batch_rounding_errors() : std::span<const double>();
  const std::size_t error_count = errors.empty() ? 0 : dimension_;
  for (std::size_t row = 0; row < batch.rows.get_row_count(); ++row) {
    const std::uint64_t checksum = compute_checksum(batch.rows.get_row(row));
    row_set_hash_.add_row(compute_source_hash(checksum, errors.subspan(row * error_count, error_count)), checksum,
                          batch, row);
  }
  if (row_count_ == extent_.row_count() && row_set_hash_.lanes[0] != extent_.row_set_checksum()) {
    report_changed_file(extent_.registered(), fmt::format("row_set_checksum={:016x}, expected {:016x}",
                                                          row_set_hash_.lanes[0], extent_.row_set_checksum()));
  }
  subtract_origin(batch.rows.get_mutable_view(), errors, origin_);
  return true;
}

}  // namespace coreset
