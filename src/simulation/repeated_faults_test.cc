#include "simulation/repeated_faults.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace coreset {
namespace {

const Workload kWorkload = make_four_region_workload(8000, 0.1);

void expect_bytes_within_budget(const RepeatedFaultOutcome& outcome) {
  const proto::JobProgress& progress = outcome.job.progress();
  EXPECT_LE(std::max(outcome.carried_bytes.total, progress.bytes().total()), progress.budget().total());
  EXPECT_LE(std::max(outcome.carried_bytes.cross_region, progress.bytes().cross_region()),
            progress.budget().cross_region());
}

TEST(RepeatedFaultsTest, JobSurvivesEachKindAndReportsAtLeastTheCarriedBytes) {
  const std::string expected_digest = run_repeated_faults(kWorkload, {}, 0).job.result().digest();
  for (const auto& [fault, fault_count] : {std::pair{RepeatedFault::kLostPartRequest, 300},
                                           {RepeatedFault::kLinkCutInDownload, 300},
                                           {RepeatedFault::kCoordinatorCrashInDownload, 40},
                                           {RepeatedFault::kRelayCrashInSample, 20},
                                           {RepeatedFault::kRelayCrashInDownload, 20},
                                           {RepeatedFault::kSiteCrashInSample, 40}}) {
    SCOPED_TRACE(kRepeatedFaultNames[std::to_underlying(fault)]);
    const RepeatedFaultOutcome outcome = run_repeated_faults(kWorkload, fault, fault_count);

    EXPECT_EQ(outcome.fault_count, fault_count);
    EXPECT_EQ(outcome.job.result().digest(), expected_digest) << outcome.job.error_message();
    EXPECT_TRUE(outcome.job.progress().bytes_are_upper_bound());
    EXPECT_GE(outcome.job.progress().bytes().total(), outcome.carried_bytes.total);
    EXPECT_GE(outcome.job.progress().bytes().cross_region(), outcome.carried_bytes.cross_region);
    expect_bytes_within_budget(outcome);
  }
}

TEST(RepeatedFaultsTest, EndlessFaultsStopTheJobWithinItsBudget) {
  for (std::size_t index = 0; index < kRepeatedFaultNames.size(); ++index) {
    SCOPED_TRACE(kRepeatedFaultNames[index]);
    const RepeatedFaultOutcome outcome = run_repeated_faults(kWorkload, static_cast<RepeatedFault>(index), UINT64_MAX);

    EXPECT_EQ(outcome.job.state(), proto::JOB_STATE_REFUSED);
    EXPECT_EQ(outcome.job.error_code(), std::to_underlying(ErrorCode::kResourceExhausted))
        << outcome.job.error_message();
    expect_bytes_within_budget(outcome);
  }
}

}  // namespace
}  // namespace coreset
