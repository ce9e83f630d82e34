#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "storage/partitions/row_checksum.h"
#include "storage/partitions/row_table.h"

namespace coreset {

// Reads one registered file in order, and compares it with the extent's content checksum. Not thread-safe.
class ExtentScan {
 public:
  // The references must outlive the scan.
  ExtentScan(const StoreContext& context, const proto::PartitionLayout& layout, const RowTable& table,
             std::size_t extent_index);

  // Like RowReader's, but subtracts the origin, and fills only `batch.rows` from a flat file. Throws kDataLoss, at the
  // latest instead of returning the last batch, if the rows, IDs or weights have changed.
  bool read_batch(RowBatch& batch);

 private:
  const proto::Extent& extent_;
  std::size_t dimension_;
  std::span<const double> origin_;
  // Exactly one is set.
  std::optional<DecodedFileReader> decoded_reader_;
  std::optional<ExtentReader> flat_reader_;
  std::uint64_t row_count_ = 0;
  std::uint64_t row_term_sum_ = 0;
  std::uint64_t attribute_term_sum_ = 0;
  RowSetHash row_set_hash_;  // Only with an origin.
};

// Returns a row count whose values stay in the L2 cache.
inline std::size_t get_chunk_row_count(std::size_t dimension) {
  return std::max<std::size_t>(1, (std::size_t{1} << 16) / dimension);
}

}  // namespace coreset
