#include "coordinator/relay_client/byte_ledger.h"

#include <algorithm>
#include <utility>

#include "base/message.h"
#include "coordinator/relay_client/site_reports.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr const char* kLedgerKey = "ledger";
// The step to which bytes of unknown fate are charged.
constexpr const char* kUnconfirmedStep = "unconfirmed";
// The least distance of a stored mark from the reserved bytes, so that a small call needs no write.
constexpr std::uint64_t kMinHeadroomBytes = 32 << 10;
constexpr std::uint64_t kMaxLinkHeadroomBytes = 128 << 10;
// A shorter range is not worth its call.
constexpr std::uint64_t kMinPayloadBytes = 4 << 10;
// What a step exchanges with a site apart from rows.
constexpr std::uint64_t kSiteOverheadBytes = 64 << 10;
// A relay that is lost during a call is charged at most this fraction of the budget beyond what it has reported.
constexpr std::uint64_t kSiteAllowanceDivisor = 10;
// Likewise for each open call whose payload size is unknown.
constexpr std::uint64_t kOptionalPayloadDivisor = 192;

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

std::uint64_t sum_traffic(const proto::SiteTraffic& traffic) {
  std::uint64_t size_bytes = 0;
  for (const proto::LinkBytes& link : traffic.steps()) size_bytes += link.downstream_bytes() + link.upstream_bytes();
  return size_bytes;
}

// Returns a bound on the bytes that the relay sent in a failed call, apart from `payload_bytes`.
std::uint64_t bound_envelope_bytes(const ByteReservation& reservation, const CallOutcome& outcome,
                                   std::uint64_t payload_bytes) {
  const std::uint64_t reserved_bytes = subtract_saturating(reservation.link_bytes, outcome.bytes.sent);
  return std::max(std::min(outcome.bytes.received + outcome.lost_bytes, reserved_bytes),
                  subtract_saturating(outcome.bytes.received, payload_bytes));
}

}  // namespace

ByteLedger::ByteMark ByteLedger::Account::get_reserved() const {
  ByteMark reserved = charged;
  for (const auto& [number, call] : open_calls) {
    // The site limit of a call to a replaced session has been charged already.
    const bool is_current = call.session_id == stored.session_id();
    reserved.link += call.link_bytes;
    (is_current ? reserved.payload : reserved.link) += call.payload_bytes;
    if (is_current) reserved.site = std::max(reserved.site, call.site_byte_limit);
  }
  return reserved;
}

ByteLedger::ByteMark ByteLedger::Account::get_headroom() const {
  // Only the link's headroom is lost for good in a crash of the coordinator.
  const ByteMark reserved = get_reserved();
  return {.link = std::clamp((reserved.link - charged.link) / 2, kMinHeadroomBytes, kMaxLinkHeadroomBytes),
          .payload = awaits_report ? 0 : kMinHeadroomBytes + 4 * (reserved.payload - charged.payload),
          .site = kMinHeadroomBytes};
}

ByteBudget ByteLedger::State::sum_bytes(bool includes_reservations) const {
  ByteBudget sums;
  const auto add_bytes = [&](std::uint64_t size_bytes, bool is_cross_region) {
    sums.total += size_bytes;
    sums.cross_region += is_cross_region ? size_bytes : 0;
  };
  for (const auto& [key, link] : links)
    add_bytes(link.downstream_bytes() + link.upstream_bytes(), link.is_cross_region());
  for (const auto& [relay, account] : accounts) {
    const ByteMark bytes = includes_reservations ? account.get_reserved() : account.charged;
    add_bytes(bytes.site, false);
    add_bytes(bytes.link - account.confirmed.link + bytes.payload - account.confirmed.payload,
              account.stored.is_cross_region());
  }
  return sums;
}

ByteBudget ByteLedger::State::get_free_bytes() const {
  const ByteBudget sums = sum_bytes(true);
  const std::uint64_t total = subtract_saturating(budget.total, sums.total);
  return {.total = total, .cross_region = std::min(total, subtract_saturating(budget.cross_region, sums.cross_region))};
}

void ByteLedger::State::add_accounts(const proto::Region& region) {
  for (const std::string& relay : region.relays()) {
    proto::RelayAccount& account = accounts[relay].stored;
    account.set_relay(relay);
    account.set_region(region.name());
    account.set_is_cross_region(!region.is_local());
  }
}

void ByteLedger::State::replace_session(Account& account, const proto::RelayReply& reply) {
  account.charged.site = account.get_reserved().site;
  if (reply.has_former_site_bytes()) {
    const std::uint64_t bound_bytes =
        std::clamp(reply.former_site_bytes(), account.confirmed.site, account.charged.site);
    proto::SessionWaiver& waiver = waivers[account.stored.session_id()];
    waiver.set_relay(account.stored.relay());
    waiver.set_waived_bytes(account.charged.site - bound_bytes);
    waiver.set_reported_raise_count(reply.former_raise_count());
    account.charged.site = bound_bytes;
  } else if (account.charged.site > account.confirmed.site) {
    site_allowances[account.stored.region()] /= 2;
  }
  is_upper_bound |= !is_covered(account.charged, account.confirmed);
  account.awaits_report = false;
  add_session_bytes(links, account);
  merge_site_reports(former_sessions, account.stored.session_traffic());
  account.stored.set_session_id(reply.session_id());
  account.stored.clear_session_traffic();
  account.confirmed = account.charged = {.link = account.confirmed.link};
  account.durable = {};
}

bool ByteLedger::State::revoke_stale_waivers(const proto::RelayReply& reply) {
  for (const proto::MarkVersion& mark : reply.witnessed_marks()) {
    proto::SessionWaiver& waiver = waivers[mark.session_id()];
    waiver.set_witnessed_raise_count(std::max(waiver.witnessed_raise_count(), mark.raise_count()));
  }
  bool has_revoked = false;
  for (auto& [session_id, waiver] : waivers) {
    if (waiver.waived_bytes() == 0 || waiver.witnessed_raise_count() <= waiver.reported_raise_count()) continue;
    const Account& account = accounts.at(waiver.relay());
    add_link_bytes(links, account, true, kUnconfirmedStep, {.received = waiver.waived_bytes()});
    site_allowances[account.stored.region()] /= 2;
    waiver.clear_waived_bytes();
    is_upper_bound = has_revoked = true;
  }
  return has_revoked;
}

ByteLedger::ByteLedger(const proto::JobSpecification& specification, JobContext& context, Runtime& runtime)
    : specification_(specification), context_(context), runtime_(runtime) {
  const auto state = state_.lock();
  for (const proto::Region& region : specification.regions()) state->add_accounts(region);
}

ByteLedger::~ByteLedger() { wait_for_renewal(); }

void ByteLedger::wait_for_renewal() {
  const std::shared_future<void> task = state_.lock()->renewal_task;
  if (task.valid()) task.wait();
}

void ByteLedger::add_link_bytes(LinkTable& links, const Account& account, bool is_site_link, const std::string& step,
                                const ByteCount& bytes) {
  if (bytes.sent + bytes.received == 0) return;
  const bool is_cross_region = !is_site_link && account.stored.is_cross_region();
  proto::LinkBytes& link = links[{account.stored.region(), is_site_link, step, is_cross_region}];
  link.set_step(step);
  link.set_region(account.stored.region());
  link.set_is_site_link(is_site_link);
  link.set_is_cross_region(is_cross_region);
  link.set_downstream_bytes(link.downstream_bytes() + bytes.sent);
  link.set_upstream_bytes(link.upstream_bytes() + bytes.received);
}

void ByteLedger::add_session_bytes(LinkTable& links, const Account& account) {
  for (const proto::LinkBytes& link : account.stored.session_traffic().steps()) {
    add_link_bytes(links, account, true, link.step(), {link.downstream_bytes(), link.upstream_bytes()});
  }
  add_link_bytes(links, account, true, kUnconfirmedStep, {.received = account.charged.site - account.confirmed.site});
  add_link_bytes(links, account, false, kUnconfirmedStep,
                 {.received = account.charged.payload - account.confirmed.payload});
}

bool ByteLedger::is_covered(const ByteMark& bytes, const ByteMark& mark) {
  return std::ranges::all_of(kMeters, [&](auto meter) { return bytes.*meter <= mark.*meter; });
}

void ByteLedger::set_budget(const ByteBudget& budget, const proto::VersionList& versions) {
  const bool is_loaded = state_.lock()->load_count > 0;
  const auto stored = parse_message<proto::StoredLedger>(is_loaded ? "" : context_.load_blob(kLedgerKey).value_or(""));
  std::map<std::string, std::uint64_t> row_bytes;
  std::uint64_t total_row_bytes = 0;
  for (const proto::SiteVersion& version : versions.versions()) {
    total_row_bytes += row_bytes[version.site()] = version.row_count() * (version.dimension() * sizeof(float) + 64);
  }
  const auto state = state_.lock();
  state->budget = budget;
  for (const proto::Region& region : specification_.regions()) {
    std::uint64_t size_bytes = 0;
    for (const std::string& site : region.sites()) size_bytes += row_bytes[site] + kSiteOverheadBytes;
    // All regions hold their allowances at once, so these must fit the budget together.
    const double share = std::max(static_cast<double>(size_bytes) /
                                      static_cast<double>(std::max({total_row_bytes, size_bytes, std::uint64_t{1}})),
                                  1.0 / specification_.regions_size());
    state->site_allowances[region.name()] =
        std::min({size_bytes, budget.total / kSiteAllowanceDivisor,
                  static_cast<std::uint64_t>(share / 2 * static_cast<double>(budget.total))});
  }
  if (is_loaded) return;

  state->load_count = stored.load_count() + 1;
  state->last_call_number = stored.load_count() << 32;
  state->is_upper_bound = stored.is_upper_bound();
  state->former_sessions = stored.former_sessions();
  state->waivers.insert(stored.waivers().begin(), stored.waivers().end());
  for (const proto::LinkBytes& link : stored.links())
    state->links[{link.region(), link.is_site_link(), link.step(), link.is_cross_region()}] = link;
  for (const proto::RelayAccount& copy : stored.accounts()) {
    // The previous leader's configuration may have had other relays.
    const auto [entry, is_new] = state->accounts.try_emplace(copy.relay());
    Account& account = entry->second;
    const bool is_cross_region = (is_new ? copy : account.stored).is_cross_region();
    account.stored = copy;
    account.awaits_report = copy.unconfirmed_payload_bytes() > 0;
    account.confirmed = {.payload = copy.received_payload_bytes(), .site = sum_traffic(copy.session_traffic())};
    account.charged = {.payload = account.confirmed.payload + copy.unconfirmed_payload_bytes(),
                       .site = account.confirmed.site + copy.unconfirmed_site_bytes()};
    add_link_bytes(state->links, account, false, kUnconfirmedStep, {.received = copy.unconfirmed_link_bytes()});
    state->is_upper_bound |= copy.unconfirmed_link_bytes() > 0;
    // The previous leader was in another region, and its bytes keep their class.
    if (is_cross_region != copy.is_cross_region()) {
      add_link_bytes(state->links, account, false, kUnconfirmedStep, {.received = copy.unconfirmed_payload_bytes()});
      account.charged.payload = account.confirmed.payload;
      account.stored.set_is_cross_region(is_cross_region);
    }
  }
}

std::uint64_t ByteLedger::get_site_allowance(const std::string& region) const {
  return state_.lock()->site_allowances.at(region);
}

Error ByteLedger::make_budget_error(const State& state, std::uint64_t required_bytes) const {
  const ByteBudget sums = state.sum_bytes(false);
  return {ErrorCode::kResourceExhausted,
          "job_id={} stopped at its byte budget: required_bytes={} with total={} of {} and cross_region={} of {} "
          "sent or unconfirmed; repair the failing nodes or links and submit the job again",
          specification_.job_id(),
          required_bytes,
          sums.total,
          state.budget.total,
          sums.cross_region,
          state.budget.cross_region};
}

std::optional<ByteReservation> ByteLedger::reserve_bytes(const std::string& relay, const ByteDemand& demand) {
  auto state = state_.lock();
  Account& account = state->accounts.at(relay);
  const ByteBudget free_bytes = state->get_free_bytes();
  const std::uint64_t free_link_bytes = account.stored.is_cross_region() ? free_bytes.cross_region : free_bytes.total;
  const std::uint64_t granted_bytes = account.get_reserved().site - account.confirmed.site;
  // Each call to an unknown session may reach another process, so only one of them can be given a limit.
  const bool may_call_sites = account.stored.session_id() != 0 || (demand.may_start_session && granted_bytes == 0);
  const std::uint64_t min_site_bytes = may_call_sites ? demand.min_site_bytes : 0;
  const std::uint64_t max_optional_bytes =
      account.awaits_report ? 0 : state->budget.cross_region / kOptionalPayloadDivisor;
  const std::uint64_t payload_bytes =
      demand.is_payload_optional ? std::min(demand.payload_bytes, max_optional_bytes) : demand.payload_bytes;
  const std::uint64_t min_payload_bytes = std::min(demand.payload_bytes, kMinPayloadBytes);
  const std::uint64_t required_link_bytes = demand.link_bytes + min_payload_bytes;
  const std::uint64_t required_bytes = required_link_bytes + subtract_saturating(min_site_bytes, granted_bytes);
  if (required_bytes > free_bytes.total || required_link_bytes > free_link_bytes) {
    if (state->sum_bytes(true).total > state->sum_bytes(false).total) return std::nullopt;
    throw make_budget_error(*state, required_bytes);
  }
  // Concurrent calls need their share of what remains. A call that gets too little is followed by another.
  const std::uint64_t spare_bytes = free_bytes.total - required_bytes;
  const std::uint64_t spare_link_bytes = std::min(spare_bytes, free_link_bytes - required_link_bytes);
  const std::uint64_t site_bytes =
      std::max(min_site_bytes, std::min(demand.site_bytes, granted_bytes + spare_bytes / 2));
  const std::uint64_t call_number = ++state->last_call_number;
  ByteReservation reservation{
      .relay = relay,
      .session_id = account.stored.session_id(),
      .call_number = call_number,
      .first_open_call_number = account.open_calls.empty() ? call_number : account.open_calls.begin()->first,
      .link_bytes = demand.link_bytes,
      .payload_bytes = std::clamp(payload_bytes, min_payload_bytes, min_payload_bytes + spare_link_bytes / 8),
      .site_byte_limit = may_call_sites ? account.confirmed.site + site_bytes : 0,
      .reported_site_bytes = account.confirmed.site,
      .received_payload_bytes = account.confirmed.payload};
  account.open_calls.emplace(call_number, reservation);

  const auto is_durable = [&] { return is_covered(account.get_reserved(), account.durable); };
  if (is_durable()) {
    if (!is_covered(account.get_reserved(), account.renewal)) start_renewal(*state);
    return reservation;
  }
  state.unlock();
  const std::lock_guard store_lock(store_mutex_);
  state.lock();
  if (is_durable()) return reservation;
  state.unlock();
  store_marks(true);
  return reservation;
}

void ByteLedger::start_renewal(State& state) {
  if (std::exchange(state.is_renewing, true)) return;
  // After a failure no renewal follows, and the write of the call that reaches the mark reports the error.
  state.renewal_task = runtime_.start_task([this] {
    {
      const std::lock_guard store_lock(store_mutex_);
      store_marks(true);
    }
    state_.lock()->is_renewing = false;
  });
}

void ByteLedger::settle_call(const ByteReservation& reservation, const std::string& step, const CallOutcome& outcome) {
  const auto state = state_.lock();
  Account& account = state->accounts.at(reservation.relay);
  account.open_calls.erase(reservation.call_number);
  const auto confirm_bytes = [&](const std::string& name, const ByteCount& bytes, std::uint64_t payload_bytes) {
    add_link_bytes(state->links, account, false, name, bytes);
    account.charged.link = account.confirmed.link += subtract_saturating(bytes.sent + bytes.received, payload_bytes);
    account.confirmed.payload += payload_bytes;
    account.charged.payload += payload_bytes;
  };
  // The reply to a call that a replacement has overtaken must not revive the earlier session.
  const bool is_current = reservation.session_id == account.stored.session_id();
  if (outcome.reply == nullptr) {
    const RequestState request_state = outcome.bytes.request_state;
    const std::uint64_t payload_bytes = request_state == RequestState::kSent ? reservation.payload_bytes : 0;
    confirm_bytes(step, {outcome.bytes.sent, bound_envelope_bytes(reservation, outcome, payload_bytes)}, 0);
    state->is_upper_bound |= is_count_upper_bound(outcome.bytes, outcome.lost_bytes + payload_bytes);
    if (!is_current) return confirm_bytes(kUnconfirmedStep, {.received = payload_bytes}, 0);
    if (request_state == RequestState::kUnsent) return;
    account.last_unanswered_call_number = std::max(account.last_unanswered_call_number, reservation.call_number);
    account.awaits_report |= payload_bytes > 0;
    account.charged.payload += payload_bytes;
    account.charged.site = std::max(account.charged.site, reservation.site_byte_limit);
    return;
  }

  const proto::RelayReply& reply = *outcome.reply;
  if (reply.session_id() == 0) return confirm_bytes(step, outcome.bytes, 0);  // A ping.
  if (is_current && reply.session_id() != reservation.session_id) state->replace_session(account, reply);
  if (reply.session_id() != account.stored.session_id()) return confirm_bytes(step, outcome.bytes, 0);
  confirm_bytes(step, outcome.bytes, reply.payload().size());
  state->is_upper_bound |= reply.site_traffic().is_upper_bound();
  // Replies may arrive out of order.
  if (const std::uint64_t site_bytes = sum_traffic(reply.site_traffic()); site_bytes > account.confirmed.site) {
    *account.stored.mutable_session_traffic() = reply.site_traffic();
    account.confirmed.site = site_bytes;
  }
  if (reply.session_id() == reservation.session_id &&
      reservation.first_open_call_number > account.last_unanswered_call_number) {
    // The relay has revoked every unanswered call, so its counts include all that those will ever spend.
    account.awaits_report = false;
    const std::uint64_t unreceived_bytes =
        subtract_saturating(reply.sent_payload_bytes(), reservation.received_payload_bytes + reply.payload().size());
    account.charged.payload -=
        subtract_saturating(account.charged.payload - account.confirmed.payload, unreceived_bytes);
    if (reply.has_committed_site_bytes())
      account.charged.site = std::min(account.charged.site, reply.committed_site_bytes());
  }
  account.charged.site = std::max(account.charged.site, account.confirmed.site);
  if (state->revoke_stale_waivers(reply) && state->sum_bytes(false).total > state->budget.total)
    throw make_budget_error(*state, 0);
}

void ByteLedger::store_marks(bool has_headroom) {
  proto::StoredLedger stored;
  std::map<std::string, ByteMark> marks;
  auto state = state_.lock();
  stored.set_is_upper_bound(state->is_upper_bound);
  stored.set_load_count(state->load_count);
  *stored.mutable_former_sessions() = state->former_sessions;
  stored.mutable_waivers()->insert(state->waivers.begin(), state->waivers.end());
  for (const auto& [key, link] : state->links) *stored.add_links() = link;
  // A crash turns the headroom into charged bytes, so all of it takes at most half of what remains.
  const ByteBudget free_bytes = has_headroom ? state->get_free_bytes() : ByteBudget{};
  const std::uint64_t share_count = 2 * kMeters.size() * state->accounts.size();
  for (auto& [relay, account] : state->accounts) {
    const ByteMark reserved = account.get_reserved();
    const ByteMark headroom = account.get_headroom();
    ByteMark& mark = marks[relay];
    for (const auto meter : kMeters) {
      const bool is_cross_region = meter != &ByteMark::site && account.stored.is_cross_region();
      const std::uint64_t share = (is_cross_region ? free_bytes.cross_region : free_bytes.total) / share_count;
      const std::uint64_t distance =
          std::min(share, account.open_calls.empty() ? subtract_saturating(account.durable.*meter, reserved.*meter)
                                                     : headroom.*meter);
      mark.*meter = reserved.*meter + distance;
      account.renewal.*meter = reserved.*meter + distance / 2;
      // A lower mark applies before the write, and a higher one after it.
      account.durable.*meter = std::min(account.durable.*meter, mark.*meter);
    }
    proto::RelayAccount& copy = *stored.add_accounts() = account.stored;
    copy.set_received_payload_bytes(account.confirmed.payload);
    copy.set_unconfirmed_link_bytes(mark.link - account.confirmed.link);
    copy.set_unconfirmed_payload_bytes(mark.payload - account.confirmed.payload);
    copy.set_unconfirmed_site_bytes(mark.site - account.confirmed.site);
  }
  state.unlock();
  context_.store_blob(kLedgerKey, stored.SerializeAsString());
  state.lock();
  for (const proto::RelayAccount& copy : stored.accounts()) {
    Account& account = state->accounts.at(copy.relay());
    if (account.stored.session_id() == copy.session_id()) account.durable = marks.at(copy.relay());
  }
}

void ByteLedger::flush() {
  wait_for_renewal();
  const std::lock_guard store_lock(store_mutex_);
  store_marks(false);
}

std::uint64_t ByteLedger::get_session_id(const std::string& relay) const {
  return state_.lock()->accounts.at(relay).stored.session_id();
}

void ByteLedger::fill_progress(proto::JobProgress& progress) const {
  const auto state = state_.lock();
  LinkTable links = state->links;
  proto::SiteTraffic reports = state->former_sessions;
  bool is_upper_bound = state->is_upper_bound;
  for (const auto& [relay, account] : state->accounts) {
    add_session_bytes(links, account);
    merge_site_reports(reports, account.stored.session_traffic());
    is_upper_bound |= !is_covered(account.charged, account.confirmed);
  }
  for (const auto& [key, link] : links) *progress.add_links() = link;
  const ByteBudget sums = state->sum_bytes(false);
  progress.mutable_bytes()->set_total(sums.total);
  progress.mutable_bytes()->set_cross_region(sums.cross_region);
  progress.mutable_budget()->set_total(state->budget.total);
  progress.mutable_budget()->set_cross_region(state->budget.cross_region);
  progress.set_bytes_are_upper_bound(is_upper_bound);
  fill_site_reports(reports, progress);
}

}  // namespace coreset
