#include "migration/earlier_tables.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <optional>

#include "job_store/stored_value.h"

namespace coreset {
namespace {

using SiteKey = EarlierSites::key_type;

constexpr std::array<std::string_view, 10> kTableNames = {
    "site_versions",       "site_dimensions",      "catalog_sites", "catalog_partitions", "catalog_identity",
    "catalog_site_copies", "catalog_reservations", "restore_state", "verified_holders",   "earlier_lease"};

[[noreturn]] void refuse_import(std::string_view reason, std::string_view remedy) {
  throw Error(ErrorCode::kDataLoss,
              "cannot upgrade the job store: {}. Restore its backup, start the earlier release, {}, and upgrade again",
              reason, remedy);
}

[[noreturn]] void refuse_damaged_site(const SiteKey& key) {
  refuse_import(fmt::format("the entry of site={} of dataset={} is damaged", key.second, key.first),
                "run `coreset site-accept` at each holder of that site");
}

template <typename Message>
std::optional<Message> parse_intact_message(const SqlRow& row) {
  try {
    return parse_stored_message<Message>(row);
  } catch (const Error& error) {
    spdlog::warn("skipping a damaged row of the earlier catalog: {}", error.what());
    return std::nullopt;
  }
}

// Returns 0 without the file. Its format 2 starts with a line of text, and its format 1 with the count.
std::int64_t read_commit_count(const std::filesystem::path& sqlite_path) {
  std::ifstream file(get_commit_count_path(sqlite_path));
  if (std::string header; file.peek() == 'c') std::getline(file, header);
  std::int64_t commit_count = 0;
  file >> commit_count;
  return commit_count;
}

void read_version_1_sites(Transaction& transaction, EarlierSites& sites) {
  for (const SqlRow& row :
       transaction.execute("SELECT site, checksum, value, dataset, COALESCE(feature_name_checksum, 0)"
                           " FROM site_versions LEFT JOIN site_dimensions USING (dataset, site)")) {
    const SiteKey key(row.get_string(3), row.get_string(0));
    const auto version = parse_intact_message<proto::SiteVersion>(row);
    if (!version) refuse_damaged_site(key);
    proto::earlier::Site& entry = sites[key].entry;
    *entry.mutable_version() = *version;
    entry.set_last_unlisted_version(version->version());
    entry.mutable_schema()->set_dimension(version->dimension());
    entry.mutable_schema()->set_feature_name_checksum(std::bit_cast<std::uint64_t>(row.get_integer(4)));
    proto::earlier::Holder& holder = *entry.add_holders();
    holder.set_name(key.second);
    *holder.mutable_version() = *version;
  }
}

// Returns the intact entries of `table`, and adds the key columns of the others to `damaged_keys`.
EarlierSites read_entries(Transaction& transaction, std::string_view table, std::set<SiteKey>& damaged_keys) {
  EarlierSites sites;
  for (const SqlRow& row : transaction.execute(fmt::format("SELECT site, checksum, value, dataset FROM {}", table))) {
    SiteKey key(row.get_string(3), row.get_string(0));
    std::optional<proto::earlier::Site> entry = parse_intact_message<proto::earlier::Site>(row);
    if (!entry) {
      damaged_keys.insert(key);
      continue;
    }
    // No checksum covers the key columns.
    if (!entry->dataset().empty()) key = {entry->dataset(), entry->version().site()};
    proto::earlier::Site& newest = sites[key].entry;
    if (entry->write_count() >= newest.write_count()) newest = *std::move(entry);
  }
  return sites;
}

void read_sites(Transaction& transaction, const TableNames& tables, EarlierSites& sites) {
  std::set<SiteKey> damaged_keys;
  sites = read_entries(transaction, "catalog_sites", damaged_keys);
  std::set<SiteKey> damaged_copy_keys;
  EarlierSites copies;
  if (!damaged_keys.empty() && tables.contains("catalog_site_copies")) {
    copies = read_entries(transaction, "catalog_site_copies", damaged_copy_keys);
  }
  for (const SiteKey& key : damaged_keys) {
    if (!copies.contains(key)) refuse_damaged_site(key);
    sites[key] = copies.at(key);
  }
  for (const auto& [key, site] : sites) {
    const auto lacks_digest = [](const proto::earlier::Partition& partition) { return partition.digest().empty(); };
    if (site.entry.is_rebuilt() && !site.entry.is_retired() &&
        (site.entry.holders().empty() || std::ranges::any_of(site.entry.partitions(), lacks_digest))) {
      refuse_damaged_site(key);
    }
  }
  for (const SqlRow& row : transaction.execute(
           "SELECT site, checksum, value, dataset, added_version, removed_version FROM catalog_partitions")) {
    const auto site = sites.find({row.get_string(3), row.get_string(0)});
    auto partition = parse_intact_message<proto::earlier::Partition>(row);
    if (site == sites.end() || !partition) continue;
    site->second.history.emplace_back(*std::move(partition), row.get_integer(4), row.get_integer(5));
  }
}

void read_reservations(Transaction& transaction, EarlierSites& sites) {
  for (const SqlRow& row : transaction.execute("SELECT key, checksum, value FROM catalog_reservations")) {
    const auto reservation = parse_intact_message<proto::earlier::Reservation>(row);
    if (!reservation) continue;
    proto::earlier::Site& entry = sites[{reservation->dataset(), reservation->site()}].entry;
    if (!std::ranges::contains(entry.holders(), reservation->holder(), &proto::earlier::Holder::name)) {
      entry.add_holders()->set_name(reservation->holder());
    }
  }
}

}  // namespace

TableNames list_earlier_tables(const SqlDialect& dialect, Transaction& transaction) {
  TableNames tables;
  for (const SqlRow& row : transaction.execute(std::string(dialect.list_tables))) {
    if (std::ranges::contains(kTableNames, row.get_string(0))) tables.insert(row.get_string(0));
  }
  return tables;
}

std::filesystem::path get_commit_count_path(const std::filesystem::path& sqlite_path) {
  return std::filesystem::path(sqlite_path) += ".commits";
}

void check_restore_confirmed(Transaction& transaction, const TableNames& tables,
                             const std::filesystem::path& sqlite_path) {
  const auto select_integer = [&](const std::string& query) { return transaction.execute(query).at(0).get_integer(0); };
  if ((tables.contains("restore_state") && select_integer("SELECT is_restored FROM restore_state") != 0) ||
      (tables.contains("catalog_sites") && !sqlite_path.empty() &&
       read_commit_count(sqlite_path) > select_integer("SELECT COALESCE(SUM(commit_count), 0) FROM catalog_sites"))) {
    refuse_import("it was restored from a backup, and may lack acknowledged commands",
                  "complete that release's restore procedure with `coreset confirm-restore`");
  }
}

EarlierSites read_earlier_sites(Transaction& transaction, const TableNames& tables) {
  EarlierSites sites;
  if (tables.contains("site_versions")) {
    read_version_1_sites(transaction, sites);
    return sites;
  }
  if (tables.contains("catalog_sites")) read_sites(transaction, tables, sites);
  if (tables.contains("catalog_reservations")) read_reservations(transaction, sites);
  return sites;
}

}  // namespace coreset
