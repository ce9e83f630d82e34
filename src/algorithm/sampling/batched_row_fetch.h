#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/row_fetch.h"

namespace coreset {

// Fetches lists of rows in batches of bounded size. Three consecutive batches are fetched, encoded and written at the
// same time. How a list is divided into blocks does not depend on the other lists. Not thread-safe.
class BatchedRowFetch {
 public:
  // The rows [begin, end) of one list. An empty list has one empty block.
  struct Block {
    std::size_t list;
    std::size_t begin;
    std::size_t end;
    bool is_last;
  };

  class Lists {
   public:
    virtual ~Lists() = default;

    virtual void add_row(std::size_t list, std::size_t row, RowFetch& fetch) const = 0;
    // Each receives the blocks in order, and may run while the other has another block. The block's rows are those of
    // `fetch` from `first_row` on, and `points`. write_block gets the result of encode_block as `chunks`.
    virtual std::vector<std::string> encode_block(const Block& block, const RowFetch& fetch, std::size_t first_row,
                                                  MatrixView points) = 0;
    virtual void write_block(const Block& block, const RowFetch& fetch, std::size_t first_row,
                             std::span<const std::string> chunks) = 0;
  };

  // The references must outlive the object. With `keeps_records`, each RowFetch does.
  BatchedRowFetch(const proto::JobSetup& job, const SampleDirectory& directory, Lists& lists,
                  std::vector<std::size_t> list_sizes, bool keeps_records);

  // Stores at least the first `list_count` lists. Returns false once over `max_failure_count` rows have failed to
  // decode. If `sites` throws, the next call continues from the rows received. After an exception from `lists` the
  // object is unusable.
  [[nodiscard]] bool fetch_rows(SiteChannel& sites, const CellReferences* references, std::size_t max_failure_count,
                                std::size_t list_count);

 private:
  struct Batch {
    Batch(const proto::JobSetup& job, const SampleDirectory& directory) : fetch(job, directory) {}

    std::vector<Block> blocks;
    RowFetch fetch;
    MutableMatrixView points;  // Until the batch is encoded.
    std::vector<std::vector<std::string>> block_chunks;
  };

  // Returns null after the last batch of the first `list_count` lists.
  [[nodiscard]] std::unique_ptr<Batch> plan_batch(std::size_t list_count);
  void encode_batch(Batch& batch);
  void write_batch(const Batch& batch);
  // Advances fetched_batch_ and encoded_batch_ by one stage.
  void store_batches(SiteChannel& sites);

  const proto::JobSetup& job_;
  const SampleDirectory& directory_;
  Lists& lists_;
  std::vector<std::size_t> list_sizes_;
  bool keeps_records_;
  std::size_t batch_row_count_;

  std::array<Matrix, 2> buffers_;
  std::size_t next_list_ = 0;
  std::size_t next_row_ = 0;
  std::size_t failure_count_ = 0;
  std::unique_ptr<Batch> pending_batch_;
  std::unique_ptr<Batch> fetched_batch_;
  std::unique_ptr<Batch> encoded_batch_;
};

}  // namespace coreset
