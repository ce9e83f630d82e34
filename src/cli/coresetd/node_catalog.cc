#include "cli/coresetd/node_catalog.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "cli/coreset/site_catalog.h"

namespace coreset {
namespace {

constexpr Milliseconds kFirstRetryDelay{100};
constexpr Milliseconds kMaxRetryDelay{10'000};
constexpr Milliseconds kDiskCheckInterval{1'000};
constexpr std::string_view kPendingSynchronization = "its disk is not yet synchronized with the catalog";

// Each caller has retries of its own, and every site may call at once.
ApiClientOptions make_client_options(const std::string& holder, const std::stop_token& stop_token = {}) {
  return {.retry_seconds = 0, .stop_token = stop_token, .keeps_connections = false, .site = holder};
}

class NodeCatalog final : private ApiClient, public SiteCatalog {
 public:
  NodeCatalog(const std::filesystem::path& config_path, const std::string& dataset, const std::string& site,
              const std::string& holder)
      : ApiClient(load_cluster_config(config_path), make_client_options(holder)),
        SiteCatalog(static_cast<ApiClient&>(*this), dataset, site, holder) {}
};

}  // namespace

CatalogClientFactory make_node_catalog_factory(const std::filesystem::path& config_path, const std::string& holder) {
  return [config_path, holder](const std::string& dataset, const std::string& site) {
    return std::make_unique<NodeCatalog>(config_path, dataset, site, holder);
  };
}

void import_node_directory(const std::filesystem::path& config_path, const std::string& holder,
                           const DatasetDirectory& directory) {
  ApiClient client(load_cluster_config(config_path), make_client_options(holder));
  import_holder_directory(client, holder, directory);
}

void try_create_daemon_marker(SegmentStore& store) {
  try {
    if (!store.has_daemon_marker()) store.create_daemon_marker();
  } catch (const Error& error) {
    spdlog::error("cannot open the store: {}", error.what());
  }
}

void check_store_writable(const SegmentStore& store, const std::filesystem::path& directory) {
  if (::access(directory.c_str(), W_OK) == 0 && store.has_daemon_marker()) return;
  throw Error(ErrorCode::kUnavailable, "site={} cannot write directory={}, or has not yet opened it; check its disk",
              store.get_site(), directory.string());
}

StoreSynchronizer::StoreSynchronizer(SegmentStore& store, std::filesystem::path config_path)
    : store_(store), config_path_(std::move(config_path)), error_(kPendingSynchronization) {}

void StoreSynchronizer::synchronize_store(const std::stop_token& stop_token) {
  const std::string& holder = store_.get_site();
  std::optional<ApiClient> client;
  std::string last_failure;
  for (Milliseconds delay = kFirstRetryDelay; !stop_token.stop_requested();
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    try {
      if (!client) client.emplace(load_cluster_config(config_path_), make_client_options(holder, stop_token));
      try_create_daemon_marker(store_);
      store_.synchronize_all(fetch_held_datasets(*client, holder), make_catalog_factory(*client, holder), stop_token);
      error_.lock()->clear();
      spdlog::info("synchronized the store with the catalog");
      return;
    } catch (const std::exception& error) {
      *error_.lock() = fmt::format("{}: {}", kPendingSynchronization, error.what());
      // Nodes start in any order, so the first failures are normal.
      if (delay == kMaxRetryDelay && std::exchange(last_failure, error.what()) != error.what()) {
        spdlog::warn("cannot synchronize the store with the catalog; retrying: {}", error.what());
      }
    }
    get_system_runtime().sleep_for(delay, stop_token);
  }
}

bool StoreSynchronizer::check_disk() {
  try {
    if (!store_.has_daemon_marker()) {
      store_.create_daemon_marker();
      *error_.lock() = kPendingSynchronization;
    }
    return !get_error().empty();
  } catch (const Error& error) {
    *error_.lock() = fmt::format("cannot open its store: {}", error.what());
    return false;
  }
}

void StoreSynchronizer::run_synchronizations(const std::stop_token& stop_token) {
  for (bool is_needed = true; !stop_token.stop_requested(); is_needed = check_disk()) {
    if (is_needed) synchronize_store(stop_token);
    get_system_runtime().sleep_for(kDiskCheckInterval, stop_token);
  }
}

}  // namespace coreset
