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

// Sends `request` to the job store, whose errors it throws, and then to all `relays` at once. Returns once every call
// has ended, once none has ended for the duration that `get_wait_time` returns for the replies so far, and at the
// latest after `timeout`; the other relays get an error. Throws kCancelled once `stop_token` is signaled.
[[nodiscard]] RoundReplies run_replica_round(LogPeers& peers, Runtime& runtime, const std::set<std::string>& relays,
                                             const proto::LogRequest& request, Milliseconds timeout,
                                             const std::stop_token& stop_token,
                                             const std::function<Milliseconds(const RoundReplies&)>& get_wait_time);

}  // namespace coreset
