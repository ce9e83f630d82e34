#pragma once

namespace coreset {

// Returns the free memory that malloc and free_buffer have cached to the operating system. Thread-safe.
void release_free_memory() noexcept;

}  // namespace coreset
