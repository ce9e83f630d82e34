#include "algorithm/refinement/region_refinement.h"

#include <gmock/gmock.h>

#include <deque>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/coreset/coreset_part.h"
#include "algorithm/refinement/center_refinement.h"
#include "algorithm/refinement/moment_merger.h"
#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/refinement/shared_centers.h"
#include "algorithm/reservoir/test_slices.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

constexpr std::size_t kCenterCount = 60;
constexpr std::size_t kDimension = 80;
constexpr std::size_t kSliceCount = 3;

struct MemoryLabelCache final : LabelCache {
  File open_file(std::size_t slice_index) override { return {files[slice_index]}; }
  void store_file(std::size_t slice_index, const std::function<void(const ByteSink&)>& write) override {
    files[slice_index].clear();
    write([&](std::string_view bytes) { files[slice_index].append(bytes); });
  }

  std::array<std::string, kSliceCount> files;
};

class RegionRefinementTest : public testing::Test {
 protected:
  RegionRefinementTest() {
    std::vector<EncodedSlice> slices(kSliceCount);
    for (EncodedSlice& slice : slices) slice = encode_test_slice("key", anchors, draw_test_rows(anchors, 6000, random));
    reservoir = open_reservoir(slices, anchors);
  }

  // Starts a job from the current centers.
  void start_job() {
    shared_centers = convert_matrix<float>(centers.get_view());
    centers = convert_matrix<double>(shared_centers.get_view());
    updates.clear();
  }

  // Moves three centers, of which one goes to a row.
  void append_update(bool needs_exact_labels) {
    Matrix changes(kCenterCount, kDimension, 0);
    for (const double step : {1.0, 0.1, 0.01}) {
      const Matrix row = reservoir.points.gather_rows(std::array{random.draw_index(reservoir.weights.size())});
      const std::size_t center = random.draw_index(kCenterCount);
      for (std::size_t column = 0; column < kDimension; ++column)
        changes.get_row(center)[column] =
            static_cast<float>(step * (row.get_row(0)[column] - centers.get_row(center)[column]));
    }
    proto::CenterUpdate& update = updates.emplace_back();
    update.set_center_count(kCenterCount);
    update.set_starts_from_shared_centers(true);
    update.set_needs_noise(true);
    update.set_mean_distortion(1e-6);
    update.set_needs_exact_labels(needs_exact_labels);
    update.set_region_count(1);
    update.add_differences(encode_changes(changes, std::vector<float>(kCenterCount, 1e-4), kFirstCenterBitCount));
    apply_center_changes(update.differences(0), centers);
  }

  std::vector<proto::RegionMoments> compute_replies(LabelCache* cache) const {
    RegionRefinement refinement(reservoir, anchors, cache, shared_centers, kCenterCount);
    std::vector<const proto::CenterUpdate*> log;
    std::vector<proto::RegionMoments> replies;
    for (const proto::CenterUpdate& update : updates) {
      log.push_back(&update);
      replies.push_back(refinement.compute_reply(log));
    }
    return replies;
  }

  std::string serialize_replies(LabelCache* cache) const {
    std::string bytes;
    for (const proto::RegionMoments& reply : compute_replies(cache)) bytes += reply.SerializeAsString();
    return bytes;
  }

  RandomStream random{1};
  Matrix anchors = draw_test_anchors(kCenterCount, kDimension, random);
  Reservoir reservoir;
  Matrix shared_centers;
  Float64Matrix centers = convert_matrix<double>(anchors.get_view());
  std::deque<proto::CenterUpdate> updates;
};

TEST_F(RegionRefinementTest, RepliesDoNotDependOnFreshStaleDamagedOrForeignLabelFiles) {
  MemoryLabelCache cache;
  std::string stale_file;
  for (int job = 0; job < 6; ++job) {
    start_job();
    for (const bool needs_exact_labels : {true, true, job % 2 == 0}) append_update(needs_exact_labels);
    if (job == 1) stale_file = cache.files[0];
    if (job == 2) cache.files[1].replace(1000, 400, 400, 0);
    if (job == 3) std::swap(cache.files[0], cache.files[2]);
    if (job == 4) cache.files[0] = stale_file;

    EXPECT_TRUE(serialize_replies(&cache) == serialize_replies(nullptr)) << "job=" << job;
  }
}

TEST_F(RegionRefinementTest, ValidLabelFileReplacesTheSearch) {
  MemoryLabelCache cache;
  start_job();
  append_update(true);
  const double cost = compute_replies(&cache)[0].fitted_cost();
  for (std::size_t slice = 0; slice < kSliceCount; ++slice) {
    const std::string file = cache.files[slice];
    SavedLabels labels = open_slice_labels(file, reservoir.slice_checksums[slice], 6000).value();
    const std::vector<float> costs(6000, 0);
    labels.costs = costs;
    cache.store_file(slice,
                     [&](const ByteSink& sink) { write_slice_labels(labels, reservoir.slice_checksums[slice], sink); });
  }

  EXPECT_GT(cost, 0);
  EXPECT_EQ(compute_replies(&cache)[0].fitted_cost(), 0);
}

TEST_F(RegionRefinementTest, SharedCentersHaveTheCoordinatorsEntriesAndAStoredLabelForEveryRow) {
  constexpr double kMeanCost = 4;
  MemoryLabelCache cache;
  start_job();
  for (int round = 0; round < 2; ++round) append_update(false);
  RefinedCenters refined{.centers = centers,
                         .partition_centers = centers,
                         .weights = std::vector<double>(kCenterCount, 1),
                         .costs = std::vector(kCenterCount, kMeanCost)};
  for (double& value : refined.centers.get_mutable_view().get_values()) value += 0.02 * random.draw_normal();
  const SharedCenterChain chain = begin_center_chain(refined, kMeanCost);

  const auto entries =
      RegionRefinement(reservoir, anchors, &cache, shared_centers, kCenterCount)
          .share_centers(std::array<const proto::CenterUpdate*, 2>{&updates[0], &updates[1]}, chain.request);

  EXPECT_EQ(entries[0].SerializeAsString(), chain.first_entry.SerializeAsString());
  EXPECT_LT(entries[1].ByteSizeLong(), entries[0].ByteSizeLong() / 2);
  // The next job's entry.
  const Matrix shared = decode_anchors(entries[1], kDimension, decode_anchors(entries[0], kDimension));
  CoresetSolution solution{{.clusters = {refined.weights, refined.centers, refined.costs}}};
  // Its sample underestimates the costs, and it moves one center.
  for (double& cost : solution.solution.clusters.costs) cost *= 0.75;
  solution.solution.clusters.means.get_row(3)[0] += 0.2;
  const proto::EncodedAnchors next_entry = encode_solution_entry(encode_solution(solution), kDimension, shared);
  std::vector<SavedLabels> saved;
  for (std::size_t slice = 0; slice < kSliceCount; ++slice) {
    saved.push_back(open_slice_labels(cache.files[slice], reservoir.slice_checksums[slice], 6000).value());
    saved.back().first_row = reservoir.slice_offsets[slice];
  }
  ExactLabelTracker tracker(reservoir.points);
  tracker.assign(decode_anchors(next_entry, kDimension, shared), saved);
  EXPECT_EQ(tracker.get_work().changed_center_count, 1);
  EXPECT_LT(tracker.get_work().searched_row_count, reservoir.weights.size() / kCenterCount);
}

TEST_F(RegionRefinementTest, MeansExcludeValidationRowsAndTotalsIncludeThem) {
  // A center whose only row is a validation row.
  const auto get_role = [&](std::size_t row) {
    return get_row_role(reservoir.relative_variances[row] == 0, reservoir.dither_seeds[row]);
  };
  Matrix points = read_all_rows(reservoir.points);
  std::size_t isolated_row = 0;
  while (get_role(isolated_row) != RowRole::kValidation) ++isolated_row;
  points.get_row(isolated_row)[0] = 1000;
  centers.get_row(kCenterCount - 1)[0] = 990;
  reservoir.points = points;
  start_job();
  append_update(true);
  const Assignment previous = find_nearest_centers(points, centers);
  append_update(true);
  const Assignment assignment = find_nearest_centers(points, centers);
  std::vector<double> weights(kCenterCount);
  std::vector<double> training_weights;
  ValidatedCost expected;
  double expected_gain = 0;
  for (std::size_t row = 0; row < points.get_row_count(); ++row) {
    const double weight = reservoir.weights[row];
    weights[assignment.labels[row]] += weight;
    training_weights.push_back(row == isolated_row ? 1 : weight * get_training_factor(get_role(row)));
    expected.add_row(get_role(row), 0.5, reservoir.dither_seeds[row] / kValidationPeriod,
                     weight * std::max(0.0F, assignment.costs[row] - reservoir.noise_costs[row]));
    if (previous.labels[row] != assignment.labels[row]) {
      const float cost = CenterSet(centers).compute_cost(points.get_row(row), previous.labels[row]);
      expected_gain += training_weights[row] * (cost - assignment.costs[row]);
    }
  }

  const std::vector<proto::RegionMoments> replies = compute_replies(nullptr);
  MomentMerger merger(kCenterCount, kDimension, 1);
  Float64Matrix partition_centers = convert_matrix<double>(shared_centers.get_view());
  Float64Moments merged;
  for (std::size_t round = 0; round < replies.size(); ++round) {
    merger.move_centers(updates[round].differences(0), partition_centers);
    merged = merger.merge_replies({&replies[round], 1}, /*has_variances=*/true, partition_centers).moments;
  }
  const Float64Matrix& means = merged.means;

  EXPECT_NEAR(sum_values(merged.weights), sum_values(weights), 1e-9);
  for (std::size_t cluster = 0; cluster < kCenterCount; ++cluster)
    EXPECT_NEAR(merged.weights[cluster], weights[cluster], 2e-3 * weights[cluster]) << cluster;
  EXPECT_NEAR(replies[1].fitted_cost(), expected.fitted_cost, 1e-6);
  EXPECT_THAT(replies[1].group_costs(), testing::Pointwise(testing::DoubleNear(1e-6), expected.group_costs));
  EXPECT_GT(expected_gain, 0);
  EXPECT_NEAR(replies[1].reassignment_gain(), expected_gain, 1e-6);
  const Float64Moments moments = compute_cluster_moments(points, training_weights, assignment, centers);
  for (std::size_t cluster = 0; cluster < kCenterCount; ++cluster) {
    if (weights[cluster] == 0) continue;
    EXPECT_LT(compute_float64_cost(means.get_row(cluster), moments.means.get_row(cluster)), 0.01) << cluster;
  }
  EXPECT_NEAR(means.get_row(kCenterCount - 1)[0], 1000, 0.1);
}

}  // namespace
}  // namespace coreset
