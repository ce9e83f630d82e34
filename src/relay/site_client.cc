#include "relay/site_client.h"

#include <algorithm>
#include <atomic>
#include <boost/scope/scope_exit.hpp>
#include <ranges>
#include <utility>

#include "algorithm/budget/message_bounds.h"
#include "base/message.h"
#include "base/task_context.h"
#include "relay/holder_race.h"
#include "rpc/node_name.h"
#include "rpc/retry.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxConcurrentCallCount = 256;
// A BlockedStatus crosses the thin link, so only its first sites carry a reason.
constexpr int kMaxReasonCount = 4;
constexpr std::size_t kMaxReasonSize = 600;
constexpr Milliseconds kProbePollInterval{10};
// A request that uses all of its byte limit syncs the mark so many times.
constexpr std::uint64_t kMarkStepCount = 32;
// Fits the reservation for a reply. Each site reports only its latest few.
constexpr std::size_t kMaxReportedMarkCount = 32;
constexpr std::uint64_t kMinReducedReplyBytes = 256 << 10;

struct TaskOutcome {
  std::optional<std::string> failure;
  std::uint64_t denied_bytes = 0;
};

struct DeniedCall : std::exception {
  explicit DeniedCall(TaskOutcome details) : outcome(std::move(details)) {}
  TaskOutcome outcome;
};

// Protobuf strings must be valid UTF-8, but a message may quote any path, and the cut may not split a character.
std::string make_reason(const std::string& message) {
  const std::string reason = escape_name(message);
  std::size_t size = std::min(reason.size(), kMaxReasonSize);
  while (size > 0 && size < reason.size() && (reason[size] & 0xC0) == 0x80) --size;
  return reason.substr(0, size);
}

// Orders the failures of a site's holders; the lowest decides. An error that any holder would give ends the job.
// Missing or damaged rows do so only if no other holder can recover.
enum class FailureKind : std::uint8_t { kFatal, kDenied, kRetryable, kMissingRows, kNone };

FailureKind classify_failure(const std::exception_ptr& failure) {
  if (!failure) return FailureKind::kNone;
  try {
    std::rethrow_exception(failure);
  } catch (const DeniedCall&) {
    return FailureKind::kDenied;
  } catch (const Error& error) {
    if (is_retryable(error)) return FailureKind::kRetryable;
    const bool lacks_rows = error.get_code() == ErrorCode::kDataLoss || error.get_code() == ErrorCode::kNotFound;
    return lacks_rows ? FailureKind::kMissingRows : FailureKind::kFatal;
  }
}

}  // namespace

SiteClient::SiteClient(std::string job_id, Transport& transport, Runtime& runtime, SessionMarks::Mark* mark)
    : job_id_(std::move(job_id)), transport_(transport), runtime_(runtime), mark_(mark) {}

void SiteClient::append_log_entry(std::string entry, proto::EntryScope scope) {
  state_.lock()->seed_log.append_entry(std::move(entry), scope);
}

void SiteClient::add_holders(const proto::SiteHolders& holders) {
  state_.lock()->sites[holders.site()].late_holders.insert_range(holders.holders());
}

proto::MarkVersion SiteClient::update_mark(const SiteAccess& access) {
  if (mark_ == nullptr) return {};
  return mark_->cover_bytes([this] { return state_.lock()->committed_bytes; }, access.byte_limit / kMarkStepCount);
}

std::string SiteClient::exchange_bytes(const HolderCall& call, std::string request) {
  const std::uint64_t reserved_bytes = compute_call_byte_bound(request.size() + call.options.max_reply_bytes);
  const Milliseconds start_time = runtime_.get_monotonic_time();
  auto state = state_.lock();
  SiteState& site = state->sites[call.site];
  HolderState& holder = site.holders[call.holder];
  if (start_time < holder.next_attempt_time) throw Error(ErrorCode::kUnavailable, "{}", holder.failure);
  if (state->committed_bytes + reserved_bytes > call.access.byte_limit ||
      CallKey(call.access.epoch, call.access.call_number) < state->first_open_key) {
    // A failing site that a report omitted would count as having answered.
    throw DeniedCall({holder.first_failure_time ? std::optional(holder.failure) : std::nullopt, reserved_bytes});
  }
  state->committed_bytes += reserved_bytes;
  const auto open_call = state->called_holders.insert(call.holder);
  state.unlock();

  ByteCount bytes;
  const auto settle_call = [&](std::uint64_t lost_bytes) {
    state->called_holders.erase(open_call);
    state->step_bytes[call.step].sent += bytes.sent;
    state->step_bytes[call.step].received += bytes.received + lost_bytes;
    state->committed_bytes = state->committed_bytes - reserved_bytes + bytes.sent + bytes.received + lost_bytes;
    state->is_upper_bound |= is_count_upper_bound(bytes, lost_bytes);
  };
  try {
    // Concatenated messages are merged.
    proto::SiteRequest addition;
    *addition.mutable_mark() = update_mark(call.access);
    request += addition.SerializeAsString();
    std::string reply = transport_.call(call.holder, request, call.options, bytes);
    state.lock();
    settle_call(0);
    ++state->reply_count;
    holder.first_failure_time.reset();
    holder.was_silent = false;
    site.has_answered = true;
    return reply;
  } catch (const Error& error) {
    const Milliseconds now = runtime_.get_monotonic_time();
    state.lock();
    settle_call(bound_lost_bytes(bytes, reserved_bytes, !holder.first_failure_time));
    if (!is_retryable(error)) throw;
    if (!holder.first_failure_time) holder.first_failure_time = now;
    holder.failure = error.what();
    holder.next_attempt_time = start_time + compute_attempt_interval(bytes, now - *holder.first_failure_time);
    // The seeds may have arrived, and asking costs less than sending them again.
    holder.record_log_delivery(call.access);
    throw;
  }
}

std::string SiteClient::call_holder(HolderCall call, proto::SiteRequest request) {
  const std::uint64_t max_reply_bytes = call.options.max_reply_bytes;
  // Replies may ask for the log, for its cached entries and for more bytes. A site that restarts in between asks again.
  for (int attempt = 0; attempt < 4; ++attempt) {
    auto state = state_.lock();
    HolderState& holder = state->sites[call.site].holders[call.holder];
    if (request.has_setup())
      *request.mutable_log() = state->seed_log.make_suffix(call.access.seed_log_size, holder.get_log(call.access));
    // A large bound is rarely reached, so a call for which it does not fit tries a fraction of it.
    const bool is_reduced = request.has_setup() && max_reply_bytes >= kMinReducedReplyBytes &&
                            state->committed_bytes + compute_call_byte_bound(request.ByteSizeLong() + max_reply_bytes) >
                                call.access.byte_limit;
    request.set_max_payload_bytes(is_reduced ? std::max(max_reply_bytes / 4, holder.withheld_bytes) : 0);
    call.options.max_reply_bytes = is_reduced ? request.max_payload_bytes() + kEnvelopeSizeBytes : max_reply_bytes;
    state.unlock();
    auto reply = parse_message<proto::SiteReply>(exchange_bytes(call, request.SerializeAsString()));
    state.lock();
    for (const proto::MarkVersion& mark : reply.witnessed_marks()) {
      std::uint32_t& raise_count = state->witnessed_raise_counts[mark.session_id()];
      raise_count = std::max(raise_count, mark.raise_count());
    }
    holder.withheld_bytes = std::min(reply.payload_size_bytes(), max_reply_bytes);
    if (reply.has_log_gap()) {
      holder.get_log(call.access).record_gap(reply.log_gap());
      continue;
    }
    holder.record_log_delivery(call.access);
    if (reply.has_payload()) return std::move(*reply.mutable_payload());
  }
  throw Error(ErrorCode::kUnavailable, "the site lost the seeds of job_id={} twice", job_id_);
}

std::vector<std::string> SiteClient::list_holders(const std::string& site, const proto::SiteRequest& request) {
  const proto::SiteVersion& version = request.pin().required().empty() ? request.version() : request.pin().required(0);
  if (version.holders().empty()) return {site};
  std::vector<std::string> holders(version.holders().begin(), version.holders().end());
  const auto state = state_.lock();
  for (const std::string& holder : state->sites[site].late_holders) {
    if (!std::ranges::contains(holders, holder)) holders.push_back(holder);
  }
  const std::vector<std::string>& serving = state->sites[site].serving_holders;
  if (!serving.empty()) std::ranges::rotate(holders, std::ranges::find(holders, serving.back()));
  // The byte limit may allow only the first call, so a failing holder must not stay first.
  std::ranges::stable_sort(holders, {}, [&](const std::string& name) {
    const HolderState& holder = state->sites[site].holders[name];
    return std::pair(holder.first_failure_time ? holder.next_attempt_time : Milliseconds::min(), holder.was_silent);
  });
  return holders;
}

bool SiteClient::is_holder_silent(const std::string& holder, Milliseconds call_time) {
  const Milliseconds now = runtime_.get_monotonic_time();
  const Milliseconds timeout = std::max(kHedgeDelay, 3 * compute_fast_heartbeat_interval(now - call_time));
  if (now - call_time < timeout) return false;
  const auto state = state_.lock();
  const auto entry = state->receive_times.find(holder);
  if (entry == state->receive_times.end() || now - entry->second.load() < timeout) return false;
  // A congested link, or a pause of this process, silences the other nodes too.
  int live_majority = 0;
  for (const auto& [node, time] : state->receive_times) {
    if (node != holder && state->called_holders.contains(node))
      live_majority += now - time.load() <= timeout / 2 ? 1 : -1;
  }
  if (live_majority < 0) state->congestion_time = now;
  return now - state->congestion_time >= timeout;
}

std::string SiteClient::call_site(SiteAccess& access, const std::string& step, const std::string& site,
                                  proto::SiteRequest request, std::uint64_t max_payload_bytes) {
  request.set_job_id(job_id_);
  request.set_epoch(access.epoch);
  const std::vector<std::string> holders = list_holders(site, request);
  const Milliseconds start_time = runtime_.get_monotonic_time();
  const auto call_indexed_holder = [&](std::size_t index, std::stop_token stop_token) {
    CallOptions options{max_payload_bytes + kEnvelopeSizeBytes, std::move(stop_token)};
    options.stall_timeout = access.stall_timeout;
    if (holders.size() > 1) {
      options.on_receive = [this, &time = state_.lock()->receive_times[holders[index]]] {
        time = runtime_.get_monotonic_time();
      };
    }
    return call_holder({access, step, site, holders[index], std::move(options)}, request);
  };
  const auto is_silent = [&](std::size_t index, Milliseconds time) {
    if (!is_holder_silent(holders[index], time)) return false;
    state_.lock()->sites[site].holders[holders[index]].was_silent = true;
    return true;
  };
  // The coordinator raises the byte limit only after this call has ended.
  const auto is_deferred = [&](std::size_t index, const std::exception_ptr& failure) {
    const auto state = state_.lock();
    const HolderState& holder = state->sites[site].holders[holders[index]];
    return !holder.first_failure_time && !holder.was_silent && classify_failure(failure) == FailureKind::kDenied;
  };
  const auto have_peers_answered = [&, initial_reply_count = state_.lock()->reply_count] {
    const auto state = state_.lock();
    const std::size_t peer_count = state->called_holders.size() - state->called_holders.count(holders.front());
    return state->reply_count - initial_reply_count >= peer_count;
  };
  std::vector<HolderOutcome> outcomes = run_holder_race(
      runtime_, stop_source_.get_token(),
      {holders.size(), call_indexed_holder, have_peers_answered, is_silent, is_deferred, request.has_pin()});
  const auto winner = std::ranges::find_if(outcomes, [](const auto& outcome) { return outcome.reply.has_value(); });
  if (winner == outcomes.end()) {
    std::rethrow_exception(
        std::ranges::min(outcomes | std::views::transform(&HolderOutcome::failure), {}, classify_failure));
  }

  const std::string& holder = holders[winner - outcomes.begin()];
  const auto state = state_.lock();
  std::vector<std::string>& serving = state->sites[site].serving_holders;
  std::erase(serving, holder);
  serving.push_back(holder);
  state->sites[site].has_replica |= holders.size() > 1 || holder != site;
  proto::SiteTime& time = state->site_times[step][site];
  time.set_site(site);
  time.set_holder(holder);
  // Concurrent calls count once.
  const Milliseconds now = runtime_.get_monotonic_time();
  const Milliseconds previous_time = std::exchange(state->sites[site].last_reply_time, now);
  time.set_seconds(time.seconds() + std::chrono::duration<double>(now - std::max(start_time, previous_time)).count());
  return std::move(winner->reply).value();
}

std::string SiteClient::probe_holder(const SiteAccess& access, const proto::HolderProbe& probe,
                                     proto::SiteRequest request, std::uint64_t max_payload_bytes) {
  request.set_job_id(job_id_);
  request.set_epoch(access.epoch);
  const auto call_probed_holder = [&](std::stop_token stop_token) {
    return call_holder(
        {access, "pin", probe.site(), probe.holder(), {max_payload_bytes + kEnvelopeSizeBytes, std::move(stop_token)}},
        request);
  };
  std::stop_source timeout;
  const auto timer = runtime_.start_task([&] {
    // The time until the job's first reply measures the load on this relay and its link.
    Milliseconds delay = kHedgeDelay;
    for (; state_.lock()->reply_count == 0 && !timeout.stop_requested(); delay += kProbePollInterval) {
      runtime_.sleep_for(kProbePollInterval, timeout.get_token());
    }
    runtime_.sleep_for(delay, timeout.get_token());
    timeout.request_stop();
  });
  const boost::scope::scope_exit end_timer([&] {
    timeout.request_stop();
    timer.wait();
  });
  try {
    return call_probed_holder(timeout.get_token());
  } catch (const Error&) {
    return {};
  }
}

void SiteClient::record_recovery(const SiteAccess& access) {
  const auto state = state_.lock();
  const auto has_answered = [&](const std::string& site) { return state->sites[site].has_answered; };
  if (state->reported_sites.empty() || !std::ranges::all_of(state->reported_sites, has_answered)) return;
  state->reported_sites.clear();
  state->recovered_key = {access.epoch, access.call_number};
}

void SiteClient::report_recovery(const SiteAccess& access) {
  const auto state = state_.lock();
  if (state->recovered_key != CallKey(access.epoch, access.call_number)) return;
  state->recovered_key.reset();
  proto::BlockedStatus blocked_status;
  blocked_status.set_have_sites_recovered(true);
  throw BlockedRequest(std::move(blocked_status));
}

void SiteClient::complete_tasks(const SiteAccess& access, std::vector<std::size_t> pending,
                                const std::function<std::string(std::size_t)>& get_site_name,
                                const std::function<void(std::size_t)>& run_task) {
  if (!pending.empty()) report_recovery(access);
  const Milliseconds deadline = runtime_.get_monotonic_time() + access.wait_time;
  const auto attempt_task = [&](std::size_t task) -> TaskOutcome {
    report_progress();
    try {
      run_task(task);
      return {};
    } catch (const DeniedCall& denial) {
      return denial.outcome;
    } catch (const Error& error) {
      if (!is_retryable(error)) throw Error(error.get_code(), "site={}: {}", get_site_name(task), error.what());
      return {.failure = error.what()};
    }
  };
  for (std::uint32_t failure_count = 0; !pending.empty();) {
    std::vector<TaskOutcome> outcomes(pending.size());
    std::atomic<std::size_t> first_attempt_count = 0;  // In progress.
    run_concurrently(runtime_, pending.size(), kMaxConcurrentCallCount, [&](std::size_t index) {
      TaskOutcome& outcome = outcomes[index];
      {
        ++first_attempt_count;
        const boost::scope::scope_exit end_attempt([&] { --first_attempt_count; });
        outcome = attempt_task(pending[index]);
      }
      // A site that restarts can then repeat its work while the others still do theirs.
      for (std::uint32_t retry_count = 1; outcome.failure && outcome.denied_bytes == 0; ++retry_count) {
        if (first_attempt_count == 0 || stop_source_.stop_requested()) break;
        runtime_.sleep_for(compute_backoff(retry_count), stop_source_.get_token());
        outcome = attempt_task(pending[index]);
      }
    });

    proto::BlockedStatus blocked_status;
    std::vector<std::size_t> remaining;
    std::set<std::string> failed_sites;
    for (std::size_t index = 0; index < pending.size(); ++index) {
      const TaskOutcome& outcome = outcomes[index];
      if (outcome.failure || outcome.denied_bytes > 0) remaining.push_back(pending[index]);
      blocked_status.set_denied_bytes(blocked_status.denied_bytes() + outcome.denied_bytes);
      blocked_status.set_max_denied_bytes(std::max(blocked_status.max_denied_bytes(), outcome.denied_bytes));
      if (!outcome.failure || !failed_sites.insert(get_site_name(pending[index])).second) continue;
      proto::BlockingNode& node = *blocked_status.add_sites();
      node.set_node(get_site_name(pending[index]));
      if (blocked_status.sites_size() <= kMaxReasonCount) node.set_reason(make_reason(*outcome.failure));
    }
    const bool has_progressed = remaining.size() < pending.size();
    pending = std::move(remaining);
    update_mark(access);
    // Completed calls return the unused part of their reservation, which may now suffice for the denied ones.
    if (pending.empty() || (blocked_status.denied_bytes() > 0 && has_progressed)) continue;
    if (blocked_status.denied_bytes() > 0 || runtime_.get_monotonic_time() >= deadline) {
      const auto state = state_.lock();
      for (const proto::BlockingNode& site : blocked_status.sites()) {
        if (std::exchange(state->sites[site.node()].has_answered, false)) blocked_status.set_has_reached_site(true);
      }
      if (!failed_sites.empty()) state->reported_sites.assign_range(failed_sites);
      throw BlockedRequest(std::move(blocked_status));
    }
    runtime_.sleep_for(compute_backoff(++failure_count), stop_source_.get_token());
    if (stop_source_.stop_requested()) throw Error(ErrorCode::kCancelled, "job_id={} was released", job_id_);
  }
  record_recovery(access);
}

void SiteClient::report_traffic(std::uint64_t known_site_bytes, proto::RelayReply& reply) const {
  const auto state = state_.lock();
  reply.set_committed_site_bytes(state->committed_bytes);
  for (const auto& [session_id, raise_count] :
       state->witnessed_raise_counts | std::views::take(kMaxReportedMarkCount)) {
    proto::MarkVersion& mark = *reply.add_witnessed_marks();
    mark.set_session_id(session_id);
    mark.set_raise_count(raise_count);
  }
  std::uint64_t site_bytes = 0;
  for (const auto& [step, bytes] : state->step_bytes) site_bytes += bytes.sent + bytes.received;
  if (site_bytes == known_site_bytes) return;

  proto::SiteTraffic& traffic = *reply.mutable_site_traffic();
  traffic.set_is_upper_bound(state->is_upper_bound);
  traffic.set_congestion_control(transport_.get_congestion_control());
  for (const auto& [step, bytes] : state->step_bytes) {
    proto::LinkBytes& link = *traffic.add_steps();
    link.set_step(step);
    link.set_downstream_bytes(bytes.sent);
    link.set_upstream_bytes(bytes.received);
  }
  for (const auto& [step, times] : state->site_times) {
    std::vector<proto::SiteTime> slowest(std::min<std::size_t>(times.size(), kSlowestSiteCount));
    std::ranges::partial_sort_copy(times | std::views::values, slowest, std::greater(), &proto::SiteTime::seconds,
                                   &proto::SiteTime::seconds);
    proto::StepTime& time = *traffic.add_step_times();
    time.set_step(step);
    time.mutable_slowest_sites()->Assign(slowest.begin(), slowest.end());
  }
  for (const auto& [name, site] : state->sites) {
    // Another session may have used a different holder.
    if (!site.has_replica) continue;
    proto::SiteHolders& holders = *traffic.add_serving_holders();
    holders.set_site(name);
    holders.mutable_holders()->Assign(site.serving_holders.begin(), site.serving_holders.end());
  }
}

}  // namespace coreset
