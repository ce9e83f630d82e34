#pragma once

#include <cstdint>

#include "catalog/catalog_leader.h"
#include "proto/holder_import.pb.h"

namespace coreset {

// What a holder may change in the catalog.
enum class HolderPermission : std::uint8_t {
  // Which of the site's partitions it stores.
  kOwnCopies,
  kWholeSite,
};

// Returns the entry that imports a holder's manifest, which is empty for a repeated request. Performs no I/O.
//
// It replaces the placeholders (see SiteConversion) whose versions the manifest has, adds the keys and file checksums
// that only the holder knew, and binds or aborts each object. Only an object of an acknowledged command that the
// catalog lacks stays undecided, for `coreset site-accept`. Throws kInvalidArgument for a malformed request.
//
// With kOwnCopies it only binds and aborts objects, and throws kPermissionDenied if the holder had no manifest or the
// site still needs this one.
[[nodiscard]] proto::CatalogEntry plan_holder_import(const CatalogState& state, const RequestContext& context,
                                                     const proto::HolderImport& request, HolderPermission permission);

// Commits that entry. Throws like it, and like CatalogLeader::commit_entry.
proto::HolderImportReply commit_holder_import(CatalogLeader& catalog, const RequestContext& context,
                                              const proto::HolderImport& request, HolderPermission permission);

}  // namespace coreset
