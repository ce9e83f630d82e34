#include "api/job_json.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

TEST(JobJsonTest, ChangedRowShareIsNullForAResultThatNeverMeasuredIt) {
  proto::JobRecord record;
  record.mutable_result()->mutable_drift()->add_distances(3);
  EXPECT_EQ(encode_report(record)["drift"]["changed_row_share"], Json());
  record.mutable_result()->mutable_solver()->set_iteration_count(1);
  EXPECT_EQ(encode_report(record)["drift"]["changed_row_share"], 0);
}

}  // namespace
}  // namespace coreset
