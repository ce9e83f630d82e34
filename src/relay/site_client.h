#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/guarded.h"
#include "base/runtime.h"
#include "proto/relay_call.pb.h"
#include "relay/session_marks.h"
#include "rpc/job_log.h"
#include "rpc/transport.h"

namespace coreset {

// The epoch and call_number of a coordinator's call.
using CallKey = std::pair<std::uint64_t, std::uint64_t>;

// The terms on which one coordinator request may use the sites.
struct SiteAccess {
  std::uint64_t epoch = 0;
  std::uint64_t call_number = 0;
  Milliseconds wait_time{};
  Milliseconds stall_timeout = Milliseconds::max();
  // The number of entries of the sites' log on which the request is evaluated.
  std::size_t seed_log_size = 0;
  // On the SiteClient's cumulative bytes.
  std::uint64_t byte_limit = 0;
};

// Unwinds a request that sites or the byte limit keep from completing. RelayService turns it into a reply.
struct BlockedRequest : std::exception {
  explicit BlockedRequest(proto::BlockedStatus details) : blocked_status(std::move(details)) {}
  proto::BlockedStatus blocked_status;
};

// One job's calls from a relay to its sites: seed log, holders, retries and byte counts. Thread-safe.
class SiteClient {
 public:
  // `mark`, if set, covers all bytes before they are sent. The arguments must outlive the client.
  SiteClient(std::string job_id, Transport& transport, Runtime& runtime, SessionMarks::Mark* mark = nullptr);

  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }

  void append_log_entry(std::string entry, proto::EntryScope scope);
  // Lets `holders` answer for their site too, after those that a request's version names.
  void add_holders(const proto::SiteHolders& holders);

  // Makes one attempt, adding the seeds that the site lacks if `request` has a setup, and returns the payload.
  // Any of the holders in the request's version may answer. Call it only from the body given to fill_slots.
  [[nodiscard]] std::string call_site(SiteAccess& access, const std::string& step, const std::string& site,
                                      proto::SiteRequest request, std::uint64_t max_payload_bytes);

  // Like call_site, but asks only the probe's holder, which does not count as serving the site. Returns the empty
  // string if the holder fails or takes kHedgeDelay more than twice as long as the first reply of any site.
  [[nodiscard]] std::string probe_holder(const SiteAccess& access, const proto::HolderProbe& probe,
                                         proto::SiteRequest request, std::uint64_t max_payload_bytes);

  // Sets each empty slots[i] to fetch_slot(i), concurrently, and retries until `access.wait_time` has passed.
  // Throws BlockedRequest if slots remain empty. A reply only ever fills its own slot, so no retry counts twice.
  // Also throws it first if the request's previous call has ended a reported outage, since the rest may take minutes.
  template <typename T, typename Names, typename Fetch>
  void fill_slots(const SiteAccess& access, std::vector<std::optional<T>>& slots, const Names& get_site_name,
                  const Fetch& fetch_slot) {
    std::vector<std::size_t> pending;
    for (std::size_t index = 0; index < slots.size(); ++index) {
      if (!slots[index]) pending.push_back(index);
    }
    complete_tasks(access, std::move(pending), get_site_name,
                   [&](std::size_t index) { slots[index] = fetch_slot(index); });
  }

  // Denies further site calls to the requests before `key`.
  void revoke_access_before(CallKey key) { state_.lock()->first_open_key = key; }

  // Sets committed_site_bytes, witnessed_marks, and site_traffic unless its bytes sum to `known_site_bytes`.
  void report_traffic(std::uint64_t known_site_bytes, proto::RelayReply& reply) const;

  // Fails current and later calls with kCancelled.
  void cancel_calls() { stop_source_.request_stop(); }
  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  // One site at one of its holders.
  struct HolderState {
    // A relay that has just started assumes that the sites are current; a site that is not says so.
    LogReceiver& get_log(const SiteAccess& access) { return log ? *log : log.emplace(access.seed_log_size); }
    void record_log_delivery(const SiteAccess& access) {
      get_log(access).log_size = std::max(get_log(access).log_size, access.seed_log_size);
    }

    std::optional<LogReceiver> log;
    std::uint64_t withheld_bytes = 0;  // The payload_size_bytes of the last reply.
    // Set from a failed call to the next that succeeds.
    std::optional<Milliseconds> first_failure_time;
    std::string failure;
    Milliseconds next_attempt_time = Milliseconds::min();
    bool was_silent = false;  // Since its last reply.
  };

  struct SiteState {
    Milliseconds last_reply_time{};
    std::map<std::string, HolderState> holders;
    std::set<std::string> late_holders;
    std::vector<std::string> serving_holders;  // The latest is last, and is asked first.
    bool has_answered = false;                 // Since the last BlockedStatus that listed the site.
    bool has_replica = false;
  };

  struct State {
    JobLog seed_log;
    CallKey first_open_key;
    std::map<std::string, SiteState> sites;
    std::vector<std::string> reported_sites;  // Of the last BlockedStatus that had any, until they have answered.
    std::optional<CallKey> recovered_key;     // Of the request that they answered.
    std::map<std::string, ByteCount> step_bytes;
    std::map<std::string, std::map<std::string, proto::SiteTime>> site_times;  // By step and site.
    std::uint64_t committed_bytes = 0;  // The sum of step_bytes and the open calls' reservations.
    bool is_upper_bound = false;
    std::map<std::uint64_t, std::uint32_t> witnessed_raise_counts;  // By session_id.
    std::multiset<std::string> called_holders;                      // One entry per open call.
    std::uint64_t reply_count = 0;
    std::map<std::string, std::atomic<Milliseconds>> receive_times;  // By node that holds a replicated site.
    Milliseconds congestion_time{};  // When most of the called ones were last found silent.
  };

  struct HolderCall {
    const SiteAccess& access;
    const std::string& step;
    const std::string& site;
    const std::string& holder;
    CallOptions options;
  };

  void complete_tasks(const SiteAccess& access, std::vector<std::size_t> pending,
                      const std::function<std::string(std::size_t)>& get_site_name,
                      const std::function<void(std::size_t)>& run_task);
  [[nodiscard]] std::vector<std::string> list_holders(const std::string& site, const proto::SiteRequest& request);
  [[nodiscard]] bool is_holder_silent(const std::string& holder, Milliseconds call_time);
  void record_recovery(const SiteAccess& access);
  void report_recovery(const SiteAccess& access);
  proto::MarkVersion update_mark(const SiteAccess& access);
  std::string call_holder(HolderCall call, proto::SiteRequest request);
  std::string exchange_bytes(const HolderCall& call, std::string request);

  std::string job_id_;
  Transport& transport_;
  Runtime& runtime_;
  SessionMarks::Mark* mark_;
  std::stop_source stop_source_;
  Guarded<State> state_;
};

}  // namespace coreset
