#pragma once

#include <condition_variable>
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
  explicit OperationRunner(std::vector<std::string> arguments) : arguments_(std::move(arguments)) {}

  // Starts the command unless it is known, and waits for its end for at most wait_ms. The call after a transient
  // failure starts another attempt.
  [[nodiscard]] proto::SiteStatus poll_operation(const proto::SiteOperation& operation);

  // Stops and forgets the operations that no request has named for an hour.
  void expire_operations();

 private:
  struct Attempt {
    proto::SiteStatus status;
    Milliseconds poll_time{};
    std::jthread thread;
  };

  const std::vector<std::string> arguments_;
  std::mutex mutex_;
  std::condition_variable ended_;
  // Last, since the threads use the other members. A running thread needs mutex_, so never join one under it.
  std::map<std::pair<std::string, std::string>, std::shared_ptr<Attempt>> attempts_;  // By ID and replica_of.
};

}  // namespace coreset
