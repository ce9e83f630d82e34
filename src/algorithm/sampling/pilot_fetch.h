#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/coreset/anchors.h"
#include "algorithm/reservoir/slice_writer.h"
#include "algorithm/sampling/batched_row_fetch.h"
#include "algorithm/sampling/sample_listing.h"
#include "algorithm/sampling/slice_cache.h"

namespace coreset {

// Fetches a region's pilot: each cell's row of lowest cost exactly, and then all rows against those. The rows are
// encoded like a slice's, in a temporary file. Not thread-safe.
class PilotFetch : private BatchedRowFetch::Lists {
 public:
  // `slices` are all of the region's. They get the records of their pilot rows, so that no row is sent twice. The
  // references and `slices` must outlive the object.
  PilotFetch(const proto::JobSetup& job, const SampleDirectory& directory, std::span<ListedSlice> slices,
             std::size_t cell_count, SliceCache& cache);
  PilotFetch(const PilotFetch&) = delete;
  PilotFetch& operator=(const PilotFetch&) = delete;

  // Returns null if too many rows cannot be decoded. If `sites` throws, the next call continues from the rows received.
  [[nodiscard]] const Pilot* fetch_pilot(SiteChannel& sites);

 private:
  void add_row(std::size_t slice, std::size_t row, RowFetch& fetch) const override;
  std::vector<std::string> encode_block(const BatchedRowFetch::Block& block, const RowFetch& fetch,
                                        std::size_t first_row, MatrixView points) override;
  void write_block(const BatchedRowFetch::Block& block, const RowFetch& fetch, std::size_t first_row,
                   std::span<const std::string> chunks) override;
  void store_records(const BatchedRowFetch::Block& block, const RowFetch& fetch, std::size_t first_row);

  const proto::JobSetup& job_;
  std::span<ListedSlice> slices_;
  SliceCache& cache_;
  Pilot pilot_;
  std::vector<std::span<const PilotRow>> slice_rows_;
  RowFetch reference_fetch_;
  std::vector<std::uint32_t> reference_indexes_;  // Per cell.
  Matrix reference_points_;
  std::optional<CellReferences> references_;
  std::optional<BatchedRowFetch> row_fetch_;
  std::unique_ptr<SliceCache::Writer> row_file_;
  std::optional<SliceWriter> row_writer_;
  std::vector<std::string> chunks_;  // Of row_writer_.
  // Of the slice that is being stored.
  std::unique_ptr<SliceCache::Writer> record_file_;
};

}  // namespace coreset
