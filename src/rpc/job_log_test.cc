#include "rpc/job_log.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace coreset {
namespace {

JobLog make_log(std::initializer_list<const char*> entries) {
  JobLog log;
  for (const char* entry : entries) log.append_entry(entry);
  return log;
}

TEST(JobLogTest, DuplicateAndOutdatedSuffixesAddNothing) {
  const JobLog sender = make_log({"a", "b", "c"});
  JobLog receiver;
  EXPECT_TRUE(receiver.merge_suffix(sender.make_suffix(2, 0)));
  EXPECT_TRUE(receiver.merge_suffix(sender.make_suffix(3, 1)));
  EXPECT_TRUE(receiver.merge_suffix(sender.make_suffix(3, 1)));
  EXPECT_TRUE(receiver.merge_suffix(sender.make_suffix(1, 0)));
  ASSERT_EQ(receiver.get_size(), 3);
  EXPECT_EQ(receiver.get_entry(2), "c");
}

TEST(JobLogTest, GapIsReportedAndDivergenceIsRefused) {
  JobLog receiver = make_log({"x"});
  const JobLog sender = make_log({"a", "b", "c"});
  EXPECT_FALSE(receiver.merge_suffix(sender.make_suffix(3, 2)));
  EXPECT_THROW(std::ignore = receiver.merge_suffix(sender.make_suffix(3, 1)), Error);
  EXPECT_EQ(receiver.get_size(), 1);
}

}  // namespace
}  // namespace coreset
