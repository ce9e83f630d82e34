#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <stop_token>

#include "formats/row_reader.h"

namespace coreset {

// May modify or take the contents of `batch`.
using BatchVisitor = std::function<void(RowBatch& batch, std::uint64_t first_row_index)>;

// Calls `visit_batch` for all rows of `reader`, one batch at a time and in order, while it reads the next batch.
// Batches other than the last have at least `min_batch_row_count` rows; their sizes do not depend on the thread count.
// Throws kCancelled once `stop_token` is signaled.
void scan_rows(RowReader& reader, std::size_t min_batch_row_count, const std::stop_token& stop_token,
               const BatchVisitor& visit_batch);

}  // namespace coreset
