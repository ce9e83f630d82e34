#pragma once

#include <cstdint>

#include "base/runtime.h"
#include "proto/operation.pb.h"
#include "rpc/transport.h"

namespace coreset {

// Passes the operation to all of the request's sites at once. Keeps no state.
[[nodiscard]] proto::RegionStatus poll_sites(const proto::RegionOperation& request, std::uint64_t epoch,
                                             Transport& transport, Runtime& runtime);

}  // namespace coreset
