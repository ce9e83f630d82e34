#include "coordinator/results/stored_coreset.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "coordinator/results/stored_calibration.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/testing/memory_job_context.h"

namespace coreset {
namespace {

class ResultReaderTest : public testing::Test {
 protected:
  // One cluster, whose only row is appended.
  ResultReaderTest() {
    stored.set_format_version(kResultFormatVersion);
    stored.set_dimension(2);
    stored.set_value_scale(1);
    Calibration calibration{{5}, {1}, Float64Matrix(1, 2), {0}};
    std::ranges::copy(std::array{3.0, 4.0}, calibration.offsets.get_row(0).begin());
    encode_calibration(calibration, {.weights = {5}, .costs = {0}}, stored);
  }

  WeightedPoints read_coreset() {
    blobs.store_blob(kResultKey, stored.SerializeAsString());
    return open_result(blobs)->decode_coreset(2);
  }

  void expect_data_loss() {
    EXPECT_THAT([&] { read_coreset(); },
                testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::kDataLoss)));
  }

  MemoryJobContext blobs;
  proto::StoredCoreset stored;
};

TEST_F(ResultReaderTest, ConsistentTablesAreDecoded) {
  const WeightedPoints coreset = read_coreset();
  EXPECT_THAT(coreset.points.get_view().get_values(), testing::ElementsAre(3, 4));
  EXPECT_THAT(coreset.weights, testing::ElementsAre(5));
}

TEST_F(ResultReaderTest, AppendedClusterBeyondTheTablesIsDataLoss) {
  stored.set_appended_clusters(0, 1);
  expect_data_loss();
}

TEST_F(ResultReaderTest, TablesOfDifferentSizesAreDataLoss) {
  stored.clear_offsets();
  expect_data_loss();
}

TEST_F(ResultReaderTest, PartWithoutAHeaderIsDataLoss) {
  stored.add_parts();
  expect_data_loss();
}

TEST_F(ResultReaderTest, DimensionOfZeroIsDataLoss) {
  stored.set_dimension(0);
  expect_data_loss();
}

}  // namespace
}  // namespace coreset
