#include "coordinator/steps/reservoir_steps.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <ranges>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/plan/stale_plan.h"
#include "algorithm/refinement/center_refinement.h"
#include "algorithm/refinement/shared_centers.h"
#include "algorithm/sampling/plan_inheritance.h"
#include "algorithm/sampling/plan_validity.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/sampling/site_channel.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/steps/provisional_step.h"

namespace coreset {
namespace {

constexpr const char* kPlanKey = "plan";
constexpr const char* kInheritedBlobsKey = "inherited_blobs";
constexpr std::uint32_t kPlanFormatVersion = 2;
// A relay that has restarted needs all earlier differences of the centers. Beyond these limits they start from zero
// again.
constexpr std::size_t kMaxCenterSizeRatio = 4;
constexpr int kMaxCenterEntryCount = 64;

std::string make_checkpoint_key(std::string_view step, std::size_t call_index) {
  return fmt::format("{}/{}", step, call_index);
}

proto::StoredPlan load_plan(const SourceJob& source) {
  std::optional<std::string> blob;
  try {
    blob = source.coreset_blobs.load_blob(kPlanKey);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
  }
  auto plan = parse_message<proto::StoredPlan>(blob.value_or(""));
  if (plan.format_version() != kPlanFormatVersion) throw StalePlan("the stored plan is missing or damaged");
  return plan;
}

// The relays' logs and the checkpoints depend on which of the source's blobs the job has inherited, so a resumed job
// must inherit the same. Call it once, before the first request to a relay.
void check_inherited_blobs(JobOperation& operation, const SourceJob& source, const std::string& blob_names) {
  JobContext& context = operation.dependencies.context;
  const std::optional<std::string> stored_names = context.load_blob(kInheritedBlobsKey);
  if (!stored_names) return context.store_blob(kInheritedBlobsKey, blob_names);
  if (*stored_names == blob_names) return;
  throw Error(ErrorCode::kDataLoss,
              "cannot resume job_id={}: the stored plan of job_id={} was damaged or repaired during the job, which can "
              "now inherit blobs={}, expected {}; submit it again",
              operation.specification.job_id(), source.coreset_job_id, blob_names, *stored_names);
}

}  // namespace

ReservoirSteps::ReservoirSteps(JobOperation& operation, const RegionClients& regions,
                               std::span<const proto::RegionSetup> setups, DecodedParts& decoded_parts)
    : operation_(operation),
      regions_(regions),
      setups_(setups),
      job_(setups.front().job()),
      decoded_parts_(decoded_parts) {
  for (const auto [region, setup] : std::views::zip(regions, setups)) {
    RegionPartitions& partitions = partitions_.emplace_back(std::string(region->get_region().name()));
    for (const proto::SiteVersion& version : setup.versions())
      partitions.sites.emplace_back(std::string(version.site()), operation.dependencies.list_partitions(version));
  }
  append_setups();
}

void ReservoirSteps::append_setups() {
  for (const auto [region, setup] : std::views::zip(regions_, setups_)) {
    proto::RelayLogEntry entry;
    *entry.mutable_setup() = setup;
    region->append_entry(entry);
  }
}

ReservoirOutcome ReservoirSteps::inherit_plan(const SourceJob& source, const GetCenters& get_initial_centers) {
  const proto::StoredPlan earlier = load_plan(source);
  check_plan_partitions(job_, partitions_, earlier);
  origin_.set_is_inherited(true);
  origin_.set_job_id(earlier.job_id());
  inherited_headers_.resize(regions_.size());
  run_concurrently(operation_.dependencies.runtime, regions_.size(), regions_.size(), [&](std::size_t region) {
    proto::RelayLogEntry entry;
    *entry.mutable_inherited_header() = inherited_headers_[region] =
        load_plan_header(source, partitions_[region].region).value_or(proto::RegionHeader());
    if (entry.inherited_header().has_plan()) regions_[region]->append_entry(entry, proto::ENTRY_SCOPE_INHERITED);
  });
  std::string blob_names = kPlanKey;
  for (const auto [region, header] : std::views::zip(partitions_, inherited_headers_)) {
    if (header.has_plan()) blob_names += ",header/" + region.region;
  }
  check_inherited_blobs(operation_, source, blob_names);
  std::size_t size_bytes = 0;
  for (const proto::EncodedAnchors& differences : earlier.center_differences())
    size_bytes += differences.ByteSizeLong();
  if (size_bytes > 0 && size_bytes <= kMaxCenterSizeRatio * earlier.center_differences(0).ByteSizeLong() &&
      earlier.center_differences_size() < kMaxCenterEntryCount &&
      earlier.center_differences().rbegin()->anchor_count() <= source.centers.get_row_count()) {
    for (const proto::EncodedAnchors& differences : earlier.center_differences())
      append_centers(differences, proto::ENTRY_SCOPE_INHERITED);
  }
  ReservoirOutcome outcome =
      inherit_reservoirs(*this, job_, operation_.specification.parameters(), partitions_, earlier, measured_);

  std::vector<proto::RegionHeader> headers = std::exchange(inherited_headers_, {});
  std::vector<proto::CoresetPlan> plans;
  std::vector<proto::PlanForecast> forecasts;
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    if (outcome.region_row_counts[region] == 0) continue;
    if (!headers[region].has_plan())
      throw StalePlan(fmt::format("region={} has no stored anchors", partitions_[region].region));
    plans.push_back(headers[region].plan());
    forecasts.push_back(outcome.forecasts[region]);
  }
  check_coreset_forecast(JobPlan(job_), plans, forecasts);
  outcome.inherited_headers = std::move(headers);
  *inherited_measured_.emplace(measured_.value()).index_plan.mutable_transform() = outcome.transform;
  operation_.set_checkpoint_prefix("inherited/");
  initial_centers_ = get_initial_centers(get_measured());
  return outcome;
}

ReservoirOutcome ReservoirSteps::sample_rows(const JobSources& sources, const GetCenters& get_initial_centers) {
  if (sources.plan_source == nullptr) return make_plan(get_initial_centers);
  std::string reason;
  try {
    return inherit_plan(*sources.plan_source, get_initial_centers);
  } catch (const StalePlan& stale) {
    reason = stale.reason;
  }
  if (!origin_.is_inherited()) check_inherited_blobs(operation_, *sources.plan_source, "none");
  return renew_plan(reason, get_initial_centers);
}

std::optional<std::string> ReservoirSteps::find_renewal_reason(const ReservoirOutcome& outcome, double cost,
                                                               double estimated_error) const {
  try {
    check_final_centers(outcome.plan, cost, estimated_error);
    // The errors depend on the plan's origin and rates, so a new plan may avoid the refusal.
    check_rounding_errors(job_, get_measured(), outcome, cost, /*is_exact_fit=*/cost == 0);
  } catch (const StalePlan& stale) {
    return stale.reason;
  } catch (const Error&) {
    return "the rounding errors are too large for the centers' cost";
  }
  return std::nullopt;
}

ReservoirOutcome ReservoirSteps::renew_plan(const std::string& reason, const GetCenters& get_initial_centers) {
  spdlog::info("job_id={} makes a new plan: {}", operation_.specification.job_id(), reason);
  origin_.set_renewal_reason(reason);
  inherited_headers_.clear();
  for (const auto& region : regions_) region->discard_prefetches();
  if (origin_.is_inherited()) append_setups();
  operation_.set_checkpoint_prefix("");
  inherited_measured_.reset();
  return make_plan(get_initial_centers);
}

ReservoirOutcome ReservoirSteps::make_plan(const GetCenters& get_initial_centers) {
  origin_.set_is_inherited(false);
  origin_.set_job_id(operation_.specification.job_id());
  center_differences_.clear();
  shared_centers_ = {};
  if (!measured_) measured_ = measure_rows(*this, job_, operation_.specification.parameters());
  initial_centers_ = get_initial_centers(*measured_);
  return sample_reservoirs(*this, job_, *measured_, partitions_);
}

const proto::EncodedAnchors& ReservoirSteps::get_anchor_predictions() const {
  return center_differences_.empty() ? proto::EncodedAnchors::default_instance() : center_differences_.front();
}

void ReservoirSteps::append_centers(const proto::EncodedAnchors& differences, proto::EntryScope scope) {
  proto::RelayLogEntry entry;
  *entry.mutable_initial_centers() = center_differences_.emplace_back(differences);
  for (const auto& region : regions_) region->append_entry(entry, scope);
  apply_center_entry(differences, job_.dimension(), shared_centers_);
}

void ReservoirSteps::send_initial_centers(double mean_cost) {
  if (initial_centers_.row_count == 0) return;
  const std::vector tolerances(initial_centers_.row_count, get_shared_tolerance(mean_cost));
  append_centers(encode_anchors(convert_matrix<float>(initial_centers_), tolerances, shared_centers_),
                 proto::ENTRY_SCOPE_INHERITABLE);
}

MatrixView ReservoirSteps::share_solution(const proto::CenterSolution& solution) {
  if (origin_.is_inherited() && has_initial_centers(solution) &&
      std::cmp_greater_equal(solution.weights_size(), shared_centers_.get_row_count()))
    append_centers(encode_solution_entry(solution, job_.dimension(), shared_centers_), proto::ENTRY_SCOPE_INHERITABLE);
  return shared_centers_;
}

void ReservoirSteps::share_centers(const ReservoirOutcome& outcome, const RefinedCenters& refined) {
  // A region with one slice keeps no label if its rows change.
  if (std::ranges::all_of(outcome.slices, [](const RegionSlices& slices) { return slices.summaries.size() <= 1; }))
    return;
  operation_.progress.start_step("refine");
  SharedCenterChain chain = begin_center_chain(refined, outcome.plan.mean_cost());
  proto::RelayRequest request;
  *request.mutable_share_centers() = chain.request;
  coreset::call_regions(operation_, regions_, "refine", "refine/shared", [&](std::size_t) { return request; });
  center_differences_ = {std::move(chain.first_entry), chain.request.second_entry()};
  operation_.progress.finish_step("refine");
}

void ReservoirSteps::store_plan(const ReservoirOutcome& outcome, proto::JobResult& result) const {
  proto::StoredPlan stored;
  stored.set_format_version(kPlanFormatVersion);
  stored.set_job_id(origin_.job_id());
  *stored.mutable_plan() = outcome.plan;
  if (!origin_.is_inherited()) stored.mutable_plan()->set_centers_cost(result.estimated_cost());
  for (const RegionSlices& slices : outcome.slices) *stored.add_regions() = slices.stored;
  stored.mutable_center_differences()->Assign(center_differences_.begin(), center_differences_.end());
  operation_.dependencies.context.store_blob(kPlanKey, stored.SerializeAsString());
  result.add_blob_keys(kPlanKey);
  *result.mutable_plan() = origin_;
}

std::vector<std::size_t> ReservoirSteps::list_site_counts() const {
  return {std::from_range, setups_ | std::views::transform(&proto::RegionSetup::versions_size)};
}

void ReservoirSteps::append_entry(const proto::SamplingEntry& entry) {
  proto::RelayLogEntry relay_entry;
  *relay_entry.mutable_sampling() = entry;
  for (const auto& region : regions_)
    region->append_entry(relay_entry,
                         origin_.is_inherited() ? proto::ENTRY_SCOPE_INHERITED : proto::ENTRY_SCOPE_INHERITABLE);
}

void ReservoirSteps::prepare_reservoirs(std::span<const RegionSlices> slices, std::span<const double> row_counts,
                                        double mean_cost) {
  operation_.dependencies.reserve_reservoirs(row_counts);
  for (const auto [region, region_slices] : std::views::zip(regions_, slices)) {
    proto::RelayLogEntry entry;
    *entry.mutable_slices() = region_slices.list;
    region->append_entry(entry);
  }
  if (origin_.is_inherited()) return plan_prefetch(slices);
  // New anchors start from the centers.
  send_initial_centers(mean_cost);
  // The row cache has the rows of an abandoned plan, and of a provisional coreset that an earlier leader has sent.
  if (!origin_.renewal_reason().empty() ||
      operation_.dependencies.context.load_blob(make_checkpoint_key("sample", call_count_)))
    return;
  operation_.progress.start_step("sample");
  provisional_transfer_ = start_provisional_transfer(operation_, regions_, decoded_parts_,
                                                     {job_, slices, row_counts, get_anchor_predictions()});
}

void ReservoirSteps::plan_prefetch(std::span<const RegionSlices> slices) {
  // After a checkpoint, no request would collect the reservoirs.
  if (!std::ranges::all_of(inherited_headers_, &proto::RegionHeader::has_plan) ||
      operation_.dependencies.context.load_blob(make_checkpoint_key("sample", call_count_)))
    return;
  CoresetRequest request{.plan = JobPlan(job_), .attempt = kInheritedAttempt};
  for (const auto [region_slices, header] : std::views::zip(slices, inherited_headers_))
    request.regions.push_back({region_slices.summaries, header.plan(), &header, &header.initial_centers()});
  prefetch_request_ = std::move(request);
}

void ReservoirSteps::prefetch_batches() {
  // A transfer meets any lasting fault again.
  try {
    CoresetTransfer::prefetch_batches(operation_, regions_, decoded_parts_,
                                      std::exchange(prefetch_request_, std::nullopt).value());
  } catch (const Error&) {
  }
}

std::vector<std::string> ReservoirSteps::call_regions(std::span<const proto::SamplingRequest> requests) {
  const std::string step = get_step_name(requests.front());
  const bool includes_measure = requests.front().collect().should_measure();
  if (includes_measure) operation_.progress.start_step("measure");
  operation_.progress.start_step(step);
  std::vector<std::string> payloads;
  run_concurrently(operation_.dependencies.runtime, prefetch_request_ ? 2 : 1, 2, [&](std::size_t task) {
    if (task == 1) return prefetch_batches();
    payloads = coreset::call_regions(operation_, regions_, step, make_checkpoint_key(step, call_count_++),
                                     [&](std::size_t region) {
                                       proto::RelayRequest request;
                                       *request.mutable_sampling() = requests[region];
                                       return request;
                                     });
  });
  if (includes_measure) operation_.progress.finish_step("measure");
  operation_.progress.finish_step(step);
  return payloads;
}

}  // namespace coreset
