#pragma once

// A call between nodes is an HTTP/1.1 exchange with as few header bytes as possible:
//
//   POST /<protocol version>, with the request as its body
//   102 with the handler's progress counter in a `count` header: a heartbeat, any number of times
//   102 without that header: a fast heartbeat, if the request has a `fast` header
//   200 with the reply, or 500 with an error message and the ErrorCode's value in a `code` header

#include <cstdint>

#include "rpc/cluster_config.h"

namespace coreset {

// Changes whenever nodes of two releases cannot work together.
inline constexpr std::uint32_t kProtocolVersion = 15;

inline constexpr int kHeartbeatStatus = 102;
inline constexpr int kReplyStatus = 200;
inline constexpr int kErrorStatus = 500;
inline constexpr const char* kErrorCodeHeader = "code";
inline constexpr const char* kProgressHeader = "count";
inline constexpr const char* kFastHeartbeatHeader = "fast";
// An API request gets heartbeats only with this header, since many HTTP clients take them for the response.
inline constexpr const char* kHeartbeatRequestHeader = "coreset-heartbeats";

// A handler has stalled if its progress counter stays unchanged for this many progress timeouts.
inline constexpr int kStallTimeoutFactor = 6;
inline constexpr int kHeartbeatsPerTimeout = 4;

// Of one payload or upload between coordinator and relay. Protocol Buffers cannot parse more.
inline constexpr std::uint64_t kMaxTransferBytes = std::uint64_t{1} << 31;

// How many sites the report names for each step.
inline constexpr int kSlowestSiteCount = 3;

// Longer error messages are truncated.
inline constexpr std::size_t kMaxErrorMessageBytes = 65536;

constexpr std::uint64_t get_max_request_bytes(NodeRole server_role) {
  return std::uint64_t{1} << (server_role == NodeRole::kSite ? 28 : 30);
}

}  // namespace coreset
