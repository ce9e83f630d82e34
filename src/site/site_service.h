#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "catalog/catalog_client.h"

namespace coreset {

class OperationRunner;
class Scrubber;
class SegmentStore;

// Answers a relay's requests from the rows of one site and of the replicas that its node holds. All of its memory is a
// cache that a request can rebuild. Thread-safe.
class SiteService {
 public:
  // The arguments must outlive the service. Without `operations`, it runs none. `scrubber` learns of unreadable rows.
  SiteService(SegmentStore& store, Runtime& runtime, CatalogClientFactory open_catalog,
              OperationRunner* operations = nullptr, Scrubber* scrubber = nullptr);
  ~SiteService();

  // A RequestHandler.
  [[nodiscard]] std::string handle_request(std::string_view request);

  // Frees the sessions that have been idle for an hour, and abandoned transfers.
  void expire_sessions();

  // Returns the jobs that hold memory here.
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
