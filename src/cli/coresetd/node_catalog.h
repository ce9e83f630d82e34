// A site daemon's requests to the catalog. Each reads the configuration again, since an idle site keeps none in memory.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>

#include "base/guarded.h"
#include "storage/store/segment_store.h"

namespace coreset {

// The clients present the certificate of `holder`.
CatalogClientFactory make_node_catalog_factory(const std::filesystem::path& config_path, const std::string& holder);

// See SegmentStoreOptions::import_directory.
void import_node_directory(const std::filesystem::path& config_path, const std::string& holder,
                           const DatasetDirectory& directory);

// Marks the store as this daemon's. Only logs a failure, since jobs and purges work on a full disk.
void try_create_daemon_marker(SegmentStore& store);

// Throws kUnavailable if the store's `directory` is gone, is not yet opened, or rejects writes, as after a read-only
// remount.
void check_store_writable(const SegmentStore& store, const std::filesystem::path& directory);

// Synchronizes all of the store's datasets, with retries, and again whenever its disk is replaced or returns.
class StoreSynchronizer {
 public:
  // `store` must outlive the object.
  StoreSynchronizer(SegmentStore& store, std::filesystem::path config_path);

  // Returns when `stop_token` is signaled. Call it once.
  void run_synchronizations(const std::stop_token& stop_token);

  // Returns why the catalog may not know what the disk has, or the empty string. Thread-safe.
  [[nodiscard]] std::string get_error() const { return *error_.lock(); }

 private:
  void synchronize_store(const std::stop_token& stop_token);
  // Returns whether the disk is accessible and needs a synchronization.
  bool check_disk();

  SegmentStore& store_;
  const std::filesystem::path config_path_;
  Guarded<std::string> error_;
};

}  // namespace coreset
