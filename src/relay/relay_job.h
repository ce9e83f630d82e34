#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "base/guarded.h"
#include "base/task_context.h"
#include "proto/relay_call.pb.h"
#include "relay/prefetch_queue.h"
#include "relay/step_context.h"
#include "relay/transfer_table.h"
#include "rpc/job_log.h"

namespace coreset {

// One job's session at a relay. Everything in it can be recomputed from the job's log and the sites. Thread-safe.
class RelayJob {
 public:
  // The references must outlive the session.
  RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime, SharedStates& shared_states);

  // Serves prepare, read and write.
  [[nodiscard]] proto::RelayReply handle_call(const proto::RelayCall& call);

  // Whether `call` is a later leader's pin of a job that has passed that step here, as after a restore of the job
  // store. That leader's log may differ, so it needs a new session, as does a session whose mark has failed.
  [[nodiscard]] bool is_restarted_by(const proto::RelayCall& call) const;

  // Fails the session's site calls and parallel loops with kCancelled.
  void cancel_calls() {
    client_.cancel_calls();
    prefetch_queue_.close_queue();
  }

 private:
  struct ParsedEntry {
    proto::RelayLogEntry message;
    std::unique_ptr<const RegionSites> sites;
    bool is_in_site_log = false;
  };

  struct Log {
    JobLog bytes;
    std::deque<ParsedEntry> entries;
    std::size_t stored_size = 0;    // The entries that have been offered to the slice store.
    std::uint64_t first_epoch = 0;  // Of the call that brought the first entry.
  };

  struct CurrentStates {
    // The latest epoch, and the index of the setup of its latest request.
    std::pair<std::uint64_t, std::size_t> position;
    std::shared_ptr<JobStates> states = std::make_shared<JobStates>();
  };

  struct Calls {
    CallKey first_open_key;
    std::set<CallKey> served_keys;  // From first_open_key on.
    std::uint64_t sent_payload_bytes = 0;
  };

  // Revokes the calls that the coordinator no longer awaits. Throws kUnavailable if `call` is revoked or a duplicate.
  void admit_call(const proto::RelayCall& call);
  // Returns false, with the log's size in `reply`, if the log lacks entries before those of `suffix`.
  bool merge_log(std::uint64_t epoch, const proto::LogSuffix& suffix, proto::RelayReply& reply);
  // Discards the states of another setup. Throws kConflict for a late request under an abandoned one.
  [[nodiscard]] std::shared_ptr<JobStates> open_states(std::uint64_t epoch, std::size_t setup_index);
  [[nodiscard]] std::string compute_payload(const proto::RelayCall& call, const proto::RelayRequest& request);
  void prepare_payload(const proto::RelayCall& call, proto::RelayReply& reply);
  void send_range(const proto::RelayCall& call, const std::string& payload, std::uint64_t offset,
                  std::uint64_t max_size_bytes, proto::RelayReply& reply);

  Runtime& runtime_;
  SharedStates& shared_states_;
  const std::uint64_t session_id_;
  // Shared by all requests, since one may wait for the work of another.
  const std::shared_ptr<ProgressCounter> progress_ = std::make_shared<ProgressCounter>();
  SessionMarks::Mark mark_;
  SiteClient client_;
  Guarded<Calls> calls_;
  TransferTable transfers_;
  PrefetchQueue prefetch_queue_{runtime_};
  Guarded<Log> log_;
  Guarded<CurrentStates> states_;
};

}  // namespace coreset
