#include "catalog/log/log_recovery.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/log/replica_round.h"

namespace coreset {
namespace {

constexpr std::string_view kRecoveryHint = "If relays are lost for good, run `coreset catalog-recover --lost NODE...`";

// A probe also opens the connections that the seal uses, which takes up to three more round trips.
constexpr Milliseconds kProbeTimeout = 4 * kRoundTimeout;
// How long a probe with a quorum waits for the next relay, and so what an unresponsive one adds to a takeover.
constexpr Milliseconds kStragglerTimeout{1000};

// What the replies to one round show.
struct Survey {
  // The replies that count. Each other node has an error.
  RoundReplies round;
  ReplicaRoster roster;
  // The node with the highest last epoch and index, unless no replica has an entry.
  std::optional<std::string> best_node;
  // Whether the job store has no log, and the relays have those of several clusters.
  bool is_ambiguous = false;
  // Whether the members of the best log are too few to show that it is the newest.
  bool needs_all_relays = false;
  // Those that may have a later log, if `needs_all_relays`.
  std::set<std::string> missing_relays;
  bool has_quorum = false;

  [[nodiscard]] const proto::LogReply& get_best_reply() const {
    return best_node ? round.replies.at(*best_node) : proto::LogReply::default_instance();
  }
  [[nodiscard]] const proto::EpochEntry& get_epoch_entry() const {
    return get_best_reply().summary().last_epoch_entry();
  }
};

std::pair<std::uint64_t, std::uint64_t> rank_log(const proto::LogReply& reply) {
  return {reply.summary().last_epoch_entry().epoch(), reply.last().index()};
}

proto::LogRequest make_request(proto::LogRequest::Kind kind, std::uint64_t cluster_id = 0, std::uint64_t epoch = 0) {
  proto::LogRequest request;
  request.set_kind(kind);
  request.set_cluster_id(cluster_id);
  request.set_epoch(epoch);
  return request;
}

// Whether both can be addresses of one PostgreSQL server.
bool have_same_timeline(const std::string& left_server, const std::string& right_server) {
  return parse_timeline(left_server) != 0 && parse_timeline(left_server) == parse_timeline(right_server);
}

// Whether the leader of `last_entry` has sealed this server, under any address, and stored that entry only on relays.
bool has_only_seal(const proto::LogReply& store, std::uint64_t store_promise, const proto::EpochEntry& last_entry) {
  return have_same_timeline(store.server(), last_entry.new_members(0).server()) &&
         store_promise == last_entry.epoch() && store.summary().last_epoch_entry().epoch() < store_promise;
}

// Whether `replica` can be the job store that has led as `member`. A PostgreSQL server has any number of addresses.
bool may_be_same_store(const proto::LogMember& replica, proto::LogMember member) {
  if (have_same_timeline(replica.server(), member.server()) || is_same_server(replica.server(), member.server()))
    member.set_server(replica.server());
  return is_same_member(replica, member);
}

// Whether `replica`, which sent `store`, may have led before, and lacks the later term of another server. A new file,
// timeline or table is a backup that an operator has just restored. `store_promise` precedes this recovery's seal.
bool is_former_server(const proto::LogReply& store, std::uint64_t store_promise, const proto::LogMember& replica,
                      const proto::LogSummary& best_log) {
  const proto::EpochEntry& last_entry = best_log.last_epoch_entry();
  const proto::EpochEntry& known_entry = store.summary().last_epoch_entry();
  const std::string& last_server = last_entry.new_members(0).server();
  if (is_same_server(replica.server(), last_server)) return false;
  if (!known_entry.new_members().empty()) {
    const proto::LogMember& known_member = known_entry.new_members(0);
    if (is_same_server(known_member.server(), last_server)) return false;
    // An entry without a server does not show who has led, so only a later promotion identifies a former primary.
    if (known_member.server().empty() && store.location() == last_entry.new_members(0).location())
      return parse_timeline(replica.server()) < parse_timeline(last_server);
  }
  if (has_only_seal(store, store_promise, last_entry)) return false;
  return std::ranges::any_of(best_log.job_stores(), std::bind_front(may_be_same_store, replica));
}

class Recovery {
 public:
  Recovery(LogPeers& peers, Runtime& runtime, const RecoveryOptions& options, LeaderHistory& history)
      : peers_(peers), runtime_(runtime), options_(options), history_(history) {}

  SealedLog seal_log() {
    const proto::LogRequest probe_request = make_request(proto::LogRequest::KIND_PROBE);
    if (!options_.forced && !history_.standby_reason.empty()) {
      const proto::LogReply store = peers_.call_replica(kJobStoreNode, probe_request, options_.stop_token);
      if (store.SerializeAsString() == history_.standby_store_reply) stand_by(store, history_.standby_reason);
    }
    const std::set<std::string> configured_relays(std::from_range, options_.relays);
    const Survey probe = run_round(probe_request, configured_relays);
    const std::uint64_t store_promise = probe.round.replies.at(kJobStoreNode).promised_epoch();
    const bool needs_new_id = check_job_store(probe, store_promise);
    const std::uint64_t epoch = options_.acquire_epoch(history_.max_promised_epoch + 1);
    history_.standby_reason.clear();
    if (probe.best_node && has_only_seal(probe.round.replies.at(kJobStoreNode), store_promise, probe.get_epoch_entry()))
      append_last_term(probe);
    if (needs_new_id) {
      peers_.call_replica(kJobStoreNode, make_request(proto::LogRequest::KIND_REPLACE_ID), options_.stop_token);
    }

    std::vector<std::string> first_relays = options_.default_relays;
    std::erase_if(first_relays, [&](const std::string& relay) { return probe.roster.is_declared_lost(relay); });
    std::set<std::string> sealed_nodes =
        probe.best_node ? list_member_nodes(probe.get_epoch_entry()) : std::set(std::from_range, first_relays);
    if (probe.needs_all_relays) sealed_nodes.insert_range(configured_relays);
    const Survey seal =
        run_round(make_request(proto::LogRequest::KIND_SEAL, probe.get_best_reply().cluster_id(), epoch), sealed_nodes,
                  probe.get_epoch_entry());
    if (check_job_store(seal, store_promise) || (probe.best_node && !seal.best_node)) {
      throw Error(ErrorCode::kUnavailable, "the catalog log changed during its recovery in epoch={}", epoch);
    }
    history_.led_epoch = epoch;

    SealedLog log{.roster = seal.roster, .configured_relays = configured_relays};
    proto::LogEntry entry;
    entry.set_unix_ms(runtime_.get_unix_time().count());
    proto::EpochEntry& start = *entry.mutable_epoch() = seal.get_epoch_entry();
    start.set_epoch(epoch);
    if (seal.best_node) {
      // The job store is near, and usually has the whole log.
      read_entries(kJobStoreNode, seal.round.replies.at(kJobStoreNode), log.chain);
      read_entries(*seal.best_node, seal.get_best_reply(), log.chain);
      if (!is_change_in_progress(start))
        *start.mutable_new_members() = seal.roster.substitute_members(start.old_members());
    } else {
      *start.mutable_new_members() = seal.roster.make_members(first_relays);
    }
    log.chain.append_entry(entry.SerializeAsString());
    return log;
  }

 private:
  // Returns a survey with a recovery quorum of its best log's members and of those of `known_entry`, or throws.
  Survey run_round(const proto::LogRequest& request, std::set<std::string> relays,
                   const proto::EpochEntry& known_entry = {}) {
    relays.erase(kJobStoreNode);
    if (options_.forced)
      std::erase_if(relays, [&](const auto& relay) { return options_.forced->lost_nodes.contains(relay); });
    const bool is_probe = request.kind() == proto::LogRequest::KIND_PROBE;
    const Milliseconds timeout = is_probe ? kProbeTimeout : kRoundTimeout;
    const auto get_wait_time = [&](const RoundReplies& round) {
      const Survey survey = survey_replies(round, relays, known_entry);
      if (!survey.has_quorum || options_.forced) return timeout;
      if (!is_probe) return Milliseconds(0);
      return awaits_later_member(round, list_member_nodes(survey.get_epoch_entry())) ? timeout : kStragglerTimeout;
    };
    Survey survey = survey_replies(
        run_replica_round(peers_, runtime_, relays, request, timeout, options_.stop_token, get_wait_time), relays,
        known_entry);
    if (!survey.has_quorum) throw describe_failure(survey);
    check_data_loss(survey);
    return survey;
  }

  // Whether `round` lacks a relay that may be a member of a later set. Without a change of members or of the
  // configuration, the members are the default ones.
  [[nodiscard]] bool awaits_later_member(const RoundReplies& round, const std::set<std::string>& members) const {
    std::set<std::string> default_members(std::from_range, options_.default_relays);
    default_members.insert(kJobStoreNode);
    return members != default_members && std::ranges::any_of(options_.relays, [&](const std::string& relay) {
             return !members.contains(relay) && !round.replies.contains(relay) && !round.errors.contains(relay);
           });
  }

  Survey survey_replies(const RoundReplies& round, const std::set<std::string>& relays,
                        const proto::EpochEntry& known_entry) {
    std::set<std::string> missing_relays(std::from_range, options_.relays);
    Survey survey{.round = {.errors = round.errors}};
    if (options_.forced) survey.roster.force_recovery(options_.forced->lost_nodes);
    // The job store sorts first, so its cluster prevails.
    const auto created = std::ranges::find_if(round.replies, [](const auto& pair) { return pair.second.is_created(); });
    const std::uint64_t cluster_id = created == round.replies.end() ? 0 : created->second.cluster_id();
    for (const auto& [node, reply] : round.replies) {
      if (is_other_cluster(reply, cluster_id)) {
        survey.round.errors[node] = kOtherClusterMessage;
        survey.is_ambiguous = created->first != kJobStoreNode;
        missing_relays.erase(node);
        continue;
      }
      history_.max_promised_epoch = std::max(history_.max_promised_epoch, reply.promised_epoch());
      if (!reply.is_accepted()) {
        survey.round.errors[node] = fmt::format("it has promised epoch={}", reply.promised_epoch());
        continue;
      }
      missing_relays.erase(node);
      survey.round.replies[node] = reply;
      survey.roster.record_reply(node, reply);
      // The first entry of a creation that lost a race is in no committed log.
      if (cluster_id != 0 && reply.cluster_id() != cluster_id) continue;
      if (rank_log(reply) > rank_log(survey.get_best_reply())) survey.best_node = node;
    }
    const auto has_voted = [&](const std::string& node) { return survey.round.replies.contains(node); };
    survey.has_quorum = !survey.is_ambiguous && has_voted(kJobStoreNode) &&
                        (survey.best_node || std::ranges::all_of(relays, has_voted));
    for (const proto::EpochEntry* entry : {&survey.get_epoch_entry(), &known_entry}) {
      survey.has_quorum &= survey.roster.has_quorum(*entry, QuorumKind::kRecovery, has_voted);
      survey.needs_all_relays |=
          list_member_nodes(*entry).size() == 1 || survey.roster.is_quorum_reduced(*entry, QuorumKind::kRecovery);
    }
    if (survey.has_quorum && survey.needs_all_relays) {
      std::erase_if(missing_relays, [&](const std::string& relay) { return survey.roster.is_declared_lost(relay); });
      survey.has_quorum = missing_relays.empty();
      survey.missing_relays = std::move(missing_relays);
    }
    return survey;
  }

  [[nodiscard]] Error describe_failure(const Survey& survey) const {
    const proto::EpochEntry& entry = survey.get_epoch_entry();
    std::map<std::string, std::string> problems = survey.round.errors;
    if (survey.is_ambiguous) {
      return {ErrorCode::kConflict,
              "cannot recover the catalog log: the job store has none, and the logs of relay={} and of relays {} "
              "belong to different clusters; move away the directories of the other cluster's relays, and restart them",
              survey.best_node.value_or(""), fmt::join(std::views::keys(problems), ", ")};
    }
    if (!survey.missing_relays.empty()) {
      std::erase_if(problems, [&](const auto& problem) { return !survey.missing_relays.contains(problem.first); });
    } else if (survey.best_node) {
      const std::set<std::string> nodes = list_member_nodes(entry);
      std::erase_if(problems, [&](const auto& problem) { return !nodes.contains(problem.first); });
      for (const MemberSet* members : {&entry.old_members(), &entry.new_members()}) {
        for (const proto::LogMember& member : *members) {
          if (survey.roster.is_declared_lost(member.node())) continue;
          if (survey.roster.is_replaced(member))
            problems[member.node()] = "it is empty, damaged or moved, and has no vote";
          if (!survey.round.replies.contains(member.node()))
            problems.try_emplace(member.node(), "it is not configured");
        }
      }
    }
    std::string causes;
    for (const auto& [node, problem] : problems) causes += fmt::format("; {}: {}", describe_log_node(node), problem);
    if (!survey.missing_relays.empty()) {
      return {ErrorCode::kUnavailable,
              "cannot recover the catalog log from its remaining members until every other relay has answered that "
              "it has no later log{}. {}",
              causes, kRecoveryHint};
    }
    if (!survey.best_node) {
      return {ErrorCode::kUnavailable,
              "cannot create the catalog log until every relay has answered that it has none{}. {}", causes,
              kRecoveryHint};
    }
    return {ErrorCode::kUnavailable,
            "cannot recover the catalog log without {} of its {} members{}. {}",
            get_quorum_size(QuorumKind::kRecovery, entry, entry.new_members()),
            entry.new_members_size(),
            causes,
            kRecoveryHint};
  }

  // A commit may be missing if the lost members are a write quorum.
  void check_data_loss(const Survey& survey) const {
    if (options_.forced && options_.forced->accepts_data_loss) return;
    constexpr std::string_view kRemedy =
        "Erase the lost nodes or revoke their certificates, and then run `coreset catalog-recover` with "
        "--accept-data-loss";
    if (!survey.best_node) {
      const bool is_damaged = std::ranges::any_of(survey.round.replies,
                                                  [](const auto& pair) { return pair.second.summary().is_damaged(); });
      if (!is_damaged && (!options_.forced || options_.forced->lost_nodes.empty())) return;
      throw Error(ErrorCode::kConflict,
                  "no replica that answers has a catalog log, so a new log would lack every commit of a lost or "
                  "damaged one. {}",
                  kRemedy);
    }
    const proto::EpochEntry& entry = survey.get_epoch_entry();
    for (const MemberSet* members : {&entry.old_members(), &entry.new_members()}) {
      const std::size_t lost_count = survey.roster.count_lost_members(entry, *members);
      if (!options_.forced || lost_count == 0 || lost_count < get_quorum_size(QuorumKind::kWrite, members->size()))
        continue;
      const std::chrono::sys_seconds time(
          std::chrono::seconds(survey.get_best_reply().summary().last_unix_ms() / 1000));
      throw Error(ErrorCode::kConflict,
                  "{} of the catalog log's {} members are lost, so the others may lack commits after their last entry, "
                  "of {:%F %T} UTC. {}",
                  lost_count, members->size(), time, kRemedy);
    }
  }

  [[nodiscard]] bool may_stand_by() const { return !options_.forced || !options_.forced->discards_successor; }

  // Stands by if another job store has taken over the log, or this one lies under a missing volume. Returns whether
  // this one needs a new ID to take it back.
  bool check_job_store(const Survey& survey, std::uint64_t store_promise) {
    if (!survey.best_node) return false;
    const proto::LogReply& store = survey.round.replies.at(kJobStoreNode);
    const proto::LogMember& member = survey.get_epoch_entry().new_members(0);
    const std::uint64_t last_epoch = survey.get_epoch_entry().epoch();
    // Every coordinator of this job store seals it first.
    if (may_stand_by() && history_.led_epoch > 0 && last_epoch > std::max(store_promise, history_.led_epoch) &&
        member.location() == store.location()) {
      stand_by(store, fmt::format(
                          "a copy of its job store has led in epoch={}; stop the coordinators of one copy, and restart "
                          "those of the other",
                          last_epoch));
    }
    const std::string_view mount_point = parse_mount_point(member.server());
    if (may_stand_by() && member.location() == store.location() && !store.server().empty() &&
        parse_mount_point(store.server()).size() < mount_point.size() &&
        store.summary().last_epoch_entry().epoch() < last_epoch) {
      stand_by(store,
               fmt::format("its job store was on a volume at mount_point={}, which is not mounted; mount it, and "
                           "restart this coordinator. If that volume is lost, run `coreset catalog-recover "
                           "--discard-successor`",
                           mount_point));
    }
    const MemberSet& job_stores = survey.get_best_reply().summary().job_stores();
    const bool has_replaced_id = member.replica_id() != store.replica_id() &&
                                 std::ranges::contains(job_stores, store.replica_id(), &proto::LogMember::replica_id);
    // At the member's own location, a replaced ID comes from a backup that has overwritten it.
    if (may_stand_by() && ((has_replaced_id && member.location() != store.location()) ||
                           is_former_server(store, store_promise, survey.roster.make_members({})[0],
                                            survey.get_best_reply().summary()))) {
      stand_by(store,
               fmt::format("the catalog log has replaced its job store with that at {} ({}); to return to this "
                           "one, stop the other's coordinators and run `coreset catalog-recover --discard-successor`",
                           member.location(), member.server()));
    }
    return has_replaced_id;
  }

  [[noreturn]] void stand_by(const proto::LogReply& store, const std::string& reason) {
    history_.standby_store_reply = store.SerializeAsString();
    history_.standby_reason = reason;
    // After kUnavailable, the client sends its forced recovery to the next coordinator.
    throw Error(options_.forced ? ErrorCode::kUnavailable : ErrorCode::kConflict, "this coordinator stands by: {}",
                reason);
  }

  // Sends the job store the entries that the last leader would have sent it, in that leader's epoch. A seal overwrites
  // the promise, and only these entries then show that the leader has used this server.
  void append_last_term(const Survey& probe) {
    EntryChain stored_chain;
    read_entries(kJobStoreNode, probe.round.replies.at(kJobStoreNode), stored_chain);
    EntryChain chain = stored_chain;
    read_entries(*probe.best_node, probe.get_best_reply(), chain);
    std::uint64_t index = stored_chain.get_entry_count();
    while (!chain.has_position(stored_chain.get_position(index))) --index;
    proto::LogRequest request =
        make_request(proto::LogRequest::KIND_APPEND, chain.get_cluster_id(), probe.get_epoch_entry().epoch());
    for (; index < chain.get_entry_count(); index += request.entries_size()) {
      *request.mutable_previous() = chain.get_position(index);
      *request.mutable_entries() = chain.list_entries(index, kMaxLogBatchBytes);
      if (!peers_.call_replica(kJobStoreNode, request, options_.stop_token).is_accepted())
        throw Error(ErrorCode::kUnavailable, "the catalog log of the job store changed during its recovery");
    }
  }

  // Makes `chain` the log that `sealed` describes.
  void read_entries(const std::string& node, const proto::LogReply& sealed, EntryChain& chain) {
    proto::LogRequest request = make_request(proto::LogRequest::KIND_READ, sealed.cluster_id());
    chain.truncate_entries(sealed.last().index());
    for (std::uint64_t step = 1; !chain.has_position(sealed.last());) {
      *request.mutable_previous() = chain.get_last_position();
      proto::LogReply reply = peers_.call_replica(node, request, options_.stop_token);
      if (!reply.is_accepted() && chain.get_entry_count() > 0 && reply.promised_epoch() == sealed.promised_epoch()) {
        chain.truncate_entries(chain.get_entry_count() - std::min(step, chain.get_entry_count()));
        step *= 2;
        continue;
      }
      if (reply.entries().empty() || reply.promised_epoch() != sealed.promised_epoch()) {
        throw Error(ErrorCode::kUnavailable, "the catalog log of {} changed during its recovery",
                    describe_log_node(node));
      }
      for (std::string& entry : *reply.mutable_entries()) chain.append_entry(std::move(entry));
    }
    chain.truncate_entries(sealed.last().index());
  }

  LogPeers& peers_;
  Runtime& runtime_;
  const RecoveryOptions& options_;
  LeaderHistory& history_;
};

}  // namespace

SealedLog seal_log(LogPeers& peers, Runtime& runtime, const RecoveryOptions& options, LeaderHistory& history) {
  return Recovery(peers, runtime, options, history).seal_log();
}

}  // namespace coreset
