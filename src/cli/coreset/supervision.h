#pragma once

namespace coreset {

// For a parent program that holds a pipe to standard input: when the pipe closes, as it does however the parent ends,
// this process gets SIGTERM. Call it once, before the command runs.
void enable_supervision();

[[nodiscard]] bool is_supervised();

}  // namespace coreset
