// Finds the objects that a job reads. Takes no lock and writes nothing.
#pragma once

#include <vector>

#include "catalog/catalog_client.h"
#include "proto/object_store.pb.h"
#include "storage/partitions/store_context.h"

namespace coreset {

struct ResolvedSelection {
  // In ascending order of name.
  std::vector<proto::PartitionEntry> partitions;
  proto::DatasetSchema schema;
  // Of the disk's view.
  proto::LogPosition watermark;

  [[nodiscard]] PartitionList list_partitions() const;
};

// Resolves selection.partition_runs through the view, and asks the catalog only if that fails, or if the disk has files
// but no view. Throws kUnavailable if the disk lacks a partition, and kDataLoss if it has diverged.
ResolvedSelection resolve_selection(const StoreContext& context, const proto::SiteVersion& selection,
                                    const CatalogClientFactory& open_catalog);

}  // namespace coreset
