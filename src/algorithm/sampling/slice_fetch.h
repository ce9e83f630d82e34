#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "algorithm/reservoir/slice_writer.h"
#include "algorithm/sampling/batched_row_fetch.h"
#include "algorithm/sampling/sample_listing.h"
#include "algorithm/sampling/sampling_log.h"
#include "algorithm/sampling/slice_cache.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

struct MissingSlice {
  std::size_t index;  // Among the job's slices.
  std::string key;
  ListedSlice listed;
};

// What decoding and labeling rows needs to know about the anchors.
struct AnchorTables {
  // `anchors` is not empty. The arguments must outlive the object.
  AnchorTables(const proto::JobSetup& job, const SamplingLog& log, MatrixView anchors);

  std::optional<CellReferences> references;
  std::optional<CenterIndex> index;
};

// Fetches the rows of slices, assigns them to anchors, and stores them. A slice's bytes do not depend on the other
// slices. Not thread-safe.
class SliceFetch : private BatchedRowFetch::Lists {
 public:
  using LoadSlice = std::function<void(std::size_t index, SliceCache::Contents contents)>;

  // The references and `anchors`, which may be empty only if all slices are, must outlive the object. It builds
  // `tables` if they are null.
  SliceFetch(const proto::JobSetup& job, const SamplingLog& log, const SampleDirectory& directory, MatrixView anchors,
             std::unique_ptr<const AnchorTables> tables, std::vector<MissingSlice> slices, SliceCache& cache,
             LoadSlice load_slice);
  SliceFetch(const SliceFetch&) = delete;
  SliceFetch& operator=(const SliceFetch&) = delete;

  // As BatchedRowFetch::fetch_rows, for the slices whose index is below `end_index`.
  [[nodiscard]] bool fetch_slices(SiteChannel& sites, std::size_t max_failure_count, std::size_t end_index);

 private:
  void add_row(std::size_t slice, std::size_t row, RowFetch& fetch) const override;
  std::vector<std::string> encode_block(const BatchedRowFetch::Block& block, const RowFetch& fetch,
                                        std::size_t first_row, MatrixView points) override;
  void write_block(const BatchedRowFetch::Block& block, const RowFetch& fetch, std::size_t first_row,
                   std::span<const std::string> chunks) override;
  void append_rows(const BatchedRowFetch::Block& block, MatrixView points, std::span<const float> noise_costs);

  MatrixView anchors_;
  std::vector<MissingSlice> slices_;
  SliceCache& cache_;
  LoadSlice load_slice_;
  BatchedRowFetch row_fetch_;
  std::unique_ptr<const AnchorTables> tables_;  // May be null if no slice has rows.
  // Of the slice that is being encoded.
  std::optional<SliceWriter> writer_;
  std::vector<std::string> chunks_;
  // Of the slice that is being written.
  std::unique_ptr<SliceCache::Writer> file_;
};

}  // namespace coreset
