#include "catalog/log/log_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/message.h"
#include "catalog/log/membership.h"

namespace coreset {
namespace {

// Bounds the time for which one compaction delays the next commit.
constexpr std::size_t kMaxCompactedEntryCount = 1024;
// A failed compaction may have written a whole file.
constexpr Milliseconds kCompactionRetryDelay = std::chrono::minutes(10);

proto::LogSummary summarize_state(const ReplicaState& state) {
  proto::LogSummary summary;
  summary.set_is_damaged(!state.damage.empty());
  const EntryChain& chain = state.chain;
  if (chain.get_entry_count() == 0) return summary;
  *summary.mutable_last_epoch_entry() = chain.get_epoch_entries().rbegin()->second;
  summary.set_last_unix_ms(parse_message<proto::LogEntry>(chain.get_entry(chain.get_entry_count())).unix_ms());
  MemberSet& stores = *summary.mutable_job_stores();
  for (const auto& [index, entry] : chain.get_epoch_entries()) {
    const proto::LogMember& store = entry.new_members(0);
    if (std::ranges::none_of(stores, std::bind_front(is_same_member, store))) *stores.Add() = store;
  }
  return summary;
}

}  // namespace

proto::LogReply LogReplica::handle_request(const proto::LogRequest& request) {
  const std::scoped_lock lock(mutex_);
  if (!state_) load_state();
  proto::LogReply reply;
  try {
    reply.set_is_accepted(apply_request(request, reply));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kDataLoss) state_.reset();
    throw;
  }
  reply.set_replica_id(state_->replica_id);
  reply.set_location(state_->location);
  reply.set_server(storage_.describe_server());
  reply.set_table_id(state_->table_id);
  reply.set_promised_epoch(state_->promised_epoch);
  *reply.mutable_last() = state_->chain.get_last_position();
  reply.set_cluster_id(state_->chain.get_cluster_id());
  reply.set_is_created(state_->chain.is_created());
  if (request.kind() == proto::LogRequest::KIND_PROBE || request.kind() == proto::LogRequest::KIND_SEAL) {
    *reply.mutable_summary() = summarize_state(*state_);
  }
  return reply;
}

void LogReplica::load_state() {
  state_ = storage_.load_state();
  const bool is_damaged = !state_->damage.empty();
  if (is_damaged) spdlog::warn("{}; the leader will rewrite this replica under a new ID", state_->damage);
  stored_count_ = is_damaged ? 0 : state_->chain.get_entry_count();
  is_dirty_ = is_damaged || state_->replica_id == 0;
  if (is_dirty_) state_->replica_id = runtime_.generate_identifier();
}

void LogReplica::store_state() {
  if (!is_dirty_) return storage_.check_ownership();
  storage_.store_state(*state_, stored_count_);
  stored_count_ = state_->chain.get_entry_count();
  is_dirty_ = false;
  state_->damage.clear();
}

bool LogReplica::apply_request(const proto::LogRequest& request, proto::LogReply& reply) {
  const bool is_other_cluster = state_->chain.is_created() && state_->chain.get_cluster_id() != request.cluster_id();
  switch (request.kind()) {
    case proto::LogRequest::KIND_PROBE:
      return true;
    case proto::LogRequest::KIND_READ:
      if (is_other_cluster || !state_->chain.has_position(request.previous())) return false;
      *reply.mutable_entries() = state_->chain.list_entries(request.previous().index(), kMaxLogBatchBytes);
      return true;
    case proto::LogRequest::KIND_SEAL:
      if (is_other_cluster || request.epoch() <= state_->promised_epoch) return false;
      state_->promised_epoch = request.epoch();
      is_dirty_ = true;
      store_state();
      return true;
    case proto::LogRequest::KIND_APPEND:
      if (is_other_cluster || request.epoch() < state_->promised_epoch || !append_entries(request)) return false;
      compact_entries(request);
      return true;
    case proto::LogRequest::KIND_REPLACE_ID:
      state_->replica_id = runtime_.generate_identifier();
      is_dirty_ = true;
      store_state();
      return true;
    default:
      throw Error(ErrorCode::kInvalidArgument, "the request to the catalog log has the unknown kind={}",
                  static_cast<int>(request.kind()));
  }
}

bool LogReplica::append_entries(const proto::LogRequest& request) {
  is_dirty_ |= std::exchange(state_->promised_epoch, request.epoch()) != request.epoch();
  EntryChain& chain = state_->chain;
  const bool has_previous = chain.has_position(request.previous());
  std::uint64_t index = request.previous().index();
  auto entry = has_previous ? request.entries().begin() : request.entries().end();
  // A delayed request must not remove the entries that followed it.
  for (; entry != request.entries().end() && index < chain.get_entry_count(); ++entry, ++index) {
    if (!chain.has_entry(index + 1, *entry)) break;
  }
  if (entry == request.entries().end()) {
    store_state();
    return has_previous;
  }
  chain.truncate_entries(index);
  stored_count_ = std::min(stored_count_, index);
  is_dirty_ = true;
  try {
    for (; entry != request.entries().end(); ++entry) chain.append_entry(*entry);
    store_state();
  } catch (const Error&) {
    chain.truncate_entries(index);
    throw;
  }
  return true;
}

void LogReplica::compact_entries(const proto::LogRequest& request) {
  EntryChain& chain = state_->chain;
  // Any later entries may be another leader's, which have not committed.
  const std::uint64_t matched_index = request.previous().index() + request.entries_size();
  uncompacted_indexes_.insert_range(chain.remove_attachments(std::min(request.compacted_index(), matched_index)));
  uncompacted_indexes_.erase(uncompacted_indexes_.upper_bound(chain.get_entry_count()), uncompacted_indexes_.end());
  if (uncompacted_indexes_.empty() || runtime_.get_monotonic_time() < compaction_time_) return;
  const std::vector indexes(std::from_range, uncompacted_indexes_ | std::views::take(kMaxCompactedEntryCount));
  try {
    if (!storage_.compact_entries(*state_, indexes)) return;
  } catch (const Error& error) {
    spdlog::warn("cannot yet compact the catalog log: {}", error.what());
    compaction_time_ = runtime_.get_monotonic_time() + kCompactionRetryDelay;
    return;
  }
  uncompacted_indexes_.erase(uncompacted_indexes_.begin(), uncompacted_indexes_.upper_bound(indexes.back()));
}

}  // namespace coreset
