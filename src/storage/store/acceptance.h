// The operator's decision on a disk that has diverged from the catalog (docs/runbooks.md).
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "storage/store/locked_dataset.h"

namespace coreset {

enum class ObjectDecision : std::uint8_t { kNone, kAdopt, kDiscard };

struct AcceptanceRequest {
  std::string dataset = "default";
  // Of objects that the catalog does not know.
  std::set<std::uint64_t> adopted_object_ids;
  std::set<std::uint64_t> discarded_object_ids;
  // For the other such objects.
  ObjectDecision default_decision = ObjectDecision::kNone;
  // Of each adoption; see IngestOptions.
  std::optional<std::uint64_t> if_version;
  std::stop_token stop_token;
};

// An object that holds no current partition.
struct UnlistedObject {
  std::uint64_t object_id = 0;
  // Empty and 0 if its header is missing or damaged.
  std::string partition;
  std::uint64_t row_count = 0;
  // Whether it has its header, and all its files with their sizes.
  bool is_intact = false;
  // Otherwise the catalog has removed its partition, and it cannot be adopted.
  bool is_unknown = false;
  // Whether the disk itself shows that it holds no rows to keep: a lost command has removed them, another object has
  // them, or an interrupted command has left it without a header. Any acceptance that does not name it discards it.
  bool is_obsolete = false;
  ObjectDecision decision = ObjectDecision::kNone;
};

struct AcceptanceReport {
  bool was_diverged = false;
  // False if an unknown object has no decision. Nothing was changed then.
  bool is_accepted = true;
  // In ascending order of partition.
  std::vector<UnlistedObject> objects;
  // The site's, before and after.
  proto::SiteVersion previous_version;
  proto::SiteVersion version;
  // Has the partitions that the adoptions added and removed.
  proto::CommandOutcome outcome;
};

// Synchronizes a disk that has not diverged. Otherwise commits each adopted object as its lost command did, and then
// deletes the discarded ones. After a failure the disk is still diverged, and the same request continues.
// Throws kInvalidArgument for a decision on an object that the disk never had, or two adoptions of one named partition.
AcceptanceReport run_acceptance(const AcceptanceRequest& request, LockedDataset& dataset);

}  // namespace coreset
