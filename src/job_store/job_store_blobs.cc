// JobStore's blobs and their retention.
#include <algorithm>
#include <ranges>

#include "job_store/blob_tables.h"
#include "job_store/job_store.h"
#include "job_store/stored_value.h"

namespace coreset {

void JobStore::write_blobs(const std::string& job_id, Access access, const std::function<void(BlobTables&)>& write) {
  const SqlDialect dialect = database_.get_dialect();
  const auto check_job_is_active = [&](Transaction& transaction, std::string_view row_lock) {
    if (transaction.execute(fmt::format("SELECT 1 FROM jobs WHERE job_id = $1 AND is_final = 0 {}", row_lock), {job_id})
            .empty()) {
      throw Error(ErrorCode::kCancelled, "cannot store a blob: job_id={} is not active", job_id);
    }
  };
  const auto run_statements = [&](Transaction& transaction) {
    // A job that has ended may have no chunk table.
    check_job_is_active(transaction, "");
    BlobTables tables(dialect, transaction, job_id);
    write(tables);
    // Only now with a lock, which would delay the job's updates for the whole transfer.
    check_job_is_active(transaction, dialect.shared_row_lock);
  };
  try {
    database_.run_write_transaction(run_statements, access);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCancelled) throw;
    // The check may have seen a commit that the replicas lack, and its rollback did not wait for them.
    const auto rows = database_.run_durable_query("SELECT is_final FROM jobs WHERE job_id = $1", {job_id});
    if (rows.empty() || rows[0].get_integer(0) != 0) throw;
    throw Error(ErrorCode::kUnavailable, "cannot store a blob: a failover has reactivated job_id={}", job_id);
  }
}

void JobStore::store_blobs(const std::string& job_id, const std::map<std::string, std::string_view>& blobs) {
  std::vector<std::int64_t> checksums;
  std::size_t size_bytes = 0;
  for (const std::string_view value : blobs | std::views::values) {
    checksums.push_back(compute_sql_checksum(value));
    size_bytes += value.size();
  }
  std::unique_lock lock(sharing_mutex_, std::defer_lock);
  bool needs_lock = false;
  const auto write_values = [&](BlobTables& tables) {
    const std::vector<std::string> shared_keys = tables.list_shared_keys({std::from_range, blobs | std::views::keys});
    needs_lock = !shared_keys.empty() && !lock.owns_lock();
    if (needs_lock) return;
    tables.mark_blobs_deleted(shared_keys);
    for (bool is_finished = shared_keys.empty(); !is_finished;) {
      is_finished = tables.move_linked_values() && tables.delete_marked_chunks();
    }
    for (const auto& [blob, checksum] : std::views::zip(blobs, checksums)) {
      tables.write_blob(blob.first, blob.second, checksum);
    }
  };
  const Access access = size_bytes > kBlobChunkSizeBytes ? Access::kBulkWrite : Access::kWrite;
  write_blobs(job_id, access, write_values);
  if (!needs_lock) return;
  lock.lock();
  write_blobs(job_id, access, write_values);
}

std::set<std::string> JobStore::link_blobs(const std::string& job_id, const std::string& source_job_id,
                                           const std::vector<std::string>& keys) {
  std::set<std::string> present_keys;
  const std::scoped_lock lock(sharing_mutex_);
  write_blobs(job_id, Access::kWrite,
              [&](BlobTables& tables) { present_keys = tables.link_blobs(source_job_id, {std::from_range, keys}); });
  return present_keys;
}

std::optional<std::string> JobStore::load_blob(const std::string& job_id, const std::string& key) {
  for (std::optional<std::string> failed_holder_id;;) {
    std::optional<std::string> holder_id;
    std::optional<std::string> value;
    const auto read_blob = [&](Transaction& transaction) {
      holder_id = BlobTables(database_.get_dialect(), transaction, job_id).find_holder(key);
      if (holder_id) value = BlobTables(database_.get_dialect(), transaction, *holder_id).read_blob(key);
    };
    try {
      database_.run_read_transaction(read_blob, Access::kBulkRead);
      return value;
    } catch (const Error& error) {
      // A deletion or move between the two statements looks like damage, but only once per holder.
      if (error.get_code() != ErrorCode::kDataLoss || holder_id == failed_holder_id) throw;
      failed_holder_id = holder_id;
    }
  }
}

std::vector<std::string> JobStore::list_blob_keys(const std::string& job_id) {
  std::vector<std::string> keys;
  database_.run_read_transaction(
      [&](Transaction& transaction) { keys = BlobTables(database_.get_dialect(), transaction, job_id).list_keys(); });
  return keys;
}

std::vector<std::string> JobStore::list_jobs_with_blobs(const std::string& dataset, std::string_view key_prefix,
                                                        std::int64_t limit) {
  std::vector<std::string> job_ids;
  for (const SqlRow& row : database_.run_query(
           "SELECT job_id FROM jobs WHERE dataset = $1 AND is_final = 1 AND EXISTS (SELECT 1 FROM blobs"
           " WHERE blobs.job_id = jobs.job_id AND substr(key, 1, length($2)) = $2) ORDER BY sequence DESC LIMIT $3",
           {dataset, key_prefix, limit})) {
    job_ids.push_back(row.get_string(0));
  }
  return job_ids;
}

std::vector<proto::JobRecord> JobStore::list_cached_jobs(const std::string& dataset) {
  const std::string statement = fmt::format(
      "{} WHERE dataset = $1 AND state > $2 AND EXISTS (SELECT 1 FROM blobs WHERE blobs.job_id = jobs.job_id)"
      " ORDER BY sequence DESC",
      kSelectJobs);
  std::vector<proto::JobRecord> records;
  for (const SqlRow& row : database_.run_query(statement, {dataset, std::int64_t{proto::JOB_STATE_DONE}})) {
    // Only the record has a checksum, so no column alone may cause a deletion.
    proto::JobRecord record = parse_job(row);
    if (record.state() > proto::JOB_STATE_DONE && !is_damaged_job(record)) records.push_back(std::move(record));
  }
  return records;
}

void JobStore::delete_blobs(const std::string& job_id, const std::function<bool(const std::string&)>& is_kept) {
  const auto run_step = [&](const std::function<bool(BlobTables&)>& step) {
    bool is_finished = false;
    database_.run_write_transaction(
        [&](Transaction& transaction) {
          BlobTables tables(database_.get_dialect(), transaction, job_id);
          is_finished = step(tables);
        },
        Access::kReservedWrite);
    return is_finished;
  };
  bool should_drop_table = false;
  const auto continue_deletion = [&](BlobTables& tables) {
    return tables.move_linked_values() && (should_drop_table || tables.delete_marked_chunks());
  };
  const auto start_deletion = [&](BlobTables& tables) {
    std::vector<std::string> keys = tables.list_keys();
    should_drop_table = std::erase_if(keys, is_kept) == 0 && database_.get_dialect().retains_deleted_rows;
    tables.mark_blobs_deleted(keys);
    return continue_deletion(tables);
  };
  for (bool is_finished = false, is_started = false; !is_finished; is_started = true) {
    const std::scoped_lock lock(sharing_mutex_);
    is_finished = is_started ? run_step(continue_deletion) : run_step(start_deletion);
  }
  // Without the lock, since it may wait for a backup. No job can link to the table any more.
  if (!should_drop_table) return;
  run_step([](BlobTables& tables) {
    tables.drop_chunk_table();
    return true;
  });
}

void JobStore::delete_all_blobs(const std::string& job_id) {
  delete_blobs(job_id, [](const std::string&) { return false; });
}

void JobStore::delete_checkpoints(const std::string& job_id) {
  const proto::JobRecord record = get_job(job_id);
  if (!is_final_state(record.state())) {
    throw Error(ErrorCode::kConflict, "cannot delete the checkpoints of job_id={}: it is active", job_id);
  }
  if (record.has_purge_unix_ms()) {
    delete_all_blobs(job_id);
    database_.truncate_log();
    return;
  }
  if (is_damaged_job(record)) return;

  const bool is_done = record.state() == proto::JOB_STATE_DONE;
  const std::set<std::string_view> result_keys(std::from_range, record.result().blob_keys());
  delete_blobs(job_id, [&](const std::string& key) {
    return is_done ? result_keys.contains(key) : key.starts_with(kCachedBlobPrefix);
  });
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.kind() != proto::JOB_KIND_CLUSTER) return;
  for (std::size_t job_count = 0; const proto::JobRecord& cached : list_cached_jobs(parameters.dataset())) {
    if (++job_count > kMaxCachedJobCount || (is_done && cached.sequence() < record.sequence())) {
      delete_all_blobs(cached.specification().job_id());
    }
  }
}

std::vector<std::string> JobStore::delete_cached_blobs(const std::string& dataset,
                                                       const std::function<bool(const std::string&)>& is_selected) {
  std::vector<std::string> job_ids;
  for (const proto::JobRecord& cached : list_cached_jobs(dataset))
    job_ids.emplace_back(cached.specification().job_id());
  std::erase_if(job_ids, std::not_fn(is_selected));
  try {
    for (; !job_ids.empty(); job_ids.pop_back()) delete_all_blobs(job_ids.back());
  } catch (const Error& error) {
    // Only dropping a job's own table waits for a backup. Each further job would wait as long.
    if (error.get_code() != ErrorCode::kUnavailable || !database_.get_dialect().retains_deleted_rows) throw;
  }
  database_.truncate_log();
  return job_ids;
}

void JobStore::drop_orphaned_tables() {
  const SqlDialect& dialect = database_.get_dialect();
  std::vector<std::string> job_ids;
  database_.run_read_transaction(
      [&](Transaction& transaction) { job_ids = BlobTables::list_orphaned_job_ids(dialect, transaction); });
  // One transaction for all tables could exceed the server's lock table.
  for (const std::string& job_id : job_ids) {
    database_.run_write_transaction(
        [&](Transaction& transaction) { BlobTables(dialect, transaction, job_id).drop_chunk_table(); },
        Access::kReservedWrite);
  }
}

}  // namespace coreset
