// Keeps the log entries that later jobs inherit in the slice store too. A restarted relay would otherwise need its plan
// and all centers again over the thin link.
#pragma once

#include <string_view>

#include "proto/protocol.pb.h"
#include "relay/step_context.h"

namespace coreset {

// Makes the job the owner of the entry's file, and writes that if it is missing or damaged.
void store_entry(const StepContext& context, std::string_view entry);

// Keeps an entry that the relay has computed, and that a later job's log will have, in memory and in the store.
void cache_entry(const StepContext& context, const proto::RelayLogEntry& entry);

// Adds to the entry cache those that `suffix` names, the cache lacks and the store has.
void load_entries(const proto::LogSuffix& suffix, std::string_view job_id, SharedStates& shared_states);

}  // namespace coreset
