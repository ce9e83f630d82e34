// Compares the holders' disks with the catalog, which lacks some of their versions after a restore. Performs no I/O.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "job_store/catalog.h"
#include "job_store/restore_detector.h"
#include "proto/pin.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Returns a probe for each node that may hold rows of a site of `versions`, unless only that node can answer the
// site's pin. After a confirmed restore, a probe is required until its holder is verified or has recorded a version.
[[nodiscard]] std::vector<proto::HolderProbe> list_holder_probes(const ClusterConfig& config,
                                                                 const CatalogSnapshot& catalog,
                                                                 const proto::VersionList& versions,
                                                                 const RestoreConfirmation& confirmation);

[[nodiscard]] HolderKey get_holder_key(const proto::SiteVersion& reply);

// Returns the holders whose disk has an acknowledged version that the catalog lacks. `pinned` has their pin replies.
[[nodiscard]] std::vector<proto::BlockingNode> list_unrecorded_holders(const std::string& dataset,
                                                                       const CatalogSnapshot& catalog,
                                                                       const proto::VersionList& pinned);

// Whether the reply's version is unrecorded, and also later than every version that the catalog has of its holder.
// Otherwise the disk may be one that was replaced, and does not show that the job store has lost a write.
[[nodiscard]] bool is_later_than_catalog(const CatalogSnapshot& catalog, const proto::SiteVersion& reply);

}  // namespace coreset
