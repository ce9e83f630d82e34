#include "job_store/log_tables.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "job_store/fenced_database.h"
#include "job_store/host_name.h"
#include "job_store/lease.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

constexpr std::int64_t kRowsPerQuery = 4096;
const std::vector<std::string> kTableNames = {"log_state", "log_entries"};

std::int64_t encode_integer(std::uint64_t value) { return static_cast<std::int64_t>(value); }

// Describes the replica without its entries.
std::string encode_state(const ReplicaState& state) {
  proto::LogReply stored;
  stored.set_replica_id(state.replica_id);
  stored.set_location(state.location);
  stored.set_promised_epoch(state.promised_epoch);
  *stored.mutable_last() = state.chain.get_last_position();
  return stored.SerializeAsString();
}

// A failover to an asynchronous replica can remove entries, and keep the lease.
bool has_entry(Transaction& transaction, const proto::LogPosition& position) {
  return position.index() == 0 || !transaction
                                       .execute("SELECT 1 FROM log_entries WHERE entry_index = $1 AND hash = $2",
                                                {encode_integer(position.index()), encode_integer(position.hash())})
                                       .empty();
}

// Returns false without effect if the row is damaged.
bool try_append_entry(std::string value, std::int64_t hash, EntryChain& chain) {
  try {
    chain.append_entry(std::move(value));
  } catch (const Error&) {
    return false;
  }
  if (encode_integer(chain.get_last_position().hash()) == hash) return true;
  chain.truncate_entries(chain.get_entry_count() - 1);
  return false;
}

// `entry` is that at `index`, and must outlive the result.
SqlParameters make_row(const EntryChain& chain, std::uint64_t index, std::string_view entry) {
  return {encode_integer(index), encode_integer(chain.get_position(index).hash()), SqlBytes{entry}};
}

void insert_entries(Transaction& transaction, const EntryChain& chain, std::uint64_t previous_index) {
  for (std::uint64_t index = previous_index; index < chain.get_entry_count();) {
    const SerializedEntries entries = chain.list_entries(index, kMaxLogBatchBytes);
    std::vector<SqlParameters> rows;
    for (const std::string& entry : entries) rows.push_back(make_row(chain, ++index, entry));
    transaction.insert_rows("log_entries", rows);
  }
}

Error make_lost_entry_error(std::uint64_t index) {
  return {ErrorCode::kDataLoss, "the job store has lost the catalog log's entry at index={}", index};
}

}  // namespace

void LogTables::create_tables(Transaction& transaction) {
  transaction.execute("CREATE TABLE log_state (key TEXT PRIMARY KEY, checksum BIGINT NOT NULL, value BYTEA NOT NULL)");
  transaction.execute(
      "CREATE TABLE log_entries (entry_index BIGINT PRIMARY KEY, hash BIGINT NOT NULL, value BYTEA NOT NULL)");
}

ReplicaState LogTables::read_location() const {
  if (!sqlite_path_.empty()) {
    return {.location =
                fmt::format("{}:{}", get_host_name(), std::filesystem::weakly_canonical(sqlite_path_).string())};
  }
  const SqlRow row =
      FencedDatabase(database_, epoch_)
          .run_query(
              "SELECT format('PostgreSQL system_identifier=%s, database=%s, schema=%s', system_identifier,"
              " current_database(), current_schema()), CAST(CAST(to_regclass('lease') AS OID) AS BIGINT)"
              " FROM pg_control_system()")
          .at(0);
  return {.location = row.get_string(0), .table_id = static_cast<std::uint64_t>(row.get_integer(1))};
}

void LogTables::read_entries(EntryChain& chain) const {
  const FencedDatabase database(database_, epoch_);
  for (bool has_more = true; has_more;) {
    std::vector<SqlRow> rows;
    database.run_read_transaction(
        [&](Transaction& transaction) {
          rows = transaction.execute(
              "SELECT hash, value FROM log_entries WHERE entry_index > $1 ORDER BY entry_index LIMIT $2",
              {encode_integer(chain.get_entry_count()), kRowsPerQuery});
        },
        Access::kBulkRead);
    for (SqlRow& row : rows) {
      auto* value = std::get_if<std::string>(&row.columns.at(1));
      const auto* hash = std::get_if<std::int64_t>(&row.columns.at(0));
      if (value == nullptr || hash == nullptr || !try_append_entry(std::move(*value), *hash, chain)) return;
    }
    has_more = std::ssize(rows) == kRowsPerQuery;
  }
}

void LogTables::read_state(ReplicaState& state) const {
  const FencedDatabase database(database_, epoch_);
  // A crash can interrupt their replacement.
  if (database
          .run_query(fmt::format("WITH tables (name) AS ({}) SELECT name FROM tables WHERE name IN ('{}')",
                                 database.get_dialect().list_tables, fmt::join(kTableNames, "', '")))
          .size() != kTableNames.size()) {
    throw Error(ErrorCode::kDataLoss, "a table is missing");
  }
  read_entries(state.chain);
  const std::vector<SqlRow> rows = database.run_durable_query("SELECT key, checksum, value FROM log_state");
  proto::LogReply stored;
  try {
    stored = parse_optional_message<proto::LogReply>(rows).value_or(stored);
  } catch (const Error&) {
    state.damage = "the job store's table log_state is damaged";
    return;
  }
  state.promised_epoch = stored.promised_epoch();
  if (stored.last().index() != state.chain.get_entry_count() || !state.chain.has_position(stored.last())) {
    state.damage = fmt::format("the job store's table log_entries is damaged: valid_entry_count={}, expected {}",
                               state.chain.get_entry_count(), stored.last().index());
  } else if (stored.location() == state.location) {
    state.replica_id = stored.replica_id();
  }
}

ReplicaState LogTables::load_state() {
  ReplicaState state = read_location();
  try {
    read_state(state);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    has_damaged_tables_ = true;
    state.damage = fmt::format("the job store's replica of the catalog log is damaged: {}", error.what());
  }
  last_position_ = state.chain.get_last_position();
  return state;
}

void LogTables::store_state(const ReplicaState& state, std::uint64_t kept_count) {
  const EntryChain& chain = state.chain;
  const std::string value = encode_state(state);
  if (has_damaged_tables_) {
    kept_count = 0;
    database_.discard_tables(kTableNames);
  }
  // Otherwise, kDataLoss is about the lease's table or a lost entry.
  bool is_accessing_tables = false;
  const auto write_state = [&](Transaction& transaction) {
    is_accessing_tables = true;
    if (!has_entry(transaction, chain.get_position(kept_count))) {
      is_accessing_tables = false;
      throw make_lost_entry_error(kept_count);
    }
    if (has_damaged_tables_) {
      for (const std::string& name : kTableNames) transaction.execute("DROP TABLE IF EXISTS " + name);
      create_tables(transaction);
    }
    transaction.execute_deferred("DELETE FROM log_entries WHERE entry_index > $1", {encode_integer(kept_count)});
    insert_entries(transaction, chain, kept_count);
    transaction.execute_deferred("DELETE FROM log_state");
    transaction.insert_rows("log_state", {{"replica", compute_sql_checksum(value), SqlBytes{value}}});
  };
  try {
    FencedDatabase(database_, epoch_).run_write_transaction(write_state, Access::kReservedWrite);
  } catch (const Error& error) {
    // A write reads pages that load_state does not, such as those of an index.
    has_damaged_tables_ |= error.get_code() == ErrorCode::kDataLoss && is_accessing_tables;
    throw;
  }
  has_damaged_tables_ = false;
  last_position_ = chain.get_last_position();
}

bool LogTables::compact_entries(const ReplicaState& state, std::span<const std::uint64_t> indexes) {
  const auto replace_rows = [&](Transaction& transaction) {
    if (!has_entry(transaction, last_position_)) throw make_lost_entry_error(last_position_.index());
    // SQLite merges its pages after a deletion, but not after an update.
    for (const std::uint64_t index : indexes)
      transaction.execute_deferred("DELETE FROM log_entries WHERE entry_index = $1", {encode_integer(index)});
    for (const std::uint64_t index : indexes)
      transaction.insert_rows("log_entries", {make_row(state.chain, index, state.chain.get_entry(index))});
  };
  FencedDatabase(database_, epoch_).run_write_transaction(replace_rows, Access::kBulkWrite);
  return true;
}

void LogTables::check_ownership() {
  check_lease_epoch(database_, epoch_);
  FencedDatabase(database_, epoch_).run_read_transaction([&](Transaction& transaction) {
    if (!has_entry(transaction, last_position_)) throw make_lost_entry_error(last_position_.index());
  });
}

}  // namespace coreset
