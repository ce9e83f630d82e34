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

// Appends an entry with that attachment, and one that removes it. Returns the index of the first.
inline std::uint64_t append_removable_attachment(std::string attachment, EntryChain& chain) {
  chain.append_entry(make_log_entry({"owner", {intern_bytes(std::move(attachment))}}).SerializeAsString());
  proto::AttachmentId removed;
  removed.set_index(chain.get_entry_count());
  chain.append_entry(make_log_entry({.bytes = "removal", .removed_attachments = {removed}}).SerializeAsString());
  return removed.index();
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
