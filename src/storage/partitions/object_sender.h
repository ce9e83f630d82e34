#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "proto/copy.pb.h"
#include "proto/object_store.pb.h"
#include "storage/partitions/snapshot.h"

namespace coreset {

// Reads objects in full, and compares every row, ID and weight with its checksum. Needs no lock. Not thread-safe.
class ObjectSender {
 public:
  ObjectSender(StoreContext context, std::vector<std::uint64_t> object_ids)
      : context_(std::move(context)), object_ids_(std::move(object_ids)) {}

  // Returns false after the last chunk, and only then are all chunks verified. Throws kDataLoss if an object is missing
  // or damaged.
  bool read_chunk(proto::CopyChunk& chunk);

 private:
  const StoreContext context_;
  const std::vector<std::uint64_t> object_ids_;
  std::size_t next_object_index_ = 0;
  // These belong to the object in progress.
  proto::ObjectHeader header_;
  std::unique_ptr<Snapshot> snapshot_;
  std::unique_ptr<RowReader> reader_;
  int extent_index_ = 0;
  std::uint64_t extent_row_count_ = 0;  // Read so far.
  RowBatch batch_;
};

}  // namespace coreset
