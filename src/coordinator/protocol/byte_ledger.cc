#include "coordinator/protocol/byte_ledger.h"

#include <algorithm>

#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kLedgerKey = "ledger";
// The step to which bytes of unknown fate are charged.
constexpr const char* kUnconfirmedStep = "unconfirmed";
// Reserved ahead in the stored ledger, so that a small call needs no write.
constexpr std::uint64_t kHeadroomBytes = 64 << 10;

std::uint64_t sum_traffic(const proto::SiteTraffic& traffic) {
  std::uint64_t size_bytes = 0;
  for (const proto::LinkBytes& link : traffic.steps()) size_bytes += link.downstream_bytes() + link.upstream_bytes();
  return size_bytes;
}

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

}  // namespace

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
  add_link_bytes(links, account, true, kUnconfirmedStep, {.received = account.uncertain_site_bytes});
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
    account.uncertain_site_bytes = stored_account.unconfirmed_site_bytes();
    account.durable_site_bytes = sum_traffic(stored_account.session_traffic()) + account.uncertain_site_bytes;
    add_link_bytes(links_, account, false, kUnconfirmedStep, {.received = stored_account.unconfirmed_link_bytes()});
    is_upper_bound_ |= stored_account.unconfirmed_link_bytes() > 0;
  }
}

void ByteLedger::set_budget(const ByteBudget& budget) {
  if (!is_loaded_) load_stored();
  const std::lock_guard lock(mutex_);
  budget_ = budget;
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
    add_bytes(sum_traffic(account.stored.session_traffic()) + account.uncertain_site_bytes, false);
    if (!includes_reservations) continue;
    add_bytes(account.reserved_link_bytes, account.stored.is_cross_region());
    add_bytes(account.reserved_site_bytes, false);
  }
  return sums;
}

void ByteLedger::throw_exhausted(std::uint64_t required_bytes) const {
  const std::lock_guard lock(mutex_);
  const ByteBudget sums = sum_bytes(true);
  throw Error(ErrorCode::kResourceExhausted,
              "job_id={} stopped at its byte budget: required_bytes={} with total={} of {} and cross_region={} of {} "
              "sent or reserved; repair the failing nodes or links and submit the job again",
              job_id_, required_bytes, sums.total, budget_.total, sums.cross_region, budget_.cross_region);
}

ByteReservation ByteLedger::reserve_bytes(const std::string& relay, std::uint64_t link_bytes,
                                          std::uint64_t site_bytes) {
  std::unique_lock lock(mutex_);
  Account& account = accounts_.at(relay);
  const ByteBudget sums = sum_bytes(true);
  if (sums.total + link_bytes > budget_.total ||
      (account.stored.is_cross_region() && sums.cross_region + link_bytes > budget_.cross_region)) {
    lock.unlock();
    throw_exhausted(link_bytes);
  }
  // Concurrent calls need their share of what remains. A relay that gets too little asks again.
  const ByteReservation reservation{relay, link_bytes,
                                    std::min(site_bytes, (budget_.total - sums.total - link_bytes) / 2)};
  account.reserved_link_bytes += reservation.link_bytes;
  account.reserved_site_bytes += reservation.site_bytes;
  const std::uint64_t link_exposure = account.link_bytes + account.reserved_link_bytes;
  const std::uint64_t site_exposure =
      sum_traffic(account.stored.session_traffic()) + account.uncertain_site_bytes + account.reserved_site_bytes;
  if (link_exposure > account.durable_link_bytes || site_exposure > account.durable_site_bytes) {
    account.durable_link_bytes = link_exposure + kHeadroomBytes;
    account.durable_site_bytes = site_exposure + kHeadroomBytes;
    ++required_version_;
  }
  lock.unlock();
  store_if_outdated();
  return reservation;
}

void ByteLedger::settle_call(const ByteReservation& reservation, const std::string& step, const ByteCount& link_bytes,
                             const proto::RelayReply* reply) {
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.at(reservation.relay);
  account.reserved_link_bytes -= reservation.link_bytes;
  account.reserved_site_bytes -= reservation.site_bytes;
  account.link_bytes += link_bytes.sent + link_bytes.received;
  add_link_bytes(links_, account, false, step, link_bytes);
  if (reply == nullptr) {
    if (link_bytes.sent == 0) return;
    is_upper_bound_ = true;
    // A session does the work of a repeated request once, so repeated failures do not add up.
    account.uncertain_site_bytes = std::max(account.uncertain_site_bytes, reservation.site_bytes);
    return;
  }
  if (reply->session_id() != account.stored.session_id()) {
    add_session_bytes(links_, account);
    is_upper_bound_ |= account.uncertain_site_bytes > 0;
    account.stored.set_session_id(reply->session_id());
    account.stored.clear_session_traffic();
    account.uncertain_site_bytes = 0;
    account.durable_site_bytes = 0;
  }
  // A reply without a payload may overtake an earlier request that is still calling sites.
  if (reply->has_payload()) account.uncertain_site_bytes = 0;
  if (sum_traffic(reply->site_traffic()) > sum_traffic(account.stored.session_traffic())) {
    *account.stored.mutable_session_traffic() = reply->site_traffic();
  }
  is_upper_bound_ |= reply->site_traffic().is_upper_bound();
}

void ByteLedger::store_if_outdated() {
  const std::lock_guard store_lock(store_mutex_);
  proto::StoredLedger stored;
  std::unique_lock lock(mutex_);
  const std::uint64_t version = required_version_;
  if (version == stored_version_) return;
  stored.set_is_upper_bound(is_upper_bound_);
  for (const auto& [key, link] : links_) *stored.add_links() = link;
  for (const auto& [relay, account] : accounts_) {
    proto::RelayAccount& copy = *stored.add_accounts() = account.stored;
    copy.set_unconfirmed_link_bytes(subtract_saturating(account.durable_link_bytes, account.link_bytes));
    copy.set_unconfirmed_site_bytes(
        std::max(account.uncertain_site_bytes + account.reserved_site_bytes,
                 subtract_saturating(account.durable_site_bytes, sum_traffic(copy.session_traffic()))));
  }
  lock.unlock();
  context_.store_blob(kLedgerKey, stored.SerializeAsString());
  stored_version_ = version;
}

void ByteLedger::flush() {
  {
    const std::lock_guard lock(mutex_);
    for (auto& [relay, account] : accounts_) account.durable_link_bytes = account.durable_site_bytes = 0;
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
                                       return entry.second.uncertain_site_bytes > 0;
                                     }));
}

}  // namespace coreset
