#include "catalog/log/membership.h"

#include <algorithm>
#include <charconv>
#include <tuple>
#include <utility>

#include "catalog/log/log_peers.h"

namespace coreset {
namespace {

// With the job store, the smallest set that commits and recovers without two members.
constexpr std::size_t kMaxDefaultRelayCount = 5;

}  // namespace

std::size_t get_quorum_size(QuorumKind kind, std::size_t member_count) {
  const std::size_t majority = member_count / 2 + 1;
  return std::min(member_count, kind == QuorumKind::kWrite ? majority : member_count + 2 - majority);
}

std::size_t get_quorum_size(QuorumKind kind, const proto::EpochEntry& entry, const MemberSet& members) {
  return entry.old_members().empty() ? members.size() : get_quorum_size(kind, members.size());
}

std::uint64_t parse_timeline(std::string_view server) {
  constexpr std::string_view kPrefix = ", timeline=";
  std::uint64_t timeline = 0;
  if (const std::size_t offset = server.rfind(kPrefix); offset != std::string_view::npos)
    std::from_chars(std::to_address(server.begin() + offset + kPrefix.size()), std::to_address(server.end()), timeline);
  return timeline;
}

constexpr std::string_view kMountPointPrefix = ", mount_point=";

std::string_view parse_mount_point(std::string_view server) {
  const std::size_t offset = server.find(kMountPointPrefix);
  return offset == std::string_view::npos ? std::string_view() : server.substr(offset + kMountPointPrefix.size());
}

bool is_same_server(std::string_view left, std::string_view right) {
  return left.substr(0, left.find(kMountPointPrefix)) == right.substr(0, right.find(kMountPointPrefix));
}

bool is_same_member(const proto::LogMember& left, const proto::LogMember& right) {
  return left.node() == right.node() && left.replica_id() == right.replica_id() && left.server() == right.server() &&
         left.table_id() == right.table_id();
}

bool are_members_equal(const MemberSet& left, const MemberSet& right) {
  return std::ranges::equal(left, right, is_same_member);
}

std::set<std::string> list_member_nodes(const proto::EpochEntry& entry) {
  std::set<std::string> nodes;
  for (const proto::LogMember& member : entry.old_members()) nodes.insert(member.node());
  for (const proto::LogMember& member : entry.new_members()) nodes.insert(member.node());
  return nodes;
}

bool ReplicaRoster::record_reply(const std::string& node, const proto::LogReply& reply) {
  proto::LogMember& replica = replicas_[node];
  const bool has_changed = replica.replica_id() != 0 && replica.replica_id() != reply.replica_id();
  replica.set_node(node);
  replica.set_replica_id(reply.replica_id());
  replica.set_location(reply.location());
  replica.set_server(reply.server());
  replica.set_table_id(reply.table_id());
  return has_changed;
}

void ReplicaRoster::force_recovery(std::set<std::string> lost_nodes) {
  is_forced_ = true;
  lost_nodes_ = std::move(lost_nodes);
}

void ReplicaRoster::end_forced_recovery() {
  is_forced_ = false;
  lost_nodes_.clear();
}

bool ReplicaRoster::is_replaced(const proto::LogMember& member) const {
  const auto replica = replicas_.find(member.node());
  return !is_declared_lost(member.node()) && replica != replicas_.end() &&
         replica->second.replica_id() != member.replica_id();
}

std::size_t ReplicaRoster::count_lost_members(const proto::EpochEntry& entry, const MemberSet& members) const {
  const std::size_t declared_count =
      std::ranges::count_if(members, [&](const proto::LogMember& member) { return is_declared_lost(member.node()); });
  const std::size_t replaced_count =
      std::ranges::count_if(members, [&](const proto::LogMember& member) { return is_replaced(member); });
  const bool is_unanimous = std::cmp_equal(get_quorum_size(QuorumKind::kRecovery, entry, members), members.size());
  return declared_count + (is_forced_ || (is_unanimous && replaced_count == 1) ? replaced_count : 0);
}

bool ReplicaRoster::has_quorum(const proto::EpochEntry& entry, QuorumKind kind, const NodePredicate& has_voted) const {
  const auto has_set_quorum = [&](const MemberSet& members) {
    const std::size_t vote_count = std::ranges::count_if(members, [&](const proto::LogMember& member) {
      return !is_declared_lost(member.node()) && !is_replaced(member) && has_voted(member.node());
    });
    return vote_count >=
           std::min(get_quorum_size(kind, entry, members), members.size() - count_lost_members(entry, members));
  };
  return has_set_quorum(entry.old_members()) && has_set_quorum(entry.new_members());
}

bool ReplicaRoster::is_quorum_reduced(const proto::EpochEntry& entry, QuorumKind kind) const {
  const auto is_reduced = [&](const MemberSet& members) {
    return members.size() - count_lost_members(entry, members) < get_quorum_size(kind, entry, members);
  };
  return is_reduced(entry.old_members()) || is_reduced(entry.new_members());
}

MemberSet ReplicaRoster::substitute_members(const MemberSet& members) const {
  MemberSet substitutes;
  for (const proto::LogMember& member : members) {
    if (!is_declared_lost(member.node()))
      *substitutes.Add() = replicas_.contains(member.node()) ? replicas_.at(member.node()) : member;
  }
  return substitutes;
}

MemberSet ReplicaRoster::make_members(const std::vector<std::string>& relays) const {
  MemberSet members;
  *members.Add() = replicas_.at(kJobStoreNode);
  for (const std::string& relay : std::set(relays.begin(), relays.end())) *members.Add() = replicas_.at(relay);
  return members;
}

std::vector<std::string> select_default_relays(const std::vector<RelayRegion>& regions) {
  // The members that a relay's region has before it, whether that region is local, and the relay.
  std::vector<std::tuple<std::size_t, bool, std::string>> candidates;
  for (const RelayRegion& region : regions) {
    std::size_t member_count = region.is_local ? 1 : 0;
    for (const std::string& relay : region.relays) candidates.emplace_back(member_count++, region.is_local, relay);
  }
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxDefaultRelayCount));
  const auto survives_region_loss = [&](std::size_t relay_count) {
    const std::size_t max_lost_count = std::get<0>(candidates[relay_count - 1]) + 1;
    return relay_count + 1 - max_lost_count >= get_quorum_size(QuorumKind::kRecovery, relay_count + 1);
  };
  std::size_t relay_count = candidates.size();
  while (relay_count > 0 && !survives_region_loss(relay_count)) --relay_count;
  if (relay_count > 0) candidates.resize(relay_count);
  std::vector<std::string> relays;
  relays.reserve(candidates.size());
  for (const auto& [member_count, is_local, relay] : candidates) relays.push_back(relay);
  return relays;
}

}  // namespace coreset
