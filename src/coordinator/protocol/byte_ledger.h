#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <tuple>

#include "algorithm/budget.h"
#include "coordinator/job_context.h"
#include "proto/protocol.pb.h"
#include "rpc/transport.h"

namespace coreset {

// The bytes set aside for one call to a relay.
struct ByteReservation {
  std::string relay;
  std::uint64_t link_bytes = 0;  // Between coordinator and relay.
  std::uint64_t site_bytes = 0;  // Between the relay and its sites.
};

// Counts a job's bytes and enforces its budget across retries and restarts. Thread-safe.
//
// Invariant: the stored ledger, including its unconfirmed bytes, is at least what has been sent, because a reservation
// is stored before its call starts. Bytes whose fate is unknown stay charged, unless the same relay session later
// reports its exact count.
class ByteLedger {
 public:
  ByteLedger(const proto::JobSpecification& specification, JobContext& context);

  // Loads the stored ledger on the first call.
  void set_budget(const ByteBudget& budget);

  // Reserves `link_bytes`, and as much of `site_bytes` as the budget can spare. Throws kResourceExhausted if
  // `link_bytes` do not fit.
  [[nodiscard]] ByteReservation reserve_bytes(const std::string& relay, std::uint64_t link_bytes,
                                              std::uint64_t site_bytes);

  // Replaces `reservation` with the call's bytes. `reply` is null if the call failed.
  void settle_call(const ByteReservation& reservation, const std::string& step, const ByteCount& link_bytes,
                   const proto::RelayReply* reply);

  // Stores the exact counts. No reservation may be open.
  void flush();

  // Returns 0 if no session of `relay` has answered.
  [[nodiscard]] std::uint64_t get_session_id(const std::string& relay) const;

  [[noreturn]] void throw_exhausted(std::uint64_t required_bytes) const;

  void fill_progress(proto::JobProgress& progress) const;

 private:
  struct Account {
    proto::RelayAccount stored;    // The unconfirmed bytes are set only in copies.
    std::uint64_t link_bytes = 0;  // Settled since the ledger was loaded.
    std::uint64_t reserved_link_bytes = 0;
    std::uint64_t reserved_site_bytes = 0;
    std::uint64_t uncertain_site_bytes = 0;  // Granted to calls that never answered.
    std::uint64_t durable_link_bytes = 0;    // The stored ledger covers link_bytes up to this value.
    std::uint64_t durable_site_bytes = 0;    // Likewise for the current session's bytes.
  };
  using LinkKey = std::tuple<std::string, bool, std::string>;  // Region, is_site_link, step.
  using LinkTable = std::map<LinkKey, proto::LinkBytes>;

  static void add_link_bytes(LinkTable& links, const Account& account, bool is_site_link, const std::string& step,
                             const ByteCount& bytes);
  static void add_session_bytes(LinkTable& links, const Account& account);
  void load_stored();
  void store_if_outdated();
  // The next two require mutex_.
  [[nodiscard]] LinkTable list_links() const;
  [[nodiscard]] ByteBudget sum_bytes(bool includes_reservations) const;

  std::string job_id_;
  JobContext& context_;

  mutable std::mutex mutex_;  // Never held during I/O.
  bool is_loaded_ = false;
  ByteBudget budget_;
  std::map<std::string, Account> accounts_;
  LinkTable links_;  // Without the current sessions' site traffic.
  bool is_upper_bound_ = false;
  std::uint64_t required_version_ = 0;

  std::mutex store_mutex_;
  std::uint64_t stored_version_ = 0;
};

}  // namespace coreset
