#include "coordinator/relay_client/progress_tracker.h"

#include <gtest/gtest.h>

#include "coordinator/testing/memory_job_context.h"
#include "coordinator/testing/test_cluster.h"

namespace coreset {
namespace {

struct StepInterval {
  const char* step;
  int start_tick;
  int end_tick;
};

constexpr Milliseconds kTick{100};

class ProgressTrackerTest : public testing::Test {
 protected:
  ProgressTrackerTest() { restart_tracker(); }

  void restart_tracker() {
    tracker.emplace("job", runtime);
    tracker->restore_steps(context, proto::JOB_KIND_CLUSTER, submit_time);
  }

  proto::JobProgress get_progress() {
    proto::JobProgress progress;
    tracker->fill_progress(progress);
    return progress;
  }

  void run_step(const std::string& step, int tick_count) {
    tracker->start_step(step);
    runtime.sleep_for(tick_count * kTick, {});
    tracker->finish_step(step);
  }

  // Returns the largest difference between the completed fraction and the fraction of the time that has passed.
  double measure_max_error(const std::vector<StepInterval>& steps) {
    double max_error = 0;
    for (int tick = 0; tick <= steps.back().end_tick; ++tick, runtime.sleep_for(kTick, {})) {
      for (const auto& [step, start_tick, end_tick] : steps) {
        if (tick == start_tick) tracker->start_step(step);
        if (step == std::string("coreset") && tick > start_tick && tick <= end_tick)
          tracker->advance_transfer(1.0 / (end_tick - start_tick));
        if (tick == end_tick) tracker->finish_step(step);
      }
      max_error =
          std::max(max_error, std::abs(get_progress().completed_fraction() - (1.0 * tick / steps.back().end_tick)));
    }
    return max_error;
  }

  VirtualTimeRuntime runtime;
  Milliseconds submit_time = runtime.get_unix_time();
  MemoryJobContext context;
  std::optional<ProgressTracker> tracker;
};

TEST_F(ProgressTrackerTest, FractionFollowsTheTimeOfAJobThatMostlyComputes) {
  EXPECT_LT(measure_max_error({{"pin", 0, 1},
                               {"measure", 1, 1},
                               {"seed", 1, 6},
                               {"count", 6, 9},
                               {"sample", 9, 37},
                               {"anchors", 37, 49},
                               {"coreset", 49, 69},
                               {"solve", 49, 94},
                               {"refine", 94, 142},
                               {"calibrate", 142, 148},
                               {"store", 148, 149}}),
            0.2);
}

TEST_F(ProgressTrackerTest, FractionFollowsTheTimeOfAJobThatMostlyTransfers) {
  EXPECT_LT(measure_max_error({{"pin", 0, 5},
                               {"measure", 5, 7},
                               {"seed", 7, 20},
                               {"count", 20, 25},
                               {"sample", 25, 40},
                               {"anchors", 40, 50},
                               {"coreset", 50, 290},
                               {"solve", 50, 140},
                               {"refine", 140, 190},
                               {"calibrate", 190, 295},
                               {"store", 295, 300}}),
            0.2);
}

TEST_F(ProgressTrackerTest, BlockedTimeChangesNoEstimate) {
  for (const char* step : {"pin", "measure", "seed"}) run_step(step, 10);
  tracker->start_step("count");
  const proto::JobProgress before = get_progress();
  tracker->set_blocking_nodes("east", "count", {proto::BlockingNode()});
  runtime.sleep_for(1000 * kTick, {});
  EXPECT_FALSE(get_progress().has_remaining_seconds());
  tracker->set_blocking_nodes("east", "count", {});
  EXPECT_GT(before.remaining_seconds(), 0);
  EXPECT_EQ(get_progress().remaining_seconds(), before.remaining_seconds());
  EXPECT_EQ(get_progress().completed_fraction(), before.completed_fraction());
}

TEST_F(ProgressTrackerTest, FinishedStepsKeepTheirTimesWhenARestartReplaysThem) {
  run_step("pin", 10);
  run_step("measure", 20);
  tracker->start_step("seed");
  runtime.sleep_for(50 * kTick, {});
  restart_tracker();
  run_step("measure", 0);
  run_step("seed", 10);
  std::string times;
  for (const proto::JobProgress progress = get_progress(); const proto::StepTime& step : progress.steps()) {
    times += fmt::format("{} {}-{} ", step.step(), step.start_seconds(), step.end_seconds());
  }
  EXPECT_EQ(times, "pin 0-1 measure 1-3 seed 8-9 ");
}

}  // namespace
}  // namespace coreset
