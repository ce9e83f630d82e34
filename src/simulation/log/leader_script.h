// The start that the log's scripted tests share.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/log/log_world.h"

namespace coreset {

// Runs `script` with a leader of the job store s0 and of `relay_count` members, which are all current.
inline void run_leader(std::size_t relay_count, const std::function<void(LogWorld&, LogWorld::Leader&)>& script,
                       std::size_t spare_relay_count = 0) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    LogWorld world(seed, {.relay_count = relay_count + spare_relay_count, .member_relay_count = relay_count});
    world.run_script([&] {
      LogWorld::Leader leader{.store = "s0"};
      world.open_log(leader);
      world.commit_entry(*leader.log);
      world.get_scheduler().sleep_for(Milliseconds(1000));
      script(world, leader);
    });
    ASSERT_EQ(world.get_violation(), "");
  }
}

}  // namespace coreset
