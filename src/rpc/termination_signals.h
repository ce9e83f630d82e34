#pragma once

#include <csignal>

namespace coreset {

// Turns SIGINT, SIGTERM and SIGHUP into an event that the main thread waits for. Construct it before any other thread
// starts, since threads inherit the signal mask. The signals stay blocked afterwards.
class TerminationSignals {
 public:
  TerminationSignals() {
    ::sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
      // Under nohup, SIGHUP must stay ignored.
      if (signal_number != SIGHUP || std::signal(SIGHUP, SIG_IGN) != SIG_IGN) ::sigaddset(&signals_, signal_number);
    }
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    if (::sigismember(&signals_, SIGHUP) == 1) static_cast<void>(std::signal(SIGHUP, SIG_DFL));
  }

  void wait_for_signal() const {
    int signal_number = 0;
    ::sigwait(&signals_, &signal_number);
  }

 private:
  sigset_t signals_{};
};

}  // namespace coreset
