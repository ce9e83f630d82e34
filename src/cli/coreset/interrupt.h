#pragma once

#include <chrono>
#include <optional>
#include <stop_token>

namespace coreset {

// Ends a process that does not react to an interruption, such as one that is blocked in a read.
struct ForcedExit {
  std::chrono::seconds timeout{3};
  // By default 128 plus the signal's number.
  std::optional<int> exit_status;
};

// For a command that must stop the nodes of a local cluster, and may have to remove their files.
inline constexpr ForcedExit kLocalClusterExit{.timeout = std::chrono::seconds(30)};

// Makes SIGINT, SIGTERM and SIGHUP signal the returned token instead of ending the process, so that a command can
// remove its temporary files. SIGHUP stays ignored under nohup. From a second later, SIGINT ends the process at once.
// Only the first call's `forced_exit` applies.
[[nodiscard]] std::stop_token watch_interrupts(ForcedExit forced_exit = {});

// Returns the signal that interrupted the process, or 0.
[[nodiscard]] int get_interrupt_signal();

}  // namespace coreset
