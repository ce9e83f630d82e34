// Measures the catalog after many nights of a sliding window, with its log in a SQLite job store and a relay's file.
// The sites are requests without rows. The relay's replica runs in this process, and shares the leader's memory.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <deque>
#include <fstream>

#include "base/random.h"
#include "catalog/catalog_leader.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/commands/file_list_expiry.h"
#include "catalog/log/log_replica.h"
#include "catalog/log/replicated_log.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/testing/test_requests.h"
#include "job_store/job_store.h"
#include "job_store/lease.h"
#include "job_store/log_tables.h"
#include "relay/log_file.h"
#include "rpc/cluster_config.h"

namespace coreset {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kWindowDayCount = 28;
constexpr std::size_t kConcurrentSiteCount = 16;
constexpr Milliseconds kDay = std::chrono::days(1);

struct Options {
  std::filesystem::path directory;
  std::size_t day_count = 365;
  std::size_t site_count = 800;
  std::size_t file_count = 200;
};

double measure_seconds(const std::function<void()>& run) {
  const Clock::time_point start_time = Clock::now();
  run();
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

std::size_t read_resident_mib() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE) >> 20;
}

class Replicas final : public LogPeers {
 public:
  explicit Replicas(const std::filesystem::path& directory)
      : file_(get_system_file_system(), directory),
        database_(open_sqlite_database(directory / "jobs.sqlite")),
        epoch_(acquire_lease(*database_, "main", std::chrono::days(1)).epoch.value()),
        tables_(*database_, epoch_, directory / "jobs.sqlite") {}

  proto::LogReply call_replica(const std::string& node, const proto::LogRequest& request,
                               std::stop_token /*stop_token*/) override {
    return (node == kJobStoreNode ? store_ : relay_).handle_request(request);
  }

  std::uint64_t acquire_epoch(std::uint64_t min_epoch) {
    epoch_ = raise_lease_epoch(*database_, epoch_, min_epoch);
    tables_.set_epoch(epoch_);
    return epoch_;
  }

 private:
  LogFile file_;
  std::unique_ptr<Database> database_;
  std::uint64_t epoch_;
  LogTables tables_;
  LogReplica store_{tables_, get_system_runtime()};
  LogReplica relay_{file_, get_system_runtime()};
};

// Has the names that Spark gives, and IDs.
proto::CatalogPartition make_partition(std::size_t site, std::size_t day, std::size_t file_count) {
  RandomStream random{site * 1'000'000 + day};
  proto::CatalogPartition partition = make_test_partition(fmt::format("{:05}", day), {});
  partition.set_digest(compute_digest(std::to_string(random.draw_bits())));
  partition.set_row_set_hash(compute_digest(partition.digest()));
  const std::string suffix = fmt::format("{:016x}{:016x}-c000.snappy.parquet", random.draw_bits(), random.draw_bits());
  for (std::size_t index = 0; index < file_count; ++index) {
    proto::PartitionFile& file = *partition.add_files();
    file.set_name(fmt::format("/data/day={}/part-{:05}-{}", partition.name(), index, suffix));
    file.set_row_count(1000 + random.draw_index(1000));
    for (const auto set_checksum :
         {&proto::PartitionFile::set_id_file_checksum, &proto::PartitionFile::set_feature_checksum,
          &proto::PartitionFile::set_source_checksum, &proto::PartitionFile::set_byte_checksum,
          &proto::PartitionFile::set_row_set_checksum, &proto::PartitionFile::set_feature_set_checksum,
          &proto::PartitionFile::set_path_checksum, &proto::PartitionFile::set_float32_set_checksum}) {
      (file.*set_checksum)(random.draw_bits());
    }
    partition.set_row_count(partition.row_count() + file.row_count());
  }
  return partition;
}

class Site {
 public:
  Site(CatalogLeader& leader, std::size_t index) : leader_(leader), index_(index) {}

  void run_night(std::size_t day, std::size_t file_count) {
    unix_ms_ = (static_cast<std::int64_t>(day) * kDay).count();
    send_request({});
    proto::CatalogRequest ingest = make_request(2 * day);
    *ingest.mutable_command()->mutable_schema() = make_test_schema(true);
    proto::PartitionPut& put = *ingest.mutable_command()->add_puts();
    *put.mutable_partition() = make_partition(index_, day, file_count);
    put.set_object_id(day + 1);
    object_ids_.insert(put.object_id());
    send_request(std::move(ingest));
    if (day < kWindowDayCount) return;
    proto::CatalogRequest drop = make_request(2 * day + 1);
    drop.mutable_command()->add_drops(fmt::format("{:05}", day - kWindowDayCount));
    send_request(std::move(drop));
  }

 private:
  [[nodiscard]] proto::CatalogRequest make_request(std::size_t command_number) const {
    proto::CatalogRequest request;
    request.mutable_command()->set_command_id(compute_digest(std::to_string(command_number)));
    request.mutable_command()->set_base_index(watermark_.index());
    return request;
  }

  void send_request(proto::CatalogRequest request) {
    const std::string name = fmt::format("site-{:04}", index_);
    for (bool needs_request = true; needs_request; request.clear_command()) {
      proto::DiskListing& listing = *request.mutable_listing();
      *listing.mutable_watermark() = watermark_;
      listing.mutable_object_ids()->Assign(object_ids_.begin(), object_ids_.end());
      listing.set_is_locked(true);
      const proto::CatalogReply reply = leader_.handle_request({"default", name, name, unix_ms_}, request);
      for (const ObjectId object_id : reply.dead_objects()) object_ids_.erase(object_id);
      watermark_ = reply.position();
      needs_request = reply.needs_repetition();
    }
  }

  CatalogLeader& leader_;
  std::size_t index_;
  std::int64_t unix_ms_ = 0;
  std::set<ObjectId> object_ids_;
  proto::LogPosition watermark_;
};

// Pins the night's job, which is never deleted, and applies the default limits.
void maintain_catalog(CatalogLeader& leader, std::size_t day) {
  leader.commit_entry([&](const CatalogState& state) {
    proto::VersionList versions;
    for (const SiteState& site : state.get_dataset("default").sites | std::views::values)
      *versions.add_versions() = describe_selection(site, site.list_current_partitions());
    return plan_job_pin(state, std::to_string(day), "default", versions, 0);
  });
  const ClusterLimits limits;
  const Milliseconds expiry_time = static_cast<std::int64_t>(day) * kDay - limits.get_retention();
  if (expiry_time < Milliseconds(0)) return;
  leader.commit_entry([&](const auto& state) { return plan_job_release(state, std::to_string(expiry_time / kDay)); });
  leader.commit_entry([&](const CatalogState& state) {
    return plan_file_list_expiry(state, {expiry_time.count(), limits.file_history_count});
  });
}

void measure_catalog(const Options& options) {
  Runtime& runtime = get_system_runtime();
  const auto replicas = std::make_shared<Replicas>(options.directory);
  std::optional<ReplicatedLog> log;
  std::optional<CatalogLeader> leader;
  // A relay has loaded its replica before a takeover.
  const double relay_seconds = measure_seconds([&] { replicas->call_replica("relay", {}, {}); });
  const double recovery_seconds = measure_seconds([&] {
    LeaderHistory history;
    const RecoveryOptions recovery{.relays = {"relay"},
                                   .default_relays = {"relay"},
                                   .acquire_epoch = std::bind_front(&Replicas::acquire_epoch, replicas)};
    log.emplace(seal_log(*replicas, runtime, recovery, history), replicas, runtime, std::chrono::seconds(1));
    log->wait_until_established();
  });
  const double replay_seconds = measure_seconds([&] { leader.emplace(*log); });
  fmt::print("relay_start_seconds={:.1f} recovery_seconds={:.1f} replay_seconds={:.1f} resident_mib={}\n",
             relay_seconds, recovery_seconds, replay_seconds, read_resident_mib());

  std::deque<Site> sites;
  for (std::size_t index = 0; index < options.site_count; ++index) sites.emplace_back(*leader, index);
  double max_night_seconds = 0;
  for (std::size_t day = 0; day < options.day_count; ++day) {
    const double night_seconds = measure_seconds([&] {
      run_concurrently(runtime, sites.size(), kConcurrentSiteCount,
                       [&](std::size_t index) { sites[index].run_night(day, options.file_count); });
      maintain_catalog(*leader, day);
    });
    max_night_seconds = std::max(max_night_seconds, night_seconds);
    if ((day + 1) % kWindowDayCount != 0 && day + 1 != options.day_count) continue;
    const LogStatus status = log->get_status();
    fmt::print(
        "day={} entry_count={} log_mb={} job_store_mb={} relay_mb={} resident_mib={} night_seconds={:.1f} "
        "max_night_seconds={:.1f}\n",
        day + 1, status.committed_index, status.size_bytes / 1'000'000,
        std::filesystem::file_size(options.directory / "jobs.sqlite") / 1'000'000,
        std::filesystem::file_size(options.directory / LogFile::kFileName) / 1'000'000, read_resident_mib(),
        night_seconds, std::exchange(max_night_seconds, 0));
    std::ignore = std::fflush(stdout);
  }
}

}  // namespace
}  // namespace coreset

int main(int argument_count, char** arguments) {
  CLI::App app{"Prints the catalog's memory and disk space after many nights", "measure-catalog"};
  coreset::Options options;
  app.add_option("DIRECTORY", options.directory, "New, or that of an earlier run with --days 0")->required();
  app.add_option("--days", options.day_count, "The nights to run; 0 measures only a takeover")->capture_default_str();
  app.add_option("--sites", options.site_count, "The number of sites")->capture_default_str();
  app.add_option("--files", options.file_count, "The files of each site and day")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  options.directory = std::filesystem::absolute(options.directory);
  coreset::measure_catalog(options);
}
