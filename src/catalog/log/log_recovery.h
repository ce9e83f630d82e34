#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/log/entry_chain.h"
#include "catalog/log/log_peers.h"
#include "catalog/log/membership.h"

namespace coreset {

// The operator's statement that members are lost for good. Members whose nodes have new IDs need not be named.
struct ForcedRecovery {
  std::set<std::string> lost_nodes;
  bool accepts_data_loss = false;
  // Returns to this job store although another has replaced it.
  bool discards_successor = false;
};

// What a coordinator's process remembers between its terms.
struct LeaderHistory {
  // Of its last attempt that sealed a quorum, or 0.
  std::uint64_t led_epoch = 0;
  std::uint64_t max_promised_epoch = 0;
  // Unless empty, another job store has taken over the log. While this one gives the serialized reply that showed it,
  // only a forced recovery calls the relays.
  std::string standby_reason;
  std::string standby_store_reply;
};

struct RecoveryOptions {
  // All configured ones.
  std::vector<std::string> relays;
  // The members of a new log besides the job store.
  std::vector<std::string> default_relays;
  std::optional<ForcedRecovery> forced;
  // Returns an epoch of at least `min_epoch` whose lease the caller holds. Called once a quorum has answered a probe;
  // until then, the attempt has not disturbed a current leader.
  std::function<std::uint64_t(std::uint64_t min_epoch)> acquire_epoch;
  std::stop_token stop_token;
};

// The log of a leader that has sealed a recovery quorum. It ends with that leader's uncommitted EpochEntry.
struct SealedLog {
  EntryChain chain;
  ReplicaRoster roster;
  std::set<std::string> configured_relays;
};

// Probes the replicas, seals a recovery quorum and reads the best of its logs, or starts a log if no replica has one.
//
// The members that a replica names may be those of a backup, so the probe also waits for the other configured relays.
// A quorum that lost members have reduced, or that is the job store alone, needs the answers of all of them.
//
// Errors name the cause and the remedy:
//   kUnavailable  too few replicas answer, or a forced recovery is for the successor of this job store.
//   kConflict     this job store was replaced; replicas have the logs of different clusters; or a forced recovery can
//                 lose commits, and does not accept that.
[[nodiscard]] SealedLog seal_log(LogPeers& peers, Runtime& runtime, const RecoveryOptions& options,
                                 LeaderHistory& history);

}  // namespace coreset
