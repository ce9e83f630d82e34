#include "coordinator/leadership/leader_election.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace coreset {
namespace {

// A standby takes over at most kLeaseDuration + kUpdateInterval after the leader's last renewal.
constexpr Milliseconds kLeaseDuration{5000};
constexpr Milliseconds kUpdateInterval{1000};
// For this long after taking the lease, missing relays may just be starting.
constexpr Milliseconds kRelayStartDuration{3000};

// Retries quickly at first, so that the start of a cluster takes at most a quarter longer than that of its relays.
Milliseconds compute_retry_delay(Milliseconds recovery_duration) {
  return std::clamp(recovery_duration / 4, Milliseconds(2), kUpdateInterval);
}

}  // namespace

LeaderElection::LeaderElection(const ClusterConfig& config, std::string node_name, Database& database,
                               FleetMonitor& monitor, Runtime& runtime)
    : config_(config), node_name_(std::move(node_name)), database_(database), monitor_(monitor), runtime_(runtime) {
  try {
    update_lease();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kConflict || error.get_code() == ErrorCode::kDataLoss) throw;
    spdlog::warn("{}", error.what());
    state_.lock()->lease_error = error.what();
  }
  lease_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (true) {
      runtime_.sleep_for(kUpdateInterval, stop_token);
      if (stop_token.stop_requested()) return;
      try_update(&LeaderElection::update_lease, &State::lease_error);
    }
  });
  while (true) {
    try_update(&LeaderElection::update_term, &State::term_error);
    const Milliseconds duration = get_recovery_duration().value_or(kRelayStartDuration);
    if (duration >= kRelayStartDuration || !history_.standby_reason.empty()) break;
    runtime_.sleep_for(compute_retry_delay(duration), {});
  }
  term_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    const std::stop_callback wake_on_stop(stop_token, [this] { term_wakeups_.release(); });
    while (true) {
      std::ignore = term_wakeups_.try_acquire_for(
          get_recovery_duration().transform(compute_retry_delay).value_or(kUpdateInterval));
      if (stop_token.stop_requested()) return;
      try_update(&LeaderElection::update_term, &State::term_error);
    }
  });
}

LeaderElection::~LeaderElection() { stop(); }

Leadership LeaderElection::get_leadership() const {
  const auto state = state_.lock();
  Leadership leadership{.store_error = state->lease_error.empty() ? state->term_error : state->lease_error};
  if (state->lease.epoch) {
    const bool has_expired = !state->lease.is_sole_writer && runtime_.get_monotonic_time() >= state->lease_expiry_time;
    leadership.log_error = state->log_error;
    if (has_expired || !state->term || state->term->get_jobs().lifecycle.is_stopped() || state->log->is_fenced())
      return leadership;
    leadership.term = state->term;
    leadership.log = state->log;
    leadership.commit_error = state->log->describe_commit_error();
    leadership.replicas = state->replicas;
  }
  leadership.leader = state->lease.holder;
  return leadership;
}

void LeaderElection::wait_for_timeline(ReplicatedLog& log) const {
  if (!config_.job_store.postgresql_url.empty()) log.wait_for_timeline(database_.describe_server());
}

void LeaderElection::try_update(Update update, std::string State::* error) {
  std::string message;
  try {
    (this->*update)();
  } catch (const std::exception& failure) {
    message = failure.what();
  }
  if (std::exchange((*state_.lock()).*error, message) != message && !message.empty()) spdlog::warn("{}", message);
}

void LeaderElection::update_lease() {
  const std::scoped_lock lock(lease_mutex_);
  const Milliseconds start_time = runtime_.get_monotonic_time();
  LeaseAttempt lease = state_.lock()->lease;
  const bool was_held = lease.epoch.has_value();
  if (!was_held && start_time < state_.lock()->next_attempt_time) return;
  try {
    if (!was_held) {
      lease = acquire_lease(database_, node_name_, kLeaseDuration);
    } else if (!lease.is_sole_writer) {
      renew_lease(database_, *lease.epoch, kLeaseDuration);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kFenced) throw;
    spdlog::warn("{}", error.what());
    lease = {};
  }
  const auto state = state_.lock();
  state->lease = lease;
  state->lease_expiry_time = start_time + kLeaseDuration;
  if (lease.epoch.has_value() == was_held) return;
  state->replicas =
      lease.epoch ? std::make_shared<ClusterLog>(config_, database_, *lease.epoch, monitor_, runtime_) : nullptr;
  state->lease_start_time = runtime_.get_monotonic_time();
  if (state->term) state->term->stop();
  if (state->log) state->log->stop();
  term_wakeups_.release();
}

void LeaderElection::update_term() {
  const std::scoped_lock lock(term_mutex_);
  if (const State state = *state_.lock();
      (state.log && state.log->is_fenced()) || (state.term && state.term->get_jobs().lifecycle.is_stopped())) {
    end_term();
  }
  State state = *state_.lock();
  if (!state.lease.epoch) {
    if (get_handover(database_) == Handover::kRequested && !monitor_.find_service_defect(true))
      accept_handover(database_);
    return;
  }
  if (!state.log) state.log = try_open_log();
  if (!state.log) return;
  if (!state.term) {
    const std::shared_ptr<ClusterLog> replicas = state_.lock()->replicas;
    if (!replicas) return;
    state.term = std::make_shared<LeaderTerm>(config_, database_, state.log->get_epoch(), state.log, monitor_, runtime_,
                                              std::bind_front(&ClusterLog::list_entry_links, replicas));
    spdlog::info("coordinator={} leads in epoch={}", node_name_, state.log->get_epoch());
    state_.lock()->term = state.term;
    if (state.log->is_fenced()) return state.term->stop();
  }
  state.term->get_jobs().lifecycle.load_jobs();
  state.term->get_jobs().deleter.delete_expired_jobs();
  state.term->get_jobs().deleter.purge_deleted_jobs();
  if (config_.coordinators.size() > 1) check_service(monitor_.find_service_defect(false).value_or(""));
  database_.reserve_space();
}

std::shared_ptr<ReplicatedLog> LeaderElection::try_open_log() {
  try {
    return open_log(std::nullopt);
  } catch (const Error& error) {
    if (stop_source_.stop_requested()) return nullptr;
    const Milliseconds duration = get_recovery_duration().value_or(Milliseconds(0));
    const bool is_transient = error.get_code() == ErrorCode::kUnavailable;
    state_.lock()->log_error = error.what();
    if ((!is_transient || duration >= kRelayStartDuration) &&
        std::exchange(logged_error_, error.what()) != error.what()) {
      spdlog::warn("{}", error.what());
    }
    // For a SQLite job store, no renewal would notice that the lease is lost.
    if (error.get_code() == ErrorCode::kFenced) end_term();
    if (is_transient && duration >= kLeaseDuration && config_.coordinators.size() > 1) check_service(error.what());
    return nullptr;
  }
}

std::shared_ptr<ReplicatedLog> LeaderElection::open_log(const std::optional<ForcedRecovery>& forced) {
  const std::shared_ptr<ClusterLog> replicas = state_.lock()->replicas;
  const auto check_lease_held = [&] {
    if (replicas && state_.lock()->replicas == replicas) return;
    throw Error(ErrorCode::kUnavailable, "coordinator={} does not hold the job store's lease", node_name_);
  };
  const auto acquire_epoch = [&](std::uint64_t min_epoch) {
    stop_term();
    const std::scoped_lock lock(lease_mutex_);
    check_lease_held();
    const std::uint64_t epoch = state_.lock()->lease.epoch.value();
    const std::uint64_t raised_epoch = raise_lease_epoch(database_, epoch, min_epoch);
    state_.lock()->lease.epoch = raised_epoch;
    return raised_epoch;
  };
  check_lease_held();
  std::shared_ptr<ReplicatedLog> log = replicas->open_log(history_, acquire_epoch, forced, stop_source_.get_token());
  const auto state = state_.lock();
  if (state->replicas != replicas) log->stop();
  state->log = log;
  state->log_error.clear();
  logged_error_.clear();
  return log;
}

std::shared_ptr<ReplicatedLog> LeaderElection::force_recovery(const ForcedRecovery& forced) {
  const std::scoped_lock lock(term_mutex_);
  std::shared_ptr<ReplicatedLog> log = open_log(forced);
  spdlog::warn("coordinator={} has recovered the catalog log without lost_nodes={} (accept_data_loss={})", node_name_,
               forced.lost_nodes, forced.accepts_data_loss);
  term_wakeups_.release();
  return log;
}

std::optional<Milliseconds> LeaderElection::get_recovery_duration() const {
  const auto state = state_.lock();
  if (!state->lease.epoch || state->log) return std::nullopt;
  return runtime_.get_monotonic_time() - state->lease_start_time;
}

void LeaderElection::check_service(const std::string& defect) {
  const State state = *state_.lock();
  if (!state.lease.epoch || (defect.empty() && !state.has_requested_handover)) return;
  if (!state.has_requested_handover) spdlog::warn("coordinator={} cannot serve: {}", node_name_, defect);
  const Handover handover = request_handover(database_, *state.lease.epoch, !defect.empty());
  state_.lock()->has_requested_handover = !defect.empty();
  if (handover != Handover::kAccepted) return;
  spdlog::warn("coordinator={} resigns in favor of a standby", node_name_);
  state_.lock()->next_attempt_time = runtime_.get_monotonic_time() + kLeaseDuration;
  end_term();
}

std::optional<std::uint64_t> LeaderElection::stop_term() {
  const std::shared_ptr<LeaderTerm> term = std::exchange(state_.lock()->term, nullptr);
  const std::shared_ptr<ReplicatedLog> log = std::exchange(state_.lock()->log, nullptr);
  if (!log) return std::nullopt;
  if (term) term->stop();
  log->stop();
  history_.max_promised_epoch = std::max(history_.max_promised_epoch, log->get_max_promised_epoch());
  spdlog::info("coordinator={} ends epoch={}", node_name_, log->get_epoch());
  return log->get_epoch();
}

void LeaderElection::end_term() {
  // Waits for the term's stages only after the lease is released.
  const std::shared_ptr<LeaderTerm> term = state_.lock()->term;
  const std::optional<std::uint64_t> epoch = stop_term();
  const std::scoped_lock lock(lease_mutex_);
  const LeaseAttempt lease = state_.lock()->lease;
  // A lease that was acquired after the term had lost its own belongs to the next term.
  if (!lease.epoch || (epoch && epoch != lease.epoch)) return;
  state_.lock()->lease = {};
  state_.lock()->replicas.reset();
  if (lease.is_sole_writer) return;
  try {
    renew_lease(database_, *lease.epoch, Milliseconds(0));
  } catch (const Error& error) {
    spdlog::info("cannot release the lease: {}", error.what());
  }
}

void LeaderElection::stop() {
  std::call_once(stop_flag_, [this] {
    stop_source_.request_stop();
    term_thread_ = {};
    lease_thread_ = {};
    const std::scoped_lock lock(term_mutex_);
    end_term();
  });
}

}  // namespace coreset
