#include "cli/coreset/interrupt.h"

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <thread>

namespace coreset {
namespace {

// A terminal and a parent process can both deliver the same interruption.
constexpr std::chrono::seconds kRepeatedSignalDelay{1};

std::atomic<int> interrupt_signal = 0;
// sem_post is async-signal-safe, whereas request_stop runs arbitrary callbacks.
sem_t interrupt_semaphore;

void handle_signal(int signal_number) {
  interrupt_signal = signal_number;
  sem_post(&interrupt_semaphore);
}

std::stop_token install_handlers(ForcedExit forced_exit) {
  sem_init(&interrupt_semaphore, 0, 0);
  const std::stop_source stop_source;
  std::thread([stop_source, forced_exit] {
    while (interrupt_signal == 0) sem_wait(&interrupt_semaphore);
    // A stop callback may block.
    std::thread([stop_source] { stop_source.request_stop(); }).detach();
    std::this_thread::sleep_for(kRepeatedSignalDelay);
    std::ignore = std::signal(SIGINT, SIG_DFL);
    std::this_thread::sleep_for(forced_exit.timeout - kRepeatedSignalDelay);
    // Without a message, since standard error may be what blocks.
    std::_Exit(forced_exit.exit_status.value_or(128 + interrupt_signal));
  }).detach();
  std::ignore = std::signal(SIGINT, handle_signal);
  std::ignore = std::signal(SIGTERM, handle_signal);
  if (std::signal(SIGHUP, handle_signal) == SIG_IGN) std::ignore = std::signal(SIGHUP, SIG_IGN);
  return stop_source.get_token();
}

}  // namespace

std::stop_token watch_interrupts(ForcedExit forced_exit) {
  static const std::stop_token stop_token = install_handlers(forced_exit);
  return stop_token;
}

int get_interrupt_signal() { return interrupt_signal; }

}  // namespace coreset
