#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "proto/catalog_log.pb.h"

namespace coreset {

using MemberSet = google::protobuf::RepeatedPtrField<proto::LogMember>;

enum class QuorumKind : std::uint8_t { kWrite, kRecovery };

// A write quorum is a majority. A recovery quorum shares two members with each, so that one may be rolled back.
[[nodiscard]] std::size_t get_quorum_size(QuorumKind kind, std::size_t member_count);
// For one of the sets of `entry`. The quorum of a creation is all members.
[[nodiscard]] std::size_t get_quorum_size(QuorumKind kind, const proto::EpochEntry& entry, const MemberSet& members);

// Returns the PostgreSQL timeline at the end of a LogMember's `server`, or 0 if it has none.
[[nodiscard]] std::uint64_t parse_timeline(std::string_view server);
// Returns the mount point of a SQLite file at the end of a LogMember's `server`, or an empty string if it has none.
[[nodiscard]] std::string_view parse_mount_point(std::string_view server);
// Ignores the mount points: a file keeps its identity under another one, and earlier entries have none.
[[nodiscard]] bool is_same_server(std::string_view left, std::string_view right);

// Compares the nodes, the IDs and the job store's physical copy.
[[nodiscard]] bool is_same_member(const proto::LogMember& left, const proto::LogMember& right);
[[nodiscard]] bool are_members_equal(const MemberSet& left, const MemberSet& right);
[[nodiscard]] inline bool is_change_in_progress(const proto::EpochEntry& entry) {
  return !are_members_equal(entry.old_members(), entry.new_members());
}
// Of both sets.
[[nodiscard]] std::set<std::string> list_member_nodes(const proto::EpochEntry& entry);

// What a leader knows about the replicas behind the members' nodes, and the quorums that follow. Not thread-safe.
//
// A member is replaced if its node has answered with another ID. It is lost, and no quorum waits for it, if the
// operator has declared its node lost, or if it is replaced and either the recovery is forced or it is the only
// replaced member of a set whose recovery needs every member.
class ReplicaRoster {
 public:
  using NodePredicate = std::function<bool(const std::string& node)>;

  // Returns whether the node had answered with another ID before.
  bool record_reply(const std::string& node, const proto::LogReply& reply);
  void force_recovery(std::set<std::string> lost_nodes);
  void end_forced_recovery();

  [[nodiscard]] bool is_declared_lost(const std::string& node) const { return lost_nodes_.contains(node); }
  [[nodiscard]] bool is_replaced(const proto::LogMember& member) const;
  // `members` is one of the sets of `entry`.
  [[nodiscard]] std::size_t count_lost_members(const proto::EpochEntry& entry, const MemberSet& members) const;

  // Whether the members whose nodes satisfy `has_voted` are a quorum of both sets of `entry`. A quorum is never larger
  // than the members that are not lost.
  [[nodiscard]] bool has_quorum(const proto::EpochEntry& entry, QuorumKind kind, const NodePredicate& has_voted) const;

  // Whether lost members reduce the quorum of a set of `entry`. It then need not overlap the quorum of a later entry.
  [[nodiscard]] bool is_quorum_reduced(const proto::EpochEntry& entry, QuorumKind kind) const;

  // Returns `members` without the nodes that are declared lost, and with the current replica of each other node.
  [[nodiscard]] MemberSet substitute_members(const MemberSet& members) const;
  // Returns the replicas of the job store and of `relays`, which have all answered.
  [[nodiscard]] MemberSet make_members(const std::vector<std::string>& relays) const;

 private:
  std::map<std::string, proto::LogMember> replicas_;
  bool is_forced_ = false;
  std::set<std::string> lost_nodes_;
};

struct RelayRegion {
  // Whether the job store is in this region.
  bool is_local = false;
  std::vector<std::string> relays;
};

// Returns up to five relays, spread so that the loss of a region costs the fewest members. Omits those that would
// prevent a recovery without one region.
[[nodiscard]] std::vector<std::string> select_default_relays(const std::vector<RelayRegion>& regions);

}  // namespace coreset
