#include "site/operation_runner.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <optional>
#include <ranges>

#include "base/child_process.h"
#include "base/task_context.h"
#include "rpc/site_status.h"

namespace coreset {
namespace {

constexpr Milliseconds kExpiryTimeout = std::chrono::hours(1);
// Below the shortest stall timeout of a call.
constexpr Milliseconds kProgressInterval{250};
constexpr const char* kMemoryFileName = "operation";

FileDescriptor create_memory_file() {
  return FileDescriptor(check_system_call(::memfd_create(kMemoryFileName, MFD_CLOEXEC), "create", kMemoryFileName));
}

// Returns at most the last kMaxSiteStatusBytes.
std::string read_memory_file(const FileDescriptor& file) {
  const std::size_t size_bytes = check_system_call(::lseek(file.get(), 0, SEEK_END), "read", kMemoryFileName);
  std::string bytes(std::min(size_bytes, kMaxSiteStatusBytes), '\0');
  std::ignore =
      read_file_range(file, size_bytes - bytes.size(), std::as_writable_bytes(std::span(bytes)), kMemoryFileName);
  return bytes;
}

// Returns nothing if there is no such process.
std::optional<std::chrono::nanoseconds> read_cpu_time(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  if (process_id == 0 || ::clock_getcpuclockid(process_id, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

proto::SiteStatus run_command(const std::vector<std::string>& arguments, const proto::SiteOperation& operation,
                              const std::stop_token& stop_token, std::atomic<pid_t>& started_process_id) {
  const std::string& program = arguments.front();
  check_system_call(::access(program.c_str(), X_OK), "run", program);
  const FileDescriptor input = create_memory_file();
  const FileDescriptor output = create_memory_file();
  const FileDescriptor log = create_memory_file();
  write_file_range(input, 0, operation.SerializeAsString(), kMemoryFileName);
  const pid_t process_id = check_system_call(spawn_process(arguments, input, output, log), "run", program);
  started_process_id = process_id;
  {
    // The child is reaped only after this scope, so its ID cannot be reused within it.
    const std::stop_callback kill_child(stop_token, [&] { ::kill(process_id, SIGKILL); });
    siginfo_t information{};
    while (::waitid(P_PID, process_id, &information, WEXITED | WNOWAIT) < 0 && errno == EINTR) {
    }
  }
  const std::string exit_description = wait_for_exit(process_id);
  const std::string log_text = read_memory_file(log);
  if (!log_text.empty()) spdlog::info("operation_id={}: {}", operation.operation_id(), log_text);
  proto::SiteStatus status;
  if (status.ParseFromString(read_memory_file(output)) && status.state() != proto::SiteStatus::STATE_RUNNING) {
    return status;
  }
  throw Error(ErrorCode::kUnavailable, "{} ended with {} and no result {}", program, exit_description, log_text);
}

}  // namespace

proto::SiteStatus OperationRunner::poll_operation(const proto::SiteOperation& operation) {
  Runtime& runtime = get_system_runtime();
  std::shared_ptr<Attempt> attempt;  // Outlives the lock.
  std::unique_lock lock(mutex_);
  const std::pair<std::string, std::string> key(operation.operation_id(), operation.replica_of());
  if (operation.kind() == proto::OPERATION_KIND_INGEST && !operation.is_cancelled() && !attempts_.contains(key)) {
    lock.unlock();
    check_store_();
    lock.lock();
  }
  const auto entry = attempts_.find(key);
  attempt = entry != attempts_.end() ? entry->second : std::make_shared<Attempt>();
  attempt->poll_time = runtime.get_monotonic_time();
  if (operation.is_cancelled()) {
    // The entry stays, so that a delayed request cannot start the command.
    attempt->status = make_error_status(ErrorCode::kCancelled, "cancelled by a client");
    attempt->thread.request_stop();
    ended_.notify_all();
  } else if (entry == attempts_.end()) {
    attempt->thread = std::jthread([this, operation, &status = attempt->status,
                                    &process_id = attempt->process_id](const std::stop_token& stop_token) {
      proto::SiteStatus result;
      try {
        result = run_command(arguments_, operation, stop_token, process_id);
      } catch (const Error& error) {
        result = make_error_status(error.get_code(), error.what());
      } catch (const std::exception& error) {
        result = make_error_status(ErrorCode::kInternal, error.what());
      }
      spdlog::info("operation_id={} ended with error_code={} {}", operation.operation_id(), result.error_code(),
                   result.error_message());
      const std::scoped_lock status_lock(mutex_);
      if (status.state() == proto::SiteStatus::STATE_RUNNING) status = std::move(result);
      ended_.notify_all();
    });
  }
  attempts_[key] = attempt;
  const Milliseconds deadline = attempt->poll_time + Milliseconds(operation.wait_ms());
  while (attempt->status.state() == proto::SiteStatus::STATE_RUNNING && runtime.get_monotonic_time() < deadline) {
    // A stalled process that has survived its SIGTERM may hold the writer lock.
    for (const auto& other : attempts_ | std::views::values) {
      if (other->status.state() != proto::SiteStatus::STATE_RUNNING) other->thread.request_stop();
    }
    ended_.wait_for(lock, kProgressInterval);
    stop_if_stalled(operation, *attempt);
    report_progress();
  }
  // A concurrent call may already have started the next attempt.
  if (is_transient_failure(attempt->status)) {
    std::erase_if(attempts_, [&](const auto& other) { return other.second == attempt; });
  }
  return attempt->status;
}

void OperationRunner::stop_if_stalled(const proto::SiteOperation& operation, Attempt& attempt) const {
  const std::optional<std::chrono::nanoseconds> cpu_time = read_cpu_time(attempt.process_id);
  if (!cpu_time || attempt.status.state() != proto::SiteStatus::STATE_RUNNING) return;
  const Milliseconds now = get_system_runtime().get_monotonic_time();
  // In a longer gap between samples, the whole host may have been frozen.
  attempt.stall_duration += std::min(now - std::exchange(attempt.sample_time, now), 2 * kProgressInterval);
  if (std::exchange(attempt.cpu_time, *cpu_time) != *cpu_time) attempt.stall_duration = {};
  const std::chrono::seconds site_timeout(operation.parameters().site_timeout_seconds());
  if (attempt.stall_duration < std::max<Milliseconds>(site_timeout, min_stall_timeout_)) return;
  attempt.status = make_error_status(
      ErrorCode::kDeadlineExceeded,
      fmt::format("the site's process made no progress for site_timeout_seconds={}, and repeating the command is safe; "
                  "check the site's disk and its input",
                  site_timeout.count()));
  ::kill(attempt.process_id, SIGTERM);
}

void OperationRunner::expire_operations() {
  std::vector<std::shared_ptr<Attempt>> expired_attempts;  // Outlives the lock.
  const std::scoped_lock lock(mutex_);
  std::erase_if(attempts_, [&](const auto& entry) {
    if (get_system_runtime().get_monotonic_time() - entry.second->poll_time < kExpiryTimeout) return false;
    expired_attempts.push_back(entry.second);
    return true;
  });
}

}  // namespace coreset
