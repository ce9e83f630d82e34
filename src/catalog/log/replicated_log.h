#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/guarded.h"
#include "base/task_context.h"
#include "catalog/catalog_log.h"
#include "catalog/log/change_signal.h"
#include "catalog/log/log_recovery.h"

namespace coreset {

struct MemberStatus {
  enum class State : std::uint8_t { kCurrent, kCatchingUp, kFailing };

  std::string node;
  State state = State::kCatchingUp;
  // Committed entries that it has not acknowledged.
  std::uint64_t missing_entry_count = 0;
  // Of its last call, if it is failing.
  std::string error;
};

struct LogStatus {
  // The job store first.
  std::vector<MemberStatus> members;
  std::uint64_t committed_index = 0;
  std::uint64_t size_bytes = 0;
  // Whether the members that are not failing are a quorum of each kind.
  bool can_commit = false;
  bool can_recover = false;
  // There are several members, and each has been current for kRoundTimeout, so that one may be rolled back again.
  bool is_repaired = false;
};

// The log of one leader. Each member has a task with one call in flight, so a slow member delays no other, and the
// entries that are queued during a call form the next batch. A member without other calls gets an empty one after each
// heartbeat interval, which finds a replica that has lost entries, and a later leader. Thread-safe.
class ReplicatedLog final : public CatalogLog {
 public:
  // Starts to replicate. Call wait_until_established before any method of CatalogLog. `runtime` must outlive the
  // object.
  ReplicatedLog(SealedLog log, std::shared_ptr<LogPeers> peers, Runtime& runtime, Milliseconds heartbeat_interval);
  // Calls stop(), and waits for the calls in flight.
  ~ReplicatedLog() override;

  // Returns once the adopted entries are committed, and no member is replaced or lost. Throws like wait_for_commit.
  void wait_until_established();

  // First waits for the queued entries, so that the caller continues from the end of the log.
  void replay_entries(const EntryVisitor& visit_entry) override;
  proto::LogPosition append_entry(LogPayload payload) override;
  void wait_for_commit(std::uint64_t index) override;
  void confirm_leadership() override;
  [[nodiscard]] proto::LogPosition get_committed_position() const override;
  [[nodiscard]] bool has_position(const proto::LogPosition& position) const override;
  [[nodiscard]] std::uint64_t get_first_epoch() const override {
    return state_.lock()->chain.get_epoch_entries().begin()->second.epoch();
  }

  // Returns once a committed entry has the timeline of `server`, which describes the job store, so that no former
  // primary can take over. Throws like wait_for_commit, also if the job store fails, but only if it has to wait.
  void wait_for_timeline(std::string_view server);

  // Makes the job store and `relays` the members, after they have caught up. Throws like wait_for_commit, also if one
  // of them fails, and kConflict during another such call.
  void change_members(const std::vector<std::string>& relays);

  // Calls every member, and waits for `timeout` longer than its last calls took. A member is current if it answers, and
  // has every entry that was committed before this call.
  [[nodiscard]] LogStatus probe_members(Milliseconds timeout);
  // From the last replies.
  [[nodiscard]] LogStatus get_status() const;
  // Returns why the failing members leave no write quorum, or an empty string.
  [[nodiscard]] std::string describe_commit_error() const;

  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  // Returns the highest epoch that a replica is known to have promised.
  [[nodiscard]] std::uint64_t get_max_promised_epoch() const { return state_.lock()->max_promised_epoch; }
  // Whether it was stopped, or a later leader is known.
  [[nodiscard]] bool is_fenced() const { return !state_.lock()->fence_reason.empty(); }
  // Makes the waiting and all later calls throw kFenced.
  void stop();

 private:
  // The leader's knowledge of one node.
  struct Peer {
    // The next request's entries follow this index. After a mismatch it recedes by a step that doubles.
    std::uint64_t previous_index = 0;
    std::uint64_t step = 1;
    // What the last reply acknowledged, and when its request was sent.
    std::uint64_t matched_index = 0;
    std::uint64_t answered_round = 0;
    Milliseconds request_time = Milliseconds::min();
    Milliseconds reply_delay{0};
    // Of the last call that has ended, with or without a reply.
    std::uint64_t finished_round = 0;
    // Since when each reply has had one ID, and all entries that were committed before its request.
    std::optional<Milliseconds> current_time;
    // Of the last call.
    std::optional<Error> error;
    Milliseconds failure_time{0};
    Milliseconds retry_delay{0};
    std::shared_future<void> task;
  };

  struct Call {
    proto::LogRequest request;
    std::uint64_t round = 0;
    std::uint64_t committed_index = 0;
    Milliseconds start_time{0};
  };

  struct State : SealedLog {
    [[nodiscard]] const proto::EpochEntry& get_epoch_entry() const {
      return chain.get_epoch_entries().rbegin()->second;
    }
    [[nodiscard]] std::uint64_t get_epoch_index() const { return chain.get_epoch_entries().rbegin()->first; }
    [[nodiscard]] bool is_established() const;
    // Whether a commit or a confirmation is outstanding.
    [[nodiscard]] bool needs_quorum() const;
    [[nodiscard]] bool has_working_quorum(QuorumKind kind) const;
    // The members and the candidates: the requested relays, or all relays if the job store is the only member.
    [[nodiscard]] std::set<std::string> list_active_nodes() const;

    std::map<std::string, Peer> peers;
    std::uint64_t committed_index = 0;
    // The last EpochEntry that a quorum has. While new members are lost, committed_index stays below it.
    std::uint64_t settled_epoch_index = 0;
    // Since when queued entries have waited without any commit.
    Milliseconds commit_wait_start_time{0};
    // A reply answers every round that was requested before its request was sent.
    std::uint64_t requested_round = 0;
    std::uint64_t confirmed_round = 0;
    // The argument of change_members, and the round that each of those relays must answer.
    std::optional<std::vector<std::string>> requested_relays;
    std::uint64_t change_round = 0;
    std::uint64_t max_promised_epoch = 0;
    std::string fence_reason;
    // For the peers' tasks, and for the callers.
    ChangeSignal work_signal;
    ChangeSignal progress_signal;
    // For the callers that wait for committed_index or confirmed_round. Every site may be one, so a reply that advances
    // neither does not wake them.
    ChangeSignal quorum_signal;
  };

  // Waits until `is_done`. Gives up once the failing members have left no quorum for kQuorumTimeout, or a failing node
  // is among `required_nodes`.
  void wait_until(Locked<State>& state, ChangeSignal& signal, const std::function<bool()>& is_done,
                  const std::vector<std::string>& required_nodes = {});
  [[nodiscard]] static Error make_quorum_error(const State& state);
  // Requires of each member a reply to `round`, and the entries up to `committed_index`.
  [[nodiscard]] LogStatus make_status(const State& state, std::uint64_t round, std::uint64_t committed_index) const;
  void check_fence(const State& state) const;
  void fence_log(State& state, std::string reason);
  std::uint64_t request_round(State& state);
  void queue_entry(State& state, proto::LogEntry& entry);

  void start_peers(State& state);
  void run_peer(const std::string& node);
  // Returns how long the peer's task may sleep before its next call.
  [[nodiscard]] Milliseconds get_call_delay(const State& state, const std::string& node) const;
  [[nodiscard]] Call prepare_call(const State& state, const Peer& peer) const;
  void record_reply(State& state, const std::string& node, const Call& call, const proto::LogReply& reply);
  void record_failure(State& state, const std::string& node, const Error& error);

  // Commits what a quorum has acknowledged.
  void count_votes(State& state);
  // Queues the next EpochEntry if the last one is settled and the members have to change.
  void advance_members(State& state);

  const std::shared_ptr<LogPeers> peers_;
  Runtime& runtime_;
  const Milliseconds heartbeat_interval_;
  const std::uint64_t epoch_;
  std::stop_source stop_source_;
  // Advances while entries reach replicas, which counts as progress for the callers that wait.
  const std::shared_ptr<ProgressCounter> progress_ = std::make_shared<ProgressCounter>();
  Guarded<State> state_;
};

}  // namespace coreset
