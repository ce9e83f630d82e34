#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

// Keeps the process's anonymous memory under a limit. Near it, each new large Buffer maps an unlinked file, which the
// page cache holds while the host has room. No result depends on it.
namespace coreset {

// Call it while no other thread allocates a Buffer. An empty `directory` removes the limit.
void set_memory_limit(std::uint64_t limit_bytes, const std::filesystem::path& directory);

// Returns the resident memory that no file backs.
[[nodiscard]] std::uint64_t read_anonymous_memory_bytes();

// Returns a writable mapping for munmap, or null if anonymous memory has room for `size_bytes` or the disk has none.
[[nodiscard]] void* map_overflow_file(std::size_t size_bytes);

}  // namespace coreset
