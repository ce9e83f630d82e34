// The table with a second copy of each site's entry. The partition history cannot replace a damaged entry, since it
// lacks the holders' versions and the order and cause of each removal.
#pragma once

#include <optional>
#include <string>

#include "job_store/database.h"
#include "proto/stored_catalog.pb.h"

namespace coreset {

// Call it in every transaction that writes `site` to catalog_sites, so that the copy is never older than that row.
void write_site_copy(Transaction& transaction, const proto::CatalogSite& site);

// Returns nothing if the copy is missing or damaged.
[[nodiscard]] std::optional<proto::CatalogSite> load_site_copy(Transaction& transaction, const std::string& dataset,
                                                               const std::string& site);

// Overwrites the site's row in catalog_sites with the copy, if only that row is damaged.
void repair_site_entry(Transaction& transaction, const std::string& dataset, const std::string& site);

}  // namespace coreset
