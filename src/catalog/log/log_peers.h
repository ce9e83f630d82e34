#pragma once

#include <stop_token>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "proto/catalog_log.pb.h"

namespace coreset {

// The node name of the leader's own job store. No relay has an empty name.
inline const std::string kJobStoreNode;

// No quorum counts a reply whose request is older than this, so that a reply from before a replica's rollback has
// expired once that replica counts as repaired.
inline constexpr Milliseconds kRoundTimeout{10'000};

// A leader's access to the replicas. Thread-safe.
class LogPeers {
 public:
  virtual ~LogPeers() = default;

  // Returns the reply of LogReplica::handle_request at `node`. After an error, the request may still take effect.
  // Fails if the node stops making progress. Throws kFenced if the job store's lease is lost.
  virtual proto::LogReply call_replica(const std::string& node, const proto::LogRequest& request,
                                       std::stop_token stop_token) = 0;
};

inline std::string describe_log_node(const std::string& node) {
  return node == kJobStoreNode ? "the job store" : "relay=" + node;
}

// Whether the replica belongs to another cluster than that of `cluster_id`, and so refuses every request.
inline bool is_other_cluster(const proto::LogReply& reply, std::uint64_t cluster_id) {
  return reply.is_created() && reply.cluster_id() != cluster_id;
}

inline constexpr std::string_view kOtherClusterMessage =
    "it has the catalog log of another cluster; if that cluster is gone, move the relay's directory away and restart "
    "it";

}  // namespace coreset
