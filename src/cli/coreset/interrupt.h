#pragma once

#include <stop_token>

namespace coreset {

// Makes SIGINT, SIGTERM and SIGHUP signal the returned token instead of ending the process, so that a command can
// remove its temporary files. SIGHUP stays ignored under nohup. From a second later, SIGINT ends the process at once.
[[nodiscard]] std::stop_token watch_interrupts();

// Returns the signal that interrupted the process, or 0.
[[nodiscard]] int get_interrupt_signal();

}  // namespace coreset
