// Which node runs a site's part of an operation. Performs no I/O and reads no clock.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/admission/site_location.h"
#include "proto/operation.pb.h"

namespace coreset {

// Returns configured nodes of one region, the site's own first. A drop needs none. Any holder of the job's partitions
// can export their labels. With a copy_count, any holder can try an ingest whose paths name the site, as on shared
// storage, and that of a table's objects.
[[nodiscard]] std::vector<std::string> list_operation_holders(const CatalogState& state, const SiteRegions& nodes,
                                                              proto::OperationKind kind,
                                                              const proto::OperationParameters& parameters,
                                                              const std::string& site);

// Moves one site's command on from a holder that stays unavailable or lacks the rows.
class HolderRotation {
 public:
  HolderRotation(std::string site, proto::OperationKind kind) : site_(std::move(site)), kind_(kind) {}

  // Returns the empty string without `holders`.
  std::string choose_holder(std::vector<std::string> holders);
  // Takes the answer of the chosen holder, and adds to a failure those of earlier holders. Returns true if the answer
  // is void, since another holder is next. A substitute's failure is final only if the site's own node cannot return.
  bool apply_status(proto::SiteStatus& status, Milliseconds now, Milliseconds timeout);

 private:
  std::string site_;
  proto::OperationKind kind_;
  std::vector<std::string> holders_;
  std::string holder_;
  std::set<std::string> tried_holders_;
  // They have failed for good, with these errors.
  std::set<std::string> failed_holders_;
  std::string errors_;
  std::optional<Milliseconds> failure_time_;
};

}  // namespace coreset
