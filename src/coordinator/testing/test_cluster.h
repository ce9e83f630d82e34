#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/runtime.h"
#include "catalog/catalog_client.h"
#include "relay/relay_service.h"
#include "rpc/cluster_config.h"
#include "site/site_service.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/store/segment_store.h"

namespace coreset {

// Real threads on a clock that advances only by sleeping, which takes no real time.
class VirtualTimeRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override { return Milliseconds(elapsed_ms_); }
  Milliseconds get_unix_time() override { return origin_ + get_monotonic_time(); }
  void sleep_for(Milliseconds duration, std::stop_token /*stop_token*/) override { elapsed_ms_ += duration.count(); }
  std::shared_future<void> start_task(std::function<void()> task) override {
    return get_system_runtime().start_task(std::move(task));
  }
  std::uint64_t generate_identifier() override { return get_system_runtime().generate_identifier(); }

 private:
  Milliseconds origin_ = get_system_runtime().get_unix_time();
  std::atomic<std::int64_t> elapsed_ms_ = 0;
};

// The production relays and sites of two regions, in memory, behind a transport that calls them directly. The sites
// are east/0, east/1, west/0 and west/1. Thread-safe.
class TestCluster final : public Transport {
 public:
  static constexpr std::uint32_t kDimension = 5;

  using CatalogHandler = std::function<proto::CatalogReply(const std::string& dataset, const std::string& site,
                                                           const std::string& holder, const proto::CatalogRequest&)>;

  explicit TestCluster(Runtime& runtime);

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  // Starts a relay that is not in the configuration. Not thread-safe.
  void add_relay(const std::string& name, Runtime& runtime);

  // Sets where the holders send their requests. Without a handler, the catalog is unavailable.
  void set_catalog_handler(CatalogHandler handler);

  // These use the default dataset. `holder` is `site` by default.
  // Appends random rows, or with `partition` stores rows that depend only on it, `site` and `row_count`.
  void ingest_rows(const std::string& site, std::uint64_t row_count, const std::string& partition = "",
                   const std::string& holder = "");
  CommitReport drop_partition(const std::string& site, const std::string& partition, bool should_purge);
  void synchronize_site(const std::string& site);
  // Like `coreset site-accept`, and adopts every object that the catalog lacks.
  void adopt_objects(const std::string& site);

  [[nodiscard]] MemoryFileSystem& get_disk(const std::string& site);
  [[nodiscard]] SliceStore& get_slice_store(const std::string& relay);

  void set_reachable(const std::string& node, bool is_reachable);
  // `hook` runs before each call.
  void set_call_hook(std::function<void()> hook);

  std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                   ByteCount& byte_count) override;

 private:
  struct Relay;
  struct Site;
  class Client;

  ClusterConfig config_;
  std::map<std::string, std::shared_ptr<Site>> sites_;
  std::map<std::string, std::shared_ptr<Relay>> relays_;
  std::atomic<std::uint64_t> ingest_count_ = 0;
  std::mutex mutex_;
  std::set<std::string> unreachable_nodes_;
  std::function<void()> call_hook_;
  CatalogHandler catalog_handler_;
};

}  // namespace coreset
