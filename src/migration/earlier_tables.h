// Reads the catalog tables of job store versions 1 to 6.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "job_store/database.h"
#include "proto/earlier_formats.pb.h"

namespace coreset {

using TableNames = std::set<std::string, std::less<>>;

// A partition and the site's versions that have it: from added_version until before removed_version, or 0 for no end.
struct EarlierLifetime {
  proto::earlier::Partition partition;
  std::uint64_t added_version = 0;
  std::uint64_t removed_version = 0;
};

struct EarlierSite {
  // Has version 0 for a site that has only reservations. Includes their holders.
  proto::earlier::Site entry;
  // Omits damaged rows. No checksum covers the version numbers.
  std::vector<EarlierLifetime> history;
};

// By dataset and site.
using EarlierSites = std::map<std::pair<std::string, std::string>, EarlierSite>;

// Returns those of the tables that the job store has.
[[nodiscard]] TableNames list_earlier_tables(const SqlDialect& dialect, Transaction& transaction);

// The file in which an earlier release counted the commits of a SQLite job store.
[[nodiscard]] std::filesystem::path get_commit_count_path(const std::filesystem::path& sqlite_path);

// Throws kDataLoss after a restore that the earlier release has not confirmed. `sqlite_path` is empty for PostgreSQL.
void check_restore_confirmed(Transaction& transaction, const TableNames& tables,
                             const std::filesystem::path& sqlite_path);

// Throws kDataLoss if a site's entry is damaged and has no intact copy.
[[nodiscard]] EarlierSites read_earlier_sites(Transaction& transaction, const TableNames& tables);

}  // namespace coreset
