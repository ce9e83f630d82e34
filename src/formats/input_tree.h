// The functions of std::filesystem by which inputs are listed, for local paths and for normalized object URIs. They
// throw std::filesystem::filesystem_error for the former, and like ObjectStore for the latter.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace coreset {

// Follows symbolic links.
[[nodiscard]] std::filesystem::file_type get_input_type(const std::filesystem::path& path);
[[nodiscard]] bool is_input_present(const std::filesystem::path& path);
// False also if `path` may not be examined.
[[nodiscard]] bool is_input_directory(const std::filesystem::path& path);
[[nodiscard]] bool is_input_link(const std::filesystem::path& path);

[[nodiscard]] std::uint64_t get_input_size_bytes(const std::filesystem::path& path);
// From an epoch that depends on the kind of path.
[[nodiscard]] std::int64_t get_input_modification_time_ns(const std::filesystem::path& path);
[[nodiscard]] std::filesystem::path get_canonical_input(const std::filesystem::path& path);
// The root directory and a bucket are their own parents.
[[nodiscard]] std::filesystem::path get_parent_input(const std::filesystem::path& path);

// In any order.
[[nodiscard]] std::vector<std::filesystem::path> list_input_children(const std::filesystem::path& directory);
// The same, but empty if `directory` is missing or may not be read.
[[nodiscard]] std::vector<std::filesystem::path> list_readable_children(const std::filesystem::path& directory);

}  // namespace coreset
