// Entries and states for the tests of the log's storages.
#pragma once

#include <fmt/format.h>

#include <string>

#include "catalog/log/log_storage.h"

namespace coreset {

inline std::string make_payload_entry(std::string payload) {
  proto::LogEntry entry;
  entry.set_payload(std::move(payload));
  return entry.SerializeAsString();
}

// Has the log's first entry.
inline ReplicaState make_replica_state(std::string location = "") {
  ReplicaState state{.replica_id = 7, .promised_epoch = 1, .location = std::move(location)};
  proto::LogEntry entry;
  entry.mutable_epoch()->add_new_members()->set_replica_id(state.replica_id);
  state.chain.append_entry(entry.SerializeAsString());
  return state;
}

// Equal for equal states.
inline std::string describe_state(const ReplicaState& state) {
  return fmt::format("replica_id={} promised_epoch={} entry_count={} hash={} damage={}", state.replica_id,
                     state.promised_epoch, state.chain.get_entry_count(), state.chain.get_last_position().hash(),
                     state.damage);
}

}  // namespace coreset
