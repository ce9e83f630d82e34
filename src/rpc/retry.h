#pragma once

#include <algorithm>
#include <cstdint>

#include "base/error.h"
#include "base/runtime.h"
#include "rpc/transport.h"

namespace coreset {

// Returns whether time or an operator can cure `error`, so that a job should wait instead of failing.
inline bool is_retryable(const Error& error) {
  return error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kPermissionDenied;
}

// Returns the delay after `failure_count` consecutive failures: from 10 ms, doubling up to `max_delay`.
inline Milliseconds compute_backoff(std::uint32_t failure_count, Milliseconds max_delay) {
  return std::min(max_delay, Milliseconds(std::int64_t{5} << std::min(failure_count, 16U)));
}

// Returns a bound on the reply bytes that the peer of a failed call sent and the caller never received. After the
// first failure the connection is new, so a peer that answered nothing, not even the handshake, sent no reply.
inline std::uint64_t bound_lost_reply_bytes(const ByteCount& byte_count, std::uint64_t max_reply_bytes,
                                            bool is_first_failure) {
  const bool may_have_replied = byte_count.received > 0 || (is_first_failure && byte_count.sent > 0);
  return may_have_replied ? max_reply_bytes - std::min(max_reply_bytes, byte_count.received) : 0;
}

}  // namespace coreset
