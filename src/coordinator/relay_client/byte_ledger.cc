#include "coordinator/relay_client/byte_ledger.h"

#include <algorithm>
#include <utility>

#include "base/message.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr const char* kLedgerKey = "ledger";
// The step to which bytes of unknown fate are charged.
constexpr const char* kUnconfirmedStep = "unconfirmed";
// Reserved ahead in the stored ledger, so that a small call needs no write.
constexpr std::uint64_t kHeadroomBytes = 64 << 10;
// A call that uses the PayloadAccount always needs a write, which a smaller payload does not justify.
constexpr std::uint64_t kMinAccountedPayloadBytes = kHeadroomBytes / 2;

std::uint64_t sum_traffic(const proto::SiteTraffic& traffic) {
  std::uint64_t size_bytes = 0;
  for (const proto::LinkBytes& link : traffic.steps()) size_bytes += link.downstream_bytes() + link.upstream_bytes();
  return size_bytes;
}

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

// Returns how many of reservation.payload_bytes the call received, and how many more the relay may have sent.
std::pair<std::uint64_t, std::uint64_t> split_payload(const ByteReservation& reservation, const CallOutcome& outcome) {
  if (outcome.reply != nullptr) return {std::min(reservation.payload_bytes, outcome.reply->payload().size()), 0};
  if (outcome.bytes.request_state != RequestState::kSent) return {0, 0};
  const std::uint64_t unanswered_bytes = std::min(reservation.payload_bytes, outcome.lost_bytes);
  return {reservation.payload_bytes - unanswered_bytes, unanswered_bytes};
}

}  // namespace

std::uint64_t ByteLedger::Account::get_reported_site_bytes() const { return sum_traffic(stored.session_traffic()); }

std::uint64_t ByteLedger::Account::get_charged_site_bytes() const {
  return std::max(get_reported_site_bytes(), unanswered_limit);
}

std::uint64_t ByteLedger::Account::get_reserved_site_bytes() const {
  return std::max(get_charged_site_bytes(), open_limits.empty() ? 0 : *open_limits.rbegin());
}

ByteLedger::ByteLedger(const proto::JobSpecification& specification, JobContext& context)
    : job_id_(specification.job_id()), context_(context) {
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& relay : region.relays()) {
      proto::RelayAccount& account = accounts_[relay].stored;
      account.set_relay(relay);
      account.set_region(region.name());
      account.set_is_cross_region(!region.is_local());
    }
  }
}

void ByteLedger::add_link_bytes(LinkTable& links, const Account& account, bool is_site_link, const std::string& step,
                                const ByteCount& bytes) {
  if (bytes.sent + bytes.received == 0) return;
  proto::LinkBytes& link = links[{account.stored.region(), is_site_link, step}];
  link.set_step(step);
  link.set_region(account.stored.region());
  link.set_is_site_link(is_site_link);
  link.set_is_cross_region(!is_site_link && account.stored.is_cross_region());
  link.set_downstream_bytes(link.downstream_bytes() + bytes.sent);
  link.set_upstream_bytes(link.upstream_bytes() + bytes.received);
}

void ByteLedger::add_session_bytes(LinkTable& links, const Account& account) {
  for (const proto::LinkBytes& link : account.stored.session_traffic().steps()) {
    add_link_bytes(links, account, true, link.step(), {link.downstream_bytes(), link.upstream_bytes()});
  }
  add_link_bytes(links, account, true, kUnconfirmedStep,
                 {.received = account.get_charged_site_bytes() - account.get_reported_site_bytes()});
  add_link_bytes(links, account, false, kUnconfirmedStep, {.received = account.payloads.bound_unreceived_bytes(false)});
}

void ByteLedger::load_stored() {
  const auto stored = parse_message<proto::StoredLedger>(context_.load_blob(kLedgerKey).value_or(""));
  const std::lock_guard lock(mutex_);
  is_loaded_ = true;
  is_upper_bound_ = stored.is_upper_bound();
  for (const proto::LinkBytes& link : stored.links()) links_[{link.region(), link.is_site_link(), link.step()}] = link;
  for (const proto::RelayAccount& stored_account : stored.accounts()) {
    Account& account = accounts_[stored_account.relay()];
    account.stored = stored_account;
    account.payloads = PayloadAccount(stored_account.payloads());
    account.unanswered_limit = account.get_reported_site_bytes() + stored_account.unconfirmed_site_bytes();
    account.durable_limit = account.unanswered_limit;
    add_link_bytes(links_, account, false, kUnconfirmedStep, {.received = stored_account.unconfirmed_link_bytes()});
    is_upper_bound_ |= stored_account.unconfirmed_link_bytes() > 0;
  }
}

void ByteLedger::set_budget(const ByteBudget& budget) {
  if (!is_loaded_) load_stored();
  const std::lock_guard lock(mutex_);
  budget_ = budget;
  // A crash turns the headroom into charged bytes, which must still fit.
  const std::uint64_t link_headroom_bytes = accounts_.size() * kHeadroomBytes;
  reservable_bytes_ = {.total = subtract_saturating(budget.total, 2 * link_headroom_bytes),
                       .cross_region = subtract_saturating(budget.cross_region, link_headroom_bytes)};
}

ByteLedger::LinkTable ByteLedger::list_links() const {
  LinkTable links = links_;
  for (const auto& [relay, account] : accounts_) add_session_bytes(links, account);
  return links;
}

ByteBudget ByteLedger::sum_bytes(bool includes_reservations) const {
  ByteBudget sums;
  const auto add_bytes = [&](std::uint64_t size_bytes, bool is_cross_region) {
    sums.total += size_bytes;
    sums.cross_region += is_cross_region ? size_bytes : 0;
  };
  for (const auto& [key, link] : links_)
    add_bytes(link.downstream_bytes() + link.upstream_bytes(), link.is_cross_region());
  for (const auto& [relay, account] : accounts_) {
    add_bytes(includes_reservations ? account.get_reserved_site_bytes() : account.get_charged_site_bytes(), false);
    add_bytes(account.payloads.bound_unreceived_bytes(includes_reservations) +
                  (includes_reservations ? account.reserved_link_bytes : 0),
              account.stored.is_cross_region());
  }
  return sums;
}

std::optional<ByteReservation> ByteLedger::reserve_bytes(const std::string& relay, const ByteDemand& demand) {
  std::unique_lock lock(mutex_);
  Account& account = accounts_.at(relay);
  const ByteBudget sums = sum_bytes(true);
  const std::uint64_t reported_bytes = account.get_reported_site_bytes();
  const std::uint64_t granted_bytes = account.get_reserved_site_bytes() - reported_bytes;
  // Each call to an unknown session may reach another process, so only one of them can be given a limit.
  const bool may_call_sites = account.stored.session_id() != 0 || (demand.may_start_session && granted_bytes == 0);
  const std::uint64_t min_site_bytes = may_call_sites ? demand.min_site_bytes : 0;
  const std::uint64_t payload_bytes =
      account.stored.session_id() != 0 && demand.payload_bytes >= kMinAccountedPayloadBytes ? demand.payload_bytes : 0;
  PayloadAccount payloads = account.payloads;
  const std::uint64_t payload_byte_limit = payload_bytes > 0 ? payloads.open_call(payload_bytes) : 0;
  const std::uint64_t link_bytes = demand.link_bytes - payload_bytes + payloads.bound_unreceived_bytes(true) -
                                   account.payloads.bound_unreceived_bytes(true);
  const std::uint64_t required_bytes =
      link_bytes + subtract_saturating(std::min(min_site_bytes, budget_.total), granted_bytes);
  const std::uint64_t free_bytes = subtract_saturating(reservable_bytes_.total, sums.total);
  if (required_bytes > free_bytes ||
      (account.stored.is_cross_region() &&
       link_bytes > subtract_saturating(reservable_bytes_.cross_region, sums.cross_region))) {
    if (sums.total > sum_bytes(false).total) return std::nullopt;
    throw Error(ErrorCode::kResourceExhausted,
                "job_id={} stopped at its byte budget: required_bytes={} with total={} of {} and cross_region={} of {} "
                "sent or unconfirmed; repair the failing nodes or links and submit the job again",
                job_id_, required_bytes, sums.total, budget_.total, sums.cross_region, budget_.cross_region);
  }
  // Concurrent calls need their share of what remains. A relay that gets too little asks again.
  const std::uint64_t site_bytes =
      std::max(min_site_bytes, std::min(demand.site_bytes, granted_bytes + (free_bytes - link_bytes) / 2));
  ByteReservation reservation{.relay = relay,
                              .session_id = account.stored.session_id(),
                              .link_bytes = demand.link_bytes,
                              .site_byte_limit = may_call_sites ? reported_bytes + site_bytes : 0,
                              .payload_bytes = payload_bytes,
                              .payload_byte_limit = payload_byte_limit};
  account.payloads = payloads;
  account.reserved_link_bytes += reservation.link_bytes - payload_bytes;
  account.open_limits.insert(reservation.site_byte_limit);
  const std::uint64_t link_exposure = account.link_bytes + account.reserved_link_bytes;
  if (payload_bytes > 0 || link_exposure > account.durable_link_bytes ||
      reservation.site_byte_limit > account.durable_limit) {
    account.durable_link_bytes = link_exposure + kHeadroomBytes;
    account.durable_limit = std::max(account.get_charged_site_bytes(), *account.open_limits.rbegin() + kHeadroomBytes);
    ++required_version_;
  }
  lock.unlock();
  store_if_outdated();
  return reservation;
}

void ByteLedger::replace_session(Account& account, std::uint64_t session_id) {
  account.unanswered_limit = account.get_reserved_site_bytes();
  is_upper_bound_ |= account.unanswered_limit > account.get_reported_site_bytes();
  account.payloads = PayloadAccount(account.payloads.make_stored());
  is_upper_bound_ |= account.payloads.bound_unreceived_bytes(false) > 0;
  add_session_bytes(links_, account);
  account.payloads = {};
  account.stored.set_session_id(session_id);
  account.stored.clear_session_traffic();
  account.open_limits.clear();
  account.unanswered_limit = 0;
  account.durable_limit = 0;
}

std::uint64_t ByteLedger::settle_call(const ByteReservation& reservation, const std::string& step,
                                      const CallOutcome& outcome) {
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.at(reservation.relay);
  const proto::RelayReply* reply = outcome.reply;
  // The limits of a call to a replaced session have been charged already, and its reply must not revive that session.
  const bool is_current = reservation.session_id == account.stored.session_id();
  const auto [received_payload_bytes, unanswered_payload_bytes] = split_payload(reservation, outcome);
  const ByteCount bytes{.sent = outcome.bytes.sent,
                        .received = subtract_saturating(outcome.bytes.received + outcome.lost_bytes,
                                                        unanswered_payload_bytes + received_payload_bytes)};
  account.reserved_link_bytes -= reservation.link_bytes - reservation.payload_bytes;
  account.link_bytes += bytes.sent + bytes.received;
  add_link_bytes(links_, account, false, step, bytes);
  is_upper_bound_ |= reply == nullptr && is_count_upper_bound(outcome.bytes, outcome.lost_bytes);

  if (is_current) {
    account.payloads.close_call(reservation.payload_bytes, received_payload_bytes, unanswered_payload_bytes);
    add_link_bytes(links_, account, false, step, {.received = received_payload_bytes});
    account.open_limits.extract(reservation.site_byte_limit);
    if (reply == nullptr && outcome.bytes.request_state != RequestState::kUnsent) {
      account.unanswered_limit = std::max(account.unanswered_limit, reservation.site_byte_limit);
    }
    if (reply != nullptr && reply->session_id() != reservation.session_id)
      replace_session(account, reply->session_id());
  }
  if (reply == nullptr || reply->session_id() != account.stored.session_id()) return 0;

  account.payloads.record_report(reply->sent_payload_bytes());
  if (outcome.has_finished_sites) account.unanswered_limit = 0;
  is_upper_bound_ |= reply->site_traffic().is_upper_bound();
  // Replies may arrive out of order.
  const std::uint64_t added_bytes =
      subtract_saturating(sum_traffic(reply->site_traffic()), account.get_reported_site_bytes());
  if (added_bytes > 0) *account.stored.mutable_session_traffic() = reply->site_traffic();
  return added_bytes;
}

void ByteLedger::store_if_outdated() {
  const std::lock_guard store_lock(store_mutex_);
  proto::StoredLedger stored;
  std::unique_lock lock(mutex_);
  const std::uint64_t version = required_version_;
  if (version == stored_version_) return;
  stored.set_is_upper_bound(is_upper_bound_);
  for (const auto& [key, link] : links_) *stored.add_links() = link;
  for (auto& [relay, account] : accounts_) {
    // Calls that have been settled no longer need their reservations.
    account.durable_link_bytes =
        std::min(account.durable_link_bytes, account.link_bytes + account.reserved_link_bytes + kHeadroomBytes);
    account.durable_limit = std::min(account.durable_limit, account.get_reserved_site_bytes() + kHeadroomBytes);
    proto::RelayAccount& copy = *stored.add_accounts() = account.stored;
    *copy.mutable_payloads() = account.payloads.make_stored();
    copy.set_unconfirmed_link_bytes(subtract_saturating(account.durable_link_bytes, account.link_bytes));
    copy.set_unconfirmed_site_bytes(std::max(account.durable_limit, account.get_reserved_site_bytes()) -
                                    account.get_reported_site_bytes());
  }
  lock.unlock();
  context_.store_blob(kLedgerKey, stored.SerializeAsString());
  stored_version_ = version;
}

void ByteLedger::flush() {
  {
    const std::lock_guard lock(mutex_);
    for (auto& [relay, account] : accounts_) account.durable_link_bytes = account.durable_limit = 0;
    ++required_version_;
  }
  store_if_outdated();
}

std::uint64_t ByteLedger::get_session_id(const std::string& relay) const {
  const std::lock_guard lock(mutex_);
  return accounts_.at(relay).stored.session_id();
}

void ByteLedger::fill_progress(proto::JobProgress& progress) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, link] : list_links()) *progress.add_links() = link;
  const ByteBudget sums = sum_bytes(false);
  progress.mutable_bytes()->set_total(sums.total);
  progress.mutable_bytes()->set_cross_region(sums.cross_region);
  progress.mutable_budget()->set_total(budget_.total);
  progress.mutable_budget()->set_cross_region(budget_.cross_region);
  progress.set_bytes_are_upper_bound(is_upper_bound_ || std::ranges::any_of(accounts_, [](const auto& entry) {
                                       return entry.second.unanswered_limit > entry.second.get_reported_site_bytes();
                                     }));
}

}  // namespace coreset
