#include "coordinator/relay_client/job_operation.h"

#include <gtest/gtest.h>

#include "coordinator/testing/memory_job_context.h"
#include "coordinator/testing/test_cluster.h"
#include "job_store/testing/error_matchers.h"

namespace coreset {
namespace {

TEST(JobOperationTest, FailureOfBackgroundTaskIsReportedInsteadOfCancellation) {
  const proto::JobSpecification specification;
  VirtualTimeRuntime runtime;
  TestCluster cluster(runtime);
  MemoryJobContext context;
  const JobDependencies dependencies{.transport = cluster, .runtime = runtime, .context = context};
  ByteLedger ledger(specification, context, runtime);
  ProgressTracker progress("job", runtime);
  JobOperation operation(specification, dependencies, ledger, progress);

  EXPECT_THROW(operation.run_task([] { throw Error(ErrorCode::kDeadlineExceeded, "blocked"); }), Error);

  EXPECT_THAT([&] { operation.check_running(); }, throws_error(ErrorCode::kDeadlineExceeded, "blocked"));
}

}  // namespace
}  // namespace coreset
