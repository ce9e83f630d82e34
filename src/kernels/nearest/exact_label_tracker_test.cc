#include "kernels/nearest/exact_label_tracker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"
#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

// Applies up to `max_count` random changes: small and large moves, relocations, duplicates, appends and removals.
void change_centers(MatrixView points, std::size_t max_count, RandomStream& random, Float64Matrix& centers) {
  for (std::size_t count = random.draw_index(max_count + 1); count > 0; --count) {
    const std::size_t kind = random.draw_index(8);
    if (kind == 0 && centers.get_row_count() > 1) centers.resize_rows(centers.get_row_count() - 1);
    if (kind == 1) centers.resize_rows(centers.get_row_count() + 1);
    const std::size_t k = centers.get_row_count();
    const std::span<double> center = centers.get_row(kind == 1 ? k - 1 : random.draw_index(k));
    const std::span<const float> row = points.get_row(random.draw_index(points.row_count));
    const std::span<const double> other = centers.get_row(random.draw_index(k));
    const double step = std::pow(10, -8 * random.draw_uniform() * random.draw_uniform());
    for (std::size_t column = 0; column < center.size(); ++column) {
      if (kind == 1 || kind == 2) center[column] = row[column];
      if (kind == 3) center[column] = other[column];
      if (kind >= 4) center[column] += step * (row[column] - center[column]);
      if (kind >= 6) center[column] = static_cast<float>(center[column]);
    }
  }
}

void expect_exact_state(const ExactLabelTracker& tracker, MatrixView points, const CenterSet& centers) {
  const Assignment expected = find_nearest_centers(points, centers);
  const SavedLabels actual = tracker.get_saved_labels(0, points.row_count);
  ASSERT_TRUE(std::ranges::equal(actual.labels, expected.labels));
  ASSERT_TRUE(std::ranges::equal(actual.costs, expected.costs));
  for (std::size_t row = 0; row < points.row_count; row += 1 + points.row_count / 100) {
    for (std::size_t center = 0; center < centers.get_count(); ++center) {
      if (center == actual.labels[row]) continue;
      ASSERT_LE(actual.other_costs[row], centers.compute_cost(points.get_row(row), center));
    }
  }
}

// Each step updates the last tracker, or starts one from pieces of the earlier ones.
void check_random_history(PointKind kind, std::size_t row_count, std::size_t k, std::size_t dimension, int step_count) {
  SCOPED_TRACE(testing::Message() << "kind=" << static_cast<int>(kind) << " k=" << k << " dimension=" << dimension);
  const Matrix points = make_points(kind, row_count, dimension, 1);
  Float64Matrix centers = convert_matrix<double>(make_points(kind, k, dimension, 2).get_view());
  RandomStream random{k, dimension, static_cast<std::uint64_t>(kind)};
  std::deque<ExactLabelTracker> trackers;
  for (int step = 0; step < step_count; ++step) {
    if (step % 3 == 0) {
      std::vector<SavedLabels> saved;
      for (std::size_t piece = 0; piece < 3 && !trackers.empty(); ++piece) {
        const ExactLabelTracker& source = piece == 0 ? trackers[random.draw_index(trackers.size())] : trackers.back();
        saved.push_back(source.get_saved_labels(piece * row_count / 3, (piece + 1) * row_count / 3 - 5));
      }
      trackers.emplace_back(points).assign(centers, saved);
    } else {
      trackers.back().update(centers);
    }
    ASSERT_NO_FATAL_FAILURE(expect_exact_state(trackers.back(), points, centers)) << "step=" << step;
    change_centers(points, step % 2 == 0 ? 2 : k / 3 + 1, random, centers);
  }
}

TEST(ExactLabelTrackerTest, EveryHistoryOfCentersGivesTheResultOfASearchFromNothing) {
  for (const PointKind kind : kPointKinds) {
    for (const auto& [k, dimension] : {std::pair{1UZ, 4UZ}, {9, 1}, {40, 3}, {70, 20}, {400, 100}})
      check_random_history(kind, 1000, k, dimension, 24);
  }
}

TEST(ExactLabelTrackerTest, ResultIsExactInThePrincipalSubspace) {
  for (const PointKind kind : {PointKind::kMixture, PointKind::kSparseCounts})
    check_random_history(kind, 25000, 2600, 128, 4);
}

TEST(ExactLabelTrackerTest, ResultIsExactInEachConfiguration) {
  run_in_each_configuration([] { check_random_history(PointKind::kMixture, 1000, 300, 100, 6); });
}

TEST(ExactLabelTrackerTest, SmallMovesOfSeparatedCentersReadFewRows) {
  const Matrix points = make_points(PointKind::kMixture, 5000, 64, 1);
  Matrix centers(100, 64);
  for (std::size_t center = 0; center < 100; ++center) {
    for (std::size_t column = 0; column < 64; ++column)
      centers.get_row(center)[column] = static_cast<float>(4 * RandomStream{center, column}.draw_uniform() - 2);
  }
  ExactLabelTracker previous(points);
  previous.assign(centers);
  ExactLabelTracker tracker(points);

  centers.get_row(3)[0] += 0.2F;
  tracker.assign(centers, {{previous.get_saved_labels(0, 4900)}});
  const ExactLabelTracker::Work restored = tracker.get_work();
  centers.get_row(7)[0] += 0.2F;
  const Assignment& assignment = tracker.update(centers);

  EXPECT_EQ(restored.changed_center_count, 1);
  EXPECT_EQ(restored.searched_row_count, 100);
  EXPECT_EQ(tracker.get_work().scanned_row_count, std::ranges::count(assignment.labels, 7));
  EXPECT_EQ(tracker.get_work().searched_row_count, 0);
}

}  // namespace
}  // namespace coreset
