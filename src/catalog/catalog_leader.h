#pragma once

#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/guarded.h"
#include "catalog/catalog_log.h"
#include "catalog/commands/request_context.h"
#include "catalog/state/catalog_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// The catalog of one leader: the replay of its log, and the only writer of that log. Thread-safe.
//
// Entries are planned against all appended ones, so that concurrent commands commit in one batch. No result and no
// refusal is returned before the entries that it was derived from are committed. Errors of CatalogLog propagate.
class CatalogLeader {
 public:
  using Planner = std::function<proto::CatalogEntry(const CatalogState&)>;

  // Replays `log`, which must outlive the object.
  explicit CatalogLeader(CatalogLog& log);

  // Returns the committed state without a round, so a leader that was replaced may return an old one. It includes every
  // commit that has returned. Holding the lock delays other readers and replies, so do no I/O under it.
  [[nodiscard]] Locked<const CatalogState> read_state();

  // Commits the entry that `plan` returns. If that is empty or `plan` throws, confirms the leadership instead, so the
  // outcome holds at an instant during this call. `plan` runs under a lock, and must not call this object.
  void commit_entry(const Planner& plan);

  // Executes a holder's command or binds its copies, and then synchronizes its listing. Leaves
  // CommandOutcome.affected_job_ids empty.
  //
  // These errors change no partition, and leave the command's new objects to the next synchronization:
  //   kInvalidArgument  a malformed request; columns that differ from the site's; a replacement by no rows; a drop at
  //                     a site without a version.
  //   kNotFound         a drop of a name that the site has never had.
  //   kConflict         a rule of docs/data-versions.md refuses the command.
  //   kDataLoss         the holder has diverged: the log lacks its watermark, or it has undecided objects and no view.
  //   kUnavailable      a holder of the site has not been imported yet. Also see CatalogClient.
  proto::CatalogReply handle_request(const RequestContext& context, const proto::CatalogRequest& request);

  // Executes a request without a listing at each of `contexts`, and waits only once for the log. Returns for each the
  // Error that handle_request would throw, or null. Throws if the wait fails.
  [[nodiscard]] std::vector<std::exception_ptr> handle_requests(std::span<const RequestContext> contexts,
                                                                const proto::CatalogRequest& request);

  // Throws kDataLoss, with the remedy, if a committed entry that `holder` has seen is not in the log. Takes a round
  // only in that case.
  void check_watermark(const proto::LogPosition& watermark, const std::string& holder);

 private:
  struct QueuedEntry {
    std::uint64_t index = 0;
    proto::CatalogEntry entry;
    std::vector<SharedBytes> attachments;
  };

  struct PlannedState {
    CatalogState state;
    // Of the last entry that this leader has appended.
    proto::LogPosition position;
  };
  class Decision;

  // What must happen before the outcomes of some decisions hold.
  struct CommitWait {
    std::uint64_t index = 0;
    bool needs_confirmation = false;
  };

  // Calls `decide` under the lock of planned_, extends `wait` to cover its outcome, and returns its refusal or null.
  // With `allows_old_state`, a success without an entry needs no round.
  std::exception_ptr make_decision(const std::function<void(Decision&)>& decide, bool allows_old_state,
                                   CommitWait& wait);
  void wait_for_outcomes(const CommitWait& wait);
  // Calls both, and rethrows the refusal.
  void run_decision(const std::function<void(Decision&)>& decide, bool allows_old_state = false);
  proto::CatalogReply decide_request(Decision& decision, const RequestContext& context,
                                     const proto::CatalogRequest& request);

  CatalogLog& log_;
  Guarded<PlannedState> planned_;
  // The entries of planned_ that committed_ lacks. Locked after either of them.
  Guarded<std::deque<QueuedEntry>> queue_;
  Guarded<CatalogState> committed_;
};

}  // namespace coreset
