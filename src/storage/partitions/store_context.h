#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "formats/row_reader.h"
#include "formats/row_source.h"
#include "proto/catalog_entry.pb.h"
#include "sample_index/segment_index.h"
#include "storage/partitions/dataset_directory.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {

using RowReaderFactory = std::function<std::unique_ptr<RowReader>(const std::filesystem::path&, const ReaderOptions&)>;

struct SegmentStoreOptions {
  // Required only for generated rows.
  RowSourceFactory open_row_source;
  // Required only for registered files that are not flat.
  RowReaderFactory open_row_reader;
  // Converts a directory that an earlier release wrote. Called with the writer lock held, before each synchronization
  // of a directory that has unknown files. It writes the headers and the view, and removes the other files last.
  std::function<void(const DatasetDirectory&)> import_directory;
  // Throws unless the node's directory is this process's to use. Called before each use and after each listing.
  std::function<proto::DiskIdentity()> identify_disk = [] { return proto::DiskIdentity(); };
  // Label files expire after this long.
  Milliseconds retention = std::chrono::days(30);
  // Affects job results, so only tests lower it.
  std::size_t max_segment_row_count = std::numeric_limits<std::size_t>::max();
};

// What every operation on one site's dataset needs.
struct StoreContext {
  std::string site;
  std::string dataset;
  DatasetDirectory directory;
  Runtime& runtime;
  SegmentStoreOptions options;

  [[nodiscard]] FileSystem& get_file_system() const { return directory.get_file_system(); }
  [[nodiscard]] std::size_t get_segment_size(std::size_t dimension) const {
    return std::min(options.max_segment_row_count, get_segment_row_count(dimension));
  }
};

}  // namespace coreset
