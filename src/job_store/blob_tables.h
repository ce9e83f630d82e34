#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "job_store/database.h"

namespace coreset {

inline constexpr std::size_t kBlobChunkSizeBytes = std::size_t{1} << 20;

// The statements on one job's blobs. The table `blobs` lists the keys. A value is a sequence of chunks, each with the
// XXH3 of the whole value, so its size has no limit. Where the back end retains deleted rows, each job has a chunk
// table of its own, and dropping that unlinks its files.
class BlobTables {
 public:
  BlobTables(const SqlDialect& dialect, Transaction& transaction, std::string job_id);

  // Must precede the job's first write_blob.
  void create_chunk_table();
  // Only for a job with a table of its own.
  void drop_chunk_table();

  void write_blob(const std::string& key, std::string_view value, std::int64_t checksum);
  [[nodiscard]] bool has_blob(const std::string& key);
  // Throws kDataLoss if a chunk is missing or damaged.
  [[nodiscard]] std::string read_blob(const std::string& key);
  // In ascending order.
  [[nodiscard]] std::vector<std::string> list_keys();

  // A deletion takes several transactions, each small enough for the reserved space: the first function hides the
  // blobs, and each call of the second frees a few chunks. Both return true once nothing remains to be done.
  bool mark_blobs_deleted(const std::function<bool(const std::string&)>& is_kept);
  bool delete_marked_chunks();

  // Moves the values of schema version 1 from `blobs` into chunks.
  static void migrate_to_version_2(const SqlDialect& dialect, Transaction& transaction);
  // Returns the unknown jobs that have a table, which restoring an older backup over the database leaves.
  [[nodiscard]] static std::vector<std::string> list_orphaned_job_ids(const SqlDialect& dialect,
                                                                      Transaction& transaction);

 private:
  Transaction& transaction_;
  std::string job_id_;
  bool has_own_table_;
  std::string chunk_table_;
};

}  // namespace coreset
