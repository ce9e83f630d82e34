#pragma once

// A call between nodes is an HTTP/1.1 exchange with as few header bytes as possible:
//
//   POST /<protocol version>, with the request as its body
//   102, without a body: a heartbeat, any number of times
//   200 with the reply, or 500 with an error message and the ErrorCode's value in a `code` header

#include <cstdint>

#include "rpc/cluster_config.h"

namespace coreset {

// Changes whenever nodes of two releases cannot work together.
inline constexpr std::uint32_t kProtocolVersion = 4;

inline constexpr int kHeartbeatStatus = 102;
inline constexpr int kReplyStatus = 200;
inline constexpr int kErrorStatus = 500;
inline constexpr const char* kErrorCodeHeader = "code";

// Longer error messages are truncated.
inline constexpr std::size_t kMaxErrorMessageBytes = 65536;

constexpr std::uint64_t get_max_request_bytes(NodeRole server_role) {
  return std::uint64_t{1} << (server_role == NodeRole::kSite ? 28 : 30);
}

}  // namespace coreset
