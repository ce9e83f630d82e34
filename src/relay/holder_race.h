#pragma once

#include <cstddef>
#include <exception>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace coreset {

// The time that a holder may be silent, or take beyond its peers, before another one is asked.
inline constexpr Milliseconds kHedgeDelay{500};

// One request to the holders of a site, in order of preference.
struct HolderRace {
  std::size_t holder_count = 0;
  // Returns the holder's reply. Must end soon after `stop_token` is signaled.
  std::function<std::string(std::size_t holder_index, std::stop_token stop_token)> call_holder;
  // Whether the calls to other sites, which started at about the same time, have mostly ended.
  std::function<bool()> have_peers_answered;
  // Whether the heartbeats of a holder that was called at `call_time` have stopped.
  std::function<bool(std::size_t holder_index, Milliseconds call_time)> is_silent;
  // Whether a holder that failed with `failure` is expected to answer the next attempt.
  std::function<bool(std::size_t holder_index, const std::exception_ptr& failure)> is_deferred;
  // Calls all holders at once, and waits up to kHedgeDelay after the first reply for the others.
  bool calls_every_holder = false;
};

// Neither field is set for a holder that was not called, or whose call the race cancelled.
struct HolderOutcome {
  std::optional<std::string> reply;
  std::exception_ptr failure;
};

// Calls the first holder, and the next one whenever all calls so far have failed or are silent, or have taken
// kHedgeDelay more than twice the peers' time. A deferred holder is called again instead, for as long as another call
// is open and not silent. Then, or after a reply, cancels the remaining calls. Returns one outcome per holder.
[[nodiscard]] std::vector<HolderOutcome> run_holder_race(Runtime& runtime, const std::stop_token& stop_token,
                                                         const HolderRace& race);

}  // namespace coreset
