#include "algorithm/sampling/sampling_driver.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>

#include "algorithm/plan/stale_plan.h"
#include "algorithm/reservoir/cell_factors.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/plan_inheritance.h"
#include "algorithm/sampling/plan_validity.h"
#include "algorithm/sampling/region_totals.h"
#include "algorithm/sampling/sample_totals.h"
#include "algorithm/sampling/sampling_log.h"
#include "algorithm/sampling/sensitivity.h"
#include "algorithm/seeding/seeding.h"
#include "base/message.h"
#include "base/value_scale.h"
#include "features/column_transform.h"
#include "kernels/sketch/projection.h"

namespace coreset {
namespace {

constexpr double kAllRows = std::numeric_limits<double>::infinity();
// In units of the reservoir's size.
constexpr double kFirstDepth = 4;
constexpr double kMaxAddedVariance = 0.02;
// A sample below this share of the index sample is enlarged up to this share of the reservoir's size.
constexpr double kMaxOversampledShare = 0.5;
// A smaller unused share of the reservoir's size is not worth two round trips.
constexpr double kMinRedistributedShare = 0.125;
// Rows divide this part of the unused size equally, which bounds a sample's weight for any distribution of weights.
constexpr double kUniformRedistributedShare = 0.125;
// If a deeper sample costs this many times more against the same seeds, it has rows that need seeds of their own.
constexpr double kMaxCostGrowth = 1.25;
// Of the squared norms to the inliers' variance. The rounding of float32 sketches then costs about 2^-30 of the
// variance.
constexpr double kMaxFloat32OffsetRatio = 0x1p12;

template <typename Reply>
std::vector<Reply> call_all(RegionChannel& regions, void (proto::SamplingRequest::*set_operation)(bool)) {
  proto::SamplingRequest request;
  (request.*set_operation)(true);
  std::vector<Reply> replies;
  for (const std::string& payload : regions.call_regions(std::vector(regions.list_site_counts().size(), request))) {
    replies.push_back(parse_message<Reply>(payload));
  }
  return replies;
}

std::vector<proto::ReservoirSummary> collect_reservoirs(RegionChannel& regions,
                                                        std::span<const proto::CollectRequest> limits) {
  std::vector<proto::SamplingRequest> requests(limits.size());
  for (auto [request, limit] : std::views::zip(requests, limits)) *request.mutable_collect() = limit;
  return {std::from_range,
          regions.call_regions(requests) | std::views::transform(parse_message<proto::ReservoirSummary>)};
}

// Each region may grow by the plan's factor, and a small one by more. One whose sample was empty has no anchors.
std::vector<proto::CollectRequest> limit_samples(std::span<const double> planned_sizes) {
  const double mean_size =
      std::reduce(planned_sizes.begin(), planned_sizes.end()) / static_cast<double>(planned_sizes.size());
  std::vector<proto::CollectRequest> requests(planned_sizes.size());
  for (auto [request, size] : std::views::zip(requests, planned_sizes)) {
    request.set_should_measure(true);
    request.set_max_sample_size(
        size > 0 ? static_cast<std::uint64_t>(kMaxPlanGrowth * size + (kMaxPlanGrowth - 1) * mean_size) : 0);
  }
  return requests;
}

void check_row_count(const proto::JobSetup& job, std::uint64_t zero_vector_count) {
  check_argument(job.k() + zero_vector_count <= job.row_count(),
                 "k={} exceeds row_count={} of dataset={} without its zero_vector_count={}", job.k(),
                 job.row_count() - zero_vector_count, job.dataset(), zero_vector_count);
}

// Returns the sketch of the inliers' mean, which saves the round trip of a uniform draw.
Sketch compute_first_seed(const proto::JobSetup& job, const proto::IndexPlan& plan) {
  Sketch sketch{};
  if (plan.means().empty()) return sketch;
  Matrix mean(1, job.dimension());
  std::ranges::fill(mean.get_row(0), 0);
  decode_transform(plan.transform(), job.dimension()).round_row(mean.get_row(0), plan.means());
  Projection(job.dimension(), plan.projection_seed()).project_rows(mean, {&sketch, 1});
  return sketch;
}

class SamplingDriver {
 public:
  SamplingDriver(RegionChannel& regions, const proto::JobSetup& job, const MeasureOutcome& measured)
      : regions_(regions),
        job_(job),
        plan_(job),
        measurement_(measured.measurement),
        index_plan_(measured.index_plan),
        reservoir_size_(static_cast<double>(plan_.reservoir_row_count)),
        cost_scale_(compute_value_scale(job.max_magnitude()) * compute_value_scale(job.max_magnitude())) {}

  ReservoirOutcome make_plan(std::span<const RegionPartitions> partitions) {
    proto::SamplingEntry entry;
    *entry.mutable_index_plan() = index_plan_;
    append_entry(entry);
    raise_depth(can_create_zero_vectors(measurement_, index_plan_.transform()) ? kAllRows
                                                                               : kFirstDepth * reservoir_size_);
    draw_seeds();
    CellCountSums counts = count_cells();
    double seeded_cost = counts.compute_cost();
    while (raise_depth(compute_cost_depth(counts.compute_cost())) ||
           raise_depth(send_rates(compute_sampling_rates(counts, index_plan_, reservoir_size_)))) {
      counts = count_cells();
      if (counts.compute_cost() <= kMaxCostGrowth * seeded_cost) continue;
      draw_seeds();
      counts = count_cells();
      seeded_cost = counts.compute_cost();
    }
    count_rows(counts.weights, counts.zero_vector_count);
    proto::ReservoirPlan& plan = outcome_.plan;
    plan.set_mean_cost(counts.compute_cost() / outcome_.total_weight);
    if (separated_seed_count_ <= job_.k() && plan.mean_cost() > 0 && is_underflow(plan.mean_cost()))
      throw_underflow_error(job_.max_magnitude(), job_.k());
    const std::vector<double> sample_sizes = fill_reservoirs(counts);
    plan.set_min_slice_share(choose_min_slice_share(counts, std::reduce(sample_sizes.begin(), sample_sizes.end())));
    outcome_.slices = divide_into_slices(partitions, {}, plan.min_slice_share());
    regions_.prepare_reservoirs(outcome_.slices, sample_sizes, plan.mean_cost());

    const auto summaries = collect_reservoirs(regions_, std::vector<proto::CollectRequest>(partitions.size()));
    for (const proto::ReservoirSummary& summary : summaries) {
      check_argument(summary.outcome() == proto::ReservoirSummary::COLLECTED,
                     "cannot sample accurately: over {} sampled rows of one region differ from their neighbors only in "
                     "digits that their sketches do not resolve; remove fill values and ID columns, subtract large "
                     "offsets from the columns, or use --standardize",
                     plan_.max_resend_count);
      plan.add_sample_sizes(summary.totals().sample().sample_size());
    }
    describe_reservoirs(summaries, sum_totals(summaries), merge_cell_weights(summaries, outcome_.seeding.seed_count()));
    outcome_.seeding.set_read_size_bytes(counts.read_size_bytes);
    *plan.mutable_job() = job_;
    plan.mutable_entries()->Assign(log_.get_entries().begin(), log_.get_entries().end());
    plan.set_seed_count(outcome_.seeding.seed_count());
    return outcome_;
  }

  // `summaries` are those of the reservoirs that the relays have collected under `plan`.
  ReservoirOutcome check_plan(const proto::ReservoirPlan& plan, std::span<const RegionPartitions> partitions,
                              std::span<const proto::ReservoirSummary> summaries) {
    outcome_.plan = plan;
    log_ = SamplingLog(plan.entries());
    depth_ = log_.get_depth();
    outcome_.seeding.set_seed_count(plan.seed_count());
    for (const auto [summary, region] : std::views::zip(summaries, partitions)) {
      if (summary.outcome() == proto::ReservoirSummary::SAMPLE_TOO_LARGE)
        throw StalePlan(fmt::format("the reservoir of region={} has outgrown the plan", region.region));
      if (summary.outcome() != proto::ReservoirSummary::COLLECTED)
        throw StalePlan(fmt::format("many rows of region={} are far from its anchors", region.region));
      outcome_.seeding.set_read_size_bytes(outcome_.seeding.read_size_bytes() + summary.read_size_bytes());
      outcome_.forecasts.push_back(parse_message<proto::PlanForecast>(summary.forecast()));
    }
    const TotalsSum sum = sum_totals(summaries);
    check_inherited_sample(sum.totals.sample(),
                           static_cast<double>(std::reduce(plan.sample_sizes().begin(), plan.sample_sizes().end())));
    CellWeights cells = merge_cell_weights(summaries, plan.seed_count());
    check_cell_rates(job_, log_, outcome_.forecasts, cells);
    describe_reservoirs(summaries, sum, cells);
    check_cell_factors(plan, outcome_.forecasts, outcome_.cell_factors, cells.depleted_cells);
    return outcome_;
  }

 private:
  // Whether k centers may leave only costs that underflow. The solver refuses jobs near the limit.
  static bool is_underflow(double mean_cost) { return mean_cost < compute_min_resolved_cost(1); }

  void append_entry(const proto::SamplingEntry& entry) {
    log_.append_entry(entry);
    regions_.append_entry(entry);
  }

  void check_inherited_sample(const proto::SampleTotals& totals, double planned_size) const {
    if (is_underflow(totals.cost() / compute_total_weight(measurement_, index_plan_.transform())) ||
        is_underflow(outcome_.plan.mean_cost()))
      throw StalePlan("the seeds leave no cost by which to sample");
    const double size_ratio = static_cast<double>(totals.sample_size()) / planned_size;
    if (size_ratio > kMaxPlanGrowth)
      throw StalePlan(fmt::format("the reservoir has {:.2f} times the planned rows", size_ratio));
  }

  // Equal rows merge only within a slice, so data with few distinct rows, or a reservoir that travels whole, has one.
  // Each site sends its cells' totals per slice, and those of a deep read must fit the byte budget.
  [[nodiscard]] double choose_min_slice_share(const CellCountSums& counts, double sample_size) const {
    const std::vector<std::size_t> site_counts = regions_.list_site_counts();
    if (counts.compute_cost() == 0 ||
        JobPlan(job_).is_reservoir_sent_whole(static_cast<std::uint64_t>(sample_size), site_counts.size()))
      return 1;
    const double max_total_count = kMaxTotalsPerRow * reservoir_size_ / kMaxPlanGrowth;
    if (static_cast<double>(counts.index_row_count) <= max_total_count) return kMinSliceShare;
    const auto slice_total_count =
        static_cast<double>(std::reduce(site_counts.begin(), site_counts.end()) * counts.weights.size());
    return std::clamp(2 * slice_total_count / max_total_count, kMinSliceShare, 1.0);
  }

  // Doubles the depth until it reaches `min_depth`. Returns whether it has changed.
  bool raise_depth(double min_depth) {
    if (depth_ >= min_depth) return false;
    depth_ = std::max(depth_, reservoir_size_);
    const auto row_count = static_cast<double>(job_.row_count());
    while (depth_ < min_depth && depth_ < row_count) depth_ *= 2;
    if (depth_ >= row_count) depth_ = kAllRows;
    proto::SamplingEntry entry;
    entry.set_depth(depth_);
    append_entry(entry);
    return true;
  }

  // Scores follow the cost around the mean. They overstate an ordinary row's importance by the ratio of that cost to
  // the cells', and so hide a stray row beside tight clusters unless the depth makes up for it.
  [[nodiscard]] double compute_cost_depth(double cost) const {
    return cost > 0 ? reservoir_size_ * index_plan_.inlier_cost() * cost_scale_ / cost : kAllRows;
  }

  void append_rates() {
    proto::SamplingEntry entry;
    *entry.mutable_rates() = rates_;
    append_entry(entry);
  }

  // Returns the depth at which the index sample adds little variance at these rates.
  double send_rates(const proto::SamplingRates& rates) {
    rates_ = rates;
    append_rates();
    depth_checks_ = call_all<proto::DepthCheck>(regions_, &proto::SamplingRequest::set_check_depth);
    proto::DepthCheck total;
    for (const proto::DepthCheck& part : depth_checks_) merge_depth_check(total, part);
    double depth = depth_;
    for (const double variance : total.variances()) {
      if (variance <= kMaxAddedVariance * reservoir_size_) break;
      depth *= 2;
    }
    return depth;
  }

  // Returns each region's sample size if the rates are doubled `doubling_count` times.
  [[nodiscard]] std::vector<double> list_sample_sizes(int doubling_count) const {
    std::vector<double> sample_sizes;
    sample_sizes.reserve(depth_checks_.size());
    for (const proto::DepthCheck& check : depth_checks_) {
      sample_sizes.push_back(static_cast<double>(std::ranges::fold_left(
          check.sample_size_increments() | std::views::take(doubling_count + 1), std::uint64_t{0}, std::plus())));
    }
    return sample_sizes;
  }

  [[nodiscard]] bool has_weights() const { return std::ranges::any_of(depth_checks_, &proto::DepthCheck::has_weights); }

  // Gives the unsaturated rows of each cell up to `unused_size` more samples in all.
  void redistribute_cell_rates(const CellCountSums& counts, double unused_size) {
    // Without weights, no cell has both saturated and unsaturated rows.
    if (!has_weights() || unused_size < kMinRedistributedShare * reservoir_size_) return;
    // At the log size of a depth check, a relay refuses a count as a late copy of the previous one.
    append_rates();
    proto::SamplingRates rates = rates_;
    // A sample that is too large for doubling has no other use for the unused size.
    const double min_added_size = unused_size < (1 - kMaxOversampledShare) * reservoir_size_ ? unused_size : 0;
    const double uniform_size = kUniformRedistributedShare * min_added_size;
    rates.set_added_row_rate(uniform_size / static_cast<double>(job_.row_count()));
    rates.set_added_cell_rates(compute_added_cell_rates(rates, counts, count_cells(), min_added_size - uniform_size,
                                                        unused_size - uniform_size));
    if (!rates.added_cell_rates().empty()) send_rates(rates);
  }

  // A rate above 1 yields only one sample, so rows of dominant weight leave few samples for the rest of their cells.
  // Raises the other rates then. Returns each region's sample size.
  std::vector<double> fill_reservoirs(const CellCountSums& counts) {
    const auto count_samples = [&](int doubling_count) {
      return std::ranges::fold_left(list_sample_sizes(doubling_count), 0.0, std::plus());
    };
    int doubling_count = 0;
    if (count_samples(0) < kMaxOversampledShare * static_cast<double>(counts.index_row_count)) {
      redistribute_cell_rates(counts, reservoir_size_ - count_samples(0));
      while (doubling_count < kMaxRateDoublingCount &&
             count_samples(doubling_count + 1) <= kMaxOversampledShare * reservoir_size_)
        ++doubling_count;
    }
    if (doubling_count > 0) {
      rates_.set_oversampling_factor(std::uint64_t{1} << doubling_count);
      append_rates();
    }
    return list_sample_sizes(doubling_count);
  }

  void draw_seeds() {
    const std::vector<std::size_t> site_counts = regions_.list_site_counts();
    const Sketch first_seed = compute_first_seed(job_, index_plan_);
    LazySeeding seeding(plan_.seeding, std::reduce(site_counts.begin(), site_counts.end()), first_seed, cost_scale_);
    proto::SamplingEntry entry;
    entry.set_first_seed(encode_exact_sketch(first_seed));
    append_entry(entry);
    proto::SeedingStatistics& statistics = outcome_.seeding;
    while (!seeding.is_done()) {
      std::vector<proto::SamplingRequest> requests;
      std::size_t first_site = 0;
      for (const std::size_t site_count : site_counts) {
        *requests.emplace_back().mutable_draw() = seeding.plan_round(first_site, site_count);
        first_site += site_count;
      }
      std::vector<proto::SiteCandidates> replies;
      for (const std::string& payload : regions_.call_regions(requests)) {
        auto reply = parse_message<proto::DrawReply>(payload);
        std::ranges::move(*reply.mutable_sites(), std::back_inserter(replies));
      }
      statistics.set_site_request_count(statistics.site_request_count() + replies.size());
      entry.set_seeds(seeding.finish_round(replies));
      if (!entry.seeds().empty()) append_entry(entry);
    }
    separated_seed_count_ = seeding.get_separated_seed_count();
    statistics.set_seed_count(seeding.get_seeds().size());
    statistics.set_round_count(statistics.round_count() + seeding.get_round());
  }

  CellCountSums count_cells() {
    CellCountSums total(outcome_.seeding.seed_count());
    for (const auto& part : call_all<proto::CellCounts>(regions_, &proto::SamplingRequest::set_count))
      total.add_counts(part);
    return total;
  }

  void count_rows(std::span<const double> cell_weights, std::uint64_t zero_vector_count) {
    const proto::RowTransform& transform = index_plan_.transform();
    if (depth_ == kAllRows) {
      outcome_.total_weight = std::accumulate(cell_weights.begin(), cell_weights.end(), 0.0);
    } else {
      outcome_.total_weight = compute_total_weight(measurement_, transform);
      if (transform.should_normalize() && transform.means().empty())
        zero_vector_count = measurement_.zero_vector_count();
    }
    check_row_count(job_, zero_vector_count);
    outcome_.row_count = job_.row_count() - zero_vector_count;
  }

  [[nodiscard]] static TotalsSum sum_totals(std::span<const proto::ReservoirSummary> summaries) {
    TotalsSum sum(/*cell_count=*/0);
    for (const proto::ReservoirSummary& summary : summaries) sum.add_totals(summary.totals());
    return sum;
  }

  void describe_reservoirs(std::span<const proto::ReservoirSummary> summaries, const TotalsSum& sum,
                           const CellWeights& cells) {
    const proto::SampleTotals& sample = sum.totals.sample();
    outcome_.transform = index_plan_.transform();
    count_rows(cells.totals, sample.zero_vector_count());
    outcome_.seeding.set_index_row_count(sample.index_row_count());
    outcome_.sketch_rounding_cost = sum.totals.sketch_rounding_cost() / cost_scale_;
    outcome_.has_shared_cell = sum.totals.has_shared_cell();
    for (const proto::ReservoirSummary& summary : summaries) {
      outcome_.region_row_counts.push_back(summary.row_count());
      outcome_.reservoir_row_count += summary.row_count();
    }
    outcome_.cell_factors =
        compute_cell_factors(cells, outcome_.total_weight, sample.has_weights(),
                             depth_ == kAllRows ? std::nullopt : std::optional<double>(sample.sample_size()));
  }

  RegionChannel& regions_;
  const proto::JobSetup& job_;
  SamplingPlan plan_;
  const proto::RowMeasurement& measurement_;
  const proto::IndexPlan& index_plan_;
  double reservoir_size_;
  double cost_scale_;
  double depth_ = 0;  // In rows.
  std::size_t separated_seed_count_ = 0;
  SamplingLog log_;
  proto::SamplingRates rates_;
  std::vector<proto::DepthCheck> depth_checks_;  // Per region, at rates_.
  ReservoirOutcome outcome_;
};

MeasureOutcome merge_measurements(std::span<const proto::RowMeasurement> parts, const proto::JobSetup& job,
                                  const proto::JobParameters& parameters) {
  MeasureOutcome outcome;
  for (const proto::RowMeasurement& part : parts) merge_measurement(outcome.measurement, part, job.dimension());
  if (outcome.measurement.row_count() != job.row_count()) {
    throw Error(ErrorCode::kInternal, "the sites measured row_count={}, expected {}", outcome.measurement.row_count(),
                job.row_count());
  }
  if (parameters.is_cosine() && !parameters.should_standardize())
    check_row_count(job, outcome.measurement.zero_vector_count());
  proto::IndexPlan& plan = outcome.index_plan = make_index_plan(outcome.measurement, parameters);
  const double total_weight = compute_total_weight(outcome.measurement, plan.transform());
  const double cost = plan.inlier_cost() + plan.outlier_cost();
  check_argument(total_weight > 0 && std::isfinite(cost),
                 "cannot cluster dataset={}: total_weight={} and cost={}, expected a positive weight and a finite cost",
                 job.dataset(), total_weight, cost);
  // proto::AnchorWeights has float32 totals, which are estimates and so need a margin.
  constexpr double kMaxTotalWeight = 1e37;
  check_argument(total_weight <= kMaxTotalWeight,
                 "cannot cluster dataset={}: total_weight={:.3g}, expected at most {:g}; divide the weights by a "
                 "constant, which does not change the centers",
                 job.dataset(), total_weight, kMaxTotalWeight);
  const double offset_cost = plan.inlier_weight() * compute_sketch_distance(compute_first_seed(job, plan), {});
  plan.set_has_float32_sketches(compute_value_scale(job.max_magnitude()) == 1 &&
                                offset_cost + plan.outlier_cost() <= kMaxFloat32OffsetRatio * plan.inlier_cost());
  return outcome;
}

}  // namespace

MeasureOutcome measure_rows(RegionChannel& regions, const proto::JobSetup& job,
                            const proto::JobParameters& parameters) {
  return merge_measurements(call_all<proto::RowMeasurement>(regions, &proto::SamplingRequest::set_measure), job,
                            parameters);
}

ReservoirOutcome sample_reservoirs(RegionChannel& regions, const proto::JobSetup& job, const MeasureOutcome& measured,
                                   std::span<const RegionPartitions> partitions) {
  return SamplingDriver(regions, job, measured).make_plan(partitions);
}

ReservoirOutcome inherit_reservoirs(RegionChannel& regions, const proto::JobSetup& job,
                                    const proto::JobParameters& parameters,
                                    std::span<const RegionPartitions> partitions, const proto::StoredPlan& earlier,
                                    std::optional<MeasureOutcome>& measured) {
  const proto::ReservoirPlan& plan = earlier.plan();
  for (const proto::SamplingEntry& entry : plan.entries()) regions.append_entry(entry);
  std::vector<RegionSlices> slices =
      divide_into_slices(partitions, std::vector(std::from_range, earlier.regions()), plan.min_slice_share());
  const std::vector<double> sample_sizes(std::from_range, plan.sample_sizes());
  regions.prepare_reservoirs(slices, sample_sizes, plan.mean_cost());
  const std::vector<proto::ReservoirSummary> summaries = collect_reservoirs(regions, limit_samples(sample_sizes));

  measured = merge_measurements(
      std::vector(std::from_range, summaries | std::views::transform(&proto::ReservoirSummary::measurement)), job,
      parameters);
  const MeasureOutcome inherited = inherit_transform(job, *measured, SamplingLog(plan.entries()));
  ReservoirOutcome outcome = SamplingDriver(regions, job, inherited).check_plan(plan, partitions, summaries);
  outcome.slices = std::move(slices);
  return outcome;
}

}  // namespace coreset
