#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "algorithm/plan/budget.h"
#include "coordinator/relay_client/job_context.h"
#include "coordinator/relay_client/payload_account.h"
#include "proto/protocol.pb.h"
#include "rpc/transport.h"

namespace coreset {

// What one call to a relay needs.
struct ByteDemand {
  std::uint64_t link_bytes = 0;      // Between coordinator and relay.
  std::uint64_t payload_bytes = 0;   // The part of link_bytes that only the reply's payload can use.
  std::uint64_t site_bytes = 0;      // An estimate, between the relay and its sites.
  std::uint64_t min_site_bytes = 0;  // With less, the relay is known to make no progress.
  // Whether a relay whose session is unknown may call sites. That saves a round trip, but if the call fails, its
  // site_bytes stay charged for good.
  bool may_start_session = false;
};

// The bytes set aside for one call.
struct ByteReservation {
  std::string relay;
  std::uint64_t session_id = 0;  // 0 if unknown.
  std::uint64_t link_bytes = 0;
  // On the session's cumulative site bytes, so that repeated and concurrent calls do not add up.
  std::uint64_t site_byte_limit = 0;
  // The part of link_bytes that the session's PayloadAccount covers, and that account's limit. Both may be 0.
  std::uint64_t payload_bytes = 0;
  std::uint64_t payload_byte_limit = 0;
};

// How a call ended.
struct CallOutcome {
  ByteCount bytes;
  std::uint64_t lost_bytes = 0;              // A bound on what the relay sent in vain.
  const proto::RelayReply* reply = nullptr;  // Null if the call failed.
  // Whether the reply shows that no earlier request has a site left to call.
  bool has_finished_sites = false;
};

// Counts a job's bytes and enforces its budget across retries and restarts. Thread-safe.
//
// Invariant: the stored ledger, including its unconfirmed bytes, is at least what has been sent, because a reservation
// is stored before its call starts. A session with an unanswered call is charged that call's limit until a later call
// ends with has_finished_sites.
class ByteLedger {
 public:
  ByteLedger(const proto::JobSpecification& specification, JobContext& context);

  // Loads the stored ledger on the first call.
  void set_budget(const ByteBudget& budget);

  // Reserves link_bytes and min_site_bytes, and as much of site_bytes as the budget can spare. If the first two do not
  // fit, returns nothing while other reservations are open, and otherwise throws kResourceExhausted.
  [[nodiscard]] std::optional<ByteReservation> reserve_bytes(const std::string& relay, const ByteDemand& demand);

  // Replaces `reservation` with the call's bytes. Returns the site bytes that the reply is the first to report.
  std::uint64_t settle_call(const ByteReservation& reservation, const std::string& step, const CallOutcome& outcome);

  // Stores the exact counts. No reservation may be open.
  void flush();

  // Returns 0 if no session of `relay` has answered.
  [[nodiscard]] std::uint64_t get_session_id(const std::string& relay) const;

  void fill_progress(proto::JobProgress& progress) const;

 private:
  struct Account {
    // The session's cumulative site bytes: as reported, with unanswered calls, and with open calls too.
    [[nodiscard]] std::uint64_t get_reported_site_bytes() const;
    [[nodiscard]] std::uint64_t get_charged_site_bytes() const;
    [[nodiscard]] std::uint64_t get_reserved_site_bytes() const;

    proto::RelayAccount stored;    // The unconfirmed bytes and the payloads are set only in copies.
    PayloadAccount payloads;       // Of the current session. The next three exclude its bytes.
    std::uint64_t link_bytes = 0;  // Settled since the ledger was loaded.
    std::uint64_t reserved_link_bytes = 0;
    std::uint64_t durable_link_bytes = 0;  // The stored ledger covers link_bytes up to this value.
    // Limits on the current session.
    std::multiset<std::uint64_t> open_limits;
    std::uint64_t unanswered_limit = 0;
    std::uint64_t durable_limit = 0;
  };
  using LinkKey = std::tuple<std::string, bool, std::string>;  // Region, is_site_link, step.
  using LinkTable = std::map<LinkKey, proto::LinkBytes>;

  static void add_link_bytes(LinkTable& links, const Account& account, bool is_site_link, const std::string& step,
                             const ByteCount& bytes);
  static void add_session_bytes(LinkTable& links, const Account& account);
  void load_stored();
  void store_if_outdated();
  // The next three require mutex_.
  void replace_session(Account& account, std::uint64_t session_id);
  [[nodiscard]] LinkTable list_links() const;
  [[nodiscard]] ByteBudget sum_bytes(bool includes_reservations) const;

  std::string job_id_;
  JobContext& context_;

  mutable std::mutex mutex_;  // Never held during I/O.
  bool is_loaded_ = false;
  ByteBudget budget_;
  ByteBudget reservable_bytes_;
  std::map<std::string, Account> accounts_;
  LinkTable links_;  // Without the current sessions' site traffic.
  bool is_upper_bound_ = false;
  std::uint64_t required_version_ = 0;

  std::mutex store_mutex_;
  std::uint64_t stored_version_ = 0;
};

}  // namespace coreset
