#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "rpc/transport.h"

namespace coreset {

// Answers the coordinator's requests for one region. Holds no durable state. Thread-safe.
class RelayService {
 public:
  // `transport` reaches the region's sites. It and `runtime` must outlive the service.
  RelayService(Transport& transport, Runtime& runtime);
  ~RelayService();

  // A RequestHandler.
  [[nodiscard]] std::string handle_request(std::string_view request);

  // Frees the sessions that have been idle for an hour.
  void expire_sessions();

  // Returns the jobs that hold memory here.
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
