#pragma once

#include <cstdint>
#include <filesystem>

#include "catalog/catalog_client.h"
#include "formats/arrow/parquet_writer.h"

namespace coreset {

// Orders the exports to one path by their starts in the catalog's log. Each output stores its export's position, so
// the order also holds among the hosts that share it. Throws as CatalogClient does.
class ExportOrder {
 public:
  // `operation_index` is that of the entry that started the export's operation, or 0 for an export that starts now.
  // `catalog` must outlive the object.
  ExportOrder(CatalogClient& catalog, std::uint64_t operation_index);

  [[nodiscard]] ParquetMetadata encode_metadata() const;
  // Whether `path` is the output of an export of this cluster that started later.
  [[nodiscard]] bool has_later_export(const std::filesystem::path& path) const;

 private:
  CatalogClient& catalog_;
  // Any entry of the log that is no earlier than the start. It tells this cluster's outputs from another's.
  proto::LogPosition watermark_;
  // Twice the start's index for an operation. A local export, which has no entry, falls between two of those.
  std::uint64_t rank_ = 0;
};

}  // namespace coreset
