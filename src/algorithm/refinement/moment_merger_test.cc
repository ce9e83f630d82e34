#include "algorithm/refinement/moment_merger.h"

#include <gtest/gtest.h>

#include <deque>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

constexpr double kDistortion = 2e-4;

// Runs rounds at given centers.
class MergedRegions {
 public:
  // Region i has the rows from ends[i - 1] to ends[i].
  MergedRegions(const WeightedPoints& rows, std::span<const std::size_t> ends, std::size_t k)
      : rows_(rows), centers_(k, rows.points.get_dimension(), 0), merger_(k, centers_.get_dimension(), ends.size()) {
    for (std::size_t first = 0; const std::size_t end : ends) {
      regions_.emplace_back(WeightedView(rows.points.get_view().slice_rows(first, end - first),
                                         std::span(rows.weights).subspan(first, end - first)),
                            MatrixView(), k);
      first = end;
    }
  }

  // `weights` is what the regions are told.
  void run_round(MatrixView center_changes, std::span<const double> weights) {
    proto::CenterUpdate& update = updates_.emplace_back();
    update.set_center_count(weights.size());
    update.set_mean_distortion(kDistortion);
    update.add_differences(encode_changes(center_changes, std::vector<float>(weights.size()), kFirstCenterBitCount));
    merger_.move_centers(update.differences(0), centers_);
    merger_.describe_clusters(weights, update);
    log_.push_back(&update);
    std::vector<proto::RegionMoments> replies;
    size_bytes = 0;
    for (TestRegion& region : regions_)
      size_bytes += replies.emplace_back(region.refinement.compute_reply(log_)).ByteSizeLong();
    moments = merger_.merge_replies(replies, /*has_variances=*/false, centers_).moments;
    is_precise = merger_.are_sums_precise(moments, kDistortion);
  }

  // Returns the cost of the means' errors, over the total cost.
  [[nodiscard]] double measure_distortion() const {
    const Float64Moments expected =
        compute_cluster_moments(rows_.points, rows_.weights, find_nearest_centers(rows_.points, centers_), centers_);
    double error = 0;
    for (std::size_t cluster = 0; cluster < expected.weights.size(); ++cluster) {
      error += expected.weights[cluster] *
               compute_float64_cost(moments.means.get_row(cluster), expected.means.get_row(cluster));
    }
    return error / sum_values(expected.costs);
  }

  Float64Moments moments;
  std::size_t size_bytes = 0;
  bool is_precise = false;

 private:
  const WeightedPoints& rows_;
  Float64Matrix centers_;
  MomentMerger merger_;
  std::deque<TestRegion> regions_;
  std::deque<proto::CenterUpdate> updates_;
  std::vector<const proto::CenterUpdate*> log_;
};

std::vector<std::size_t> list_zipf_ends(std::size_t row_count, std::size_t region_count) {
  std::vector<double> sums;
  for (double sum = 0; sums.size() < region_count;) sums.push_back(sum += 1.0 / static_cast<double>(sums.size() + 1));
  std::vector<std::size_t> ends(region_count);
  std::ranges::transform(sums, ends.begin(),
                         [&](double sum) { return std::llround(static_cast<double>(row_count) * sum / sums.back()); });
  return ends;
}

TEST(MomentMergerTest, SmallRegionsSendFewBitsAndTheMeansKeepTheirDistortion) {
  constexpr std::size_t kCenterCount = 64;
  constexpr std::size_t kDimension = 128;
  constexpr std::size_t kRegionCount = 24;
  WeightedPoints rows = TestPopulation(kCenterCount, kDimension, 0.5, 0, 0, 1).draw_rows(1400 * kCenterCount, 1);
  const ClusterMoments solution = [&] {
    const Float64Matrix means = solve_kmeans(rows, {.k = kCenterCount}).clusters.means;
    const Matrix centers = convert_matrix<float>(means.get_view());
    return compute_cluster_moments(rows.points, rows.weights, find_nearest_centers(rows.points, centers), centers);
  }();
  const std::vector<std::size_t> ends = list_zipf_ends(rows.weights.size(), kRegionCount);

  MergedRegions mixed(rows, ends, kCenterCount);
  mixed.run_round(solution.means, solution.weights);
  // Each cluster is now in one or two regions.
  const std::vector<std::uint32_t> order =
      sort_by_label(std::vector<std::uint32_t>(std::from_range, std::views::iota(0UZ, rows.weights.size())),
                    find_nearest_centers(rows.points, solution.means).labels, kCenterCount);
  const WeightedPoints sorted_rows{gather_rows(rows.points.get_view(), order), rows.weights};
  MergedRegions separated(sorted_rows, ends, kCenterCount);
  separated.run_round(solution.means, solution.weights);

  // With every region's means at that distortion, a value would take 4 bits.
  EXPECT_LE(8 * mixed.size_bytes, 2.1 * kRegionCount * kCenterCount * kDimension);
  for (const MergedRegions* regions : {&mixed, &separated}) {
    EXPECT_TRUE(regions->is_precise);
    EXPECT_LE(regions->measure_distortion(), 1.25 * kDistortion);
  }
}

TEST(MomentMergerTest, ClusterThatLosesItsDominantRowIsPreciseOneRoundLater) {
  constexpr std::size_t kDimension = 16;
  WeightedPoints rows = TestPopulation(1, kDimension, 0, 0, 0, 1).draw_rows(2000, 1);
  rows.weights[0] = 1e20;
  std::ranges::fill(rows.points.get_row(0), 0);
  rows.points.get_row(0)[0] = 64;
  MergedRegions regions(rows, std::array<std::size_t, 2>{1000, 2000}, 2);
  Matrix changes(2, kDimension, 0);
  changes.get_row(0)[1] = 0.3;
  changes.get_row(1)[0] = 1024;
  regions.run_round(changes, std::array{1e20, 0.0});
  changes.get_row(1)[0] = 64 - 1024;

  regions.run_round(changes, regions.moments.weights);
  EXPECT_FALSE(regions.is_precise);
  regions.run_round(Matrix(2, kDimension, 0), regions.moments.weights);

  EXPECT_TRUE(regions.is_precise);
  EXPECT_LE(regions.measure_distortion(), 2 * kDistortion);
}

TEST(MomentMergerTest, OverestimatedWeightsMakeTheSumsImprecise) {
  const WeightedPoints rows = TestPopulation(1, 64, 0, 0, 0, 1).draw_rows(4000, 1);
  MergedRegions regions(rows, list_zipf_ends(4000, 4), 1);

  regions.run_round(Matrix(1, 64, 0.01F), std::array{4e6});
  EXPECT_FALSE(regions.is_precise);
  EXPECT_GT(regions.measure_distortion(), 4 * kDistortion);
  regions.run_round(Matrix(1, 64, 0), regions.moments.weights);

  EXPECT_TRUE(regions.is_precise);
  EXPECT_LE(regions.measure_distortion(), 1.5 * kDistortion);
}

}  // namespace
}  // namespace coreset
