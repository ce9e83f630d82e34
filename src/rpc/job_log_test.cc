#include "rpc/job_log.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::size_t kPlanSizeBytes = 1000;

JobLog make_log(std::initializer_list<std::string> entries, proto::EntryScope scope = proto::ENTRY_SCOPE_JOB) {
  JobLog log;
  for (const std::string& entry : entries) log.append_entry(entry, scope);
  return log;
}

class JobLogTest : public testing::Test {
 protected:
  // Sends a new job's log of one entry as a caller would, and returns the size of all suffixes.
  std::size_t deliver_entry(const std::string& entry, proto::EntryScope scope) {
    const JobLog sender = make_log({entry}, scope);
    JobLog log;
    LogReceiver receiver;
    std::size_t size_bytes = 0;
    for (int attempt = 0; attempt < 2 && log.get_size() == 0; ++attempt) {
      const proto::LogSuffix suffix = sender.make_suffix(1, receiver);
      size_bytes += suffix.ByteSizeLong();
      if (const auto gap = log.merge_suffix(suffix, "job", cache_)) receiver.record_gap(*gap);
    }
    EXPECT_TRUE(log.get_size() == 1 && log.get_entry(0) == entry && log.get_scope(0) == scope);
    return size_bytes;
  }

  EntryCache cache_{2 * kPlanSizeBytes};
};

TEST_F(JobLogTest, DuplicateAndOutdatedSuffixesAddNothing) {
  const JobLog sender = make_log({"a", "b", "c"});
  JobLog receiver;
  EXPECT_FALSE(receiver.merge_suffix(sender.make_suffix(2, {0}), "job", cache_));
  EXPECT_FALSE(receiver.merge_suffix(sender.make_suffix(3, {1}), "job", cache_));
  EXPECT_FALSE(receiver.merge_suffix(sender.make_suffix(3, {1}), "job", cache_));
  EXPECT_FALSE(receiver.merge_suffix(sender.make_suffix(1, {0}), "job", cache_));
  ASSERT_EQ(receiver.get_size(), 3);
  EXPECT_EQ(receiver.get_entry(2), "c");
}

TEST_F(JobLogTest, GapIsReportedAndDivergenceIsRefused) {
  JobLog receiver = make_log({"x"});
  const JobLog sender = make_log({"a", "b", "c"});
  EXPECT_EQ(receiver.merge_suffix(sender.make_suffix(3, {2}), "job", cache_).value_or(proto::LogGap()).log_size(), 1);
  EXPECT_THROW(std::ignore = receiver.merge_suffix(sender.make_suffix(3, {1}), "job", cache_), Error);
  EXPECT_EQ(receiver.get_size(), 1);
}

TEST_F(JobLogTest, InheritedEntryTravelsAsItsDigestWhileItsLastJobIsRetained) {
  const std::string plan(kPlanSizeBytes, 'p');
  EXPECT_GT(deliver_entry(plan, proto::ENTRY_SCOPE_INHERITABLE), kPlanSizeBytes);
  EXPECT_LT(deliver_entry(plan, proto::ENTRY_SCOPE_INHERITED), 50);
  proto::CacheRetention retention;
  retention.add_job_checksums(compute_checksum(std::string_view("job")));
  cache_.apply_retention(retention);
  EXPECT_LT(deliver_entry(plan, proto::ENTRY_SCOPE_INHERITED), 50);
  retention.set_job_checksums(0, compute_checksum(std::string_view("other job")));
  cache_.apply_retention(retention);
  EXPECT_GT(deliver_entry(plan, proto::ENTRY_SCOPE_INHERITED), kPlanSizeBytes);
  EXPECT_LT(deliver_entry(plan, proto::ENTRY_SCOPE_INHERITED), 50);
}

TEST_F(JobLogTest, CacheKeepsTheMostRecentlyUsedEntriesThatOutliveTheirJob) {
  const auto is_cached = [&](char letter) {
    return deliver_entry(std::string(kPlanSizeBytes, letter), proto::ENTRY_SCOPE_INHERITED) < kPlanSizeBytes;
  };
  deliver_entry(std::string(kPlanSizeBytes, 'a'), proto::ENTRY_SCOPE_JOB);
  EXPECT_FALSE(is_cached('a'));
  EXPECT_FALSE(is_cached('b'));
  EXPECT_TRUE(is_cached('a'));
  // The cache holds eight of its largest entry, although that exceeds its size.
  for (const char letter : std::string_view("cdefghi")) EXPECT_FALSE(is_cached(letter));
  EXPECT_TRUE(is_cached('a'));
  EXPECT_FALSE(is_cached('b'));
}

}  // namespace
}  // namespace coreset
