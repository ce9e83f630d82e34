#pragma once

#include <deque>
#include <string>

#include "base/guarded.h"
#include "proto/protocol.pb.h"

namespace coreset {

// Remembers the versions of the relays' byte bounds under which this node was called. A relay whose directory is rolled
// back forgets what it sent since, and repeats those calls, so their replies tell the coordinator. Thread-safe.
class MarkWitness {
 public:
  // Records the mark of `request`, and returns a reply with only the witnessed_marks of the job's other sessions.
  [[nodiscard]] proto::SiteReply exchange_marks(const proto::SiteRequest& request);

 private:
  struct Entry {
    std::string job_id;
    proto::MarkVersion mark;
  };

  Guarded<std::deque<Entry>> entries_;  // The newest session is first.
};

}  // namespace coreset
