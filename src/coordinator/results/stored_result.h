#pragma once

#include <cstdint>

namespace coreset {

// The blob that holds a done job's proto::StoredResult.
inline constexpr const char* kResultKey = "result";
inline constexpr std::uint32_t kResultFormatVersion = 1;

}  // namespace coreset
