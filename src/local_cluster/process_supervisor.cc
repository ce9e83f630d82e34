#include "local_cluster/process_supervisor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/child_process.h"

namespace coreset {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kStopGracePeriod{5000};
// A process that exits sooner after its start is restarted with a growing delay.
constexpr milliseconds kStableRunTime{1000};
constexpr milliseconds kMinRestartDelay{20};
constexpr milliseconds kMaxRestartDelay{1000};

}  // namespace

ProcessSupervisor::ProcessSupervisor(std::vector<ProcessCommand> commands) {
  for (ProcessCommand& command : commands) processes_.push_back({.command = std::move(command)});
  thread_ = std::jthread([this](const std::stop_token& stop_token) { supervise(stop_token); });
}

ProcessStatus ProcessSupervisor::get_status(std::size_t index) const {
  const std::scoped_lock lock(mutex_);
  return processes_.at(index).status;
}

void ProcessSupervisor::supervise(const std::stop_token& stop_token) {
  const FileDescriptor stop_event(::eventfd(0, EFD_CLOEXEC));
  const std::stop_callback on_stop(stop_token, [&] { ::eventfd_write(stop_event.get(), 1); });
  while (!stop_token.stop_requested()) {
    Clock::time_point next_start_time = Clock::time_point::max();
    for (Process& process : processes_) {
      if (stop_token.stop_requested()) break;
      if (process.status.process_id == 0 && process.start_time <= Clock::now()) start_process(process);
      if (process.status.process_id == 0) next_start_time = std::min(next_start_time, process.start_time);
    }
    reap_processes(next_start_time, stop_event.get());
  }
  stop_processes();
}

void ProcessSupervisor::start_process(Process& process) {
  process.start_time = Clock::now();
  const FileDescriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log(::open(process.command.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  const pid_t process_id = log.is_open() ? spawn_process(process.command.arguments, input, log, log) : -1;
  if (process_id > 0)
    process.exit_descriptor = FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  if (!process.exit_descriptor.is_open()) {
    record_exit(process, fmt::format("a failure to start ({})", describe_errno()));
    if (process_id > 0 && ::kill(process_id, SIGKILL) == 0) wait_for_exit(process_id);
    return;
  }
  const std::scoped_lock lock(mutex_);
  process.status.process_id = process_id;
}

void ProcessSupervisor::record_exit(Process& process, std::string description) {
  process.exit_descriptor = {};
  process.restart_delay =
      Clock::now() - process.start_time >= kStableRunTime
          ? Clock::duration{}
          : std::clamp<Clock::duration>(2 * process.restart_delay, kMinRestartDelay, kMaxRestartDelay);
  process.start_time = Clock::now() + process.restart_delay;
  const std::scoped_lock lock(mutex_);
  process.status = {.exit_count = process.status.exit_count + 1, .last_exit = std::move(description)};
}

void ProcessSupervisor::reap_processes(Clock::time_point deadline, int wake_descriptor) {
  std::vector<pollfd> requests;
  requests.reserve(processes_.size() + 1);
  for (const Process& process : processes_) requests.push_back({.fd = process.exit_descriptor.get(), .events = POLLIN});
  requests.push_back({.fd = wake_descriptor, .events = POLLIN});
  const milliseconds timeout =
      deadline == Clock::time_point::max()
          ? milliseconds(-1)
          : std::max(milliseconds(0), std::chrono::ceil<milliseconds>(deadline - Clock::now()));
  ::poll(requests.data(), requests.size(), static_cast<int>(timeout.count()));
  for (std::size_t index = 0; index < processes_.size(); ++index) {
    Process& process = processes_[index];
    if (requests[index].revents != 0) record_exit(process, wait_for_exit(process.status.process_id));
  }
}

void ProcessSupervisor::stop_processes() {
  const auto is_running = [](const Process& process) { return process.status.process_id != 0; };
  const auto send_signal = [&](int signal_number) {
    for (const Process& process : processes_) {
      if (is_running(process)) ::kill(process.status.process_id, signal_number);
    }
  };
  send_signal(SIGTERM);
  send_signal(SIGCONT);
  const Clock::time_point deadline = Clock::now() + kStopGracePeriod;
  while (std::ranges::any_of(processes_, is_running) && Clock::now() < deadline) reap_processes(deadline, -1);
  send_signal(SIGKILL);
  while (std::ranges::any_of(processes_, is_running)) reap_processes(Clock::time_point::max(), -1);
}

}  // namespace coreset
