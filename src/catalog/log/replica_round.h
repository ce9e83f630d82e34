#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "catalog/log/log_peers.h"

namespace coreset {

struct RoundReplies {
  std::map<std::string, proto::LogReply> replies;
  // By node.
  std::map<std::string, std::string> errors;
};

// Sends `request` to the job store, whose errors it throws, and then to all `relays` at once. Returns as soon as
// `is_sufficient` holds or every call has ended, and at the latest after kRoundTimeout; the other relays get an error.
// Throws kCancelled once `stop_token` is signaled.
[[nodiscard]] RoundReplies run_replica_round(LogPeers& peers, Runtime& runtime, const std::set<std::string>& relays,
                                             const proto::LogRequest& request, const std::stop_token& stop_token,
                                             const std::function<bool(const RoundReplies&)>& is_sufficient);

}  // namespace coreset
