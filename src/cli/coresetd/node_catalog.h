// A site daemon's requests to the catalog. Each reads the configuration again, since an idle site keeps none in memory.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>

#include "api/api_client.h"
#include "base/guarded.h"
#include "site/directory_owner.h"
#include "storage/store/segment_store.h"

namespace coreset {

// The clients present the certificate of `holder`.
CatalogClientFactory make_node_catalog_factory(const std::filesystem::path& config_path, const std::string& holder);

// See SegmentStoreOptions::import_directory.
void import_node_directory(const std::filesystem::path& config_path, const std::string& holder,
                           const DatasetDirectory& directory);

// Throws kUnavailable if the store's `directory` is gone, is not yet opened, or fails a synced write.
void check_store_writable(const SegmentStore& store, const std::filesystem::path& directory);

// Keeps the store's directory open and synchronizes all of its datasets, with retries, and again whenever the directory
// is replaced or returns.
class StoreSynchronizer {
 public:
  // Tries to open the directory. `store` and `lock` must outlive the object.
  StoreSynchronizer(SegmentStore& store, DirectoryLock& lock, const ClusterConfig& config,
                    std::filesystem::path config_path);

  // Returns when `stop_token` is signaled. Call it once.
  void run_synchronizations(const std::stop_token& stop_token);

  // Returns why the catalog may not know what the disk has, or the empty string. Thread-safe.
  [[nodiscard]] std::string get_error() const { return *error_.lock(); }

 private:
  using FileTimes = std::array<std::filesystem::file_time_type, 2>;

  [[nodiscard]] FileTimes read_owner_file_times() const;
  // The coordinators and the CA can change while the daemon runs.
  void update_owner();
  // Returns whether the directory is open. Schedules a synchronization if it has changed.
  bool open_directory();
  void try_synchronize_store(const std::stop_token& stop_token);
  // Synchronizes each dataset with an object that was uncommitted at the last call too, unless it has a writer.
  void collect_interrupted_objects();

  SegmentStore& store_;
  DirectoryLock& lock_;
  const std::filesystem::path config_path_;
  const std::filesystem::path authority_path_;
  proto::DirectoryOwner owner_;
  FileTimes owner_file_times_;
  // Of the next synchronization.
  Milliseconds retry_time_{};
  Milliseconds retry_delay_{};
  // Kept between the attempts of one synchronization.
  std::optional<ApiClient> client_;
  std::string last_failure_;
  std::map<std::uint64_t, HeldDataset> uncommitted_objects_;
  Guarded<std::string> error_;
};

}  // namespace coreset
