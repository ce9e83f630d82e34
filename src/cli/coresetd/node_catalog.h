// A site daemon's requests to the catalog. Each reads the configuration again, since an idle site keeps none in memory.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>

#include "storage/store/segment_store.h"

namespace coreset {

// The clients present the certificate of `holder`.
CatalogClientFactory make_node_catalog_factory(const std::filesystem::path& config_path, const std::string& holder);

// See SegmentStoreOptions::import_directory.
void import_node_directory(const std::filesystem::path& config_path, const std::string& holder,
                           const DatasetDirectory& directory);

// Marks the store as this daemon's. Only logs a failure, since jobs and purges work on a full disk.
void try_create_daemon_marker(SegmentStore& store);

// Synchronizes all of the store's datasets, with retries, and again whenever its disk is replaced. Returns when
// `stop_token` is signaled.
void run_store_synchronization(SegmentStore& store, const std::filesystem::path& config_path,
                               const std::stop_token& stop_token);

}  // namespace coreset
