#include "coordinator/relay_client/link_window.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>

namespace coreset {
namespace {

std::int64_t count_thread_waits() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}

TEST(LinkWindowTest, RangeThatEndsWakesFewOfTheWaitingTasks) {
  constexpr std::size_t kTransferCount = 8;
  constexpr std::uint64_t kTransferBytes = 8 << 20;
  Runtime& runtime = get_system_runtime();
  LinkWindow window(runtime);
  std::atomic<std::int64_t> range_count = 0;
  std::atomic<std::uint64_t> moved_bytes = 0;
  const std::int64_t initial_wait_count = count_thread_waits();

  run_concurrently(runtime, kTransferCount, kTransferCount, [&](std::size_t rank) {
    std::vector<ByteRange> missing{{0, kTransferBytes}};
    window.transfer_ranges(rank, LinkWindow::kMaxConnectionCount, missing, [&](ByteRange range) {
      runtime.sleep_for(Milliseconds(2), {});
      ++range_count;
      const std::uint64_t size_bytes = std::min<std::uint64_t>(range.size_bytes, 64 << 10);
      moved_bytes += size_bytes;
      return RangeOutcome{size_bytes, Milliseconds(2)};
    });
  });

  EXPECT_EQ(moved_bytes, kTransferCount * kTransferBytes);
  EXPECT_LT((count_thread_waits() - initial_wait_count) / range_count, 20);
}

TEST(LinkWindowTest, PrecedenceDelaysOnlyTheRangesOfHigherRanks) {
  Runtime& runtime = get_system_runtime();
  LinkWindow window(runtime);
  std::atomic<int> range_count = 0;
  const auto transfer_range = [&](std::uint64_t rank) {
    std::vector<ByteRange> missing{{0, 1}};
    window.transfer_ranges(rank, 1, missing, [&](ByteRange range) {
      ++range_count;
      return RangeOutcome{range.size_bytes};
    });
  };

  std::shared_future<void> later_task;
  window.run_with_precedence(2, [&] {
    later_task = runtime.start_task([&] { transfer_range(3); });
    transfer_range(1);
    EXPECT_EQ(later_task.wait_for(Milliseconds(50)), std::future_status::timeout);
    EXPECT_EQ(range_count, 1);
  });
  later_task.get();

  EXPECT_EQ(range_count, 2);
}

}  // namespace
}  // namespace coreset
