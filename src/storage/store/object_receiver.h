#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <vector>

#include "catalog/catalog_client.h"
#include "proto/copy.pb.h"
#include "proto/object_store.pb.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Stores an ObjectSender's chunks as new objects, in which registered rows become copied ones. Not thread-safe.
//
// It holds the writer lock only during a call, so a slow transfer delays no ingest and no purge. A synchronization
// between two calls aborts and deletes the unbound objects, and removes a marker file; every later call then throws.
// So no row is written after a purge that the holder has confirmed.
class ObjectReceiver {
 public:
  // Synchronizes the directory. Every method throws kUnavailable if another process is writing it, and as
  // plan_copy_binding does.
  ObjectReceiver(StoreContext context, const proto::CopyOrder& order, std::unique_ptr<CatalogClient> catalog);
  // Removes the objects that it has not sent to the catalog.
  ~ObjectReceiver();

  // Throws kResourceExhausted if an object would take more than half of the disk's free space.
  void write_chunk(const proto::CopyChunk& chunk);
  // Verifies the objects as the disk has them, and binds them in one entry.
  void commit_objects();

 private:
  class ObjectWriter;

  [[nodiscard]] std::unique_ptr<FileLock> lock_directory() const;
  [[nodiscard]] std::unique_ptr<FileLock> resume_transfer() const;

  const StoreContext context_;
  const std::unique_ptr<CatalogClient> catalog_;
  const std::filesystem::path marker_path_;
  proto::CatalogRequest request_;
  std::vector<proto::ObjectHeader> headers_;  // Of the complete objects.
  std::unique_ptr<ObjectWriter> writer_;
  std::set<std::uint64_t> unsent_object_ids_;
};

}  // namespace coreset
