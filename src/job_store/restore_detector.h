#pragma once

#include <filesystem>
#include <memory>

#include "job_store/catalog.h"

namespace coreset {

// Tells whether the job store was restored from a backup, so that its catalog may lack acknowledged ingests. The
// evidence must lie outside the backup, and therefore depends on the back end. Thread-safe. This base class is for a
// store that cannot be restored.
class RestoreDetector {
 public:
  virtual ~RestoreDetector() = default;

  // Stays true, also across restarts, until confirm_catalog. Call it before a leader's first write to the catalog.
  [[nodiscard]] virtual bool is_restored() { return false; }
  virtual void confirm_catalog() {}
  // Call it after each write to the catalog, before the write is acknowledged.
  virtual void record_commit() {}
};

// Keeps the catalog's commit count in a file beside the database. `catalog` must outlive the detector.
std::unique_ptr<RestoreDetector> create_sqlite_restore_detector(const Catalog& catalog,
                                                                const std::filesystem::path& database_path);

// Compares the object IDs of the database and the catalog's table with the recorded ones. pg_restore changes them, and
// streaming replication does not.
std::unique_ptr<RestoreDetector> create_postgresql_restore_detector(const Catalog& catalog);

}  // namespace coreset
