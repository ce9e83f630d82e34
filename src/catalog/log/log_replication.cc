// The tasks of ReplicatedLog that call the replicas, count their votes and change the members.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "catalog/log/replicated_log.h"

namespace coreset {
namespace {

constexpr Milliseconds kMinRetryDelay{20};
// While a caller waits for a quorum, and otherwise.
constexpr Milliseconds kMaxUrgentRetryDelay{1000};
constexpr Milliseconds kMaxRetryDelay{10'000};
constexpr Milliseconds kIdleInterval = std::chrono::hours(1);

}  // namespace

void ReplicatedLog::start_peers(State& state) {
  for (const std::string& node : state.list_active_nodes()) {
    if (state.peers.contains(node)) continue;
    std::shared_future<void> task = runtime_.start_task([this, node] { run_peer(node); });
    state.peers[node] = {.previous_index = state.chain.get_entry_count() - 1, .task = std::move(task)};
  }
}

void ReplicatedLog::run_peer(const std::string& node) {
  const TaskScope scope({.progress = progress_});
  auto state = state_.lock();
  while (state->fence_reason.empty()) {
    if (const Milliseconds delay = get_call_delay(*state, node); delay > Milliseconds(0)) {
      state->work_signal.wait_for_change(state, runtime_, delay);
      continue;
    }
    const Call call = prepare_call(*state, state->peers.at(node));
    state.unlock();
    try {
      const proto::LogReply reply = peers_->call_replica(node, call.request, stop_source_.get_token());
      state.lock();
      record_reply(*state, node, call, reply);
      if (reply.is_accepted() && !call.request.entries().empty()) progress_->record_progress();
    } catch (const std::exception& failure) {
      if (!state.owns_lock()) state.lock();
      const auto* error = dynamic_cast<const Error*>(&failure);
      record_failure(*state, node, error != nullptr ? *error : Error(ErrorCode::kUnavailable, "{}", failure.what()));
    }
    state->peers.at(node).finished_round = call.round;
    if (!state->fence_reason.empty()) return;
    const std::pair earlier_progress(state->committed_index, state->confirmed_round);
    count_votes(*state);
    advance_members(*state);
    start_peers(*state);
    state->progress_signal.notify_waiters();
    if (earlier_progress != std::pair(state->committed_index, state->confirmed_round) ||
        !state->has_working_quorum(QuorumKind::kWrite))
      state->quorum_signal.notify_waiters();
  }
}

Milliseconds ReplicatedLog::get_call_delay(const State& state, const std::string& node) const {
  if (!state.list_active_nodes().contains(node)) return kIdleInterval;
  const Peer& peer = state.peers.at(node);
  const Milliseconds now = runtime_.get_monotonic_time();
  const bool has_new_round = peer.finished_round < state.requested_round;
  if (peer.error) {
    const bool is_urgent = has_new_round || state.needs_quorum();
    return peer.failure_time + std::min(peer.retry_delay, is_urgent ? kMaxUrgentRetryDelay : kMaxRetryDelay) - now;
  }
  if (has_new_round || peer.matched_index < state.chain.get_entry_count()) return Milliseconds(0);
  // Its vote must not expire while the others are missing.
  return peer.request_time + (state.needs_quorum() ? kRoundTimeout / 2 : heartbeat_interval_) - now;
}

ReplicatedLog::Call ReplicatedLog::prepare_call(const State& state, const Peer& peer) const {
  Call call{.round = state.requested_round,
            .committed_index = state.committed_index,
            .start_time = runtime_.get_monotonic_time()};
  call.request.set_kind(proto::LogRequest::KIND_APPEND);
  call.request.set_cluster_id(state.chain.get_cluster_id());
  call.request.set_epoch(epoch_);
  call.request.set_compacted_index(state.chain.get_compacted_index());
  *call.request.mutable_previous() = state.chain.get_position(peer.previous_index);
  // Retries to a full disk must not load the link.
  *call.request.mutable_entries() = state.chain.list_entries(peer.previous_index, peer.error ? 0 : kMaxLogBatchBytes);
  return call;
}

void ReplicatedLog::record_reply(State& state, const std::string& node, const Call& call,
                                 const proto::LogReply& reply) {
  if (is_other_cluster(reply, call.request.cluster_id())) throw Error(ErrorCode::kConflict, "{}", kOtherClusterMessage);
  if (reply.promised_epoch() > epoch_) {
    state.max_promised_epoch = std::max(state.max_promised_epoch, reply.promised_epoch());
    throw Error(ErrorCode::kFenced, "{} has promised epoch={}", describe_log_node(node), reply.promised_epoch());
  }
  const Milliseconds now = runtime_.get_monotonic_time();
  // An expired reply to a long transfer is repeated by an empty request.
  if (call.request.entries().empty() && now >= call.start_time + kRoundTimeout) {
    throw Error(ErrorCode::kUnavailable, "no answer within timeout_ms={}", kRoundTimeout.count());
  }
  Peer& peer = state.peers.at(node);
  if (std::exchange(peer.error, std::nullopt))
    spdlog::info("the catalog log's replica at {} answers", describe_log_node(node));
  peer.retry_delay = {};
  peer.request_time = call.start_time;
  peer.answered_round = call.round;
  peer.reply_delay = now - call.start_time;
  const bool has_new_id = state.roster.record_reply(node, reply);
  // A later leader may have moved the log to other relays, which only a recovery asks.
  if (const proto::EpochEntry& entry = state.get_epoch_entry();
      has_new_id && state.roster.is_quorum_reduced(entry, QuorumKind::kWrite) &&
      !std::ranges::includes(list_member_nodes(entry), state.configured_relays)) {
    throw Error(ErrorCode::kFenced, "{} has lost its replica", describe_log_node(node));
  }
  peer.matched_index = reply.is_accepted() ? call.request.previous().index() + call.request.entries_size() : 0;
  const bool is_current = reply.is_accepted() && peer.matched_index >= call.committed_index;
  if (has_new_id || !is_current) peer.current_time.reset();
  if (is_current && !peer.current_time) peer.current_time = now;
  if (reply.is_accepted()) {
    peer.previous_index = peer.matched_index;
    peer.step = 1;
    return;
  }
  peer.previous_index = std::min(peer.previous_index, reply.last().index());
  if (state.chain.has_position(reply.last())) return;
  peer.previous_index -= std::min(peer.step, peer.previous_index);
  peer.step *= 2;
}

void ReplicatedLog::record_failure(State& state, const std::string& node, const Error& error) {
  if (error.get_code() == ErrorCode::kFenced) return fence_log(state, error.what());
  Peer& peer = state.peers.at(node);
  if (!peer.error && state.fence_reason.empty()) {
    spdlog::warn("the catalog log's replica at {} fails: {}", describe_log_node(node), error.what());
  }
  peer.error = error;
  peer.failure_time = runtime_.get_monotonic_time();
  peer.retry_delay = std::clamp(2 * peer.retry_delay, kMinRetryDelay, kMaxRetryDelay);
}

void ReplicatedLog::count_votes(State& state) {
  const Milliseconds now = runtime_.get_monotonic_time();
  const proto::EpochEntry& entry = state.get_epoch_entry();
  // Returns the highest value of `field` that a write quorum has reached.
  const auto find_quorum_value = [&](std::uint64_t Peer::* field) {
    std::uint64_t max_value = 0;
    for (const Peer& candidate : std::views::values(state.peers)) {
      const auto has_voted = [&](const std::string& node) {
        const Peer& peer = state.peers.at(node);
        return peer.*field >= candidate.*field && peer.request_time > now - kRoundTimeout;
      };
      if (candidate.*field > max_value && state.roster.has_quorum(entry, QuorumKind::kWrite, has_voted)) {
        max_value = candidate.*field;
      }
    }
    return max_value;
  };
  const std::uint64_t index = find_quorum_value(&Peer::matched_index);
  // An earlier leader's entry that a quorum has can still be overwritten, until that quorum has this epoch's too.
  if (index >= state.get_epoch_index()) state.settled_epoch_index = state.get_epoch_index();
  // A quorum that omits a lost new member only leads to the change that removes it.
  if (state.roster.count_lost_members(entry, entry.new_members()) > 0) return;
  state.confirmed_round = std::max(state.confirmed_round, find_quorum_value(&Peer::answered_round));
  if (index < state.get_epoch_index() || index <= state.committed_index) return;
  state.committed_index = index;
  state.chain.remove_attachments(index);
  state.commit_wait_start_time = now;
}

void ReplicatedLog::advance_members(State& state) {
  if (state.settled_epoch_index < state.get_epoch_index()) return;
  const proto::EpochEntry& last = state.get_epoch_entry();
  MemberSet members = last.new_members();
  if (!is_change_in_progress(last)) {
    const auto is_ready = [&](const std::string& node) {
      const Peer& peer = state.peers.at(node);
      return !peer.error && peer.current_time && peer.answered_round >= state.change_round;
    };
    members = state.requested_relays && std::ranges::all_of(*state.requested_relays, is_ready)
                  ? state.roster.make_members(*state.requested_relays)
                  : state.roster.substitute_members(members);
    // No quorum protects a single member against its own restore, so the first relay that has caught up joins it.
    for (const std::string& node : state.list_active_nodes()) {
      if (members.size() == 1 && node != kJobStoreNode && is_ready(node)) members = state.roster.make_members({node});
    }
    if (are_members_equal(members, last.new_members())) return state.roster.end_forced_recovery();
    spdlog::info("the catalog log's members change to {}",
                 fmt::join(members | std::views::transform([](const proto::LogMember& member) {
                             return fmt::format("{} (replica_id={:016x})", describe_log_node(member.node()),
                                                member.replica_id());
                           }),
                           ", "));
  }
  proto::LogEntry entry;
  entry.mutable_epoch()->set_epoch(epoch_);
  *entry.mutable_epoch()->mutable_old_members() = last.new_members();
  *entry.mutable_epoch()->mutable_new_members() = std::move(members);
  queue_entry(state, entry);
}

}  // namespace coreset
