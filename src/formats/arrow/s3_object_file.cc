#include "formats/arrow/s3_object_file.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/future.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/guarded.h"
#include "base/hash.h"
#include "base/task_context.h"
#include "formats/arrow/s3_file_system.h"

namespace coreset {
namespace {

// At S3's 30 ms to the first byte and 90 MB/s per connection, a block's transfer takes longer than its latency.
constexpr std::uint64_t kBlockSizeBytes = 4 << 20;
// One request covers two ranges that are at most this far apart.
constexpr std::uint64_t kMaxGapSizeBytes = 256 << 10;
constexpr std::size_t kMaxReadaheadCount = 8;
// Beside the blocks that the open files reserve, for several readers that pass through one row group.
constexpr std::uint64_t kSharedCapacityBytes = 64 << 20;
constexpr double kPollSeconds = 0.1;

// Splits ranges into blocks in the order in which they are first read, and joins neighbors.
std::vector<ByteRange> plan_blocks(std::span<const RangeGroup> groups) {
  std::vector<ByteRange> blocks;
  for (RangeGroup pending : groups) {
    while (std::erase_if(pending, [](const ByteRange& range) { return range.size_bytes == 0; }), !pending.empty()) {
      for (ByteRange& range : pending) {
        const ByteRange piece{range.offset, std::min(range.size_bytes, kBlockSizeBytes)};
        range = {piece.get_end(), range.size_bytes - piece.size_bytes};
        if (!blocks.empty() && piece.offset - blocks.back().get_end() <= kMaxGapSizeBytes &&
            piece.get_end() - blocks.back().offset <= kBlockSizeBytes) {
          blocks.back().size_bytes = piece.get_end() - blocks.back().offset;
        } else {
          blocks.push_back(piece);
        }
      }
    }
  }
  return blocks;
}

using Clock = std::chrono::steady_clock;

struct BlockContents {
  std::shared_ptr<arrow::Buffer> bytes;
  Clock::time_point arrival_time;
};

struct Block {
  std::uint64_t object_key = 0;
  ByteRange range;
  arrow::Future<BlockContents> contents;
};

// Holds blocks that have arrived or are on their way, and evicts the least recently used. Not thread-safe.
class BlockCache {
 public:
  // Returns the block that holds the byte at `offset`, or null.
  const Block* find_block(std::uint64_t object_key, std::uint64_t offset) {
    auto position = positions_.upper_bound({object_key, offset});
    if (position == positions_.begin()) return nullptr;
    const auto block = (--position)->second;
    if (block->object_key != object_key || offset >= block->range.get_end()) return nullptr;
    if (block->contents.state() == arrow::FutureState::FAILURE) {
      remove_block(block);
      return nullptr;
    }
    blocks_.splice(blocks_.begin(), blocks_, block);
    return &*block;
  }

  // find_block must have missed the block's first byte.
  const Block& add_block(Block block) {
    size_bytes_ += block.range.size_bytes;
    const Block& added = blocks_.emplace_front(std::move(block));
    positions_[{added.object_key, added.range.offset}] = blocks_.begin();
    while (size_bytes_ > capacity_bytes_ && blocks_.size() > 1) remove_block(std::prev(blocks_.end()));
    return added;
  }

  void change_reservation(std::uint64_t old_size_bytes, std::uint64_t new_size_bytes) {
    capacity_bytes_ += new_size_bytes - old_size_bytes;
  }

 private:
  void remove_block(std::list<Block>::iterator block) {
    size_bytes_ -= block->range.size_bytes;
    positions_.erase({block->object_key, block->range.offset});
    blocks_.erase(block);
  }

  std::list<Block> blocks_;  // Most recently used first.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::list<Block>::iterator> positions_;  // By object and offset.
  std::uint64_t size_bytes_ = 0;
  std::uint64_t capacity_bytes_ = kSharedCapacityBytes;
};

std::shared_ptr<Guarded<BlockCache>> get_block_cache() {
  static Guarded<std::weak_ptr<Guarded<BlockCache>>> instance;
  const auto pointer = instance.lock();
  std::shared_ptr<Guarded<BlockCache>> cache = pointer->lock();
  if (!cache) *pointer = cache = std::make_shared<Guarded<BlockCache>>();
  return cache;
}

class S3ObjectFile final : public ObjectFile {
 public:
  explicit S3ObjectFile(std::filesystem::path uri) : uri_(std::move(uri)) {
    const S3Location location = locate_object(uri_);
    file_ = unwrap_s3_result(location.file_system->OpenInputFile(location.path), "open", uri_);
    size_bytes_ = unwrap_s3_result(file_->GetSize(), "open", uri_);
    const auto metadata = unwrap_s3_result(file_->ReadMetadata(), "open", uri_);
    const std::string tag = metadata->Get("ETag").ValueOr(metadata->Get("Last-Modified").ValueOr(""));
    version_ = compute_checksum(tag, size_bytes_);
    object_key_ = compute_checksum(uri_.native(), version_);
    const RangeGroup whole_object = {{0, size_bytes_}};
    plan_reads({&whole_object, 1});
    record_task_progress();
  }
  S3ObjectFile(const S3ObjectFile&) = delete;
  S3ObjectFile& operator=(const S3ObjectFile&) = delete;
  ~S3ObjectFile() override { cache_->lock()->change_reservation(reserved_size_bytes_, 0); }

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  [[nodiscard]] std::uint64_t get_version() const override { return version_; }

  void read_bytes(std::uint64_t offset, std::span<std::byte> output) override {
    while (!output.empty()) {
      const Block block = request_block({offset, output.size()});
      while (!block.contents.Wait(kPollSeconds)) {
        if (get_task_context().stop_token.stop_requested())
          throw Error(ErrorCode::kCancelled, "the read of {} was cancelled", uri_.string());
      }
      const BlockContents contents = unwrap_s3_result(block.contents.result(), "read", uri_);
      if (contents.arrival_time >= version_check_time_.load()) check_version();
      const std::size_t size_bytes = std::min(output.size(), block.range.get_end() - offset);
      std::memcpy(output.data(), contents.bytes->data() + (offset - block.range.offset), size_bytes);
      offset += size_bytes;
      output = output.subspan(size_bytes);
      record_task_progress();
    }
  }

  void plan_reads(std::span<const RangeGroup> groups) override {
    std::size_t stream_count = 0;
    for (const RangeGroup& group : groups) stream_count = std::max(stream_count, group.size());
    const auto cache = cache_->lock();
    blocks_ = plan_blocks(groups);
    block_indexes_.clear();
    for (std::size_t index = 0; index < blocks_.size(); ++index) block_indexes_[blocks_[index].get_end()] = index;
    // Each stream may be on its way from one block to the next.
    const std::uint64_t size_bytes = std::min(size_bytes_, (2 * stream_count + kMaxReadaheadCount) * kBlockSizeBytes);
    cache->change_reservation(std::exchange(reserved_size_bytes_, size_bytes), size_bytes);
  }

 private:
  // Arrow can neither send If-Match nor return a range's ETag. One request covers every block that has arrived.
  void check_version() {
    const Clock::time_point start_time = Clock::now();
    check_argument(S3ObjectFile(uri_).version_ == version_,
                   "cannot read {}: the file changed while it was read; retry once it is complete", uri_.string());
    version_check_time_ = start_time;
  }

  // Returns a block that holds the first byte of `range`.
  Block request_block(ByteRange range) {
    const auto cache = cache_->lock();
    const auto planned = block_indexes_.upper_bound(range.offset);
    const bool is_planned = planned != block_indexes_.end() && blocks_[planned->second].offset <= range.offset;
    const Block* cached = cache->find_block(object_key_, range.offset);
    if (cached == nullptr && is_planned) {
      // Another plan's block may hold its start.
      const ByteRange& whole = blocks_[planned->second];
      const bool has_start = cache->find_block(object_key_, whole.offset) != nullptr;
      range = has_start ? ByteRange{range.offset, whole.get_end() - range.offset} : whole;
    }
    Block block = cached != nullptr ? *cached : cache->add_block(fetch_block(range));
    if (is_planned && std::exchange(last_block_index_, planned->second) != planned->second) read_ahead(*cache);
    return block;
  }

  // The window is twice the run of blocks that were read before this one, so an isolated read fetches one block.
  void read_ahead(BlockCache& cache) {
    std::size_t run_length = 0;
    while (run_length < std::min(last_block_index_, kMaxReadaheadCount / 2) &&
           cache.find_block(object_key_, blocks_[last_block_index_ - run_length - 1].offset) != nullptr) {
      ++run_length;
    }
    const std::size_t end_index = std::min(blocks_.size(), last_block_index_ + 1 + 2 * run_length);
    for (std::size_t index = last_block_index_ + 1; index < end_index; ++index) {
      if (cache.find_block(object_key_, blocks_[index].offset) == nullptr) cache.add_block(fetch_block(blocks_[index]));
    }
  }

  [[nodiscard]] Block fetch_block(ByteRange range) const {
    const auto size_bytes = static_cast<std::int64_t>(range.size_bytes);
    const auto check_size = [size_bytes](const std::shared_ptr<arrow::Buffer>& bytes) -> arrow::Result<BlockContents> {
      if (bytes->size() != size_bytes) return arrow::Status::IOError("the response is truncated");
      return BlockContents{bytes, Clock::now()};
    };
    return {object_key_, range, file_->ReadAsync(static_cast<std::int64_t>(range.offset), size_bytes).Then(check_size)};
  }

  std::filesystem::path uri_;
  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t version_ = 0;
  std::uint64_t object_key_ = 0;
  // The object still had version_ after this time, so the blocks that arrived earlier are of that version.
  std::atomic<Clock::time_point> version_check_time_ = Clock::now();
  std::shared_ptr<Guarded<BlockCache>> cache_ = get_block_cache();

  // Guarded by the cache's lock.
  std::vector<ByteRange> blocks_;
  std::map<std::uint64_t, std::size_t> block_indexes_;  // By the block's end.
  std::size_t last_block_index_ = 0;
  std::uint64_t reserved_size_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ObjectFile> open_s3_object(const std::filesystem::path& uri) {
  return std::make_unique<S3ObjectFile>(uri);
}

}  // namespace coreset
