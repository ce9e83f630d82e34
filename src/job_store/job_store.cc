#include "job_store/job_store.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "job_store/lease.h"

namespace coreset {
namespace {

// The record of a job with 800 sites and 5,000 centers has about 250 KB.
constexpr std::int64_t kPageJobCount = 32;

std::int64_t compute_sql_checksum(std::string_view value) {
  return std::bit_cast<std::int64_t>(compute_checksum(value));
}

// Returns the value of a row whose columns are (key, checksum, value).
const std::string& verify_value(const SqlRow& row, std::string_view description) {
  const std::int64_t checksum = compute_sql_checksum(row.get_string(2));
  if (checksum != row.get_integer(1)) {
    throw Error(ErrorCode::kDataLoss,
                "cannot read {} (key={}) from job store: checksum={}, expected {}; restore the job store from a backup",
                description, row.get_string(0), checksum, row.get_integer(1));
  }
  return row.get_string(2);
}

template <typename Message>
Message parse_message(const SqlRow& row) {
  Message message;
  if (!message.ParseFromString(verify_value(row, message.GetTypeName()))) {
    throw Error(ErrorCode::kDataLoss, "cannot parse {} (key={}) from job store", message.GetTypeName(),
                row.get_string(0));
  }
  return message;
}

template <typename Message>
std::optional<Message> parse_optional_message(const std::vector<SqlRow>& rows) {
  if (rows.empty()) return std::nullopt;
  return parse_message<Message>(rows[0]);
}

std::vector<proto::JobRecord> parse_jobs(const std::vector<SqlRow>& rows) {
  std::vector<proto::JobRecord> records;
  records.reserve(rows.size());
  for (const SqlRow& row : rows) records.push_back(parse_message<proto::JobRecord>(row));
  return records;
}

proto::JobRecord parse_job(const std::vector<SqlRow>& rows, const std::string& job_id) {
  if (rows.empty()) throw Error(ErrorCode::kNotFound, "job_id={} does not exist", job_id);
  return parse_message<proto::JobRecord>(rows[0]);
}

constexpr std::string_view kSelectJobs = "SELECT job_id, checksum, value FROM jobs";
constexpr std::string_view kSelectVersions = "SELECT site, checksum, value FROM site_versions";

std::set<std::string> list_blob_keys(Transaction& transaction, const std::string& job_id) {
  std::set<std::string> keys;
  for (const SqlRow& row : transaction.execute("SELECT key FROM blobs WHERE job_id = $1", {job_id})) {
    keys.insert(row.get_string(0));
  }
  return keys;
}

void check_result_blobs(Transaction& transaction, const proto::JobRecord& record) {
  const std::string& job_id = record.specification().job_id();
  const std::set<std::string> keys = list_blob_keys(transaction, job_id);
  for (const std::string& key : record.result().blob_keys()) {
    if (!keys.contains(key)) {
      throw Error(ErrorCode::kDataLoss, "cannot commit job_id={}: blob key={} is not in the job store", job_id, key);
    }
  }
}

// Dimension 0 leaves the other sites unconstrained.
void write_dimension(Transaction& transaction, const std::string& dataset, const std::string& site,
                     std::int64_t dimension, std::uint64_t projection_seed) {
  transaction.execute(
      "INSERT INTO site_dimensions VALUES ($1, $2, $3, $4, 0)"
      " ON CONFLICT (dataset, site) DO UPDATE SET dimension = excluded.dimension,"
      " projection_seed = excluded.projection_seed",
      {dataset, site, dimension, std::bit_cast<std::int64_t>(projection_seed)});
}

// `other` holds another site's name, dimension and projection seed.
std::string describe_difference(const SqlRow& other, std::uint32_t dimension, std::uint64_t projection_seed) {
  if (other.get_integer(1) != dimension)
    return fmt::format("dimension={}, expected {}", dimension, other.get_integer(1));
  const auto other_seed = std::bit_cast<std::uint64_t>(other.get_integer(2));
  if (other_seed != projection_seed) return fmt::format("projection_seed={}, expected {}", projection_seed, other_seed);
  return "the feature columns differ in name or order; use --feature-columns to list the same ones";
}

void write_site_version(Transaction& transaction, const std::string& dataset, const proto::SiteVersion& version) {
  const std::string value = version.SerializeAsString();
  transaction.execute(
      "INSERT INTO site_versions VALUES ($1, $2, $3, $4)"
      " ON CONFLICT (dataset, site) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
      {dataset, version.site(), compute_sql_checksum(value), SqlBytes{value}});
  write_dimension(transaction, dataset, version.site(), version.row_count() > 0 ? version.dimension() : 0,
                  version.projection_seed());
}

bool is_same_version(const proto::SiteVersion& left, const proto::SiteVersion& right) {
  return left.store_id() == right.store_id() && left.version() == right.version() && left.digest() == right.digest();
}

// Version 0 holds no data, so any store may follow it.
bool is_later_version(const proto::SiteVersion& version, const proto::SiteVersion& recorded) {
  return version.version() > recorded.version() &&
         (recorded.version() == 0 || version.store_id() == recorded.store_id());
}

}  // namespace

void JobStore::run_fenced_transaction(const std::function<void(Transaction&)>& body) {
  database_.run_transaction(Access::kWrite, [&](Transaction& transaction) {
    body(transaction);
    // Last, so that a leader that is paused while it sends a large value holds no lock that a takeover needs.
    check_lease(database_, transaction, epoch_);
  });
}

std::vector<SqlRow> JobStore::run_query(const std::string& statement, std::initializer_list<SqlParameter> parameters) {
  std::vector<SqlRow> rows;
  database_.run_transaction(Access::kRead,
                            [&](Transaction& transaction) { rows = transaction.execute(statement, parameters); });
  return rows;
}

proto::JobRecord JobStore::lock_job(Transaction& transaction, const std::string& job_id) {
  return parse_job(
      transaction.execute(
          fmt::format("{} WHERE job_id = $1 {}", kSelectJobs, database_.get_dialect().exclusive_row_lock), {job_id}),
      job_id);
}

proto::JobRecord JobStore::insert_job(proto::JobRecord record) {
  const std::scoped_lock lock(insert_mutex_);
  run_fenced_transaction([&](Transaction& transaction) {
    const std::int64_t sequence =
        transaction.execute("SELECT COALESCE(MAX(sequence), 0) + 1 FROM jobs").at(0).get_integer(0);
    record.set_sequence(sequence);
    const std::string value = record.SerializeAsString();
    transaction.execute("INSERT INTO jobs VALUES ($1, $2, NULLIF($3, ''), 0, 0, $4, $5)",
                        {record.specification().job_id(), sequence, record.idempotency_key(),
                         compute_sql_checksum(value), SqlBytes{value}});
  });
  return record;
}

proto::JobRecord JobStore::update_job(const std::string& job_id, const std::function<void(proto::JobRecord&)>& modify) {
  proto::JobRecord record;
  run_fenced_transaction([&](Transaction& transaction) {
    record = lock_job(transaction, job_id);
    const proto::JobState previous_state = record.state();
    modify(record);
    if (record.state() != previous_state) {
      if (is_final_state(previous_state)) {
        throw Error(ErrorCode::kConflict, "cannot update job_id={}: state={} is final", job_id,
                    proto::JobState_Name(previous_state));
      }
      if (record.state() == proto::JOB_STATE_DONE) check_result_blobs(transaction, record);
    }
    const std::string value = record.SerializeAsString();
    transaction.execute("UPDATE jobs SET is_final = $2, is_released = $3, checksum = $4, value = $5 WHERE job_id = $1",
                        {job_id, std::int64_t{is_final_state(record.state())}, std::int64_t{record.is_released()},
                         compute_sql_checksum(value), SqlBytes{value}});
  });
  return record;
}

proto::JobRecord JobStore::get_job(const std::string& job_id) {
  return parse_job(run_query(fmt::format("{} WHERE job_id = $1", kSelectJobs), {job_id}), job_id);
}

std::optional<proto::JobRecord> JobStore::find_job_by_key(const std::string& idempotency_key) {
  return parse_optional_message<proto::JobRecord>(
      run_query(fmt::format("{} WHERE idempotency_key = $1", kSelectJobs), {idempotency_key}));
}

std::vector<proto::JobRecord> JobStore::list_jobs(std::int64_t before_sequence, std::int64_t limit) {
  return parse_jobs(run_query(fmt::format("{} WHERE sequence < $1 ORDER BY sequence DESC LIMIT $2", kSelectJobs),
                              {before_sequence, limit}));
}

void JobStore::visit_jobs(std::int64_t before_sequence, const std::function<bool(proto::JobRecord)>& visit_job) {
  for (bool has_more = true; has_more;) {
    std::vector<proto::JobRecord> records = list_jobs(before_sequence, kPageJobCount);
    has_more = std::ssize(records) == kPageJobCount;
    for (proto::JobRecord& record : records) {
      before_sequence = static_cast<std::int64_t>(record.sequence());
      if (!visit_job(std::move(record))) return;
    }
  }
}

std::vector<proto::JobRecord> JobStore::list_unreleased_jobs() {
  return parse_jobs(run_query(fmt::format("{} WHERE is_released = 0 ORDER BY sequence", kSelectJobs)));
}

void JobStore::store_blob(const std::string& job_id, const std::string& key, std::string_view value) {
  const std::size_t max_size_bytes = database_.get_dialect().max_value_size_bytes;
  check_argument(
      value.size() <= max_size_bytes,
      "cannot store blob key={}: size_bytes={}, but this job store holds at most {}; lower k or raise epsilon", key,
      value.size(), max_size_bytes);
  const std::int64_t checksum = compute_sql_checksum(value);
  run_fenced_transaction([&](Transaction& transaction) {
    transaction.execute(
        "INSERT INTO blobs VALUES ($1, $2, $3, $4)"
        " ON CONFLICT (job_id, key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
        {job_id, key, checksum, SqlBytes{value}});
    const std::string statement =
        fmt::format("SELECT is_final FROM jobs WHERE job_id = $1 {}", database_.get_dialect().shared_row_lock);
    const std::vector<SqlRow> rows = transaction.execute(statement, {job_id});
    if (rows.empty() || rows[0].get_integer(0) != 0) {
      throw Error(ErrorCode::kCancelled, "cannot store blob key={}: job_id={} is not active", key, job_id);
    }
  });
}

std::optional<std::string> JobStore::load_blob(const std::string& job_id, const std::string& key) {
  const std::vector<SqlRow> rows =
      run_query("SELECT key, checksum, value FROM blobs WHERE job_id = $1 AND key = $2", {job_id, key});
  if (rows.empty()) return std::nullopt;
  return verify_value(rows[0], fmt::format("blob of job_id={}", job_id));
}

void JobStore::delete_checkpoints(const std::string& job_id) {
  run_fenced_transaction([&](Transaction& transaction) {
    const proto::JobRecord record = lock_job(transaction, job_id);
    if (!is_final_state(record.state())) {
      throw Error(ErrorCode::kConflict, "cannot delete the checkpoints of job_id={}: it is active", job_id);
    }
    std::set<std::string> keys = list_blob_keys(transaction, job_id);
    for (const std::string& key : record.result().blob_keys()) keys.erase(key);
    for (const std::string& key : keys) {
      transaction.execute("DELETE FROM blobs WHERE job_id = $1 AND key = $2", {job_id, key});
    }
  });
}

proto::VersionList JobStore::list_site_versions(const std::string& dataset) {
  std::vector<SqlRow> rows = run_query(fmt::format("{} WHERE dataset = $1", kSelectVersions), {dataset});
  // ORDER BY would depend on the database's collation.
  std::ranges::sort(rows, {}, [](const SqlRow& row) -> const std::string& { return row.get_string(0); });
  proto::VersionList list;
  for (const SqlRow& row : rows) *list.add_versions() = parse_message<proto::SiteVersion>(row);
  return list;
}

std::optional<proto::SiteVersion> JobStore::find_site_version(const std::string& dataset, const std::string& site) {
  return parse_optional_message<proto::SiteVersion>(
      run_query(fmt::format("{} WHERE dataset = $1 AND site = $2", kSelectVersions), {dataset, site}));
}

std::optional<proto::SiteVersion> JobStore::lock_site_version(Transaction& transaction, const std::string& dataset,
                                                              const std::string& site) {
  return parse_optional_message<proto::SiteVersion>(
      transaction.execute(fmt::format("{} WHERE dataset = $1 AND site = $2 {}", kSelectVersions,
                                      database_.get_dialect().exclusive_row_lock),
                          {dataset, site}));
}

void JobStore::reserve_dimension(const std::string& dataset, const std::string& site, std::uint32_t dimension,
                                 std::uint64_t projection_seed, std::uint64_t feature_name_checksum) {
  const auto name_checksum = std::bit_cast<std::int64_t>(feature_name_checksum);
  const std::scoped_lock lock(insert_mutex_);
  run_fenced_transaction([&](Transaction& transaction) {
    const std::vector<SqlRow> rows = transaction.execute(
        "SELECT site, dimension, projection_seed FROM site_dimensions WHERE dataset = $1 AND site <> $2"
        " AND dimension <> 0 AND (dimension <> $3 OR projection_seed <> $4"
        " OR (feature_name_checksum NOT IN (0, $5) AND $5 <> 0)) ORDER BY site LIMIT 1",
        {dataset, site, std::int64_t{dimension}, std::bit_cast<std::int64_t>(projection_seed), name_checksum});
    if (!rows.empty()) {
      throw Error(ErrorCode::kConflict, "cannot ingest into dataset={} at site={}: {} as at site={}", dataset, site,
                  describe_difference(rows[0], dimension, projection_seed), rows[0].get_string(0));
    }
    write_dimension(transaction, dataset, site, dimension, projection_seed);
    transaction.execute("UPDATE site_dimensions SET feature_name_checksum = $3 WHERE dataset = $1 AND site = $2",
                        {dataset, site, name_checksum});
  });
}

void JobStore::record_site_version(const std::string& dataset, const proto::SiteVersion& version) {
  const std::scoped_lock lock(insert_mutex_);
  run_fenced_transaction([&](Transaction& transaction) {
    const auto recorded = lock_site_version(transaction, dataset, version.site());
    if (recorded && recorded->version() > 0 && !is_same_version(version, *recorded) &&
        !is_later_version(version, *recorded)) {
      throw Error(ErrorCode::kConflict,
                  "cannot record version={} (store_id={:016x}) of dataset={} at site={}: it does not follow the "
                  "recorded version={} (store_id={:016x}); restore the site's disk or accept its state",
                  version.version(), version.store_id(), dataset, version.site(), recorded->version(),
                  recorded->store_id());
    }
    write_site_version(transaction, dataset, version);
  });
}

void JobStore::accept_site_version(const std::string& dataset, const proto::SiteVersion& version) {
  const std::scoped_lock lock(insert_mutex_);
  run_fenced_transaction([&](Transaction& transaction) { write_site_version(transaction, dataset, version); });
}

void JobStore::record_pinned_versions(const std::string& dataset, const proto::VersionList& required,
                                      const proto::VersionList& pinned) {
  std::map<std::string_view, proto::SiteVersion> required_by_site;
  for (const proto::SiteVersion& version : required.versions()) required_by_site[version.site()] = version;
  std::vector<const proto::SiteVersion*> later_versions;
  for (const proto::SiteVersion& version : pinned.versions()) {
    if (is_later_version(version, required_by_site[version.site()])) later_versions.push_back(&version);
  }
  if (later_versions.empty()) return;

  const std::scoped_lock lock(insert_mutex_);
  run_fenced_transaction([&](Transaction& transaction) {
    for (const proto::SiteVersion* version : later_versions) {
      const auto recorded = lock_site_version(transaction, dataset, version->site());
      if (is_same_version(recorded.value_or(proto::SiteVersion()), required_by_site[version->site()])) {
        write_site_version(transaction, dataset, *version);
      }
    }
  });
}

}  // namespace coreset
