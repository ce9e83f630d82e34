#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "job_store/database.h"

namespace coreset {

inline constexpr std::size_t kBlobChunkSizeBytes = std::size_t{1} << 20;

// The statements on one job's blobs. The table `blobs` lists the keys. A value is a sequence of chunks, each with the
// XXH3 of the whole value, so its size has no limit. Where the back end retains deleted rows, each job has a chunk
// table of its own, and dropping that unlinks its files.
//
// Several jobs may list one value under the same key. Its chunks are stored under the ID of its holder, at first the
// job that wrote it. Invariant: with a table per job, the holder has a row in `blobs` for each value that it holds.
class BlobTables {
 public:
  BlobTables(const SqlDialect& dialect, Transaction& transaction, std::string job_id);

  // Must precede the job's first write_blob.
  void create_chunk_table();
  // Only for a job with a table of its own.
  void drop_chunk_table();

  // `key` must not be shared.
  void write_blob(const std::string& key, std::string_view value, std::int64_t checksum);
  // See JobStore.
  std::set<std::string> link_blobs(const std::string& source_job_id, const std::set<std::string>& keys);
  // Returns nothing if the job has no such blob.
  [[nodiscard]] std::optional<std::string> find_holder(const std::string& key);
  // Reads a value that this job holds. Throws kDataLoss if a chunk is missing or damaged.
  [[nodiscard]] std::string read_blob(const std::string& key);
  // In ascending order.
  [[nodiscard]] std::vector<std::string> list_keys();
  // Returns those of `keys` whose value another job holds or lists.
  [[nodiscard]] std::vector<std::string> list_shared_keys(const std::vector<std::string>& keys);

  // A deletion takes several transactions, each small enough for the reserved space. The first function hides the
  // blobs. Each call of the second moves a few of their values, if the job has a table of its own, to that of the
  // newest job that lists them. Each call of the third then frees a few chunks that no job lists. Those two return true
  // once nothing remains for them to do.
  void mark_blobs_deleted(const std::vector<std::string>& keys);
  bool move_linked_values();
  bool delete_marked_chunks();

  // Moves the values of schema version 1 from `blobs` into chunks.
  static void migrate_to_version_2(const SqlDialect& dialect, Transaction& transaction);
  // Makes each job the holder of its values.
  static void migrate_to_version_7(Transaction& transaction);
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
