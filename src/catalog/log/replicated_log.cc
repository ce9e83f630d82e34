// The operations of ReplicatedLog's callers. log_replication.cc has the tasks that call the replicas.
#include "catalog/log/replicated_log.h"

#include <algorithm>

namespace coreset {
namespace {

// Outlasts the restart of a relay, and is below the clients' timeouts, so that they learn the cause.
constexpr Milliseconds kQuorumTimeout{3000};

}  // namespace

bool ReplicatedLog::State::is_established() const {
  const proto::EpochEntry& entry = get_epoch_entry();
  return committed_index >= get_epoch_index() && !is_change_in_progress(entry) &&
         are_members_equal(entry.new_members(), roster.substitute_members(entry.new_members()));
}

bool ReplicatedLog::State::needs_quorum() const {
  return committed_index < chain.get_entry_count() || confirmed_round < requested_round;
}

bool ReplicatedLog::State::has_working_quorum(QuorumKind kind) const {
  return roster.has_quorum(get_epoch_entry(), kind, [&](const std::string& node) { return !peers.at(node).error; });
}

std::set<std::string> ReplicatedLog::State::list_active_nodes() const {
  std::set<std::string> nodes = list_member_nodes(get_epoch_entry());
  if (nodes.size() == 1) nodes.insert_range(configured_relays);
  if (requested_relays) nodes.insert_range(*requested_relays);
  std::erase_if(nodes, [&](const std::string& node) { return roster.is_declared_lost(node); });
  return nodes;
}

ReplicatedLog::ReplicatedLog(SealedLog log, std::shared_ptr<LogPeers> peers, Runtime& runtime,
                             Milliseconds heartbeat_interval)
    : peers_(std::move(peers)),
      runtime_(runtime),
      heartbeat_interval_(heartbeat_interval),
      epoch_(log.chain.get_epoch_entries().rbegin()->second.epoch()),
      state_(State{std::move(log)}) {
  const auto state = state_.lock();
  state->max_promised_epoch = epoch_;
  state->commit_wait_start_time = runtime_.get_monotonic_time();
  start_peers(*state);
}

ReplicatedLog::~ReplicatedLog() {
  stop();
  std::vector<std::shared_future<void>> tasks;
  for (const auto state = state_.lock(); const auto& [node, peer] : state->peers) tasks.push_back(peer.task);
  for (const auto& task : tasks) task.wait();
}

void ReplicatedLog::stop() {
  fence_log(*state_.lock(), "its term has ended");
  stop_source_.request_stop();
}

void ReplicatedLog::fence_log(State& state, std::string reason) {
  if (state.fence_reason.empty()) state.fence_reason = std::move(reason);
  state.work_signal.notify_waiters();
  state.progress_signal.notify_waiters();
  state.quorum_signal.notify_waiters();
}

void ReplicatedLog::check_fence(const State& state) const {
  if (state.fence_reason.empty()) return;
  throw Error(ErrorCode::kFenced, "the leader of epoch={} cannot use the catalog log: {}", epoch_, state.fence_reason);
}

Error ReplicatedLog::make_quorum_error(const State& state) {
  ErrorCode code = ErrorCode::kUnavailable;
  std::string causes;
  for (const std::string& node : state.list_active_nodes()) {
    const std::optional<Error>& error = state.peers.at(node).error;
    if (!error) continue;
    if (error->get_code() == ErrorCode::kResourceExhausted) code = ErrorCode::kResourceExhausted;
    causes += fmt::format("; {}: {}", describe_log_node(node), error->what());
  }
  const proto::EpochEntry& entry = state.get_epoch_entry();
  if (state.has_working_quorum(QuorumKind::kWrite)) return {code, "cannot change the catalog log's members{}", causes};
  return {code, "cannot commit to the catalog log without {} of its {} members{}",
          get_quorum_size(QuorumKind::kWrite, entry, entry.new_members()), entry.new_members_size(), causes};
}

std::string ReplicatedLog::describe_commit_error() const {
  const auto state = state_.lock();
  return state->has_working_quorum(QuorumKind::kWrite) ? "" : make_quorum_error(*state).what();
}

void ReplicatedLog::wait_until(Locked<State>& state, ChangeSignal& signal, const std::function<bool()>& is_done,
                               const std::vector<std::string>& required_nodes) {
  const TaskScope scope({.progress = progress_});
  const Milliseconds deadline = runtime_.get_monotonic_time() + kQuorumTimeout;
  const auto is_failing = [&](const std::string& node) { return state->peers.at(node).error.has_value(); };
  for (check_fence(*state); !is_done(); check_fence(*state)) {
    const Milliseconds timeout = deadline - runtime_.get_monotonic_time();
    if (timeout <= Milliseconds(0) &&
        (!state->has_working_quorum(QuorumKind::kWrite) || std::ranges::any_of(required_nodes, is_failing))) {
      throw make_quorum_error(*state);
    }
    signal.wait_for_change(state, runtime_, timeout > Milliseconds(0) ? timeout : kQuorumTimeout);
  }
}

void ReplicatedLog::wait_until_established() {
  auto state = state_.lock();
  wait_until(state, state->progress_signal, [&] { return state->is_established(); });
}

void ReplicatedLog::replay_entries(const EntryVisitor& visit_entry) {
  const std::uint64_t entry_count = state_.lock()->chain.get_entry_count();
  wait_for_commit(entry_count);
  for (std::uint64_t index = 1; index <= entry_count; ++index) {
    const std::optional<LogPayload> payload = state_.lock()->chain.get_payload(index);
    if (payload) visit_entry(index, *payload);
  }
}

void ReplicatedLog::queue_entry(State& state, proto::LogEntry& entry) {
  if (state.committed_index == state.chain.get_entry_count())
    state.commit_wait_start_time = runtime_.get_monotonic_time();
  entry.set_unix_ms(runtime_.get_unix_time().count());
  state.chain.append_entry(entry.SerializeAsString());
  state.work_signal.notify_waiters();
}

proto::LogPosition ReplicatedLog::append_entry(LogPayload payload) {
  const auto state = state_.lock();
  check_fence(*state);
  if (state->committed_index < state->chain.get_entry_count() &&
      runtime_.get_monotonic_time() >= state->commit_wait_start_time + kQuorumTimeout &&
      !state->has_working_quorum(QuorumKind::kWrite)) {
    throw make_quorum_error(*state);
  }
  proto::LogEntry entry = make_log_entry(std::move(payload));
  queue_entry(*state, entry);
  return state->chain.get_last_position();
}

void ReplicatedLog::wait_for_commit(std::uint64_t index) {
  auto state = state_.lock();
  wait_until(state, state->quorum_signal, [&] { return state->committed_index >= index; });
}

std::uint64_t ReplicatedLog::request_round(State& state) {
  state.work_signal.notify_waiters();
  return ++state.requested_round;
}

void ReplicatedLog::confirm_leadership() {
  auto state = state_.lock();
  const std::uint64_t round = request_round(*state);
  wait_until(state, state->quorum_signal, [&] { return state->confirmed_round >= round; });
}

void ReplicatedLog::wait_for_timeline(std::string_view server) {
  const std::uint64_t timeline = parse_timeline(server);
  auto state = state_.lock();
  const auto is_committed = [&] {
    const auto& entries = state->chain.get_epoch_entries();
    const auto end = entries.upper_bound(state->committed_index);
    return end != entries.begin() && parse_timeline(std::prev(end)->second.new_members(0).server()) >= timeline;
  };
  if (is_committed()) return;
  request_round(*state);
  wait_until(state, state->progress_signal, is_committed, {kJobStoreNode});
}

proto::LogPosition ReplicatedLog::get_committed_position() const {
  const auto state = state_.lock();
  return state->chain.get_position(state->committed_index);
}

bool ReplicatedLog::has_position(const proto::LogPosition& position) const {
  return state_.lock()->chain.has_position(position);
}

void ReplicatedLog::change_members(const std::vector<std::string>& relays) {
  auto state = state_.lock();
  check_fence(*state);
  if (state->requested_relays)
    throw Error(ErrorCode::kConflict, "another change of the catalog log's members is running");
  state->requested_relays = relays;
  state->change_round = request_round(*state);
  start_peers(*state);
  std::set<std::string> nodes(std::from_range, relays);
  nodes.insert(kJobStoreNode);
  try {
    wait_until(
        state, state->progress_signal,
        [&] { return state->is_established() && list_member_nodes(state->get_epoch_entry()) == nodes; }, relays);
  } catch (const Error&) {
    state->requested_relays.reset();
    throw;
  }
  state->requested_relays.reset();
}

LogStatus ReplicatedLog::probe_members(Milliseconds timeout) {
  auto state = state_.lock();
  Milliseconds max_reply_delay{0};
  for (const std::string& node : state->list_active_nodes()) {
    max_reply_delay = std::max(max_reply_delay, state->peers.at(node).reply_delay);
  }
  // The probe may follow a call that is in flight.
  const Milliseconds deadline = runtime_.get_monotonic_time() + timeout + std::min(2 * max_reply_delay, kRoundTimeout);
  const std::uint64_t committed_index = state->committed_index;
  const std::uint64_t round = request_round(*state);
  const auto is_pending = [&](const std::string& node) { return state->peers.at(node).finished_round < round; };
  while (state->fence_reason.empty() && std::ranges::any_of(state->list_active_nodes(), is_pending) &&
         runtime_.get_monotonic_time() < deadline) {
    state->progress_signal.wait_for_change(state, runtime_, deadline - runtime_.get_monotonic_time());
  }
  return make_status(*state, round, committed_index);
}

LogStatus ReplicatedLog::get_status() const {
  const auto state = state_.lock();
  return make_status(*state, 0, state->committed_index);
}

LogStatus ReplicatedLog::make_status(const State& state, std::uint64_t round, std::uint64_t committed_index) const {
  const MemberSet& members = state.get_epoch_entry().new_members();
  LogStatus status{.committed_index = committed_index,
                   .size_bytes = state.chain.get_size_bytes(),
                   .can_commit = state.has_working_quorum(QuorumKind::kWrite),
                   .can_recover = state.has_working_quorum(QuorumKind::kRecovery),
                   .is_repaired = state.is_established() && state.fence_reason.empty() && members.size() > 1};
  for (const proto::LogMember& member : members) {
    if (state.roster.is_declared_lost(member.node())) continue;
    const Peer& peer = state.peers.at(member.node());
    MemberStatus& result = status.members.emplace_back(MemberStatus{
        .node = member.node(), .missing_entry_count = committed_index - std::min(committed_index, peer.matched_index)});
    // A recovery counts its vote only once it has the entry that ends the change that added it.
    const bool has_vote =
        !state.roster.is_replaced(member) && peer.matched_index >= state.get_epoch_index() &&
        std::ranges::any_of(state.get_epoch_entry().old_members(), std::bind_front(is_same_member, member));
    const bool has_caught_up = has_vote && peer.current_time && result.missing_entry_count == 0;
    if (peer.error || (has_caught_up && peer.answered_round < round)) {
      result.state = MemberStatus::State::kFailing;
      result.error = peer.error ? peer.error->what() : "it has not answered the probe";
    } else if (has_caught_up) {
      result.state = MemberStatus::State::kCurrent;
    }
    status.is_repaired &= result.state == MemberStatus::State::kCurrent && peer.current_time &&
                          runtime_.get_monotonic_time() >= *peer.current_time + kRoundTimeout;
  }
  return status;
}

}  // namespace coreset
