#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>

#include "catalog/log/log_storage.h"
#include "job_store/database.h"

namespace coreset {

// The job store's replica of the catalog log. Its writes are fenced by the lease, and may use the space that is
// reserved for a full disk, since ending or deleting a job commits an entry. Only set_epoch is thread-safe.
class LogTables final : public LogStorage {
 public:
  // `epoch` comes from acquire_lease. `sqlite_path` is empty for PostgreSQL. `database` must outlive the object.
  LogTables(Database& database, std::uint64_t epoch, std::filesystem::path sqlite_path)
      : database_(database), epoch_(epoch), sqlite_path_(std::move(sqlite_path)) {}

  // A step of migrate_schema.
  static void create_tables(Transaction& transaction);

  // Follows raise_lease_epoch.
  void set_epoch(std::uint64_t epoch) { epoch_ = epoch; }

  // A state that was stored at another host, path, server, database or schema has no replica ID.
  [[nodiscard]] ReplicaState load_state() override;
  void store_state(const ReplicaState& state, std::uint64_t kept_count) override;
  bool compact_entries(const ReplicaState& state, std::span<const std::uint64_t> indexes) override;
  void check_ownership() override;
  [[nodiscard]] std::string describe_server() override { return database_.describe_server(); }

 private:
  // Returns a state with only its location and table ID.
  [[nodiscard]] ReplicaState read_location() const;
  // Appends the stored entries up to the first that is missing or damaged.
  void read_entries(EntryChain& chain) const;
  // Throws kDataLoss if a table is missing or has a damaged page.
  void read_state(ReplicaState& state) const;

  Database& database_;
  std::atomic<std::uint64_t> epoch_;
  std::filesystem::path sqlite_path_;
  // Of the last state that was loaded or stored.
  proto::LogPosition last_position_;
  // The next write creates the tables again.
  bool has_damaged_tables_ = false;
};

}  // namespace coreset
