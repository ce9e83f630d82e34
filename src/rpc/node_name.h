#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace coreset {

inline constexpr std::size_t kMaxNameSizeBytes = 600;

// Returns a valid region or node name for arbitrary bytes, such as a directory's name. Control characters and bytes
// that are not UTF-8 become "\xNN"; a valid name is returned unchanged.
[[nodiscard]] std::string escape_name(std::string_view text);

// Returns a portable file name that is unique to `name`: the name itself if it is short and plain, and otherwise a
// sanitized prefix with a checksum.
[[nodiscard]] std::string make_file_name(std::string_view name);

}  // namespace coreset
