#include "cli/coresetd/node_catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "cli/coreset/site_catalog.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

constexpr Milliseconds kFirstRetryDelay{100};
constexpr Milliseconds kMaxRetryDelay{10'000};
constexpr Milliseconds kDiskCheckInterval{1'000};
constexpr Milliseconds kCollectionInterval{60'000};
constexpr std::string_view kProbeFileName = "probe.temporary";
constexpr std::string_view kPendingSynchronization = "its disk is not yet synchronized with the catalog";

// Each caller has retries of its own, and every site may call at once.
ApiClientOptions make_client_options(const std::string& holder, const std::stop_token& stop_token = {}) {
  return {.retry_seconds = 0, .stop_token = stop_token, .site = holder};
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

void check_store_writable(const SegmentStore& store, const std::filesystem::path& directory) {
  store.check_owner();
  FileSystem& file_system = get_system_file_system();
  const std::filesystem::path path = directory / kProbeFileName;
  try {
    const std::unique_ptr<File> file = file_system.create_file(path);
    file_system.remove_file(path);
    file->write_at(0, kProbeFileName);
    file->sync_contents();
  } catch (const Error& error) {
    // The ingest itself reports a full disk.
    if (error.get_code() == ErrorCode::kResourceExhausted) return;
    throw Error(ErrorCode::kUnavailable, "site={} cannot write directory={}; check its disk: {}", store.get_site(),
                directory.string(), error.what());
  }
}

StoreSynchronizer::StoreSynchronizer(SegmentStore& store, DirectoryLock& lock, const ClusterConfig& config,
                                     std::filesystem::path config_path)
    : store_(store),
      lock_(lock),
      config_path_(std::move(config_path)),
      authority_path_(get_authority_certificate_path(config)),
      owner_(describe_owner(config, config.get_node(NodeRole::kSite, store.get_site()), config_path_)),
      owner_file_times_(read_owner_file_times()),
      error_(kPendingSynchronization) {
  open_directory();
}

StoreSynchronizer::FileTimes StoreSynchronizer::read_owner_file_times() const {
  std::error_code error;
  return {std::filesystem::last_write_time(config_path_, error),
          std::filesystem::last_write_time(authority_path_, error)};
}

void StoreSynchronizer::update_owner() {
  const FileTimes times = read_owner_file_times();
  if (std::exchange(owner_file_times_, times) == times) return;
  try {
    const ClusterConfig config = load_cluster_config(config_path_);
    owner_ = describe_owner(config, config.get_node(NodeRole::kSite, store_.get_site()), config_path_);
  } catch (const Error& error) {
    spdlog::warn("keeping the cluster that the directory's marker names: {}", error.what());
  }
}

bool StoreSynchronizer::open_directory() {
  try {
    if (!lock_.open_directory(owner_)) return true;
    *error_.lock() = kPendingSynchronization;
    retry_delay_ = kFirstRetryDelay;
    retry_time_ = get_system_runtime().get_monotonic_time();
    return true;
  } catch (const Error& error) {
    *error_.lock() = error.what();
    return false;
  }
}

void StoreSynchronizer::try_synchronize_store(const std::stop_token& stop_token) {
  const std::string& holder = store_.get_site();
  try {
    if (!client_) client_.emplace(load_cluster_config(config_path_), make_client_options(holder, stop_token));
    store_.synchronize_all(fetch_held_datasets(*client_, holder), make_catalog_factory(*client_, holder), stop_token);
    client_.reset();
    retry_time_ = Milliseconds::max();
    error_.lock()->clear();
    spdlog::info("synchronized the store with the catalog");
  } catch (const std::exception& error) {
    *error_.lock() = fmt::format("{}: {}", kPendingSynchronization, error.what());
    // Nodes start in any order, so the first failures are normal.
    if (retry_delay_ == kMaxRetryDelay && std::exchange(last_failure_, error.what()) != error.what()) {
      spdlog::warn("cannot synchronize the store with the catalog; retrying: {}", error.what());
    }
    retry_time_ = get_system_runtime().get_monotonic_time() + retry_delay_;
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  }
}

void StoreSynchronizer::collect_interrupted_objects() {
  std::set<HeldDataset> datasets;
  const auto run_step = [](const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& error) {
      spdlog::warn("cannot yet remove the files of an interrupted ingest: {}", error.what());
    }
  };
  run_step([&] {
    const auto earlier_objects = std::exchange(uncommitted_objects_, store_.list_uncommitted_objects());
    for (const auto& [object_id, held] : uncommitted_objects_) {
      if (earlier_objects.contains(object_id)) datasets.insert(held);
    }
  });
  for (const auto& [dataset, site] : datasets) {
    run_step([&] {
      NodeCatalog catalog(config_path_, dataset, site, store_.get_site());
      store_.locate_site(site).try_synchronize_dataset(dataset, catalog);
    });
  }
}

void StoreSynchronizer::run_synchronizations(const std::stop_token& stop_token) {
  Runtime& runtime = get_system_runtime();
  Milliseconds collection_time = runtime.get_monotonic_time() + kCollectionInterval;
  while (!stop_token.stop_requested()) {
    update_owner();
    Milliseconds interval = kDiskCheckInterval;
    if (open_directory()) {
      if (runtime.get_monotonic_time() >= retry_time_) try_synchronize_store(stop_token);
      if (runtime.get_monotonic_time() >= collection_time && get_error().empty()) {
        collect_interrupted_objects();
        collection_time = runtime.get_monotonic_time() + kCollectionInterval;
      }
      interval = std::clamp(retry_time_ - runtime.get_monotonic_time(), Milliseconds(0), interval);
    }
    runtime.sleep_for(interval, stop_token);
  }
}

}  // namespace coreset
