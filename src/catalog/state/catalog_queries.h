// What jobs and listings read from the catalog.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "proto/job.pb.h"

namespace coreset {

using PartitionPointers = std::span<const PartitionState* const>;

// Returns the site's version for `partitions`, which are in ascending order of name, with their digest, totals and
// partition_runs. It has no holders and no bounds.
[[nodiscard]] proto::SiteVersion describe_selection(const SiteState& site, PartitionPointers partitions);

// The same for all partitions of the site's version `number`. Its commit time is 0 if an import has not recorded it.
[[nodiscard]] proto::SiteVersion describe_version(const SiteState& site, std::uint64_t number);

// Returns the holders whose disks had all `partitions` at their last synchronization: first the node with the site's
// name, then the others in ascending order.
[[nodiscard]] std::vector<std::string> list_holders(const SiteState& site, PartitionPointers partitions);

// Returns the input files of the object that `holder` reads for a job that was pinned at `pin_index`.
[[nodiscard]] const FileList& get_partition_files(const PartitionState& partition, std::string_view holder,
                                                  std::uint64_t pin_index);

// Returns the input files that an earlier release's catalog listed for the site's `version`.
[[nodiscard]] FileList get_imported_files(const PartitionState& partition, std::uint64_t version);

// Throws kNotFound, with the cause, if one of `partitions` is purged, revoked or expired. If none has rows,
// they may be revoked.
void check_partitions_live(const SiteState& site, PartitionPointers partitions);

// Returns, by the site's version, the number of unreleased jobs that have selected partitions from it.
[[nodiscard]] std::map<std::uint64_t, std::size_t> count_version_pins(const CatalogState& state, const SiteState& site);

// Returns the IDs of the jobs that have selected a purged partition of the site, including deleted ones.
[[nodiscard]] std::vector<std::string> list_jobs_with_purged_rows(const CatalogState& state, const SiteState& site);

// Calls check_range_is_unambiguous on the current partitions of all `sites` together, since some may be late.
void check_bounds(std::span<const SiteState* const> sites, std::string_view first, std::string_view last);

// Returns the index of the entry that first gave the site a partition of that name, which it must have had.
[[nodiscard]] std::uint64_t get_first_ingest_index(const SiteState& site, const NameState& name);

}  // namespace coreset
