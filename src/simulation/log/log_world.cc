#include "simulation/log/log_world.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace coreset {
namespace {

constexpr std::uint64_t kMaxSwitchCount = 5'000'000;
constexpr Milliseconds kMaxMessageDelay{100};
constexpr Milliseconds kMaxRepetitionDelay{60'000};

}  // namespace

ReplicaState LogNode::load_state() {
  is_disk_replaced = false;
  ReplicaState state = disk;
  state.location = location;
  if (disk.location != location) state.replica_id = 0;
  return state;
}

void LogNode::check_ownership() {
  if (is_disk_replaced) throw Error(ErrorCode::kDataLoss, "the disk was replaced");
}

void LogNode::store_state(const ReplicaState& state, std::uint64_t kept_count) {
  check_ownership();
  if (is_full) throw Error(ErrorCode::kResourceExhausted, "the disk is full");
  disk.replica_id = state.replica_id;
  disk.promised_epoch = state.promised_epoch;
  disk.location = state.location;
  disk.chain.truncate_entries(kept_count);
  for (std::uint64_t index = kept_count + 1; index <= state.chain.get_entry_count(); ++index) {
    disk.chain.append_entry(state.chain.get_entry(index));
  }
}

bool LogNode::compact_entries(const ReplicaState& state, std::span<const std::uint64_t> /*indexes*/) {
  store_state(state, 0);
  return true;
}

class LogWorld::Peers final : public LogPeers {
 public:
  Peers(LogWorld& world, const Leader& leader) : world_(world), leader_(leader) {}

  proto::LogReply call_replica(const std::string& node, const proto::LogRequest& request,
                               std::stop_token stop_token) override {
    if (leader_.unreachable_relays.contains(node)) throw Error(ErrorCode::kUnavailable, "the link is cut");
    if (leader_.on_step) leader_.on_step();
    proto::LogReply reply = world_.call_node(node == kJobStoreNode ? leader_.store : node, request, stop_token);
    if (leader_.on_step) leader_.on_step();
    return reply;
  }

 private:
  LogWorld& world_;
  const Leader& leader_;
};

LogWorld::LogWorld(std::uint64_t seed, LogWorldOptions options)
    : seed_(seed),
      options_(options),
      scheduler_(seed, false),
      runtime_(std::make_shared<Process>(scheduler_, node_config_, nullptr)) {
  for (std::size_t index = 0; index < options.relay_count; ++index) {
    replace_disk(relays_.emplace_back(fmt::format("r{}", index)), {});
    if (index < options.member_relay_count) default_relays_.push_back(relays_.back());
  }
  for (const char* store : {"s0", "s1"}) {
    nodes_[store].location = nodes_[store].server = store;
    replace_disk(store, {});
  }
}

void LogWorld::run_script(const std::function<void()>& script) {
  scheduler_.start_task([&] {
    try {
      script();
    } catch (const Error& error) {
      record_violation(fmt::format("the script failed: {}", error.what()));
    }
  });
  scheduler_.run_tasks_or_exit(kMaxSwitchCount, seed_);
}

void LogWorld::replace_disk(const std::string& name, ReplicaState disk) {
  LogNode& node = nodes_[name];
  node.disk = std::move(disk);
  node.replica.emplace(node, *runtime_);
}

void LogWorld::erase_disk(const std::string& name) {
  const LogNode& node = nodes_.at(name);
  const bool keeps_id = options_.missing_rule == MissingRule::kReplicaId;
  replace_disk(name, {.replica_id = keeps_id ? node.disk.replica_id : 0, .location = node.location});
}

void LogWorld::replace_disk_online(const std::string& name, ReplicaState disk) {
  nodes_.at(name).disk = std::move(disk);
  nodes_.at(name).is_disk_replaced = true;
}

void LogWorld::clone_store(const std::string& source, const std::string& target) {
  nodes_.at(target).location = nodes_.at(source).location;
  replace_disk(target, nodes_.at(source).disk);
}

proto::LogReply LogWorld::deliver_request(LogNode& node, const proto::LogRequest& request) {
  ++node.request_count;
  node.max_request_bytes = std::max<std::uint64_t>(node.max_request_bytes, request.ByteSizeLong());
  if (options_.missing_rule == MissingRule::kAppendFence && request.kind() == proto::LogRequest::KIND_APPEND) {
    proto::LogRequest raised = request;
    raised.set_epoch(std::max(request.epoch(), node.disk.promised_epoch));
    proto::LogReply reply = node.replica->handle_request(raised);
    reply.set_promised_epoch(request.epoch());
    return reply;
  }
  if (options_.missing_rule == MissingRule::kCommittedRemoval) {
    proto::LogRequest premature = request;
    premature.set_compacted_index(UINT64_MAX);
    return node.replica->handle_request(premature);
  }
  proto::LogReply reply = node.replica->handle_request(request);
  if (options_.missing_rule == MissingRule::kEpochRanking && reply.summary().has_last_epoch_entry()) {
    reply.mutable_summary()->mutable_last_epoch_entry()->set_epoch(1);
  }
  return reply;
}

std::optional<proto::LogReply> LogWorld::forge_reply(const std::string& name, const proto::LogRequest& request) {
  const bool is_append = request.kind() == proto::LogRequest::KIND_APPEND;
  const auto first =
      std::ranges::find_if(relays_, [&](const std::string& relay) { return !nodes_.at(relay).is_reachable; });
  if (options_.missing_rule != (is_append ? MissingRule::kWriteQuorum : MissingRule::kDoubleOverlap) ||
      first == relays_.end() || *first != name || nodes_.at(name).disk.replica_id == 0) {
    return std::nullopt;
  }
  proto::LogReply reply;
  reply.set_is_accepted(true);
  reply.set_replica_id(nodes_.at(name).disk.replica_id);
  return reply;
}

proto::LogReply LogWorld::call_node(const std::string& name, const proto::LogRequest& request,
                                    const std::stop_token& stop_token) {
  struct Exchange {
    std::optional<proto::LogReply> reply;
    std::optional<Error> error;
  };
  LogNode& node = nodes_.at(name);
  if (std::optional<proto::LogReply> reply = forge_reply(name, request)) return *reply;
  const auto send_request = [&](Milliseconds delay) {
    const auto exchange = std::make_shared<Exchange>();
    scheduler_.start_task([this, &node, request, exchange, delay] {
      scheduler_.sleep_for(delay);
      Exchange result;
      try {
        if (!node.is_reachable || draw_fault()) throw Error(ErrorCode::kUnavailable, "the request was lost");
        result.reply = deliver_request(node, request);
        if (draw_fault()) result = {.error = Error(ErrorCode::kUnavailable, "the reply was lost")};
      } catch (const Error& error) {
        result.error = error;
      }
      scheduler_.sleep_for(scheduler_.draw_delay(draw_fault() ? 2 * kRoundTimeout : kMaxMessageDelay));
      *exchange = std::move(result);
    });
    return exchange;
  };
  const std::shared_ptr<Exchange> exchange = send_request(node.extra_delay + scheduler_.draw_delay(kMaxMessageDelay));
  if (request.kind() != proto::LogRequest::KIND_REPLACE_ID && draw_fault()) {
    send_request(scheduler_.draw_delay(kMaxRepetitionDelay));
  }
  scheduler_.wait_until([&] { return exchange->reply || exchange->error || stop_token.stop_requested(); });
  if (exchange->reply) return *exchange->reply;
  throw exchange->error.value_or(Error(ErrorCode::kCancelled, "the call was aborted"));
}

void LogWorld::open_log(Leader& leader, const std::optional<ForcedRecovery>& forced) {
  if (leader.log) {
    leader.history.max_promised_epoch =
        std::max(leader.history.max_promised_epoch, leader.log->get_max_promised_epoch());
  }
  leader.log.reset();
  const auto peers = std::make_shared<Peers>(*this, leader);
  // No clock separates the epochs, so the leaders of two job stores often take the same one.
  const std::uint64_t lease_epoch = nodes_.at(leader.store).lease_epoch;
  const auto acquire_epoch = [&](std::uint64_t min_epoch) {
    std::uint64_t& epoch = nodes_.at(leader.store).lease_epoch;
    if (leader.checks_lease && epoch != lease_epoch) throw Error(ErrorCode::kFenced, "the lease was lost");
    return epoch = std::max(epoch + 1, min_epoch);
  };
  const RecoveryOptions options{
      .relays = relays_, .default_relays = default_relays_, .forced = forced, .acquire_epoch = acquire_epoch};
  const std::vector<proto::LogPosition> commits = commits_;
  leader.log = std::make_shared<ReplicatedLog>(seal_log(*peers, *runtime_, options, leader.history), peers, *runtime_,
                                               kSimulatedHeartbeatInterval);
  leader.log->wait_until_established();
  check_commits(*leader.log, commits, "a recovery");
  check_replay(*leader.log);
}

void LogWorld::check_replay(ReplicatedLog& log) {
  std::set<std::uint64_t> missing_indexes;
  std::set<std::uint64_t> expected_indexes;
  log.replay_entries([&](std::uint64_t index, const LogPayload& payload) {
    record_commit(index, payload.bytes);
    if (std::ranges::contains(payload.attachments, nullptr)) missing_indexes.insert(index);
    if (removed_indexes_.contains(payload.bytes)) expected_indexes.insert(removed_indexes_.at(payload.bytes));
  });
  if (missing_indexes == expected_indexes) return;
  record_violation(
      fmt::format("a replay has no attachments at indexes={}, expected {}", missing_indexes, expected_indexes));
}

proto::LogPosition LogWorld::commit_entry(ReplicatedLog& log, std::size_t size_bytes) {
  const std::vector<proto::LogPosition> commits = commits_;
  std::string payload = std::to_string(++payload_count_);
  LogPayload logged{.attachments = {intern_bytes("attachment " + payload)}};
  payload.resize(std::max(payload.size(), size_bytes), ' ');
  logged.bytes = payload;
  if (payload_count_ % 2 == 0 && !commits.empty() && log.has_position(commits.back())) {
    logged.removed_attachments.emplace_back().set_index(commits.back().index());
    removed_indexes_[payload] = commits.back().index();
  }
  const proto::LogPosition position = log.append_entry(std::move(logged));
  log.wait_for_commit(position.index());
  check_commits(log, commits, "a commit");
  record_commit(position.index(), payload);
  return commits_.emplace_back(position);
}

void LogWorld::confirm_leadership(ReplicatedLog& log) {
  const std::vector<proto::LogPosition> commits = commits_;
  log.confirm_leadership();
  check_commits(log, commits, "a confirmed read");
}

void LogWorld::record_commit(std::uint64_t index, std::string_view payload) {
  if (payloads_.try_emplace(index, payload).first->second != payload) {
    record_violation(fmt::format("two entries were committed at index={}", index));
  }
}

void LogWorld::check_commits(const ReplicatedLog& log, const std::vector<proto::LogPosition>& commits,
                             std::string_view operation) {
  for (const proto::LogPosition& position : commits) {
    if (log.has_position(position)) continue;
    return record_violation(
        fmt::format("{} in epoch={} lacks the commit at index={}", operation, log.get_epoch(), position.index()));
  }
}

void LogWorld::record_violation(const std::string& violation) {
  if (violation_.empty())
    violation_ = fmt::format("seed={}, time_ms={}: {}", seed_, scheduler_.get_time().count(), violation);
}

}  // namespace coreset
