#include "coordinator/steps/summary_steps.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "algorithm/clusters/float64_centers.h"
#include "algorithm/clusters/underflow.h"
#include "algorithm/coreset/coreset_assembly.h"
#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/plan/message_bounds.h"
#include "algorithm/solver/float64_solver.h"
#include "algorithm/solver/solver.h"
#include "base/bytes.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "base/value_scale.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_result.h"
#include "coordinator/steps/coreset_transfer.h"

namespace coreset {
namespace {

// The probes are not chosen against the coreset, so they must pass with room for center sets that are.
constexpr double kProbeErrorFraction = 0.5;
// One part does not occupy all cores, because its blocks differ in size.
constexpr std::size_t kMaxDecoderCount = 4;
constexpr const char* kSolutionKey = "solution";

// A quota is an expected count. The margin is free, because the assembly touches memory only as rows are added.
std::size_t bound_coreset_rows(std::span<const proto::CoresetPlan> coreset_plans) {
  std::size_t row_count = 0;
  for (const proto::CoresetPlan& plan : coreset_plans) row_count += 2 * (plan.row_quota() + 2);
  return row_count;
}

struct SolverBlock {
  std::size_t region;
  bool is_priority;
  std::vector<double> weights;
};

class SummarySteps {
 public:
  SummarySteps(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
               std::span<const proto::CoresetPlan> coreset_plans)
      : operation_(operation),
        regions_(regions),
        job_(job),
        plan_(job),
        coreset_plans_(coreset_plans),
        assembly_(bound_coreset_rows(coreset_plans), job.dimension()),
        transfer_(operation, regions, plan_, coreset_plans) {
    for (std::size_t region = 0; region < regions.size(); ++region)
      *stored_.add_samples() = transfer_.get_sample(region);
  }

  proto::JobResult run_steps(Float64MatrixView initial_centers) {
    if (coreset_plans_.front().is_complete()) {
      const ClusterMoments solution = solve_in_stages(initial_centers);
      // The coreset is the reservoirs themselves, so there is nothing to refine, calibrate or compare.
      CoresetCandidate candidate{.weights = compute_solver_weights(0)};
      const MatrixView points = assembly_.get_points();
      Float64Matrix centers = compute_means(solution);
      Assignment assignment = NearestCenterTracker(points).assign(round_means(solution));
      correct_assignment(points, centers, assignment);
      resolve_underflows(points, centers, assignment);
      const ClusterMoments moments =
          compute_cluster_moments(points, candidate.weights, assignment, solution.means, solution.origins);
      normalize_weights(candidate.weights, static_cast<double>(job_.row_count()));
      return store_result(candidate, std::move(centers), moments.weights, moments.costs);
    }
    const RefinementResult reservoirs = refine_centers(load_or_solve(initial_centers));
    const CoresetCandidate candidate = choose_candidate(reservoirs);
    return store_result(candidate, compute_means(reservoirs.moments), reservoirs.moments.weights,
                        compute_scatters(reservoirs.moments, reservoirs.partition_centers));
  }

 private:
  [[nodiscard]] int get_stage_count() const { return coreset_plans_.front().stage_part_counts_size(); }

  // Adds the parts that a stage of the solver is the first to use, as they arrive. Stage get_stage_count() has the
  // rest.
  void receive_parts(int stage) {
    received_stage_count_ = stage + 1;
    const int max_part_count =
        std::ranges::max_element(coreset_plans_, {}, &proto::CoresetPlan::part_ends_size)->part_ends_size();
    for (int part_index = 0; part_index < max_part_count; ++part_index) {
      std::vector<std::optional<DecodedPart>> parts(regions_.size());
      run_concurrently(operation_.dependencies.runtime, parts.size(), kMaxDecoderCount, [&](std::size_t region) {
        const proto::CoresetPlan& plan = coreset_plans_[region];
        const auto part_stage = std::ranges::count_if(
            plan.stage_part_counts(), [&](auto count) { return std::cmp_less_equal(count, part_index); });
        if (part_index < plan.part_ends_size() && part_stage == stage)
          operation_.run_task([&] { parts[region] = transfer_.decode_part(region, part_index); });
      });
      for (std::size_t region = 0; region < parts.size(); ++region) {
        if (const std::optional<DecodedPart>& part = parts[region]) add_part(*part, region, part_index, stage);
      }
      if (has_partition_centers_) assembly_.assign_rows(partition_centers_, false);
    }
  }

  void add_part(const DecodedPart& part, std::size_t region, int part_index, int stage) {
    proto::StoredPart& stored_part = *stored_.add_parts();
    stored_part.set_sample_index(region);
    stored_part.set_part_index(part_index);
    for (const auto& [rows, is_priority] : part) {
      assembly_.add_rows(rows, transfer_.get_decoder(region).get_anchors());
      stored_part.set_row_count(stored_part.row_count() + rows.weights.size());
      if (stage < get_stage_count()) solver_blocks_.push_back({region, is_priority, rows.weights});
    }
  }

  // Returns the weights that make the rows up to `stage` stand for all rows.
  [[nodiscard]] std::vector<double> compute_solver_weights(int stage) const {
    std::vector<double> weights;
    for (const SolverBlock& block : solver_blocks_) {
      const double factor = block.is_priority ? 1 : 1 / get_stage_fraction(coreset_plans_[block.region], stage);
      for (const double weight : block.weights) weights.push_back(weight * factor);
    }
    return weights;
  }

  ClusterMoments solve_in_stages(Float64MatrixView initial_centers) {
    const Matrix rounded_centers = convert_matrix<float>(initial_centers);
    SolverOptions options{
        .k = job_.k(), .seed = job_.seed(), .initial_centers = rounded_centers, .max_magnitude = job_.max_magnitude()};
    ClusterMoments solution;
    // On fewer rows the solution from scratch fits its sample more closely, and would displace a warm start.
    const int first_stage = initial_centers.row_count > 0 ? get_stage_count() - 1 : 0;
    for (int stage = 0; stage <= first_stage; ++stage) receive_parts(stage);
    operation_.progress.start_step("solve");
    for (int stage = first_stage; stage < get_stage_count(); ++stage) {
      // Adding the next stage's rows does not move these.
      const MatrixView points = assembly_.get_points();
      const std::vector<double> weights = compute_solver_weights(stage);
      run_concurrently(operation_.dependencies.runtime, stage + 1 < get_stage_count() ? 2 : 1, 2,
                       [&](std::size_t task) {
                         operation_.run_task([&] {
                           if (task == 1) return receive_parts(stage + 1);
                           solution = solve_clusters(points, weights, options);
                         });
                       });
      options.effort = SolverEffort::kResume;
      options.initial_centers = solution.means;
    }
    solution = resolve_center_rounding(assembly_.get_points(), compute_solver_weights(get_stage_count() - 1),
                                       std::move(solution), job_.seed(), initial_centers);
    operation_.progress.finish_step("solve");
    return solution;
  }

  // The solution is stored, so that a job that resumes need not compute it again.
  proto::CenterUpdate load_or_solve(Float64MatrixView initial_centers) {
    JobContext& context = operation_.dependencies.context;
    if (const auto stored = context.load_blob(kSolutionKey)) {
      operation_.progress.finish_step("solve");
      return parse_message<proto::CenterUpdate>(*stored);
    }
    proto::CenterUpdate update = encode_first_update(solve_in_stages(initial_centers));
    context.store_blob(kSolutionKey, update.SerializeAsString());
    return update;
  }

  std::optional<RefinementResult> run_round(CenterRefinement& refinement, std::uint32_t round) {
    proto::RelayLogEntry entry;
    *entry.mutable_centers() = refinement.get_update();
    for (const auto& region : regions_) region->append_entry(entry);
    proto::RelayRequest call;
    call.mutable_refine();
    std::vector<proto::RegionMoments> replies;
    for (const std::string& payload : call_regions(operation_, regions_, "refine", fmt::format("refine/{}", round),
                                                   [&](std::size_t) { return call; })) {
      replies.push_back(parse_message<proto::RegionMoments>(payload));
    }
    return refinement.finish_round(replies);
  }

  // Meanwhile decodes the remaining parts, and assigns their rows as soon as the final round's centers are known.
  RefinementResult refine_centers(proto::CenterUpdate first_update) {
    operation_.progress.start_step("refine");
    CenterRefinement refinement(std::move(first_update), job_.dimension(), regions_.size());
    Runtime& runtime = operation_.dependencies.runtime;
    std::uint32_t round = 0;
    const std::shared_future<void> early_rounds = runtime.start_task([&] {
      operation_.run_task([&] {
        while (!refinement.get_update().is_final()) run_round(refinement, round++);
        partition_centers_ = refinement.compute_centers();
        has_partition_centers_ = true;
      });
    });
    std::optional<RefinementResult> result;
    run_concurrently(runtime, 2, 2, [&](std::size_t task) {
      operation_.run_task([&] {
        if (task == 0) {
          early_rounds.get();
          result = run_round(refinement, round);
          operation_.progress.finish_step("refine");
        } else {
          for (int stage = received_stage_count_; stage <= get_stage_count(); ++stage) receive_parts(stage);
          early_rounds.get();
          assembly_.assign_rows(partition_centers_, true);
        }
      });
    });
    return std::move(result).value();
  }

  // Tries the sample with calibration, then without.
  CoresetCandidate choose_candidate(const RefinementResult& reservoirs) {
    const double max_error = kProbeErrorFraction * job_.epsilon();
    operation_.progress.start_step("check");
    std::vector<double> errors;
    for (const bool is_calibrated : {true, false}) {
      CoresetCandidate candidate = assembly_.build_candidate(reservoirs, is_calibrated, job_);
      operation_.progress.finish_step("check");
      if (candidate.max_probe_error <= max_error) return candidate;
      errors.push_back(candidate.max_probe_error);
    }
    throw Error(ErrorCode::kInternal,
                "job_id={} failed its accuracy check: max_probe_error={:.4f} with calibration and {:.4f} without, "
                "expected at most {}; submit it with another seed or epsilon",
                operation_.specification.job_id(), errors[0], errors[1], max_error);
  }

  proto::JobResult store_result(const CoresetCandidate& candidate, Float64Matrix centers,
                                std::span<const double> cluster_sizes, std::span<const double> cluster_costs) {
    operation_.progress.start_step("store");
    const double value_scale = compute_value_scale(job_.max_magnitude());
    stored_.set_format_version(kResultFormatVersion);
    stored_.set_dimension(job_.dimension());
    stored_.set_value_scale(value_scale);
    stored_.set_centers(view_bytes(convert_matrix<float>(centers.get_view()).get_view().get_values()));
    stored_.mutable_weights()->Assign(candidate.weights.begin(), candidate.weights.end());
    if (candidate.calibration) {
      proto::StoredCalibration& calibration = *stored_.mutable_calibration();
      calibration.set_sample_means(view_bytes(candidate.calibration->sample_means.get_view().get_values()));
      calibration.mutable_scales()->Assign(candidate.calibration->scales.begin(), candidate.calibration->scales.end());
      calibration.mutable_labels()->Assign(assembly_.get_assignment().labels.begin(),
                                           assembly_.get_assignment().labels.end());
      calibration.mutable_appended_centers()->Assign(candidate.appended_centers.begin(),
                                                     candidate.appended_centers.end());
    }
    const std::string serialized = stored_.SerializeAsString();
    operation_.check_running();
    operation_.dependencies.context.store_blob(kResultKey, serialized);

    proto::JobResult result;
    result.add_blob_keys(kResultKey);
    std::vector<std::uint64_t> checksums{compute_checksum(serialized)};
    for (const auto& [key, checksum] : transfer_.list_checksums()) {
      result.add_blob_keys(key);
      checksums.push_back(checksum);
    }
    result.set_digest(fmt::format("{:016x}", compute_checksum(checksums)));
    result.set_point_count(job_.row_count());
    result.set_dimension(job_.dimension());
    result.set_coreset_row_count(candidate.weights.size());
    result.set_center_count(centers.get_row_count());
    result.set_estimated_cost(std::accumulate(cluster_costs.begin(), cluster_costs.end(), 0.0) / value_scale /
                              value_scale);
    result.mutable_cluster_sizes()->Assign(cluster_sizes.begin(), cluster_sizes.end());
    proto::AccuracyCheck& accuracy = *result.mutable_accuracy();
    accuracy.set_max_probe_error(candidate.max_probe_error);
    accuracy.set_probe_count(candidate.probe_count);
    accuracy.set_is_calibrated(candidate.calibration.has_value());
    scale_values(centers.get_mutable_view(), 1 / value_scale);
    if (!is_float32(centers)) store_centers(operation_.dependencies.context, centers, result);
    operation_.progress.finish_step("store");
    operation_.progress.advance_fraction(1);
    return result;
  }

  JobOperation& operation_;
  const RegionClients& regions_;
  const proto::JobSetup& job_;
  JobPlan plan_;
  std::span<const proto::CoresetPlan> coreset_plans_;
  CoresetAssembly assembly_;
  CoresetTransfer transfer_;
  int received_stage_count_ = 0;
  std::vector<SolverBlock> solver_blocks_;  // In the order of the assembly's rows.
  Float64Matrix partition_centers_;         // Constant once has_partition_centers_ is set.
  std::atomic<bool> has_partition_centers_ = false;
  proto::StoredResult stored_;
};

}  // namespace

proto::JobResult summarize_reservoirs(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                                      std::span<const proto::CoresetPlan> coreset_plans,
                                      Float64MatrixView initial_centers) {
  return SummarySteps(operation, regions, job, coreset_plans).run_steps(initial_centers);
}

}  // namespace coreset
