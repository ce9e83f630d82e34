#include "job_store/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <set>
#include <unordered_map>

#include "base/error.h"
#include "base/hash.h"
#include "base/partition_digest.h"
#include "job_store/holder_removals.h"
#include "job_store/partition_history.h"
#include "job_store/record_merge.h"
#include "job_store/site_copies.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

constexpr std::string_view kSelectSites = "SELECT site, checksum, value, dataset FROM catalog_sites";

// Reads a row of kSelectSites. Its key columns count only if its value is damaged. Damage affects no other site.
proto::CatalogSite parse_site(Transaction& transaction, const SqlRow& row) {
  try {
    return parse_stored_message<proto::CatalogSite>(row);
  } catch (const Error&) {
    const std::string& name = row.get_string(0);
    const std::string& dataset = row.get_string(3);
    if (std::optional<proto::CatalogSite> copy = load_site_copy(transaction, dataset, name)) {
      spdlog::warn(
          "the catalog's entry of site={} of dataset={} is damaged; using its copy until the site's next ingest "
          "or `coreset site-accept` repairs it",
          name, dataset);
      return *std::move(copy);
    }
    spdlog::error("site={} of dataset={} {}", name, dataset, kDamagedSiteReason);
    const std::vector<PartitionLifetime> lifetimes = PartitionHistory(transaction, dataset, name).load_lifetimes();
    proto::CatalogSite site = rebuild_site(name, lifetimes);
    site.set_dataset(dataset);
    site.set_history_checksum(compute_history_checksum(lifetimes));
    return site;
  }
}

// Runs `operation`, and names the dataset and the site in the message of a conflict.
void name_conflicts(const std::string& dataset, const proto::SiteRecord& record,
                    const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) throw;
    throw Error(ErrorCode::kConflict, "cannot record dataset={} at site={}: {}", dataset, record.version().site(),
                error.what());
  }
}

// Throws kConflict if `result` lacks a partition that the command with `order` ingests, or has one that it removes.
void check_command_applied(const proto::CatalogSite& site, const proto::SiteRecord& record, std::uint64_t order,
                           const proto::CatalogSite& result) {
  for (const proto::Partition& partition : record.partitions()) {
    if (order == 0 || partition.order() != order) continue;
    if (!contains_partition(result.partitions(), partition)) throw make_concurrent_change_error(partition.name());
  }
  for (const proto::Partition& partition : record.removed_partitions()) {
    if (!contains_partition(result.partitions(), partition)) continue;
    throw Error(ErrorCode::kConflict,
                "partition={} was not removed, because another holder ingested it during this command; nothing was "
                "changed. Check `coreset partitions` before repeating this command",
                partition.name());
  }
  // A restore would replay a stored replacement, even if an overlapping command prevailed over it.
  for (const proto::Removal& removal : record.removals()) {
    if (removal.digest().empty() || removal.order() != order) continue;
    for (const proto::Partition& partition : site.partitions()) {
      if (is_removed_by(partition, removal) && contains_partition(result.partitions(), partition) &&
          !contains_partition(record.partitions(), partition)) {
        throw make_concurrent_change_error(partition.name());
      }
    }
  }
}

// Returns the highest order of `record` and of the earlier records of `site`, which may be null.
std::uint64_t find_last_record_order(const proto::CatalogSite* site, const proto::SiteRecord& record) {
  std::uint64_t order = record.order();
  if (site == nullptr) return order;
  for (const proto::CatalogHolder& holder : site->holders()) order = std::max(order, get_recorded_order(holder));
  return order;
}

}  // namespace

// One dataset's sites and reservations in memory, and the rules that span sites. Thread-safe.
class Catalog::DatasetState {
 public:
  [[nodiscard]] CatalogSnapshot get_snapshot() const {
    const std::scoped_lock lock(mutex_);
    return sites_;
  }

  [[nodiscard]] std::shared_ptr<const proto::CatalogSite> find_site(const std::string& name) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = sites_.find(name);
    return entry == sites_.end() ? nullptr : entry->second;
  }

  void set_site(const std::string& name, const proto::CatalogSite& site, bool has_new_partitions = false) {
    const std::scoped_lock lock(mutex_);
    if (has_new_partitions) changed_sites_.insert(name);
    const bool has_rows = site.partitions().empty()
                              ? site.version().row_count() > 0
                              : std::ranges::any_of(site.partitions(), &proto::Partition::row_count);
    set_claim({name, ""}, has_rows ? site.schema() : proto::DatasetSchema(), site.partitions());
    sites_[name] = std::make_shared<const proto::CatalogSite>(site);
  }

  // Throws kConflict if `record` contradicts another site's version or reservation. If a restore has lost `record`, the
  // versions that no command has changed under this leader may be outdated, and do not count.
  void reserve_record(const proto::SiteRecord& record, bool is_lost_record) {
    const std::string& site = record.version().site();
    const bool has_rows = std::ranges::any_of(record.partitions(), &proto::Partition::row_count);
    const proto::DatasetSchema schema = has_rows ? record.schema() : proto::DatasetSchema();
    const std::scoped_lock lock(mutex_);
    const auto is_binding = [&](const Owner& owner) {
      return owner.first != site && (!is_lost_record || !owner.second.empty() || changed_sites_.contains(owner.first));
    };
    for (const auto& [owner, claim] : claims_) {
      if (!is_binding(owner)) continue;
      const std::string difference = describe_schema_difference(schema, claim.schema);
      if (!difference.empty()) throw Error(ErrorCode::kConflict, "{} as at site={}", difference, owner.first);
    }
    check_store_unclaimed(record);
    const auto entry = sites_.find(site);
    for (const proto::Partition& partition : record.partitions()) {
      if (entry != sites_.end() && contains_partition(entry->second->partitions(), partition)) continue;
      for (const proto::PartitionFile& file : partition.files()) check_file_unclaimed(partition, file, is_binding);
    }
    set_claim({site, record.holder()}, schema, record.partitions());
  }

  // Returns the names of the partitions of `record` whose columns or files contradict another site's.
  [[nodiscard]] std::set<std::string> list_conflicting_names(const proto::SiteRecord& record) const {
    const std::string& site = record.version().site();
    const std::scoped_lock lock(mutex_);
    const bool has_other_schema = std::ranges::any_of(claims_, [&](const auto& entry) {
      return entry.first.first != site && !describe_schema_difference(record.schema(), entry.second.schema).empty();
    });
    const auto is_claimed = [&](const proto::PartitionFile& file) {
      const auto [first, end] = file_owners_.equal_range(file.id_file_checksum());
      return std::any_of(first, end, [&](const auto& entry) { return entry.second->first != site; });
    };
    std::set<std::string> names;
    for (const proto::Partition& partition : record.partitions()) {
      if (has_other_schema || std::ranges::any_of(partition.files(), is_claimed)) names.insert(partition.name());
    }
    return names;
  }

  void release_record(const proto::SiteRecord& record) {
    const std::scoped_lock lock(mutex_);
    erase_claim({record.version().site(), record.holder()});
  }

  void release_reservations(const std::string& site) {
    const std::scoped_lock lock(mutex_);
    for (auto claim = claims_.upper_bound({site, ""}); claim != claims_.end() && claim->first.first == site;) {
      erase_claim((claim++)->first);
    }
  }

  [[nodiscard]] ReservedOrders get_reserved_orders() const {
    const std::scoped_lock lock(mutex_);
    return reserved_orders_;
  }

  [[nodiscard]] ReservedOrders::mapped_type get_reserved_orders(const std::string& site) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = reserved_orders_.find(site);
    return entry == reserved_orders_.end() ? ReservedOrders::mapped_type() : entry->second;
  }

  [[nodiscard]] std::uint64_t find_last_reserved_order(const std::string& site) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = reserved_orders_.find(site);
    return entry == reserved_orders_.end() ? 0 : std::ranges::max(entry->second | std::views::values);
  }

  void set_reserved_order(const proto::CatalogReservation& reservation) {
    const std::scoped_lock lock(mutex_);
    reserved_orders_[reservation.site()][reservation.holder()] = reservation.order();
  }

  // Held across a site's write and the matching change in memory.
  [[nodiscard]] std::mutex& get_write_mutex(const std::string& site) {
    const std::scoped_lock lock(mutex_);
    return write_mutexes_[site];
  }

 private:
  // A site, and the holder of a reservation or the empty string for the recorded version.
  using Owner = std::pair<std::string, std::string>;
  struct Claim {
    proto::DatasetSchema schema;
    std::vector<std::uint64_t> file_checksums;
  };

  void check_store_unclaimed(const proto::SiteRecord& record) const {
    if (record.version().version() == 0) return;
    for (const auto& [name, site] : sites_) {
      for (const proto::CatalogHolder& holder : site->holders()) {
        if (holder.version().store_id() != record.version().store_id() || name == record.version().site()) continue;
        throw Error(ErrorCode::kConflict, "the disk has store_id={:016x}, which belongs to site={}; remove the copy",
                    record.version().store_id(), name);
      }
    }
  }

  void check_file_unclaimed(const proto::Partition& partition, const proto::PartitionFile& file,
                            const std::function<bool(const Owner&)>& is_binding) const {
    for (auto [entry, end] = file_owners_.equal_range(file.id_file_checksum()); entry != end; ++entry) {
      if (!is_binding(*entry->second)) continue;
      throw Error(ErrorCode::kConflict,
                  "site={} has the rows and IDs of {} already; remove them there first, or use --replica-of",
                  entry->second->first,
                  file.name().empty() ? "a file of partition=" + partition.name() : "file=" + file.name());
    }
  }

  void erase_claim(const Owner& owner) {
    const auto claim = claims_.find(owner);
    if (claim == claims_.end()) return;
    for (const std::uint64_t checksum : claim->second.file_checksums) {
      const auto [first, end] = file_owners_.equal_range(checksum);
      file_owners_.erase(std::find_if(first, end, [&](const auto& entry) { return entry.second == &claim->first; }));
    }
    claims_.erase(claim);
  }

  void set_claim(const Owner& owner, const proto::DatasetSchema& schema,
                 const google::protobuf::RepeatedPtrField<proto::Partition>& partitions) {
    erase_claim(owner);
    auto& [stored_owner, claim] = *claims_.emplace(owner, Claim{.schema = schema}).first;
    for (const proto::Partition& partition : partitions) {
      for (const proto::PartitionFile& file : partition.files()) {
        if (file.id_file_checksum() == 0) continue;
        claim.file_checksums.push_back(file.id_file_checksum());
        file_owners_.emplace(file.id_file_checksum(), &stored_owner);
      }
    }
  }

  // Guards all other members, and is never held during I/O.
  mutable std::mutex mutex_;
  CatalogSnapshot sites_;
  ReservedOrders reserved_orders_;
  std::set<std::string> changed_sites_;
  std::map<Owner, Claim> claims_;
  // Indexes the file checksums of claims_.
  std::unordered_multimap<std::uint64_t, const Owner*> file_owners_;
  std::map<std::string, std::mutex> write_mutexes_;
};

Catalog::Catalog(const FencedDatabase& database) : database_(database) {}

Catalog::~Catalog() = default;

void Catalog::load_datasets_locked() {
  if (is_loaded_) return;
  decltype(datasets_) datasets;
  const auto get_state = [&](const std::string& dataset) -> DatasetState& {
    return *datasets.try_emplace(dataset, std::make_unique<DatasetState>()).first->second;
  };
  // A query for one dataset would miss a row whose key columns are damaged.
  database_.run_read_transaction([&](Transaction& transaction) {
    for (const SqlRow& row : transaction.execute(std::string(kSelectSites))) {
      const proto::CatalogSite site = parse_site(transaction, row);
      DatasetState& state = get_state(site.dataset());
      const auto other = state.find_site(site.version().site());
      // A rebuilt entry has lost its write_count.
      if (other &&
          std::pair(other->is_rebuilt(), other->write_count()) > std::pair(site.is_rebuilt(), site.write_count()))
        continue;
      state.set_site(site.version().site(), site);
    }
    for (const SqlRow& row : transaction.execute("SELECT key, checksum, value FROM catalog_reservations")) {
      try {
        const auto reservation = parse_stored_message<proto::CatalogReservation>(row);
        get_state(reservation.dataset()).set_reserved_order(reservation);
      } catch (const Error& error) {
        spdlog::error("a purge may miss an interrupted ingest until `coreset site-collect` runs at its holder: {}",
                      error.what());
      }
    }
  });
  datasets_ = std::move(datasets);
  is_loaded_ = true;
}

Catalog::DatasetState& Catalog::load_dataset(const std::string& dataset) {
  const std::scoped_lock lock(mutex_);
  load_datasets_locked();
  std::unique_ptr<DatasetState>& state = datasets_[dataset];
  if (!state) state = std::make_unique<DatasetState>();
  return *state;
}

std::vector<std::string> Catalog::list_datasets() {
  const std::scoped_lock lock(mutex_);
  load_datasets_locked();
  std::vector<std::string> datasets;
  for (const auto& [dataset, state] : datasets_) {
    if (!state->get_snapshot().empty()) datasets.push_back(dataset);
  }
  return datasets;
}

ReservedOrders Catalog::get_reserved_orders(const std::string& dataset) {
  return load_dataset(dataset).get_reserved_orders();
}

ReservedOrders::mapped_type Catalog::get_reserved_orders(const std::string& dataset, const std::string& site) {
  return load_dataset(dataset).get_reserved_orders(site);
}

std::uint64_t Catalog::compute_min_order(const std::string& dataset, const std::string& site,
                                         std::chrono::milliseconds unix_time) {
  // The time exceeds the orders that a restore has lost, but after a step back not those of interrupted commands.
  return std::max(static_cast<std::uint64_t>(unix_time.count()),
                  load_dataset(dataset).find_last_reserved_order(site) + 1);
}

CatalogSnapshot Catalog::get_snapshot(const std::string& dataset) { return load_dataset(dataset).get_snapshot(); }

std::shared_ptr<const proto::CatalogSite> Catalog::find_site(const std::string& dataset, const std::string& site) {
  return load_dataset(dataset).find_site(site);
}

std::optional<proto::SiteVersion> Catalog::find_holder_version(const std::string& dataset, const std::string& site,
                                                               const std::string& holder) {
  const auto entry = find_site(dataset, site);
  const proto::CatalogHolder* found = entry ? find_holder(*entry, holder) : nullptr;
  return found == nullptr ? std::nullopt : std::optional(found->version());
}

std::map<std::string, std::vector<proto::Partition>> Catalog::load_partitions(
    const std::string& dataset, const proto::VersionList& versions) const {
  std::map<std::string_view, const proto::SiteVersion*> selections;
  std::int64_t min_version = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_version = 0;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.version() == 0) continue;
    selections[version.site()] = &version;
    min_version = std::min(min_version, static_cast<std::int64_t>(version.version()));
    max_version = std::max(max_version, static_cast<std::int64_t>(version.version()));
  }
  std::map<std::string, std::vector<proto::Partition>> partitions;
  for (const SqlRow& row :
       database_.run_query(fmt::format("{} AND added_version <= $2 AND (removed_version = 0 OR removed_version > $3)",
                                       kSelectPartitions),
                           {dataset, max_version, min_version})) {
    const auto selection = selections.find(row.get_string(0));
    if (selection == selections.end()) continue;
    const proto::SiteVersion& version = *selection->second;
    PartitionLifetime lifetime = parse_lifetime(row);
    if (lifetime.added_version <= version.version() &&
        (lifetime.removed_version == 0 || version.version() < lifetime.removed_version) &&
        is_partition_selected(lifetime.partition.name(), version.first_partition(), version.last_partition())) {
      if (lifetime.partition.digest().empty()) {
        throw Error(ErrorCode::kDataLoss, "partition={} of site={} has a damaged entry in the job store; {}",
                    lifetime.partition.name(), version.site(),
                    lifetime.removed_version == 0 ? "run `coreset site-accept` at a holder" : "restore a backup");
      }
      partitions[version.site()].push_back(std::move(lifetime.partition));
    }
  }
  for (auto& [site, list] : partitions) std::ranges::sort(list, {}, &proto::Partition::name);
  return partitions;
}

std::set<std::string> Catalog::load_row_digests(const std::string& dataset, const std::string& site) const {
  std::set<std::string> digests;
  database_.run_read_transaction([&](Transaction& transaction) {
    for (const PartitionLifetime& lifetime : PartitionHistory(transaction, dataset, site).load_lifetimes()) {
      if (lifetime.partition.row_count() > 0) digests.insert(lifetime.partition.digest());
    }
  });
  return digests;
}

std::int64_t Catalog::count_commits() const {
  return database_.run_query("SELECT CAST(COALESCE(SUM(commit_count), 0) AS BIGINT) FROM catalog_sites")
      .at(0)
      .get_integer(0);
}

void Catalog::check_current() const {
  database_.run_write_transaction([](Transaction& /*transaction*/) {});
}

proto::CatalogSite Catalog::lock_site(Transaction& transaction, const DatasetState& state, const std::string& dataset,
                                      const std::string& site) const {
  const std::vector<SqlRow> rows = transaction.execute(
      fmt::format("{} WHERE dataset = $1 AND site = $2 {}", kSelectSites, database_.get_dialect().exclusive_row_lock),
      {dataset, site});
  proto::CatalogSite entry = rows.empty() ? proto::CatalogSite() : parse_site(transaction, rows[0]);
  if (!entry.has_version()) {
    const auto loaded = state.find_site(site);
    return loaded ? *loaded : entry;
  }
  if (entry.dataset() != dataset || entry.version().site() != site) {
    throw Error(ErrorCode::kDataLoss,
                "the catalog's row for site={} of dataset={} has the entry of site={} of dataset={}; restore the job "
                "store from a backup",
                site, dataset, entry.version().site(), entry.dataset());
  }
  return entry;
}

void Catalog::write_site(const std::string& dataset, const std::string& site, const SiteUpdate& update,
                         const proto::SiteRecord& record) {
  DatasetState& state = load_dataset(dataset);
  proto::CatalogSite result;
  bool has_new_partitions = false;
  database_.run_write_transaction([&](Transaction& transaction) {
    // Gives the first write a row to lock, since an attempt that timed out may still be about to commit.
    transaction.execute_deferred("INSERT INTO catalog_sites VALUES ($1, $2, 0, $3, $4) ON CONFLICT DO NOTHING",
                                 {dataset, site, compute_sql_checksum(""), SqlBytes{""}});
    // The copy in memory lacks a write that reported a failure and committed nevertheless.
    const proto::CatalogSite previous = lock_site(transaction, state, dataset, site);
    const PartitionHistory history(transaction, dataset, site);
    result = update(previous, [&] { return history.load_verified_lifetimes(previous, record); });
    has_new_partitions =
        compute_partition_list_digest(result.partitions()) != compute_partition_list_digest(previous.partitions());
    result.mutable_version()->set_site(site);
    result.set_dataset(dataset);
    if (result.SerializeAsString() == previous.SerializeAsString()) return;
    result.set_write_count(previous.write_count() + 1);
    result.set_history_checksum(history.write_changes(previous, result, record));
    write_site_copy(transaction, result);
    const std::string value = result.SerializeAsString();
    transaction.execute(
        "INSERT INTO catalog_sites VALUES ($1, $2, 1, $3, $4) ON CONFLICT (dataset, site) DO UPDATE"
        " SET commit_count = catalog_sites.commit_count + 1, checksum = excluded.checksum, value = excluded.value",
        {dataset, site, compute_sql_checksum(value), SqlBytes{value}});
  });
  state.set_site(site, result, has_new_partitions);
}

void Catalog::reserve_record(const std::string& dataset, const proto::SiteRecord& record, const SiteUpdate& update,
                             const std::vector<PartitionLifetime>& history) {
  DatasetState& state = load_dataset(dataset);
  const auto site = state.find_site(record.version().site());
  const proto::CatalogSite result =
      update(site ? *site : proto::CatalogSite::default_instance(), [&] { return history; });
  // A holder may still list partitions that the site has dropped, and that another site has since ingested.
  proto::SiteRecord current = record;
  current.clear_partitions();
  for (const proto::Partition& partition : record.partitions()) {
    if (contains_partition(result.partitions(), partition)) *current.add_partitions() = partition;
  }
  // An acceptance may return partitions that only other holders have.
  bool returns_other_rows = false;
  for (const proto::Partition& partition : result.partitions()) {
    if (!site || partition.row_count() == 0 || contains_partition(site->partitions(), partition) ||
        contains_partition(record.partitions(), partition)) {
      continue;
    }
    returns_other_rows = true;
    *current.add_partitions() = partition;
  }
  if (returns_other_rows) *current.mutable_schema() = result.schema();
  // Rows that job store version 1 accepted may contradict another site's. Refusing their list would prevent the repair.
  const bool is_first_listing = site && result.version().version() == site->last_unlisted_version();
  const proto::CatalogHolder* holder = site ? find_holder(*site, record.holder()) : nullptr;
  const bool is_lost_record = record.is_acknowledged() && (holder == nullptr || !holder->has_discarded_version());
  if (result.is_retired() || is_first_listing) return;
  try {
    state.reserve_record(current, is_lost_record);
  } catch (const Error& error) {
    if (!returns_other_rows || !site->is_retired()) throw;
    throw Error(error.get_code(),
                "{}; another holder still has rows of the retired site, so to return the site without them, first run "
                "`coreset site-collect` at that holder or remove it from the configuration",
                error.what());
  }
}

void Catalog::reserve_version(const std::string& dataset, const proto::SiteRecord& record) {
  name_conflicts(dataset, record, [&] {
    reserve_record(dataset, record, [&](const proto::CatalogSite& site, const HistoryLoader& load_history) {
      proto::CatalogSite result = apply_record(site, record, load_history);
      check_command_applied(site, record, record.order(), result);
      check_key_not_reused(site, record, result);
      check_column_names_applied(site, record, result);
      return result;
    });
  });
  try {
    store_reservation(dataset, record);
  } catch (const Error&) {
    load_dataset(dataset).release_record(record);
    throw;
  }
}

void Catalog::store_reservation(const std::string& dataset, const proto::SiteRecord& record) {
  const std::scoped_lock lock(load_dataset(dataset).get_write_mutex(record.version().site()));
  store_reservation_locked(dataset, record);
}

void Catalog::store_reservation_locked(const std::string& dataset, const proto::SiteRecord& record) {
  DatasetState& state = load_dataset(dataset);
  proto::CatalogReservation reservation;
  reservation.set_dataset(dataset);
  reservation.set_site(record.version().site());
  reservation.set_holder(record.holder());
  const std::string key = fmt::format("{:016x}", compute_checksum(reservation.SerializeAsString()));
  // A delayed request must not lower the order.
  reservation.set_order(std::max(find_last_record_order(state.find_site(reservation.site()).get(), record),
                                 state.find_last_reserved_order(reservation.site())));
  const std::string value = reservation.SerializeAsString();
  database_.run_write_transaction([&](Transaction& transaction) {
    transaction.insert_rows("catalog_reservations", {{key, compute_sql_checksum(value), SqlBytes{value}}},
                            "ON CONFLICT (key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value");
  });
  state.set_reserved_order(reservation);
}

void Catalog::commit_record(const std::string& dataset, const proto::SiteRecord& record, const SiteUpdate& update,
                            const std::vector<PartitionLifetime>& history) {
  DatasetState& state = load_dataset(dataset);
  const std::scoped_lock lock(state.get_write_mutex(record.version().site()));
  name_conflicts(dataset, record, [&] {
    reserve_record(dataset, record, update, history);
    // A repair relies on the reservations to bound every recorded order, but a restore loses some, and earlier releases
    // stored none.
    const std::string& site = record.version().site();
    if (find_last_record_order(state.find_site(site).get(), record) > state.find_last_reserved_order(site)) {
      store_reservation_locked(dataset, record);
    }
    write_site(dataset, record.version().site(), update, record);
  });
  state.release_record(record);
}

void Catalog::record_version(const std::string& dataset, const proto::SiteRecord& record) {
  commit_record(dataset, record, [&](const proto::CatalogSite& site, const HistoryLoader& load_history) {
    proto::CatalogSite result = apply_record(site, record, load_history);
    // A command that changes nothing counts as earlier than those that overlap it, and so does a repeated request.
    const proto::CatalogHolder* holder = find_holder(site, record.holder());
    if (holder == nullptr || holder->version().version() != record.version().version() ||
        result.version().version() != site.version().version()) {
      check_command_applied(site, record, record.command_order(), result);
    }
    // Another holder may have recorded the key since this command's reservation.
    if (record.command_order() > 0 && record.command_order() == record.order())
      check_key_not_reused(site, record, result);
    return result;
  });
}

void Catalog::record_followed_removals(const std::string& dataset, const proto::SiteRecord& record) {
  const std::scoped_lock lock(load_dataset(dataset).get_write_mutex(record.version().site()));
  const auto update_site = [&](const proto::CatalogSite& site, const HistoryLoader& /*load_history*/) {
    return apply_followed_removals(site, record);
  };
  write_site(dataset, record.version().site(), update_site, {});
}

void Catalog::accept_version(const std::string& dataset, const proto::SiteRecord& record,
                             std::chrono::milliseconds unix_time) {
  const DatasetState& state = load_dataset(dataset);
  // At a rebuilt site, the history decides which of the record's partitions need a reservation.
  std::vector<PartitionLifetime> lifetimes;
  database_.run_write_transaction([&](Transaction& transaction) {
    const std::string& site = record.version().site();
    const proto::CatalogSite entry = lock_site(transaction, state, dataset, site);
    const PartitionHistory history(transaction, dataset, site);
    repair_site_entry(transaction, dataset, site);
    history.repair_lifetimes(entry, record);
    if (entry.is_rebuilt()) lifetimes = history.load_verified_lifetimes(entry, record);
  });
  // The current time would also exceed the orders of the commands that a restore has lost.
  const std::uint64_t reserved_order = state.find_last_reserved_order(record.version().site());
  const std::uint64_t min_order =
      reserved_order > 0 ? reserved_order + 1 : compute_min_order(dataset, record.version().site(), unix_time);
  const std::uint64_t holder_order = state.get_reserved_orders(record.version().site())[record.holder()];
  const std::set<std::string> conflicting_names = state.list_conflicting_names(record);
  const auto accept_record = [&](const proto::CatalogSite& site, const HistoryLoader& load_history) {
    return apply_acceptance(site, record, min_order, holder_order, load_history, conflicting_names);
  };
  // The first reservation must also bound the orders that only the damaged entry had.
  if (reserved_order == 0 && !lifetimes.empty()) {
    proto::SiteRecord bound = record;
    bound.set_order(min_order - 1);
    store_reservation(dataset, bound);
  }
  commit_record(dataset, record, accept_record, lifetimes);
}

void Catalog::retire_site(const std::string& dataset, const std::string& site, bool should_purge,
                          std::chrono::milliseconds unix_time) {
  const std::scoped_lock lock(load_dataset(dataset).get_write_mutex(site));
  const std::uint64_t min_order = compute_min_order(dataset, site, unix_time);
  const auto retire = [&](const proto::CatalogSite& previous, const HistoryLoader& load_history) {
    return apply_retirement(previous, should_purge, min_order, load_history);
  };
  write_site(dataset, site, retire, {});
  load_dataset(dataset).release_reservations(site);
}

}  // namespace coreset
