#include "job_store/retirement_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "formats/output_file.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

void log_damage(std::string_view location) {
  spdlog::error("{} is damaged or of an unknown format; after a restore, repeat `coreset site-retire`", location);
}

class FileRetirementLog final : public RetirementLog {
 public:
  explicit FileRetirementLog(const std::filesystem::path& database_path)
      : path_(std::filesystem::absolute(database_path) += ".retirements") {}

 private:
  // Returns the file's first line. `value`, a RetirementList, follows it.
  static std::string format_header(std::string_view value) {
    return fmt::format("coreset retirements 1 {:016x}\n", compute_checksum(value));
  }

  [[nodiscard]] proto::RetirementList load_entries() const override {
    const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open() && errno == ENOENT) return {};
    check_system_call(file.get(), "open", path_);
    std::string bytes(check_system_call(lseek(file.get(), 0, SEEK_END), "seek", path_), '\0');
    const bool is_complete = read_file_range(file, 0, std::as_writable_bytes(std::span(bytes)), path_);
    const std::string value = bytes.substr(bytes.find('\n') + 1);
    proto::RetirementList list;
    if (is_complete && bytes.starts_with(format_header(value)) && list.ParseFromString(value)) return list;
    log_damage(path_.string());
    return {};
  }

  void write_entries(const proto::RetirementList& list) const {
    const std::string value = list.SerializeAsString();
    OutputFile file(path_, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    file.append_bytes(format_header(value) + value);
    file.commit(OutputFile::Durability::kSynced);
  }

  void add_entry(const proto::Retirement& retirement) override {
    proto::RetirementList list = load_entries();
    *list.add_retirements() = retirement;
    write_entries(list);
  }

  void remove_entries(const std::string& dataset, const std::string& site) override {
    proto::RetirementList list = load_entries();
    const auto is_match = [&](const proto::Retirement& entry) {
      return entry.dataset() == dataset && entry.site() == site;
    };
    if (google::protobuf::erase_if(*list.mutable_retirements(), is_match) > 0) write_entries(list);
  }

  std::filesystem::path path_;
};

class TableRetirementLog final : public RetirementLog {
 public:
  explicit TableRetirementLog(const FencedDatabase& database) : database_(database) {}

 private:
  // The 1 is the format version. The checksum of the entry follows.
  static constexpr std::string_view kTablePrefix = "coreset_retirement1_";

  [[nodiscard]] std::map<std::string, proto::Retirement> load_tables() const {
    std::map<std::string, proto::Retirement> entries;
    const std::string pattern = fmt::format("^{}[0-9a-f]+$", kTablePrefix);
    for (const SqlRow& row : database_.run_query(
             "SELECT tablename::TEXT FROM pg_tables WHERE schemaname = current_schema() AND tablename::TEXT ~ $1",
             {pattern})) {
      const std::string& table = row.get_string(0);
      for (const SqlRow& entry : database_.run_query("SELECT site, checksum, value FROM " + table)) {
        try {
          entries.emplace(table, parse_stored_message<proto::Retirement>(entry));
        } catch (const Error&) {
          log_damage("table=" + table);
        }
      }
    }
    return entries;
  }

  [[nodiscard]] proto::RetirementList load_entries() const override {
    proto::RetirementList list;
    for (const auto& [table, entry] : load_tables()) *list.add_retirements() = entry;
    return list;
  }

  void add_entry(const proto::Retirement& retirement) override {
    const std::string value = retirement.SerializeAsString();
    const std::string table = fmt::format("{}{:016x}", kTablePrefix, compute_checksum(value));
    database_.run_write_transaction([&](Transaction& transaction) {
      transaction.execute(fmt::format(
          "CREATE TABLE IF NOT EXISTS {} (site TEXT PRIMARY KEY, checksum BIGINT NOT NULL, value BYTEA NOT NULL)",
          table));
      transaction.insert_rows(table, {{retirement.site(), compute_sql_checksum(value), SqlBytes{value}}},
                              "ON CONFLICT DO NOTHING");
    });
  }

  void remove_entries(const std::string& dataset, const std::string& site) override {
    for (const auto& [table, entry] : load_tables()) {
      if (entry.dataset() != dataset || entry.site() != site) continue;
      // Dropping the table would wait for a running pg_dump.
      database_.run_write_transaction([&](Transaction& transaction) { transaction.execute("DELETE FROM " + table); });
    }
  }

  FencedDatabase database_;
};

// The log may be an outdated copy, so any later change of the site overrides it. A damaged entry hides such changes.
bool is_retirement_lost(Catalog& catalog, const proto::Retirement& retirement) {
  const auto site = catalog.find_site(retirement.dataset(), retirement.site());
  return !site || (!is_damaged(*site) && site->write_count() < retirement.write_count() &&
                   site->order() < retirement.order() && (retirement.is_purge() || !site->is_retired()));
}

}  // namespace

void RetirementLog::retire_site(Catalog& catalog, const std::string& dataset, const std::string& site,
                                bool should_purge, std::chrono::milliseconds unix_time) {
  const std::scoped_lock lock(mutex_);
  catalog.retire_site(dataset, site, should_purge, unix_time);
  const auto retired = catalog.find_site(dataset, site);
  proto::Retirement retirement;
  retirement.set_dataset(dataset);
  retirement.set_site(site);
  retirement.set_is_purge(should_purge);
  retirement.set_order(should_purge
                           ? find_last_purge_order(*retired)
                           : std::max(retired->order() + 1, catalog.compute_min_order(dataset, site, unix_time)));
  retirement.set_write_count(retired->write_count());
  add_entry(retirement);
}

void RetirementLog::accept_version(Catalog& catalog, const std::string& dataset, const proto::SiteRecord& record,
                                   std::chrono::milliseconds unix_time) {
  const std::scoped_lock lock(mutex_);
  catalog.accept_version(dataset, record, unix_time);
  remove_entries(dataset, record.version().site());
}

bool RetirementLog::replay_retirements(Catalog& catalog) {
  const std::scoped_lock lock(mutex_);
  if (has_replayed_) return false;
  proto::RetirementList list = load_entries();
  std::ranges::sort(*list.mutable_retirements(), {}, &proto::Retirement::order);
  for (const proto::Retirement& retirement : list.retirements()) {
    if (!is_retirement_lost(catalog, retirement)) continue;
    catalog.retire_site(retirement.dataset(), retirement.site(), retirement.is_purge(),
                        std::chrono::milliseconds(retirement.order()));
    spdlog::warn("repeated the retirement of site={} from dataset={} (purge={}), which the backup lacks",
                 retirement.site(), retirement.dataset(), retirement.is_purge());
  }
  has_replayed_ = true;
  return true;
}

std::unique_ptr<RetirementLog> create_sqlite_retirement_log(const std::filesystem::path& database_path) {
  return std::make_unique<FileRetirementLog>(database_path);
}

std::unique_ptr<RetirementLog> create_postgresql_retirement_log(const FencedDatabase& database) {
  return std::make_unique<TableRetirementLog>(database);
}

}  // namespace coreset
