#include "coordinator/leadership/leader_election.h"

#include <spdlog/spdlog.h>

#include "catalog/testing/memory_log.h"

namespace coreset {
namespace {

// A standby takes over at most kLeaseDuration + kUpdateInterval after the leader's last renewal.
constexpr Milliseconds kLeaseDuration{5000};
constexpr Milliseconds kUpdateInterval{1000};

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
  try_update(&LeaderElection::update_term, &State::term_error);
  term_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    const std::stop_callback wake_on_stop(stop_token, [this] { term_wakeups_.release(); });
    while (true) {
      std::ignore = term_wakeups_.try_acquire_for(kUpdateInterval);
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
    if (has_expired || !state->term || state->term->get_lifecycle().is_stopped()) return leadership;
    leadership.term = state->term;
  }
  leadership.leader = state->lease.holder;
  return leadership;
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
  if (!lease.epoch && state->term) state->term->stop();
  if (lease.epoch.has_value() != was_held) term_wakeups_.release();
}

void LeaderElection::update_term() {
  std::shared_ptr<LeaderTerm> term = state_.lock()->term;
  if (term && term->get_lifecycle().is_stopped()) {
    end_term();
    term.reset();
  }
  const std::optional<std::uint64_t> epoch = state_.lock()->lease.epoch;
  if (!epoch) {
    if (get_handover(database_) == Handover::kRequested && !monitor_.find_service_defect(true))
      accept_handover(database_);
    return;
  }
  if (!term) {
    term = std::make_shared<LeaderTerm>(config_, database_, *epoch, std::make_shared<MemoryLog>(), monitor_, runtime_);
    spdlog::info("coordinator={} leads in epoch={}", node_name_, *epoch);
    const auto state = state_.lock();
    state->term = term;
    if (state->lease.epoch != epoch) term->stop();
  }
  term->get_lifecycle().load_jobs();
  term->get_lifecycle().purge_deleted_jobs();
  if (config_.coordinators.size() > 1) check_service(*epoch);
  database_.reserve_space();
}

void LeaderElection::check_service(std::uint64_t epoch) {
  const std::string defect = monitor_.find_service_defect(false).value_or("");
  const bool had_defect = state_.lock()->has_requested_handover;
  if (defect.empty() && !had_defect) return;
  if (!had_defect) spdlog::warn("coordinator={} cannot serve: {}", node_name_, defect);
  const Handover handover = request_handover(database_, epoch, !defect.empty());
  state_.lock()->has_requested_handover = !defect.empty();
  if (handover != Handover::kAccepted) return;
  spdlog::warn("coordinator={} resigns in favor of a standby", node_name_);
  state_.lock()->next_attempt_time = runtime_.get_monotonic_time() + kLeaseDuration;
  end_term();
}

void LeaderElection::end_term() {
  const std::shared_ptr<LeaderTerm> term = std::exchange(state_.lock()->term, nullptr);
  if (term) {
    term->stop();
    spdlog::info("coordinator={} ends epoch={}", node_name_, term->get_store().get_epoch());
  }
  const std::scoped_lock lock(lease_mutex_);
  const LeaseAttempt lease = state_.lock()->lease;
  // A lease that was acquired after the term had lost its own belongs to the next term.
  if (!lease.epoch || (term && term->get_store().get_epoch() != lease.epoch)) return;
  state_.lock()->lease = {};
  if (lease.is_sole_writer) return;
  try {
    renew_lease(database_, *lease.epoch, Milliseconds(0));
  } catch (const Error& error) {
    spdlog::info("cannot release the lease: {}", error.what());
  }
}

void LeaderElection::stop() {
  std::call_once(stop_flag_, [this] {
    term_thread_ = {};
    lease_thread_ = {};
    end_term();
  });
}

}  // namespace coreset
