#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"

namespace coreset {

struct ProcessCommand {
  // The first is the program's path.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended to this file.
  std::filesystem::path log_path;
};

struct ProcessStatus {
  // Zero while the process is not running.
  int process_id = 0;
  std::size_t exit_count = 0;
  // Such as "signal 9 (Killed)" or "exit status 1".
  std::string last_exit;
};

// Keeps child processes running. The kernel kills them if this process dies. Thread-safe.
class ProcessSupervisor {
 public:
  // Starts the processes in the background, in order.
  explicit ProcessSupervisor(std::vector<ProcessCommand> commands);
  // Sends SIGTERM, then SIGKILL to those that outlast a grace period, and waits for all.
  ~ProcessSupervisor() = default;

  [[nodiscard]] ProcessStatus get_status(std::size_t index) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Process {
    ProcessCommand command;
    // Written only by the supervising thread, under mutex_.
    ProcessStatus status;
    // Becomes readable when the process exits.
    FileDescriptor exit_descriptor;
    // Of the running process, or of the next attempt.
    Clock::time_point start_time;
    Clock::duration restart_delay{};
  };

  void supervise(const std::stop_token& stop_token);
  void start_process(Process& process);
  void record_exit(Process& process, std::string description);
  // Returns at `deadline`, or once a process has exited or `wake_descriptor` is readable.
  void reap_processes(Clock::time_point deadline, int wake_descriptor);
  void stop_processes();

  mutable std::mutex mutex_;
  std::vector<Process> processes_;
  // PR_SET_PDEATHSIG ties a child to the thread that started it, so one thread starts them all and outlives them.
  std::jthread thread_;
};

}  // namespace coreset
