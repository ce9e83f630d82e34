#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "rpc/transport.h"

namespace coreset {

class LogStorage;
class SessionMarks;
class SliceStore;

// Answers the coordinator's requests for one region. Its only durable state is a replica of the catalog log, and a
// cache of slices. Thread-safe.
class RelayService {
 public:
  // `transport` reaches the region's sites. The arguments must outlive the service. Without `log_storage`, it serves
  // only jobs, and without `slice_store` it keeps no rows between them.
  RelayService(Transport& transport, Runtime& runtime, LogStorage* log_storage = nullptr,
               const SliceStore* slice_store = nullptr, SessionMarks* session_marks = nullptr);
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
