#pragma once

#include <cstdint>

#include "catalog/state/catalog_state.h"

namespace coreset {

// Applies one change of the entry at `index` to `site`, which belongs to `dataset`.
void apply_site_change(std::uint64_t index, const proto::SiteChange& change, std::span<const SharedBytes> attachments,
                       DatasetCatalog& dataset, SiteState& site);

void apply_file_list_expiry(const proto::FileListExpiry& expiry, SiteState& site);

// If the partition is dead, records at each holder of it that the entry at `index` gave it something to erase.
void mark_garbage(std::uint64_t index, PartitionNumber number, SiteState& site);

}  // namespace coreset
