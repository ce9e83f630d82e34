#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "algorithm/reservoir/slice_writer.h"
#include "algorithm/sampling/row_fetch.h"
#include "algorithm/sampling/sample_listing.h"
#include "algorithm/sampling/sampling_log.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

struct MissingSlice {
  std::size_t index;  // Among the job's slices.
  std::string key;
  ListedSlice listed;
};

// Receives the bytes of one slice after another.
class SliceOutput {
 public:
  virtual ~SliceOutput() = default;

  [[nodiscard]] virtual ByteSink start_slice(const MissingSlice& slice) = 0;
  virtual void commit_slice(const MissingSlice& slice) = 0;
};

// Fetches the rows of slices in batches of bounded size, assigns them to anchors, and encodes them. One batch is
// fetched while the previous one is stored. A slice's bytes do not depend on the other slices. Not thread-safe.
class SliceFetch {
 public:
  // The references and `anchors`, which may be empty only if all slices are, must outlive the object.
  SliceFetch(const proto::JobSetup& job, const SamplingLog& log, const SampleDirectory& directory, MatrixView anchors,
             std::vector<MissingSlice> slices, SliceOutput& output);

  // Returns false once over `max_failure_count` rows have failed to decode. If `sites` throws, a call with the same
  // count continues from the rows received. After an exception from `output` the object is unusable.
  [[nodiscard]] bool fetch_slices(SiteChannel& sites, std::size_t max_failure_count);

 private:
  // Rows of one slice that are assigned and encoded together.
  struct Block {
    std::size_t slice;
    std::size_t begin;
    std::size_t end;
  };

  struct Batch {
    Batch(const proto::JobSetup& job, const SampleDirectory& directory) : fetch(job, directory) {}

    std::vector<Block> blocks;
    RowFetch fetch;
    MutableMatrixView points;
  };

  // Returns null after the last.
  [[nodiscard]] std::unique_ptr<Batch> plan_batch();
  void store_block(const Block& block, MatrixView points, std::span<const float> noise_costs);
  void store_batch(const Batch& batch);

  const proto::JobSetup& job_;
  const SampleDirectory& directory_;
  MatrixView anchors_;
  std::vector<MissingSlice> slices_;
  SliceOutput& output_;
  std::size_t batch_row_count_;
  std::optional<CellReferences> references_;
  std::optional<CenterIndex> anchor_index_;

  std::array<Matrix, 2> buffers_;
  std::size_t next_slice_ = 0;
  std::size_t next_row_ = 0;
  std::size_t failure_count_ = 0;
  std::unique_ptr<Batch> pending_batch_;
  std::unique_ptr<Batch> fetched_batch_;
  std::optional<SliceWriter> writer_;
};

}  // namespace coreset
