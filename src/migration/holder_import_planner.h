#pragma once

#include "catalog/catalog_leader.h"
#include "proto/holder_import.pb.h"

namespace coreset {

// Returns the entry that imports a holder's manifest, which is empty for a repeated request. Performs no I/O.
//
// It replaces the placeholders (see SiteConversion) whose versions the manifest has, adds the keys and file checksums
// that only the holder knew, and binds or aborts each object. Only an object of an acknowledged command that the
// catalog lacks stays undecided, for `coreset site-accept`. Throws kInvalidArgument for a malformed request.
[[nodiscard]] proto::CatalogEntry plan_holder_import(const CatalogState& state, const RequestContext& context,
                                                     const proto::HolderImport& request);

// Commits that entry. Throws like it, and like CatalogLeader::commit_entry.
proto::HolderImportReply commit_holder_import(CatalogLeader& catalog, const RequestContext& context,
                                              const proto::HolderImport& request);

}  // namespace coreset
