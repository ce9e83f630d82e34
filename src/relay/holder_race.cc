#include "relay/holder_race.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <utility>

#include "base/guarded.h"

namespace coreset {
namespace {

constexpr Milliseconds kPollInterval{50};
constexpr Milliseconds kMaxWait{60'000};

struct RaceState {
  std::size_t ended_count = 0;
  std::optional<Milliseconds> first_reply_time;
  std::stop_source call_ended;
};

}  // namespace

std::vector<HolderOutcome> run_holder_race(Runtime& runtime, const std::stop_token& stop_token,
                                           const HolderRace& race) {
  std::vector<HolderOutcome> outcomes(race.holder_count);
  Guarded<RaceState> shared_state;
  std::stop_source cancellation;
  const std::stop_callback forward_stop(stop_token, [&] { cancellation.request_stop(); });
  const auto call_holder = [&](std::size_t index) {
    try {
      outcomes[index].reply = race.call_holder(index, cancellation.get_token());
    } catch (...) {
      outcomes[index].failure = std::current_exception();
    }
    const auto state = shared_state.lock();
    ++state->ended_count;
    if (outcomes[index].reply && !state->first_reply_time) state->first_reply_time = runtime.get_monotonic_time();
    state->call_ended.request_stop();
  };
  const auto run_calls = [&] {
    std::vector<std::shared_future<void>> tasks;
    const boost::scope::scope_exit end_calls([&] {
      cancellation.request_stop();
      for (const auto& task : tasks) task.wait();
    });
    const Milliseconds start_time = runtime.get_monotonic_time();
    std::optional<Milliseconds> peer_duration;
    for (Milliseconds call_time = start_time;;) {
      const Milliseconds now = runtime.get_monotonic_time();
      // The peers need a moment to start their calls.
      if (!peer_duration && now - start_time >= kPollInterval && race.have_peers_answered())
        peer_duration = now - start_time;
      auto state = shared_state.lock();
      const bool have_all_ended = state->ended_count == tasks.size();
      const bool has_next = tasks.size() < race.holder_count;
      const bool is_slow = peer_duration && now - call_time >= 2 * *peer_duration + kHedgeDelay;
      if (has_next && (race.calls_every_holder || (!state->first_reply_time && (have_all_ended || is_slow)))) {
        tasks.push_back(runtime.start_task([&, index = tasks.size()] { call_holder(index); }));
        call_time = now;
        continue;
      }
      Milliseconds wait_time = has_next ? std::max(kPollInterval, (now - start_time) / 8) : kMaxWait;
      if (state->first_reply_time) {
        wait_time = race.calls_every_holder ? *state->first_reply_time + kHedgeDelay - now : Milliseconds(0);
      }
      if (have_all_ended || wait_time <= Milliseconds(0)) return;
      const std::stop_token call_ended = (state->call_ended = {}).get_token();
      state.unlock();
      runtime.sleep_for(wait_time, call_ended);
    }
  };
  if (race.holder_count == 1) {
    call_holder(0);
  } else {
    run_calls();
  }
  return outcomes;
}

}  // namespace coreset
