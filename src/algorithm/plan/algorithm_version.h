#pragma once

#include <cstdint>

namespace coreset {

// Changes whenever the same parameters and versions can give a different result. If the change is in what a
// site or relay computes, raise kProtocolVersion too, so that a cluster of mixed releases runs no job.
inline constexpr std::uint32_t kAlgorithmVersion = 19;

}  // namespace coreset
