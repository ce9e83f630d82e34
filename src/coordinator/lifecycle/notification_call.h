// The calls to relays that belong to no job.
#pragma once

#include <stop_token>
#include <string>

#include "base/runtime.h"
#include "proto/relay_call.pb.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Returns the delay after a failed notification, given the one before it, or 0.
[[nodiscard]] Milliseconds compute_notification_delay(Milliseconds previous_delay);

// Sends a release `request` for `node` to `relay`, and logs its bytes and the relay's. The reply has no outcome if the
// call fails.
proto::RelayReply send_notification(Transport& transport, const RegionConfig& region, const std::string& relay,
                                    const std::string& node, const proto::RelayCall& request,
                                    const std::stop_token& stop_token);

}  // namespace coreset
