#include "job_store/restore_detector.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <optional>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace coreset {
namespace {

// Marks an element of unrecorded_replicas in the site column of verified_holders. No name has a control character.
constexpr std::string_view kUnrecordedPrefix = "unrecorded\t";

void insert_verified_holder(Transaction& transaction, const std::string& dataset, const HolderKey& key) {
  transaction.execute_deferred("INSERT INTO verified_holders VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                               {dataset, key.site, key.holder});
}

class SqliteRestoreDetector final : public RestoreDetector {
 public:
  SqliteRestoreDetector(const Catalog& catalog, const std::filesystem::path& database_path)
      : RestoreDetector(catalog.get_database()),
        catalog_(catalog),
        path_(std::filesystem::absolute(database_path) += ".commits") {}

  void record_commit() override {
    const std::scoped_lock lock(mutex_);
    const State recorded = read_state().value_or(State());
    const std::int64_t count = catalog_.count_commits();
    if (count > recorded.commit_count) write_state({count, recorded.confirmed_epoch});
  }

 private:
  struct State {
    std::int64_t commit_count = 0;
    // A confirmation lowers the count, so only this reveals a later restore of a newer backup.
    std::uint64_t confirmed_epoch = 0;
  };

  // Exceeds the count of every catalog.
  static constexpr std::int64_t kCopiedCount = std::numeric_limits<std::int64_t>::max();
  // The next line has the members of State and the file's own creation time. Format 1 has only the count.
  static constexpr std::string_view kHeader = "coreset commits 2";

  bool has_evidence() override {
    const std::optional<State> recorded = read_state();
    const State state{catalog_.count_commits(), get_confirmed_epoch()};
    if (recorded)
      return recorded->commit_count > state.commit_count || recorded->confirmed_epoch > state.confirmed_epoch;
    // The file exists before the first commit, so a catalog with commits and without the file is a copy.
    if (state.commit_count > 0) return true;
    write_state(state);
    return false;
  }

  void reset_evidence() override { write_state({catalog_.count_commits(), get_confirmed_epoch()}); }

  // Returns 0 if the file system does not record it. No program can set it, so a copy of the file has another.
  [[nodiscard]] std::int64_t get_creation_unix_ns() const {
    struct statx status{};
    // A seccomp filter that lacks statx returns EPERM.
    if (statx(AT_FDCWD, path_.c_str(), 0, STATX_BTIME, &status) != 0 && errno != EPERM && errno != ENOSYS) {
      check_error_number(errno, "stat", path_);
    }
    if ((status.stx_mask & STATX_BTIME) == 0) return 0;
    return status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  }

  // Returns nothing for a missing or empty file, and kCopiedCount for a copy. An unknown format counts as a copy: a
  // later release wrote that, and this one can open the store only after a restore.
  [[nodiscard]] std::optional<State> read_state() const {
    std::ifstream file(path_);
    if (!file && errno != ENOENT) check_error_number(errno, "open", path_);
    State state;
    std::string header;
    std::int64_t creation_unix_ns = 0;
    const bool has_header = file.peek() == kHeader.front();
    if (has_header) {
      std::getline(file, header) >> state.commit_count >> state.confirmed_epoch >> creation_unix_ns;
    } else {
      file >> state.commit_count;
    }
    if (file.bad()) check_error_number(EIO, "read", path_);
    if (!has_header) return file ? std::optional(state) : std::nullopt;
    return header == kHeader && creation_unix_ns == get_creation_unix_ns() ? state : State{kCopiedCount};
  }

  void write_state(const State& state) const {
    const FileDescriptor file(
        check_system_call(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), "open", path_));
    const bool is_new = lseek(file.get(), 0, SEEK_END) == 0;
    // With a fixed size, one write replaces the contents, and a crash cannot leave the file empty.
    write_file_range(file, 0,
                     fmt::format("{}\n{:019} {:019} {:019}\n", kHeader, state.commit_count, state.confirmed_epoch,
                                 get_creation_unix_ns()),
                     path_);
    check_system_call(fdatasync(file.get()), "sync", path_);
    if (!is_new) return;
    const std::filesystem::path directory_path = path_.parent_path();
    const FileDescriptor directory(
        check_system_call(open(directory_path.c_str(), O_RDONLY | O_CLOEXEC), "open", directory_path));
    check_system_call(fsync(directory.get()), "sync", directory_path);
  }

  const Catalog& catalog_;
  std::filesystem::path path_;
};

class PostgresqlRestoreDetector final : public RestoreDetector {
 public:
  using RestoreDetector::RestoreDetector;

 private:
  struct Identities {
    std::int64_t recorded = 0;  // 0 in a new store.
    std::int64_t objects = 0;   // From the object IDs. Job store version 2 recorded this one.
    std::int64_t server = 0;    // From those and the system identifier, which replicas share.
    std::int64_t timeline = 0;  // From those and the timeline.
    bool has_synchronous_replicas = false;
  };

  bool has_evidence() override {
    const Identities identities = read_identities();
    if (first_timeline_.value_or(identities.timeline) != identities.timeline) {
      throw Error(ErrorCode::kFenced, "the job store's server was replaced during epoch={}", database_.get_epoch());
    }
    first_timeline_ = identities.timeline;
    if (!std::ranges::contains(std::array{std::int64_t{0}, identities.objects, identities.server, identities.timeline},
                               identities.recorded)) {
      return true;
    }
    record_identity(identities);
    return false;
  }

  void reset_evidence() override { record_identity(read_identities()); }

  [[nodiscard]] Identities read_identities() const {
    // A WAL file's name starts with the timeline, as 8 hexadecimal digits.
    const std::vector<SqlRow> rows = database_.run_query(
        "SELECT (SELECT COALESCE(MAX(identity), 0) FROM catalog_identity),"
        " (oid::BIGINT << 32) | 'catalog_sites'::regclass::oid::BIGINT,"
        " ('x' || left(pg_walfile_name('1/1'), 8))::BIT(32)::BIGINT << 32,"
        " (current_setting('synchronous_standby_names') <> '')::INT::BIGINT,"
        " (SELECT system_identifier FROM pg_control_system())"
        " FROM pg_database WHERE datname = current_database()");
    const SqlRow& row = rows.at(0);
    const std::int64_t server = row.get_integer(1) ^ row.get_integer(4);
    return {row.get_integer(0), row.get_integer(1), server, server ^ ~row.get_integer(2), row.get_integer(3) != 0};
  }

  // Promoting a synchronous replica starts a timeline too, but loses nothing.
  void record_identity(const Identities& identities) const {
    const std::int64_t identity = identities.has_synchronous_replicas ? identities.server : identities.timeline;
    if (identity == identities.recorded) return;
    database_.run_write_transaction(
        [&](Transaction& transaction) {
          transaction.execute("DELETE FROM catalog_identity");
          transaction.execute("INSERT INTO catalog_identity VALUES ($1)", {identity});
        },
        Access::kReservedWrite);
  }

  std::optional<std::int64_t> first_timeline_;
};

}  // namespace

bool RestoreDetector::is_restored() {
  const std::scoped_lock lock(mutex_);
  if (database_.run_query("SELECT is_restored FROM restore_state").at(0).get_integer(0) != 0) return true;
  if (!has_evidence()) return false;
  mark_restored("it is a copy, or older than its last commit");
  return true;
}

void RestoreDetector::report_lost_write(std::uint64_t write_time, std::string_view description) {
  const std::scoped_lock lock(mutex_);
  if (write_time >= get_confirmed_epoch()) mark_restored(description);
}

void RestoreDetector::mark_restored(std::string_view description) const {
  spdlog::warn("the job store was restored, and new jobs wait for `coreset confirm-restore`: {}", description);
  database_.run_write_transaction(
      [](Transaction& transaction) { transaction.execute("UPDATE restore_state SET is_restored = 1"); },
      Access::kReservedWrite);
}

void RestoreDetector::confirm_catalog() {
  const std::scoped_lock lock(mutex_);
  database_.run_write_transaction([&](Transaction& transaction) {
    transaction.execute("UPDATE restore_state SET is_restored = 0, confirmed_epoch = $1",
                        {static_cast<std::int64_t>(database_.get_epoch())});
    transaction.execute("DELETE FROM verified_holders");
    for (const auto& [dataset, site] : retirements_) insert_verified_holder(transaction, dataset, {.site = site});
  });
  // Only after that write, which a former leader fails.
  reset_evidence();
}

std::uint64_t RestoreDetector::get_confirmed_epoch() const {
  return database_.run_query("SELECT confirmed_epoch FROM restore_state").at(0).get_integer(0);
}

RestoreConfirmation RestoreDetector::load_confirmation(const std::string& dataset) const {
  RestoreConfirmation confirmation{.epoch = get_confirmed_epoch()};
  if (confirmation.epoch == 0) return confirmation;
  for (const SqlRow& row :
       database_.run_query("SELECT site, holder FROM verified_holders WHERE dataset = $1", {dataset})) {
    const std::string& site = row.get_string(0);
    if (site.starts_with(kUnrecordedPrefix)) {
      confirmation.unrecorded_replicas.insert({site.substr(kUnrecordedPrefix.size()), row.get_string(1)});
    } else {
      confirmation.verified_holders.insert({site, row.get_string(1)});
    }
  }
  return confirmation;
}

void RestoreDetector::add_verified_holders(const std::string& dataset, const std::set<HolderKey>& holders,
                                           const std::set<HolderKey>& unrecorded_replicas) const {
  if (holders.empty() && unrecorded_replicas.empty()) return;
  database_.run_write_transaction([&](Transaction& transaction) {
    for (const HolderKey& key : holders) insert_verified_holder(transaction, dataset, key);
    for (const HolderKey& key : unrecorded_replicas) {
      insert_verified_holder(transaction, dataset, {std::string(kUnrecordedPrefix) + key.site, key.holder});
    }
  });
}

void RestoreDetector::record_retirement(const std::string& dataset, const std::string& site) {
  const std::scoped_lock lock(mutex_);
  retirements_.emplace(dataset, site);
  add_verified_holders(dataset, {HolderKey{.site = site}});
}

std::unique_ptr<RestoreDetector> create_sqlite_restore_detector(const Catalog& catalog,
                                                                const std::filesystem::path& database_path) {
  return std::make_unique<SqliteRestoreDetector>(catalog, database_path);
}

std::unique_ptr<RestoreDetector> create_postgresql_restore_detector(const Catalog& catalog) {
  return std::make_unique<PostgresqlRestoreDetector>(catalog.get_database());
}

}  // namespace coreset
