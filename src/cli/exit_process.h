#pragma once

#include <cstdio>
#include <cstdlib>
#include <tuple>

namespace coreset {

// Ends the process without the libraries' exit handlers. OpenSSL's frees the state of every thread, and races with
// compute threads that are still ending and free their own. A library registers it before main could disable it.
[[noreturn]] inline void exit_process(int exit_code) {
  std::ignore = std::fflush(nullptr);
  std::quick_exit(exit_code);
}

}  // namespace coreset
