// Decides how long the catalog remembers the input files of dead partitions, which are most of its bytes.
//
// The rules of retries need only a partition's own digests, and those stay for good. Of a dead partition's files:
// - The checksums serve a later purge, which then refuses those files under any name. A purged partition keeps them.
// - The names serve the reports of the jobs that have read it. They stay until those jobs are deleted.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"

namespace coreset {

struct FileHistoryLimits {
  // A partition that was removed after this time keeps its files.
  std::int64_t removal_unix_ms = 0;
  // Of the other dead partitions, the last ones to be removed keep theirs, up to this total.
  std::uint64_t max_file_count = 0;
  // The deleted jobs whose pins the reports of stored jobs list.
  std::set<std::string> reported_job_ids;
};

// Returns an empty entry if nothing expires. Reads every partition, and every pin of a job that is not deleted.
[[nodiscard]] proto::CatalogEntry plan_file_list_expiry(const CatalogState& state, const FileHistoryLimits& limits);

// Returns the attachments that `state` no longer needs after `entry`.
[[nodiscard]] std::vector<proto::AttachmentId> list_unused_attachments(const CatalogState& state,
                                                                       const proto::CatalogEntry& entry);

}  // namespace coreset
