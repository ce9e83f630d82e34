#include "cli/coreset/supervision.h"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>
#include <tuple>

namespace coreset {
namespace {

bool is_enabled = false;

void stop_at_end_of_input() {
  char byte = 0;
  ssize_t result = 0;
  do {
    result = ::read(STDIN_FILENO, &byte, 1);
  } while (result > 0 || (result < 0 && errno == EINTR));
  ::kill(::getpid(), SIGTERM);
}

}  // namespace

void enable_supervision() {
  is_enabled = true;
  // The parent's end also closes standard error, and the command must still remove its temporary files.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::thread(stop_at_end_of_input).detach();
}

bool is_supervised() { return is_enabled; }

}  // namespace coreset
