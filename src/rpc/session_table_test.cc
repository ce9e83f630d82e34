#include "rpc/session_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coreset {
namespace {

using std::chrono::hours;
using testing::ElementsAre;

class SessionTableTest : public testing::Test, private Runtime {
 protected:
  std::shared_ptr<int> open_session(const std::string& job_id, std::uint64_t epoch = 1) {
    return table_.open_session(job_id, epoch, [] { return std::make_shared<int>(); });
  }

  Milliseconds time_{};
  SessionTable<int> table_{*this};

 private:
  Milliseconds get_monotonic_time() override { return time_; }
  Milliseconds get_unix_time() override { return time_; }
  void sleep_for(Milliseconds duration, std::stop_token /*stop_token*/) override { time_ += duration; }
  std::shared_future<void> start_task(std::function<void()> task) override {
    return get_system_runtime().start_task(std::move(task));
  }
  std::uint64_t generate_identifier() override { return 1; }
};

TEST_F(SessionTableTest, SessionIsFreedByTheFirstCallOfAnotherJobAfterAnIdleHour) {
  const std::weak_ptr<int> session = open_session("idle");
  time_ += hours(1);
  open_session("other");
  EXPECT_THAT(table_.list_job_ids(), ElementsAre("idle", "other"));

  time_ += Milliseconds(1);
  open_session("other");
  EXPECT_THAT(table_.list_job_ids(), ElementsAre("other"));
  EXPECT_TRUE(session.expired());
}

TEST_F(SessionTableTest, EachUseRestartsTheHour) {
  const std::shared_ptr<int> session = open_session("busy");
  for (int hour = 0; hour < 3; ++hour) {
    time_ += hours(1);
    open_session("other");
    EXPECT_EQ(open_session("busy"), session);
  }
}

TEST_F(SessionTableTest, ReleaseRejectsItsEpochAndEarlierOnesUntilItExpires) {
  const std::shared_ptr<int> session = open_session("job");
  EXPECT_EQ(table_.release_session("job", 2), session);
  EXPECT_THROW(open_session("job", 1), Error);
  EXPECT_THROW(open_session("job", 2), Error);
  EXPECT_THAT(table_.list_job_ids(), testing::IsEmpty());

  time_ += hours(2);
  open_session("other");
  EXPECT_NE(open_session("job", 2), session);
}

TEST_F(SessionTableTest, LaterEpochMayRunAReleasedJobAgain) {
  table_.release_session("job", 2);

  EXPECT_NE(open_session("job", 3), nullptr);
}

}  // namespace
}  // namespace coreset
