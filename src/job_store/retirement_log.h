#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>

#include "job_store/catalog.h"
#include "proto/retirement_log.pb.h"

namespace coreset {

// Keeps each retirement outside the job store's backups until its site returns. Every other change of the catalog is on
// a holder's disk, but a retirement needs no holder. This base class stores nothing. Thread-safe. Errors are those of
// JobStore.
class RetirementLog {
 public:
  virtual ~RetirementLog() = default;

  // Both call the method of `catalog` with the same name, and then update the log.
  void retire_site(Catalog& catalog, const std::string& dataset, const std::string& site, bool should_purge,
                   std::chrono::milliseconds unix_time);
  void accept_version(Catalog& catalog, const std::string& dataset, const proto::SiteRecord& record,
                      std::chrono::milliseconds unix_time);
  // Repeats the retirements that the restored `catalog` lacks. Returns false at once if an earlier call has succeeded.
  bool replay_retirements(Catalog& catalog);

 protected:
  // These are called with mutex_ locked. The first skips damaged entries.
  [[nodiscard]] virtual proto::RetirementList load_entries() const { return {}; }
  virtual void add_entry(const proto::Retirement& /*retirement*/) {}
  virtual void remove_entries(const std::string& /*dataset*/, const std::string& /*site*/) {}

 private:
  // Held across a write to the catalog and the matching change of the log. Guards has_replayed_.
  std::mutex mutex_;
  bool has_replayed_ = false;
};

// Uses a file beside the database.
std::unique_ptr<RetirementLog> create_sqlite_retirement_log(const std::filesystem::path& database_path);

// Uses a new table for each entry, since `pg_restore --clean` replaces only the tables that its dump has.
std::unique_ptr<RetirementLog> create_postgresql_retirement_log(const FencedDatabase& database);

}  // namespace coreset
