// The entries that record copies (docs/copies.md). Each is a pure function of the state, and is empty if it has already
// taken effect.
#pragma once

#include <span>
#include <string>

#include "catalog/commands/request_context.h"
#include "catalog/state/catalog_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

[[nodiscard]] proto::CatalogEntry plan_copy_settings(const CatalogState& state, const std::string& dataset,
                                                     const proto::CopySettings& settings);

// Records the site's region, which outlasts the site's own node.
[[nodiscard]] proto::CatalogEntry plan_site_region(const SiteState& site, const std::string& region);

// Records the holders before they write, so that every later purge reaches them.
[[nodiscard]] proto::CatalogEntry plan_holder_assignment(const SiteState& site, std::span<const std::string> holders);

// Ends the holders' assignments, and makes their objects dead.
[[nodiscard]] proto::CatalogEntry plan_holder_eviction(const SiteState& site, std::span<const std::string> holders);

// Binds the objects of request.copies. Throws kConflict if a partition is dead, an object is aborted or the holder is
// not meant to have the site, and kDataLoss if an object has another partition's digest.
[[nodiscard]] proto::CatalogEntry plan_copy_binding(const CatalogState& state, const RequestContext& context,
                                                    const proto::CatalogRequest& request);

// Binds the transferred_objects whose transfers the log has lost. An adoption would return a removed partition, and
// needs a write permission that an assigned holder lacks.
[[nodiscard]] proto::CatalogEntry plan_transfer_recovery(const CatalogState& state, const RequestContext& context,
                                                         const proto::CatalogRequest& request);

}  // namespace coreset
