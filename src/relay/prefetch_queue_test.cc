#include "relay/prefetch_queue.h"

#include <gmock/gmock.h>

#include <future>
#include <semaphore>
#include <vector>

#include "base/error.h"

namespace coreset {
namespace {

// Its clock advances only in a sleep with `has_timeouts`. Any other sleep lasts until its token is signaled.
class SignalingRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override { return time; }
  Milliseconds get_unix_time() override { return time; }
  void sleep_for(Milliseconds duration, std::stop_token stop_token) override {
    sleeps.release();
    if (has_timeouts) time += duration;
    if (!has_timeouts) get_system_runtime().sleep_for(std::chrono::hours(1), stop_token);
  }
  std::shared_future<void> start_task(std::function<void()> task) override {
    return get_system_runtime().start_task(std::move(task));
  }
  std::uint64_t generate_identifier() override { return 1; }

  bool has_timeouts = false;
  Milliseconds time{0};
  std::counting_semaphore<> sleeps{0};
};

class PrefetchQueueTest : public testing::Test {
 protected:
  // Returns once the call waits.
  std::future<bool> start_call(std::uint64_t rank, bool should_fail = false) {
    std::future<bool> outcome = std::async(std::launch::async, [=, this] {
      return queue.run_call(rank, [&] {
        ranks.push_back(rank);
        if (should_fail) throw Error(ErrorCode::kUnavailable, "a site is down");
      });
    });
    runtime.sleeps.acquire();
    return outcome;
  }

  SignalingRuntime runtime;
  PrefetchQueue queue{runtime};
  std::vector<std::uint64_t> ranks;
};

TEST_F(PrefetchQueueTest, WaitingCallsRunByRankOnceTheQueueIsOpen) {
  std::vector<std::future<bool>> outcomes;
  for (const std::uint64_t rank : {3, 1, 2}) outcomes.push_back(start_call(rank));

  queue.open_queue();
  queue.close_unopened_queue();

  for (std::future<bool>& outcome : outcomes) EXPECT_TRUE(outcome.get());
  EXPECT_THAT(ranks, testing::ElementsAre(1, 2, 3));
}

TEST_F(PrefetchQueueTest, FailedCallRefusesTheLaterOnes) {
  std::future<bool> first = start_call(1, /*should_fail=*/true);
  std::future<bool> second = start_call(2);

  queue.open_queue();

  EXPECT_THROW(first.get(), Error);
  EXPECT_FALSE(second.get());
}

TEST_F(PrefetchQueueTest, QueueThatWasClosedUnopenedStaysClosed) {
  std::future<bool> outcome = start_call(1);

  queue.close_unopened_queue();
  queue.open_queue();

  EXPECT_FALSE(outcome.get());
  EXPECT_THAT(ranks, testing::IsEmpty());
}

TEST_F(PrefetchQueueTest, CallIsRefusedAfterTheTimeout) {
  runtime.has_timeouts = true;
  EXPECT_FALSE(start_call(1).get());
}

}  // namespace
}  // namespace coreset
