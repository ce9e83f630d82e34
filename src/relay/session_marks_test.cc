#include "relay/session_marks.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "storage/file_system/memory/memory_file_system.h"

namespace coreset {
namespace {

constexpr std::uint64_t kStepBytes = 100;

void cover_bytes(SessionMarks::Mark& mark, std::uint64_t size_bytes) {
  mark.cover_bytes([=] { return size_bytes; }, kStepBytes);
}

TEST(SessionMarksTest, BoundSurvivesPowerLossAndFollowsTheBytesDown) {
  for (const double survival_probability : {0, 1}) {
    MemoryFileSystem disk;
    SessionMarks marks(disk, "/");
    SessionMarks::Mark mark(&marks, 7);
    for (const std::uint64_t size_bytes : {5000, 5050, 3000}) cover_bytes(mark, size_bytes);
    EXPECT_EQ(marks.find_former_bound(7), std::nullopt);
    disk.sync_directory("/");
    disk.simulate_crash(survival_probability);

    const SessionMarks restarted(disk, "/");
    EXPECT_EQ(restarted.find_former_bound(7).value().size_bytes,
              (survival_probability == 1 ? 3000 : 5000) + kStepBytes);
    EXPECT_EQ(restarted.find_former_bound(7).value().raise_count, 1);
    EXPECT_EQ(restarted.find_former_bound(8), std::nullopt);
  }
}

TEST(SessionMarksTest, NewSessionsReplaceTheOldestAcrossRestarts) {
  MemoryFileSystem disk;
  for (std::uint64_t session_id = 1; session_id <= 300; ++session_id) {
    SessionMarks marks(disk, "/");
    const SessionMarks::Mark mark(&marks, session_id);
  }
  EXPECT_EQ(SessionMarks(disk, "/").find_former_bound(200).value().size_bytes, 0);
  EXPECT_EQ(SessionMarks(disk, "/").find_former_bound(100), std::nullopt);
}

TEST(SessionMarksTest, FailedWriteStopsTheSessionAndLaterSessionsWorkWithoutABound) {
  MemoryFileSystem disk;
  SessionMarks marks(disk, "/");
  SessionMarks::Mark mark(&marks, 1);
  disk.set_fault_hook([](FileOperation, const auto&) { throw Error(ErrorCode::kUnavailable, "input/output error"); });
  EXPECT_THROW(cover_bytes(mark, 5000), Error);
  EXPECT_THROW(cover_bytes(mark, 5000), Error);
  EXPECT_TRUE(mark.has_failed());

  disk.set_fault_hook({});
  SessionMarks::Mark next_mark(&marks, 2);
  cover_bytes(next_mark, 5000);
  EXPECT_FALSE(next_mark.has_failed());
  EXPECT_EQ(SessionMarks(disk, "/").find_former_bound(2), std::nullopt);
}

}  // namespace
}  // namespace coreset
