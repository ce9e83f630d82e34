#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "catalog/catalog_client.h"
#include "formats/arrow/parquet_writer.h"

namespace coreset {

// Orders the exports to one path by their starts in the catalog's log. Each output stores its export's position, so
// the order also holds among the hosts that share it. Throws as CatalogClient does.
class ExportOrder {
 public:
  // `operation_index` is that of the entry that started the export's operation, or 0 for an export that starts now.
  // `catalog` must outlive the object.
  ExportOrder(CatalogClient& catalog, std::uint64_t operation_index, std::filesystem::path output_path);

  [[nodiscard]] ParquetMetadata encode_metadata() const;
  // Whether `output_path` is the output of an export of this cluster that started later.
  [[nodiscard]] bool has_later_export() const;

 private:
  CatalogClient& catalog_;
  // Any entry of the log that is no earlier than the start. It tells this cluster's outputs from another's.
  proto::LogPosition watermark_;
  // Twice the start's index for an operation. A local export, which has no entry, falls between two of those.
  std::uint64_t rank_ = 0;
  // Orders the local exports of one rank. 0 for an operation.
  std::int64_t start_unix_ns_ = 0;
  std::filesystem::path output_path_;
  // Of the output that existed at a local export's start. That one is earlier, even if the clock has been set back.
  std::optional<std::string> initial_metadata_;
};

}  // namespace coreset
