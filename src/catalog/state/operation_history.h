#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "catalog/state/site_state.h"

namespace coreset {

// An operation that has ended is forgotten when another one starts this much later.
inline constexpr std::chrono::milliseconds kOperationRetention = std::chrono::days(30);

[[nodiscard]] inline bool has_ended(const proto::OperationRecord& record) { return record.finish_unix_ms() != 0; }
[[nodiscard]] inline bool is_running(const proto::OperationSite& site) {
  return site.status().state() == proto::SiteStatus::STATE_RUNNING;
}
[[nodiscard]] bool has_failed_site(const proto::OperationRecord& record);
// Returns null if the operation has not selected that site.
[[nodiscard]] const proto::OperationSite* find_operation_site(const proto::OperationRecord& record,
                                                              std::string_view site);
// Sets the command and the row counts of `result`. `command` is a committed command of `site`.
void set_committed_command(const SiteState& site, const proto::CommandRecord& command, proto::OperationSite& result);

// The operations as the log has them; see proto::OperationChange. Only CatalogState changes it. Pointers to records are
// valid until the next entry.
//
// Invariant: a site's result is final, and an operation has ended once every site has one.
class OperationHistory {
 public:
  // Both throw kInvalidArgument for an unknown operation or site.
  void apply_change(std::uint64_t index, const proto::OperationChange& change);
  // `command` has an operation_id and has taken effect at `site`.
  void apply_command(const SiteState& site, const proto::CommandRecord& command);

  // These return null if there is none. A key belongs to the last operation that had it.
  [[nodiscard]] const proto::OperationRecord* find_record(std::string_view operation_id) const;
  [[nodiscard]] const proto::OperationRecord* find_record_by_key(std::string_view idempotency_key) const;
  // Returns the base_index of the first operation that had the command of `record` and committed at any site, or 0.
  // Unlike the records, it does not expire.
  [[nodiscard]] std::uint64_t find_first_attempt_index(const proto::OperationRecord& record) const;
  // Returns the partitions of `site` that were ingested by a command which a site of `operation_id` has refused with
  // kConflict, in any attempt. A refusal holds until that site is done with an operation that has this command or one
  // of those partitions. Returns none for an unknown operation.
  [[nodiscard]] std::set<PartitionNumber> list_partly_refused_partitions(std::string_view operation_id,
                                                                         const SiteState& site) const;
  // In the order of their starts. Empty only if no operation has ever started.
  [[nodiscard]] const std::map<std::uint64_t, proto::OperationRecord>& get_records() const { return records_; }
  [[nodiscard]] const std::set<std::string, std::less<>>& get_running_ids() const { return running_ids_; }

 private:
  using SequenceIndex = std::map<std::string, std::uint64_t, std::less<>>;

  void add_record(std::uint64_t index, const proto::OperationRecord& start);
  void remove_expired_records(std::int64_t unix_ms);
  proto::OperationRecord& get_mutable_record(std::string_view operation_id);

  std::uint64_t last_sequence_ = 0;
  std::map<std::uint64_t, proto::OperationRecord> records_;
  SequenceIndex sequences_by_id_;
  SequenceIndex sequences_by_key_;
  std::set<std::string, std::less<>> running_ids_;
  // By command_digest, or by parameters_digest for an operation without one.
  std::map<std::string, std::uint64_t, std::less<>> first_attempt_indexes_;
};

}  // namespace coreset
