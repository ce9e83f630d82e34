#pragma once

#include <memory>
#include <string>

#include "base/runtime.h"
#include "rpc/cluster_config.h"
#include "rpc/http.h"
#include "rpc/transport.h"

namespace coreset {

// The coordinator service: leads or stands by, runs the jobs of the job store, and answers the API. Thread-safe.
class Coordinator {
 public:
  // Opens the job store and tries once to become the leader, so that a lone coordinator serves its first request.
  // `node_name` names a coordinator of `config`. `transport` and `runtime` must outlive the object.
  Coordinator(ClusterConfig config, const std::string& node_name, Transport& transport, Runtime& runtime);
  // Calls stop().
  ~Coordinator();

  // Answers one API request, including its authentication. Blocks during a long poll. Reports errors as responses.
  HttpResponse handle_request(const HttpRequest& request);
  // Whether the sender may write anything. Looks only at the header.
  [[nodiscard]] bool is_authenticated(const HttpRequest& request) const;

  // Interrupts the jobs, which the next leader resumes, ends long polls and releases the lease. Idempotent.
  void stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
