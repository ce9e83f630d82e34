#pragma once

#include <string>
#include <vector>

#include "simulation/invariants.h"

namespace coreset {

// Damages the relays' slice stores, and checks what they and the job store still hold. Not thread-safe.
class RelayStores {
 public:
  // The references must outlive the object.
  RelayStores(Scheduler& scheduler, SimulatedCluster& cluster, InvariantChecker& checker, FaultInjector& faults);

  // Between jobs, restarts some relays on a disk with files that are removed, overwritten or swapped, and truncates
  // files under others.
  void damage_stores();
  // Fills one relay's disk for a while.
  void fill_disk();

  // Returns how many of `rows` are, as these exact bytes, in a relay's file or in the job store.
  [[nodiscard]] std::size_t count_stored_rows(const std::vector<std::string>& rows);
  // `occasion` names the moment in the violation.
  void check_empty(std::string_view occasion);

 private:
  // Returns what the disks have now, and what a power loss would bring back.
  [[nodiscard]] std::vector<std::string> read_files();

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  InvariantChecker& checker_;
  FaultInjector& faults_;
  std::vector<const NodeConfig*> relays_;
};

}  // namespace coreset
