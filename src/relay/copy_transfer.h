#pragma once

#include <cstdint>

#include "base/rate_limiter.h"
#include "base/runtime.h"
#include "proto/copy.pb.h"
#include "rpc/transport.h"

namespace coreset {

// Passes the order's objects from its source to its target, one chunk at a time, and stores none. Makes one attempt.
[[nodiscard]] proto::CopyOutcome run_copy_order(const proto::CopyOrder& order, std::uint64_t epoch,
                                                Transport& transport, Runtime& runtime, RateLimiter& rate_limiter);

}  // namespace coreset
