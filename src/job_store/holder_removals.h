// The only change of a site's entry that a holder may make without write permission for that site. Performs no I/O.
#pragma once

#include "proto/stored_catalog.pb.h"

namespace coreset {

// Whether `record` follows its holder's recorded version, and no command has added, removed or renamed anything since.
[[nodiscard]] bool has_only_followed_removals(const proto::CatalogSite& site, const proto::SiteRecord& record);

// Returns `site` with the holder's version from `record`, and without the holder's copies that `record` lacks. Stores
// no other field of `record`. Throws kConflict unless has_only_followed_removals.
[[nodiscard]] proto::CatalogSite apply_followed_removals(proto::CatalogSite site, const proto::SiteRecord& record);

}  // namespace coreset
