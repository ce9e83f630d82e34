#include "relay/holder_race.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <map>
#include <utility>

#include "base/guarded.h"

namespace coreset {
namespace {

constexpr Milliseconds kPollInterval{50};
constexpr Milliseconds kMaxPollInterval = std::chrono::minutes(1);

struct RaceState {
  std::vector<HolderOutcome> outcomes;
  std::optional<Milliseconds> first_reply_time;
  std::stop_source call_ended;
};

HolderOutcome try_call_holder(const HolderRace& race, std::size_t index, const std::stop_token& stop_token) {
  try {
    return {.reply = race.call_holder(index, stop_token)};
  } catch (...) {
    return {.failure = std::current_exception()};
  }
}

}  // namespace

std::vector<HolderOutcome> run_holder_race(Runtime& runtime, const std::stop_token& stop_token,
                                           const HolderRace& race) {
  Guarded<RaceState> shared_state;
  shared_state.lock()->outcomes.resize(race.holder_count);
  std::stop_source cancellation;
  const std::stop_callback forward_stop(stop_token, [&] { cancellation.request_stop(); });
  const auto call_holder = [&](std::size_t index) {
    HolderOutcome outcome = try_call_holder(race, index, cancellation.get_token());
    const auto state = shared_state.lock();
    if (state->outcomes.empty()) return;  // The race has ended.
    if (outcome.reply && !state->first_reply_time) state->first_reply_time = runtime.get_monotonic_time();
    state->outcomes[index] = std::move(outcome);
    state->call_ended.request_stop();
  };
  if (race.holder_count == 1) {
    call_holder(0);
    return std::exchange(shared_state.lock()->outcomes, {});
  }

  std::vector<std::shared_future<void>> tasks;
  const boost::scope::scope_exit end_calls([&] {
    cancellation.request_stop();
    for (const auto& task : tasks) task.wait();
  });
  const Milliseconds start_time = runtime.get_monotonic_time();
  std::map<std::size_t, Milliseconds> call_times;  // By holder index.
  std::optional<Milliseconds> peer_duration;
  while (true) {
    const Milliseconds now = runtime.get_monotonic_time();
    // The peers need a moment to start their calls.
    if (!peer_duration && now - start_time >= kPollInterval && race.have_peers_answered())
      peer_duration = now - start_time;
    auto state = shared_state.lock();
    const auto start_call = [&](std::size_t index) {
      state->outcomes[index] = {};
      call_times[index] = now;
      std::erase_if(tasks,
                    [](const auto& task) { return task.wait_for(Milliseconds(0)) == std::future_status::ready; });
      tasks.push_back(runtime.start_task([&, index] { call_holder(index); }));
    };
    bool has_open_call = false;
    bool has_live_call = false;
    bool has_timely_call = false;
    std::optional<std::size_t> deferred_index;
    for (const auto& [index, call_time] : call_times) {
      const HolderOutcome& outcome = state->outcomes[index];
      if (outcome.failure && race.is_deferred(index, outcome.failure)) deferred_index = index;
      if (outcome.reply || outcome.failure) continue;
      has_open_call = true;
      if (race.is_silent(index, call_time)) continue;
      has_live_call = true;
      has_timely_call |= !peer_duration || now - call_time < 2 * *peer_duration + kHedgeDelay;
    }
    const bool needs_hedge = !state->first_reply_time && !has_timely_call;
    if (call_times.size() < race.holder_count && (race.calls_every_holder || (needs_hedge && !deferred_index))) {
      start_call(call_times.size());
      continue;
    }
    Milliseconds wait_time = std::clamp((now - start_time) / 16, kPollInterval, kMaxPollInterval);
    if (state->first_reply_time) {
      wait_time = race.calls_every_holder ? *state->first_reply_time + kHedgeDelay - now : Milliseconds(0);
    }
    if (!has_open_call || (deferred_index && !has_live_call) || wait_time <= Milliseconds(0)) {
      return std::exchange(state->outcomes, {});
    }
    if (needs_hedge && deferred_index && now - call_times[*deferred_index] >= kPollInterval)
      start_call(*deferred_index);
    const std::stop_token call_ended = (state->call_ended = {}).get_token();
    state.unlock();
    runtime.sleep_for(wait_time, call_ended);
  }
}

}  // namespace coreset
