// Compares the holders' disks with the catalog, which lacks some of their versions after a restore. Performs no I/O.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "coordinator/steps/job_runner.h"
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

// Returns those probes, and what a confirmed restore adds until it is verified: the probes of the retired sites that
// the job does not exclude, and a listing of the replicas at each node in the regions of these and of the job's sites.
[[nodiscard]] HolderQueries make_holder_queries(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                                const proto::JobParameters& parameters,
                                                const proto::VersionList& versions,
                                                const RestoreConfirmation& confirmation);

// Erases the replicas without partitions whose site has left `config`, and is retired or not in `catalog`. No job lacks
// rows of theirs.
void erase_empty_removed_sites(const ClusterConfig& config, const CatalogSnapshot& catalog, proto::VersionList& pinned);

// Omits from `pinned` the sites that are excluded or verifiably retired, and replicas outside their site's region.
[[nodiscard]] proto::VersionList select_relevant_replies(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                                         const proto::JobParameters& parameters,
                                                         const RestoreConfirmation& confirmation,
                                                         proto::VersionList pinned);

// Whether no restore can have removed a version of the holder from `catalog`.
[[nodiscard]] bool is_holder_verified(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                                      const HolderKey& key);

// Whether the site is retired, and no confirmed restore can have lost its return.
[[nodiscard]] bool is_retirement_verified(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                                          const std::string& name);

// Returns what the replies in `pinned` add to the sets of `confirmation`.
[[nodiscard]] RestoreConfirmation verify_holders(const CatalogSnapshot& catalog,
                                                 const RestoreConfirmation& confirmation,
                                                 const proto::VersionList& pinned);

// Whether `record` shows that no restore can have removed a version of any replica at its node.
[[nodiscard]] bool has_only_verified_replicas(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                                              const proto::SiteRecord& record);

// Raises the entry in `queries` of each reply in `pinned` whose previous_jobs may be truncated. Returns whether any has
// changed, so that a repeated pin step can report further jobs.
bool update_checked_epochs(const proto::VersionList& pinned, HolderQueries& queries);

[[nodiscard]] HolderKey get_holder_key(const proto::SiteVersion& reply);

// Returns the holders whose disk has an acknowledged version that the catalog lacks. `pinned` has their pin replies.
[[nodiscard]] std::vector<proto::BlockingNode> list_unrecorded_holders(const std::string& dataset,
                                                                       const CatalogSnapshot& catalog,
                                                                       const proto::VersionList& pinned);

// Whether the reply's version is unrecorded, and also later than every version that the catalog has of its holder.
// Otherwise the disk may be one that was replaced, and does not show that the job store has lost a write.
[[nodiscard]] bool is_later_than_catalog(const CatalogSnapshot& catalog, const proto::SiteVersion& reply);

}  // namespace coreset
