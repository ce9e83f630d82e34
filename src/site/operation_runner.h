#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/runtime.h"
#include "proto/operation.pb.h"

namespace coreset {

// Runs a site's part of each operation in a child process, so that the daemon keeps neither the file readers nor their
// memory, and survives their crashes. Its state is a cache: an operation that it does not know starts again, and the
// catalog applies the command once. Thread-safe.
class OperationRunner {
 public:
  // The program of `arguments` reads a SiteOperation from standard input, and writes a SiteStatus to standard output.
  // `check_store` throws if the node cannot store an ingest.
  OperationRunner(std::vector<std::string> arguments, Milliseconds min_stall_timeout, std::function<void()> check_store)
      : arguments_(std::move(arguments)), min_stall_timeout_(min_stall_timeout), check_store_(std::move(check_store)) {}

  // Starts the command unless it is known, and waits for its end for at most wait_ms. The call after a transient
  // failure starts another attempt. A process that has used no CPU time for the operation's site_timeout_seconds, and
  // for min_stall_timeout, is terminated and fails with kDeadlineExceeded. Before each attempt at an ingest it throws
  // as check_store does, so that the node is unreachable and another holder takes over.
  [[nodiscard]] proto::SiteStatus poll_operation(const proto::SiteOperation& operation);

  // Stops and forgets the operations that no request has named for an hour.
  void expire_operations();

 private:
  struct Attempt {
    proto::SiteStatus status;
    Milliseconds poll_time{};
    std::atomic<pid_t> process_id = 0;
    // At the last sample: the process's CPU time, and for how long polls have seen that unchanged.
    std::chrono::nanoseconds cpu_time{};
    Milliseconds sample_time{};
    Milliseconds stall_duration{};
    std::jthread thread;
  };

  // Requires mutex_.
  void stop_if_stalled(const proto::SiteOperation& operation, Attempt& attempt) const;

  const std::vector<std::string> arguments_;
  const Milliseconds min_stall_timeout_;
  const std::function<void()> check_store_;
  std::mutex mutex_;
  std::condition_variable ended_;
  // Last, since the threads use the other members. A running thread needs mutex_, so never join one under it.
  std::map<std::pair<std::string, std::string>, std::shared_ptr<Attempt>> attempts_;  // By ID and replica_of.
};

}  // namespace coreset
