#pragma once

#include <functional>
#include <future>
#include <stop_token>
#include <utility>

#include "base/task_context.h"
#include "coordinator/relay_client/job_operation.h"

namespace coreset {

// Runs a computation beside the caller, until it ends, the operation stops or request_stop() is called. Its failure
// reaches only those who wait for it. Thread-safe.
class BackgroundTask {
 public:
  BackgroundTask(JobOperation& operation, std::function<void()> body)
      : future_(operation.dependencies.runtime.start_task([this, &operation, body = std::move(body)] mutable {
          const std::stop_callback callback(operation.get_stop_token(), [this] { request_stop(); });
          const TaskScope scope({.stop_token = stop_source_.get_token()});
          std::exchange(body, nullptr)();
        })) {}
  BackgroundTask(const BackgroundTask&) = delete;
  BackgroundTask& operator=(const BackgroundTask&) = delete;
  ~BackgroundTask() {
    request_stop();
    future_.wait();
  }

  void request_stop() { stop_source_.request_stop(); }
  // Rethrows the computation's failure.
  void wait_until_done() const { future_.get(); }

 private:
  std::stop_source stop_source_;
  std::shared_future<void> future_;
};

}  // namespace coreset
