#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "catalog/log/entry_chain.h"

namespace coreset {

struct ReplicaState {
  // 0 if the storage is empty, damaged, or a copy from another location.
  std::uint64_t replica_id = 0;
  std::uint64_t promised_epoch = 0;
  EntryChain chain;
  // See LogMember.
  std::string location;
  std::uint64_t table_id = 0;
  // Unless empty, describes the damage, and `chain` has the entries before it.
  std::string damage;
};

// The durable state of one replica. LogReplica serializes the calls.
class LogStorage {
 public:
  virtual ~LogStorage() = default;

  // Returns a state that is durable.
  [[nodiscard]] virtual ReplicaState load_state() = 0;

  // Atomically and durably replaces the stored state with `state`, whose first `kept_count` entries are stored already.
  // After an error, either state may be stored. Throws kDataLoss if the storage turns out to lack those entries.
  virtual void store_state(const ReplicaState& state, std::uint64_t kept_count) = 0;

  // `state` is stored, but its entries at `indexes` have since lost attachments. Frees their space, unless too little
  // is unused so far. Does a bounded amount of work, and returns false if it needs another call. After an error, each
  // attachment may or may not be stored.
  virtual bool compact_entries(const ReplicaState& state, std::span<const std::uint64_t> indexes) = 0;

  // Throws kFenced if another leader may have written to the storage since load_state, and kDataLoss if the stored
  // state was removed or replaced.
  virtual void check_ownership() {}

  // See LogMember. Describes what the last call has used.
  [[nodiscard]] virtual std::string describe_server() { return {}; }
};

}  // namespace coreset
