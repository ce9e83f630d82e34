#include "algorithm/sampling/batched_row_fetch.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

namespace coreset {
namespace {

// A batch has 64 MiB of values, so that each of 200 sites sends a few hundred rows at once. The sizes are part of the
// algorithm version, since a block's rows are searched and sorted together.
constexpr std::size_t kBatchValueCount = std::size_t{1} << 24;
constexpr std::size_t kMaxBatchRowCount = std::size_t{1} << 18;

}  // namespace

BatchedRowFetch::BatchedRowFetch(const proto::JobSetup& job, const SampleDirectory& directory, Lists& lists,
                                 std::vector<std::size_t> list_sizes, bool keeps_records)
    : job_(job),
      directory_(directory),
      lists_(lists),
      list_sizes_(std::move(list_sizes)),
      keeps_records_(keeps_records),
      batch_row_count_(std::min(kMaxBatchRowCount, kBatchValueCount / job.dimension() + 1)) {
  const std::size_t row_count = std::reduce(list_sizes_.begin(), list_sizes_.end());
  for (Matrix& buffer : buffers_) buffer = Matrix(std::min(row_count, batch_row_count_), job.dimension());
}

std::unique_ptr<BatchedRowFetch::Batch> BatchedRowFetch::plan_batch(std::size_t list_count) {
  if (next_list_ >= list_count) return nullptr;
  auto batch = std::make_unique<Batch>(job_, directory_);
  while (next_list_ < list_count) {
    const std::size_t row_count = list_sizes_[next_list_];
    const std::size_t end = std::min(row_count, next_row_ + batch_row_count_);
    if (batch->fetch.get_row_count() + end - next_row_ > batch_row_count_) break;
    batch->blocks.push_back({next_list_, next_row_, end, end == row_count});
    for (; next_row_ < end; ++next_row_) lists_.add_row(next_list_, next_row_, batch->fetch);
    if (end < row_count) break;
    ++next_list_;
    next_row_ = 0;
  }
  if (keeps_records_) batch->fetch.keep_records();
  std::swap(buffers_[0], buffers_[1]);
  batch->points = buffers_[0].get_mutable_view().slice_rows(0, batch->fetch.get_row_count());
  return batch;
}

void BatchedRowFetch::encode_batch(Batch& batch) {
  for (std::size_t first = 0; const Block& block : batch.blocks) {
    batch.block_chunks.push_back(
        lists_.encode_block(block, batch.fetch, first, batch.points.slice_rows(first, block.end - block.begin)));
    first += block.end - block.begin;
  }
}

void BatchedRowFetch::write_batch(const Batch& batch) {
  for (std::size_t first = 0; const auto [block, chunks] : std::views::zip(batch.blocks, batch.block_chunks)) {
    lists_.write_block(block, batch.fetch, first, chunks);
    first += block.end - block.begin;
  }
}

// Writing is serial, and on fresh pages takes half as long as the parallel encoding.
void BatchedRowFetch::store_batches(SiteChannel& sites) {
  const std::unique_ptr<Batch> written_batch = std::exchange(encoded_batch_, std::move(fetched_batch_));
  sites.run_together(
      [&] {
        if (encoded_batch_) encode_batch(*encoded_batch_);
      },
      [&] {
        if (written_batch) write_batch(*written_batch);
      });
}

bool BatchedRowFetch::fetch_rows(SiteChannel& sites, const CellReferences* references, std::size_t max_failure_count,
                                 std::size_t list_count) {
  while (true) {
    if (!pending_batch_) pending_batch_ = plan_batch(list_count);
    if (!pending_batch_ && !fetched_batch_ && !encoded_batch_) break;
    bool is_decoded = true;
    sites.run_together([&] { store_batches(sites); },
                       [&] {
                         if (!pending_batch_) return;
                         is_decoded = pending_batch_->fetch.fetch_rows(
                             sites, references, max_failure_count - failure_count_, pending_batch_->points);
                       });
    if (!is_decoded) return false;
    fetched_batch_ = std::move(pending_batch_);
    if (fetched_batch_) failure_count_ += fetched_batch_->fetch.count_failures(0, fetched_batch_->points.row_count);
  }
  if (next_list_ == list_sizes_.size()) buffers_ = {};
  return true;
}

}  // namespace coreset
