#include "relay/site_client.h"

#include <algorithm>
#include <atomic>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "rpc/node_name.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxConcurrentCallCount = 256;
// A blockage report crosses the thin link, so only its first sites carry a reason.
constexpr int kMaxReasonCount = 4;
constexpr std::size_t kMaxReasonSize = 600;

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

}  // namespace

SiteClient::SiteClient(std::string job_id, Transport& transport, Runtime& runtime)
    : job_id_(std::move(job_id)), transport_(transport), runtime_(runtime) {}

void SiteClient::append_log_entry(std::string entry) {
  const std::lock_guard lock(mutex_);
  seed_log_.append_entry(std::move(entry));
}

std::string SiteClient::exchange_bytes(SiteAccess& access, const std::string& step, const std::string& site,
                                       const std::string& request, std::uint64_t max_reply_bytes) {
  const std::uint64_t reserved_bytes = compute_call_byte_bound(request.size() + max_reply_bytes);
  const Milliseconds start_time = runtime_.get_monotonic_time();
  std::unique_lock lock(mutex_);
  SiteState& state = sites_[site];
  if (start_time < state.next_attempt_time) throw Error(ErrorCode::kUnavailable, "{}", state.failure);
  if (committed_bytes_ + reserved_bytes > access.byte_limit) {
    // A failing site that a report omitted would count as having answered.
    throw DeniedCall({state.first_failure_time ? std::optional(state.failure) : std::nullopt, reserved_bytes});
  }
  committed_bytes_ += reserved_bytes;
  lock.unlock();

  ByteCount bytes;
  const auto settle_call = [&](std::uint64_t lost_bytes) {
    step_bytes_[step].sent += bytes.sent;
    step_bytes_[step].received += bytes.received + lost_bytes;
    committed_bytes_ = committed_bytes_ - reserved_bytes + bytes.sent + bytes.received + lost_bytes;
    is_upper_bound_ |= is_count_upper_bound(bytes, lost_bytes);
  };
  try {
    std::string reply = transport_.call(site, request, {max_reply_bytes, stop_source_.get_token()}, bytes);
    lock.lock();
    settle_call(0);
    state.first_failure_time.reset();
    state.has_answered = true;
    return reply;
  } catch (const Error& error) {
    const Milliseconds now = runtime_.get_monotonic_time();
    lock.lock();
    settle_call(bound_lost_bytes(bytes, reserved_bytes, !state.first_failure_time));
    if (!is_retryable(error)) throw;
    if (!state.first_failure_time) state.first_failure_time = now;
    state.failure = error.what();
    state.next_attempt_time = start_time + compute_attempt_interval(bytes, now - *state.first_failure_time);
    // The seeds may have arrived, and asking costs less than sending them again.
    state.log_size = std::max(state.log_size, access.seed_log_size);
    throw;
  }
}

std::string SiteClient::call_site(SiteAccess& access, const std::string& step, const std::string& site,
                                  proto::SiteRequest request, std::uint64_t max_payload_bytes) {
  request.set_job_id(job_id_);
  request.set_epoch(access.epoch);
  // A site that restarts between two calls can lack the log twice in a row.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (request.has_setup()) {
      const std::lock_guard lock(mutex_);
      // A relay that has just started assumes that the sites are current; a site that is not says so.
      const SiteState& state = sites_.try_emplace(site, SiteState{.log_size = access.seed_log_size}).first->second;
      *request.mutable_log() = seed_log_.make_suffix(access.seed_log_size, state.log_size);
    }
    auto reply = parse_message<proto::SiteReply>(
        exchange_bytes(access, step, site, request.SerializeAsString(), max_payload_bytes + kEnvelopeSizeBytes));
    const std::lock_guard lock(mutex_);
    std::size_t& log_size = sites_[site].log_size;
    if (reply.has_payload()) {
      log_size = std::max(log_size, access.seed_log_size);
      return std::move(*reply.mutable_payload());
    }
    log_size = reply.log_size();
  }
  throw Error(ErrorCode::kUnavailable, "the site lost the seeds of job_id={} twice", job_id_);
}

void SiteClient::complete_tasks(const SiteAccess& access, std::vector<std::size_t> pending,
                                const std::function<std::string(std::size_t)>& get_site_name,
                                const std::function<void(std::size_t)>& run_task) {
  const Milliseconds deadline = runtime_.get_monotonic_time() + access.wait_time;
  const auto attempt_task = [&](std::size_t task) -> TaskOutcome {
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

    proto::SiteBlockage blockage;
    std::vector<std::size_t> remaining;
    for (std::size_t index = 0; index < pending.size(); ++index) {
      const TaskOutcome& outcome = outcomes[index];
      if (outcome.failure || outcome.denied_bytes > 0) remaining.push_back(pending[index]);
      blockage.set_denied_bytes(blockage.denied_bytes() + outcome.denied_bytes);
      blockage.set_max_denied_bytes(std::max(blockage.max_denied_bytes(), outcome.denied_bytes));
      if (!outcome.failure) continue;
      proto::BlockingNode& node = *blockage.add_sites();
      node.set_node(get_site_name(pending[index]));
      if (blockage.sites_size() <= kMaxReasonCount) node.set_reason(make_reason(*outcome.failure));
    }
    const bool has_progressed = remaining.size() < pending.size();
    pending = std::move(remaining);
    // Completed calls return the unused part of their reservation, which may now suffice for the denied ones.
    if (pending.empty() || (blockage.denied_bytes() > 0 && has_progressed)) continue;
    if (blockage.denied_bytes() > 0 || runtime_.get_monotonic_time() >= deadline) {
      const std::lock_guard lock(mutex_);
      for (const proto::BlockingNode& site : blockage.sites()) {
        const auto entry = sites_.find(site.node());
        if (entry != sites_.end() && std::exchange(entry->second.has_answered, false))
          blockage.set_has_reached_site(true);
      }
      throw BlockedRequest(std::move(blockage));
    }
    runtime_.sleep_for(compute_backoff(++failure_count), stop_source_.get_token());
    if (stop_source_.stop_requested()) throw Error(ErrorCode::kCancelled, "job_id={} was released", job_id_);
  }
}

proto::SiteTraffic SiteClient::get_traffic() const {
  const std::lock_guard lock(mutex_);
  proto::SiteTraffic traffic;
  traffic.set_is_upper_bound(is_upper_bound_);
  for (const auto& [step, bytes] : step_bytes_) {
    proto::LinkBytes& link = *traffic.add_steps();
    link.set_step(step);
    link.set_downstream_bytes(bytes.sent);
    link.set_upstream_bytes(bytes.received);
  }
  return traffic;
}

}  // namespace coreset
