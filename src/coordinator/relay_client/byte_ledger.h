#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "algorithm/budget/budget.h"
#include "base/error.h"
#include "base/guarded.h"
#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/relay_call.pb.h"
#include "rpc/transport.h"

namespace coreset {

// What one call to a relay needs.
struct ByteDemand {
  std::uint64_t link_bytes = 0;      // Between coordinator and relay, apart from the reply's payload.
  std::uint64_t payload_bytes = 0;   // The call can do with less.
  std::uint64_t site_bytes = 0;      // Between the relay and its sites. Likewise.
  std::uint64_t min_site_bytes = 0;  // With less, the relay is known to make no progress.
  // Whether a relay whose session is unknown may call sites. That saves a round trip, but if the call fails, its
  // site_bytes stay charged for good.
  bool may_start_session = false;
  // Whether the call is useful with a short payload. It then gets the minimum while earlier payloads are unaccounted
  // for.
  bool is_payload_optional = false;
};

// The bytes set aside for one call.
struct ByteReservation {
  std::string relay;
  std::uint64_t session_id = 0;  // 0 if unknown.
  std::uint64_t call_number = 0;
  std::uint64_t first_open_call_number = 0;
  std::uint64_t link_bytes = 0;
  std::uint64_t payload_bytes = 0;
  // On the session's cumulative site bytes, so that repeated and concurrent calls do not add up.
  std::uint64_t site_byte_limit = 0;
  // The session's confirmed counts when the call starts.
  std::uint64_t reported_site_bytes = 0;
  std::uint64_t received_payload_bytes = 0;
};

// How a call ended.
struct CallOutcome {
  ByteCount bytes;
  std::uint64_t lost_bytes = 0;              // A bound on what the relay sent in vain, apart from the payload.
  const proto::RelayReply* reply = nullptr;  // Null if the call failed.
};

// Counts a job's bytes and enforces its budget across retries and restarts. Thread-safe.
//
// Invariant: each relay has a stored high-water mark that covers all bytes sent or reserved, and the marks fit the
// budget. The payload and site bytes of an unanswered call, or of a mark after a crash, stay charged until the same
// session has revoked that call and reported its own counts, or the restarted relay has reported that session's bound.
// They are charged again if a site has seen a later version of that bound.
class ByteLedger {
 public:
  // The references must outlive the ledger.
  ByteLedger(const proto::JobSpecification& specification, JobContext& context, Runtime& runtime);
  ~ByteLedger();

  // Loads the stored ledger on the first call. `versions` are those known so far.
  void set_budget(const ByteBudget& budget, const proto::VersionList& versions);

  // Returns site bytes that suffice for most steps of `region`, and that the job can afford to lose with a relay.
  // Each such loss halves it.
  [[nodiscard]] std::uint64_t get_site_allowance(const std::string& region) const;

  // Reserves link_bytes and min_site_bytes, and as much of the rest as the budget can spare. If too little remains,
  // returns nothing while other reservations are open, and otherwise throws kResourceExhausted.
  [[nodiscard]] std::optional<ByteReservation> reserve_bytes(const std::string& relay, const ByteDemand& demand);

  // Replaces `reservation` with the call's bytes. Throws kResourceExhausted if the reply reveals bytes over the budget.
  void settle_call(const ByteReservation& reservation, const std::string& step, const CallOutcome& outcome);

  // Stores the exact counts, if no reservation is open.
  void flush();
  // Returns once no background write is running.
  void wait_for_renewal();

  // Returns 0 if no session of `relay` has answered.
  [[nodiscard]] std::uint64_t get_session_id(const std::string& relay) const;

  // Adds bytes, holders, and the slowest sites of the steps that `progress` has.
  void fill_progress(proto::JobProgress& progress) const;

 private:
  // Cumulative counts: `link` since the ledger was loaded, the others over the current session.
  struct ByteMark {
    std::uint64_t link = 0;
    std::uint64_t payload = 0;
    std::uint64_t site = 0;
  };
  static constexpr auto kMeters = {&ByteMark::link, &ByteMark::payload, &ByteMark::site};

  struct Account {
    // Returns `charged` plus the open calls.
    [[nodiscard]] ByteMark get_reserved() const;
    // Returns how far the stored mark should be ahead of get_reserved.
    [[nodiscard]] ByteMark get_headroom() const;

    proto::RelayAccount stored;                           // Its counts are set only in copies.
    std::map<std::uint64_t, ByteReservation> open_calls;  // By call_number.
    std::uint64_t last_unanswered_call_number = 0;
    bool awaits_report = false;  // Since a call was unanswered.
    ByteMark confirmed;
    ByteMark charged;  // With unanswered calls.
    ByteMark renewal;  // A reservation beyond this starts a write in the background,
    ByteMark durable;  // and one beyond this waits for a write.
  };
  using LinkKey = std::tuple<std::string, bool, std::string, bool>;  // Region, is_site_link, step, is_cross_region.
  using LinkTable = std::map<LinkKey, proto::LinkBytes>;

  struct State {
    void add_accounts(const proto::Region& region);
    void replace_session(Account& account, const proto::RelayReply& reply);
    // Charges what was waived for bounds that sites have shown to be stale. Returns whether there was any.
    bool revoke_stale_waivers(const proto::RelayReply& reply);
    [[nodiscard]] ByteBudget sum_bytes(bool includes_reservations) const;
    [[nodiscard]] ByteBudget get_free_bytes() const;

    std::uint64_t load_count = 0;  // 0 until the ledger is loaded.
    std::uint64_t last_call_number = 0;
    ByteBudget budget;
    std::map<std::string, std::uint64_t> site_allowances;  // By region.
    std::map<std::string, Account> accounts;
    LinkTable links;  // Without the current sessions' site traffic and unanswered payloads.
    proto::SiteTraffic former_sessions;
    std::map<std::uint64_t, proto::SessionWaiver> waivers;  // By session_id.
    bool is_upper_bound = false;
    bool is_renewing = false;
    std::shared_future<void> renewal_task;
  };

  static void add_link_bytes(LinkTable& links, const Account& account, bool is_site_link, const std::string& step,
                             const ByteCount& bytes);
  static void add_session_bytes(LinkTable& links, const Account& account);
  [[nodiscard]] static bool is_covered(const ByteMark& bytes, const ByteMark& mark);
  [[nodiscard]] Error make_budget_error(const State& state, std::uint64_t required_bytes) const;
  void start_renewal(State& state);
  // Requires store_mutex_.
  void store_marks(bool has_headroom);

  const proto::JobSpecification& specification_;
  JobContext& context_;
  Runtime& runtime_;
  std::mutex store_mutex_;  // Orders the writes.
  Guarded<State> state_;    // Never locked during I/O.
};

}  // namespace coreset
