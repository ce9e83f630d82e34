#pragma once

#include <algorithm>
#include <cstdint>

#include "base/error.h"
#include "base/runtime.h"
#include "rpc/transport.h"

namespace coreset {

// Returns whether `error` is transient or an operator can resolve it, so that a job should wait instead of failing.
inline bool is_retryable(const Error& error) {
  return error.get_code() == ErrorCode::kUnavailable || error.get_code() == ErrorCode::kPermissionDenied;
}

// Returns the delay after `failure_count` consecutive failures: from 10 ms, doubling up to 200 ms.
inline Milliseconds compute_backoff(std::uint32_t failure_count) {
  return std::min(Milliseconds(200), Milliseconds(std::int64_t{5} << std::min(failure_count, 16U)));
}

inline constexpr Milliseconds kMaxAttemptInterval{30'000};

// Returns the least time between the starts of a failed call and the next, `outage_duration` after the first failure.
// A refused connection is free. Attempts that cost bytes grow only logarithmically in number, and lengthen an outage by
// at most an eighth.
inline Milliseconds compute_attempt_interval(const ByteCount& byte_count, Milliseconds outage_duration) {
  return byte_count.sent == 0 ? Milliseconds(0) : std::min(outage_duration / 8, kMaxAttemptInterval);
}

// Returns a bound on the bytes of a failed call that its peer sent and `byte_count` lacks. `reserved_bytes` bounds the
// whole call. A peer that stays silent in one handshake after another is taken to be down.
inline std::uint64_t bound_lost_bytes(const ByteCount& byte_count, std::uint64_t reserved_bytes,
                                      bool is_first_failure) {
  constexpr std::uint64_t kMaxHandshakeReplyBytes = 4096;
  const std::uint64_t unused_bytes = reserved_bytes - std::min(reserved_bytes, byte_count.sent + byte_count.received);
  if (byte_count.request_state == RequestState::kAnswered) return 0;
  if (byte_count.request_state == RequestState::kSent) return unused_bytes;
  const bool may_have_replied = byte_count.received > 0 || (is_first_failure && byte_count.sent > 0);
  return may_have_replied ? std::min(unused_bytes, kMaxHandshakeReplyBytes) : 0;
}

// Whether a call's count may exceed what its link carried. A handshake that failed may not have reached the peer.
inline bool is_count_upper_bound(const ByteCount& byte_count, std::uint64_t lost_bytes) {
  return lost_bytes > 0 || (byte_count.request_state == RequestState::kUnsent && byte_count.sent > 0);
}

}  // namespace coreset
