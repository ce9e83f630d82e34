#include "algorithm/solver/challenger.h"

#include <gtest/gtest.h>

#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/block_search.h"

namespace coreset {
namespace {

constexpr std::size_t kDayCount = 8;
constexpr std::size_t kRowsPerCenter = 250;

// The coreset of a large job, whose rows form separated segments of equal size that are normal at first.
class SegmentedCoreset {
 public:
  using ChangeRow = std::function<void(std::size_t segment, std::span<float> residual, RandomStream& random)>;

  SegmentedCoreset(std::size_t segment_count, std::size_t centers_per_segment, std::size_t dimension)
      : options_{.k = segment_count * centers_per_segment},
        means_(segment_count, dimension),
        rows_{Matrix(kRowsPerCenter * options_.k, dimension), std::vector<double>(kRowsPerCenter * options_.k, 1)},
        centers_(options_.k, dimension) {
    RandomStream random{1};
    // One solution serves all segments. Like a job's, it is fitted to more rows than the coreset's.
    WeightedPoints residuals{Matrix(400 * centers_per_segment, dimension),
                             std::vector<double>(400 * centers_per_segment, 1)};
    for (float& value : residuals.points.get_mutable_view().get_values())
      value = static_cast<float>(random.draw_normal());
    const Float64Matrix offsets = solve_kmeans(residuals, {.k = centers_per_segment}).clusters.means;
    for (float& value : means_.get_mutable_view().get_values()) value = static_cast<float>(6 * random.draw_normal());
    for (std::size_t center = 0; center < options_.k; ++center) {
      std::ranges::transform(offsets.get_row(center % centers_per_segment),
                             means_.get_row(center / centers_per_segment), centers_.get_row(center).begin(),
                             std::plus());
    }
    replace_days(kDayCount, nullptr);
    MemorySampler sampler(rows_, {kDayCount, kDayCount - 1});
    baseline_ = measure_baseline(sampler, options_, {.centers = centers_});
  }

  [[nodiscard]] bool has_baseline() const { return baseline_.has_value(); }

  // Returns whether the centers are challenged once the first `day_count` days have been replaced.
  bool challenge_after(std::size_t day_count, const ChangeRow& change_row) {
    replace_days(day_count, change_row);
    MemorySampler sampler(rows_, {kDayCount, day_count - 1});
    return challenge_centers(sampler, options_, baseline_.value(), centers_, run_test_pair);
  }

 private:
  void replace_days(std::size_t day_count, const ChangeRow& change_row) {
    ++revision_;
    run_parallel(rows_.weights.size(), [&](std::size_t index) {
      if (index % kDayCount >= day_count) return;
      RandomStream random{revision_, index};
      const std::size_t segment = random.draw_index(means_.get_row_count());
      const std::span<float> row = rows_.points.get_row(index);
      for (float& value : row) value = static_cast<float>(random.draw_normal());
      if (change_row) change_row(segment, row, random);
      std::ranges::transform(row, means_.get_row(segment), row.begin(), std::plus());
    });
  }

  SolverOptions options_;
  Matrix means_;
  WeightedPoints rows_;
  Float64Matrix centers_;
  std::optional<proto::ChallengerBaseline> baseline_;
  std::uint64_t revision_ = 0;
};

// No moment below the fourth changes. Once the window is full, a cold job gains 3%.
TEST(LargeChallengerTest, FindsBinaryColumnsInsideSegments) {
  constexpr std::size_t kDimension = 16;
  SegmentedCoreset coreset(/*segment_count=*/512, /*centers_per_segment=*/8, kDimension);

  EXPECT_FALSE(coreset.challenge_after(kDayCount / 2, nullptr));
  EXPECT_TRUE(
      coreset.challenge_after(kDayCount / 2, [](std::size_t segment, std::span<float> row, RandomStream& random) {
        for (std::size_t offset = 0; offset < 3; ++offset)
          row[(segment + offset) % kDimension] = random.draw_index(2) == 0 ? 1 : -1;
      }));
}

// A segment has more topics than a block has centers, and over all segments the covariance barely changes.
TEST(LargeChallengerTest, FindsWeakTopicsInsideLargeSegments) {
  constexpr std::size_t kDimension = 32;
  constexpr std::size_t kTopicCount = 256;
  SegmentedCoreset coreset(/*segment_count=*/10, kTopicCount, kDimension);

  EXPECT_FALSE(coreset.challenge_after(kDayCount / 4, nullptr));
  EXPECT_TRUE(
      coreset.challenge_after(kDayCount / 4, [](std::size_t segment, std::span<float> row, RandomStream& random) {
        RandomStream topic{segment, random.draw_index(kTopicCount), 0};
        for (float& value : row)
          value = static_cast<float>(std::sqrt(0.8) * value + std::sqrt(0.2) * topic.draw_normal());
      }));
}

// Independent samples would miss a sixth of the blocks in 13 nights.
TEST(LargeChallengerTest, EveryBlockIsSearchedOnceIn13Nights) {
  constexpr std::size_t kBlockCount = 64;
  RandomStream random{1};
  std::vector<double> costs(kBlockCount);
  std::vector<std::uint32_t> last_nights(kBlockCount);
  for (std::uint32_t night = 1; night <= 100; ++night) {
    for (double& cost : costs) cost = 1 + 0.01 * random.draw_normal();

    const std::vector<ChosenBlock> blocks = choose_blocks(costs, /*share=*/0.125, /*k=*/80 * kBlockCount, night);

    EXPECT_EQ(blocks.size(), kBlockCount / 8);
    for (const ChosenBlock& block : blocks) last_nights[block.index] = night;
    EXPECT_LT(night - std::ranges::min(last_nights), 13);
  }
}

TEST(LargeChallengerTest, CoresetWhoseGainsAreTooNoisyHasNoBaseline) {
  EXPECT_FALSE(SegmentedCoreset(/*segment_count=*/32, /*centers_per_segment=*/8, /*dimension=*/16).has_baseline());
}

}  // namespace
}  // namespace coreset
