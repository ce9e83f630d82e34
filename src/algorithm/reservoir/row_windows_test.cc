#include <gtest/gtest.h>

#include <set>

#include "algorithm/coreset/anchors.h"
#include "algorithm/coreset/explained_share.h"
#include "algorithm/plan/job_plan.h"
#include "algorithm/reservoir/reservoir_clusters.h"
#include "algorithm/reservoir/test_slices.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kCenterCount = 300;
constexpr std::size_t kDimension = 32;
constexpr std::size_t kWindowRowCount = 2000;
constexpr std::size_t kWindowCount = 20;

// Models a page cache that holds one window, and the rows that were requested singly. Not thread-safe.
class WindowCache final : public RowDecoder {
 public:
  explicit WindowCache(ReservoirRows rows) : rows_(std::move(rows)) {}

  void decode_row(std::size_t index, std::span<float> output) const override {
    if (requested_rows_.erase(index) == 0 && std::exchange(window_, index / kWindowRowCount) != index / kWindowRowCount)
      ++load_count_;
    rows_.copy_row(index, output);
  }
  void prefetch_row(std::size_t /*index*/, std::size_t /*later_index*/) const override {}
  [[nodiscard]] std::size_t get_window_row_count() const override { return kWindowRowCount; }
  void request_row(std::size_t index) const override { requested_rows_.insert(index); }

  [[nodiscard]] std::size_t get_pass_count() const { return load_count_ / kWindowCount; }

 private:
  ReservoirRows rows_;
  mutable std::set<std::size_t> requested_rows_;
  mutable std::size_t window_ = 0;
  mutable std::size_t load_count_ = 0;
};

class RowWindowsTest : public testing::Test {
 protected:
  RowWindowsTest() {
    set_thread_count(1);
    reservoir.anchor_costs.assign(reservoir.weights.size(), kDimension);
    windowed = reservoir;
    windowed.points = ReservoirRows(cache, reservoir.weights.size(), kDimension);
  }
  ~RowWindowsTest() override { set_thread_count(0); }

  RandomStream random{1};
  Matrix anchors = draw_test_anchors(kCenterCount, kDimension, random);
  Reservoir reservoir = draw_test_rows(anchors, kWindowCount* kWindowRowCount, random);
  std::shared_ptr<WindowCache> cache = std::make_shared<WindowCache>(reservoir.points);
  Reservoir windowed;
  JobPlan plan{{.row_count = 10'000'000, .dimension = kDimension, .k = kCenterCount, .epsilon = 0.05}};
};

TEST_F(RowWindowsTest, RefinementTakesFewPassesAndKeepsItsLabelsAndMeans) {
  const auto refine_centers = [&](const Reservoir& rows) {
    Float64Matrix centers = convert_matrix<double>(anchors.get_view());
    NearestCenterTracker tracker(rows.points);
    ReservoirClusters clusters(rows);
    const std::vector listed(std::from_range, std::views::iota(0U, std::uint32_t{kCenterCount}));
    tracker.assign(CenterSet(centers), rows.anchor_labels);
    for (std::size_t round = 0; round < 3; ++round) {
      const ClusterTotals totals = clusters.measure_clusters(tracker.get_assignment(), centers, CenterSet(centers));
      Float64Matrix means = centers;
      clusters.visit_means(totals, centers, listed, [&](std::size_t index, std::span<const double> mean) {
        std::ranges::copy(mean, means.get_row(index).begin());
      });
      centers = std::move(means);
      // The center loses its rows, which are then searched.
      centers.get_row(round)[0] += 100;
      tracker.update(CenterSet(centers));
    }
    return std::pair(centers, tracker.get_assignment().labels);
  };

  EXPECT_TRUE(refine_centers(windowed) == refine_centers(reservoir));
  EXPECT_LT(cache->get_pass_count(), 40);
}

TEST_F(RowWindowsTest, AnchorsTakeFewPassesAndStayTheSame) {
  const auto encode_pilot_anchors = [&](const Reservoir& rows) {
    Pilot pilot{.weights = {std::from_range, rows.weights},
                .sample_count = 1e6,
                .reservoir_row_count = 1e6,
                .points = rows.points};
    for (std::uint32_t row = 0; row < rows.weights.size(); ++row)
      pilot.rows.push_back({.row = row, .cell = rows.anchor_labels[row] / (1 + row % 2), .probability = 0.04});
    return compute_anchors(pilot, {}, plan.error_budget).SerializeAsString();
  };

  EXPECT_TRUE(encode_pilot_anchors(windowed) == encode_pilot_anchors(reservoir));
  EXPECT_LT(cache->get_pass_count(), 40);
}

TEST_F(RowWindowsTest, ExplainedShareTakesOnePassAndStaysTheSame) {
  EXPECT_EQ(estimate_explained_share(windowed, anchors, plan.error_budget, 1),
            estimate_explained_share(reservoir, anchors, plan.error_budget, 1));
  EXPECT_LE(cache->get_pass_count(), 1);
}

}  // namespace
}  // namespace coreset
