#include "site/row_scan.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// Returns false at the end of the rows.
bool read_combined_batch(RowReader& reader, std::size_t min_row_count, RowBatch& batch, RowBatch& spare) {
  if (!reader.read_batch(batch)) return false;
  while (batch.rows.get_row_count() < min_row_count && reader.read_batch(spare)) {
    const std::size_t row_count = batch.rows.get_row_count();
    batch.rows.resize_rows(row_count + spare.rows.get_row_count());
    std::ranges::copy(spare.rows.get_view().get_values(), batch.rows.get_row(row_count).begin());
    std::ranges::move(spare.ids, std::back_inserter(batch.ids));
    batch.weights.append_range(spare.weights);
    batch.file_row_indexes.append_range(spare.file_row_indexes);
  }
  return true;
}

}  // namespace

void scan_rows(RowReader& reader, std::size_t min_batch_row_count, const std::stop_token& stop_token,
               const BatchVisitor& visit_batch) {
  RowBatch batch;
  RowBatch next_batch;
  RowBatch spare;
  std::uint64_t first_row_index = 0;
  for (bool has_batch = read_combined_batch(reader, min_batch_row_count, batch, spare); has_batch;) {
    if (stop_token.stop_requested()) {
      throw Error(ErrorCode::kCancelled, "the scan was cancelled at row_index={}", first_row_index);
    }
    const std::size_t row_count = batch.rows.get_row_count();
    run_parallel(2, [&](std::size_t task) {
      if (task == 0) {
        visit_batch(batch, first_row_index);
      } else {
        has_batch = read_combined_batch(reader, min_batch_row_count, next_batch, spare);
      }
    });
    first_row_index += row_count;
    std::swap(batch, next_batch);
  }
}

}  // namespace coreset
