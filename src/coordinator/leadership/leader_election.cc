#include "coordinator/leadership/leader_election.h"

#include <spdlog/spdlog.h>

#include "job_store/lease.h"

namespace coreset {
namespace {

// A standby takes over at most kLeaseDuration + kLeaseInterval after the leader's last renewal.
constexpr Milliseconds kLeaseDuration{5000};
constexpr Milliseconds kLeaseInterval{1000};

}  // namespace

LeaderElection::LeaderElection(const ClusterConfig& config, std::string node_name, Database& database,
                               Transport& transport, Runtime& runtime)
    : config_(config), node_name_(std::move(node_name)), database_(database), transport_(transport), runtime_(runtime) {
  try {
    update_lease();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kConflict || error.get_code() == ErrorCode::kDataLoss) throw;
    record_error(error.what());
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_elections(stop_token); });
}

LeaderElection::~LeaderElection() { stop(); }

Leadership LeaderElection::get_leadership() const {
  const std::scoped_lock lock(mutex_);
  const bool has_expired = !is_sole_writer_ && runtime_.get_monotonic_time() >= lease_expiry_time_;
  if (leadership_.term && (has_expired || leadership_.term->get_lifecycle().is_stopped())) {
    return {.store_error = leadership_.store_error};
  }
  return leadership_;
}

void LeaderElection::run_elections(const std::stop_token& stop_token) {
  while (true) {
    runtime_.sleep_for(kLeaseInterval, stop_token);
    if (stop_token.stop_requested()) return;
    try {
      update_lease();
      record_error("");
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kFenced) end_term();
      record_error(error.what());
    } catch (const std::exception& error) {
      record_error(error.what());
    }
  }
}

void LeaderElection::update_lease() {
  std::unique_lock lock(mutex_);
  std::shared_ptr<LeaderTerm> term = leadership_.term;
  lock.unlock();
  if (term && term->get_lifecycle().is_stopped()) {
    term.reset();
    end_term();
  }

  const Milliseconds start_time = runtime_.get_monotonic_time();
  std::string leader = node_name_;
  if (term) {
    if (!is_sole_writer_) renew_lease(database_, term->get_store().get_epoch(), kLeaseDuration);
  } else {
    const LeaseAttempt attempt = acquire_lease(database_, node_name_, kLeaseDuration);
    leader = attempt.holder;
    if (attempt.epoch) {
      is_sole_writer_ = attempt.is_sole_writer;
      spdlog::info("coordinator={} leads in epoch={}", node_name_, *attempt.epoch);
      term = std::make_shared<LeaderTerm>(config_, database_, *attempt.epoch, transport_, runtime_);
    }
  }
  lock.lock();
  leadership_.term = term;
  leadership_.leader = leader;
  lease_expiry_time_ = start_time + kLeaseDuration;
  lock.unlock();
  if (term) term->get_lifecycle().load_jobs();
}

void LeaderElection::end_term() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<LeaderTerm> term = std::exchange(leadership_.term, nullptr);
  leadership_.leader.clear();
  lock.unlock();
  if (!term) return;
  term->stop();
  spdlog::info("coordinator={} ends epoch={}", node_name_, term->get_store().get_epoch());
  if (is_sole_writer_) return;
  try {
    renew_lease(database_, term->get_store().get_epoch(), Milliseconds(0));
  } catch (const Error& error) {
    spdlog::info("cannot release the lease: {}", error.what());
  }
}

void LeaderElection::record_error(const std::string& message) {
  const std::scoped_lock lock(mutex_);
  if (!message.empty() && message != leadership_.store_error) spdlog::warn("{}", message);
  leadership_.store_error = message;
}

void LeaderElection::stop() {
  std::call_once(stop_flag_, [this] {
    thread_.request_stop();
    thread_.join();
    end_term();
  });
}

}  // namespace coreset
