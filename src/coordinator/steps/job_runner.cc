#include "coordinator/steps/job_runner.h"

#include <algorithm>
#include <set>

#include "algorithm/budget/budget.h"
#include "algorithm/budget/message_bounds.h"
#include "algorithm/budget/scan_budget.h"
#include "algorithm/sampling/measurement.h"
#include "algorithm/sampling/rounding_check.h"
#include "base/hash.h"
#include "base/message.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/relay_client/site_reports.h"
#include "coordinator/steps/assign_step.h"
#include "coordinator/steps/center_steps.h"
#include "coordinator/steps/reservoir_steps.h"
#include "coordinator/steps/summary_steps.h"

namespace coreset {
namespace {

proto::JobSetup describe_job(const proto::JobParameters& parameters, const proto::VersionList& versions) {
  proto::JobSetup job;
  job.set_dataset(parameters.dataset());
  job.set_k(parameters.k());
  job.set_epsilon(parameters.epsilon());
  job.set_seed(parameters.seed());
  job.set_has_float64_centers(parameters.has_float64_centers());
  const proto::SiteVersion* first = nullptr;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.row_count() == 0) continue;
    if (first == nullptr) first = &version;
    check_argument(version.dimension() == first->dimension(),
                   "dataset={} has dimension={} at site={}, but {} at site={}", parameters.dataset(),
                   version.dimension(), version.site(), first->dimension(), first->site());
    job.set_dimension(version.dimension());
    job.set_row_count(job.row_count() + version.row_count());
    job.set_max_magnitude(std::max(job.max_magnitude(), version.max_magnitude()));
  }
  job.set_has_transform(parameters.should_standardize() || parameters.is_cosine());
  // A transformed value is at most the square root of the row count, which needs no value scale.
  if (job.has_transform()) job.set_max_magnitude(1);
  return job;
}

ByteBudget derive_budget(const proto::JobSpecification& specification, const proto::VersionList& versions) {
  JobShape shape{.dimension = 1,
                 .k = specification.parameters().k(),
                 .epsilon = specification.parameters().epsilon(),
                 .region_count = static_cast<std::uint32_t>(specification.regions_size())};
  for (const proto::Region& region : specification.regions()) shape.site_count += region.sites_size();
  for (const proto::SiteVersion& version : versions.versions())
    shape.dimension = std::max(shape.dimension, version.dimension());
  return compute_job_budget(specification.parameters(), shape);
}

proto::PinRequest make_pin_request(const proto::Region& region, const proto::VersionList& versions,
                                   std::span<const proto::HolderProbe> probes) {
  const std::set<std::string_view> sites(std::from_range, region.sites());
  proto::PinRequest pin;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.row_count() > 0 && sites.contains(version.site())) *pin.add_required() = version;
  }
  for (const proto::HolderProbe& probe : probes) {
    if (sites.contains(probe.site())) *pin.add_probes() = probe;
  }
  return pin;
}

proto::JobResult cluster_rows(JobOperation& operation, RegionClients& regions, std::vector<proto::RegionSetup>& setups,
                              const JobSources& sources) {
  proto::JobSetup job = setups.front().job();
  DecodedParts decoded_parts(operation.dependencies.runtime);
  if (sources.plan_source != nullptr && sources.can_reuse_rows) decoded_parts.start_prefetch(*sources.plan_source);
  ReservoirSteps steps(operation, regions, setups, decoded_parts);
  InitialCenters initial_centers;
  const ReservoirSteps::GetCenters get_initial_centers = [&](const MeasureOutcome& rows) {
    const proto::RowTransform& units = rows.index_plan.transform();
    const ColumnTransform decoded_units = decode_transform(units, job.dimension());
    job.set_has_unit_centers(decoded_units.has_unit_centers());
    initial_centers = prepare_initial_centers(sources.warm_start, job, units, merge_all_moments(rows.measurement));
    // Centers that no job has refined, as those of a recluster job, may be far from converged.
    initial_centers.is_final =
        sources.is_warm_start_final && sources.warm_start->result.solver().refinement_round_count() > 0 &&
        decode_transform(sources.warm_start->result.transform(), job.dimension()).origin == decoded_units.origin;
    return initial_centers.centers.get_view();
  };
  ReservoirOutcome outcome = steps.sample_rows(sources, get_initial_centers);
  const auto summarize_outcome = [&] {
    return summarize_reservoirs(operation, regions,
                                {job, outcome.transform, sources, initial_centers, steps, decoded_parts}, outcome);
  };
  auto summary = summarize_outcome();
  if (!summary) {
    outcome = steps.renew_plan(summary.error(), get_initial_centers);
    summary = summarize_outcome();
  }
  proto::JobResult result = std::move(summary).value();
  const MeasureOutcome& measured = steps.get_measured();
  const proto::RowTransform& transform = outcome.transform;
  const ColumnTransform column_transform = decode_transform(transform, job.dimension());
  steps.store_plan(outcome, result);
  check_rounding_errors(job, measured, outcome, result.estimated_cost(), result.has_exact_fit());
  result.set_has_float64_coreset(
      needs_float64_coreset(transform, outcome.total_weight, result.estimated_cost(), job.epsilon()));
  if (!column_transform.origin.empty())
    result.set_digest(
        fmt::format("{:016x}", compute_checksum(column_transform.origin, compute_checksum(result.digest()))));
  *result.mutable_seeding() = outcome.seeding;
  result.set_reservoir_row_count(outcome.reservoir_row_count);
  *result.mutable_transform() = transform;
  result.set_point_count(outcome.row_count);
  result.set_total_weight(outcome.total_weight);
  result.set_zero_vector_count(job.row_count() - outcome.row_count);
  // Between unit vectors, the squared distance is twice the cosine distance.
  const double cost_factor = transform.should_normalize() ? 0.5 : 1;
  if (result.has_exact_fit()) {
    result.mutable_exact_fit()->set_center_count(result.center_count());
    result.mutable_exact_fit()->set_rounding_cost(cost_factor * result.exact_fit().rounding_cost());
  }
  result.set_estimated_cost(cost_factor * result.estimated_cost());
  return result;
}

}  // namespace

struct JobRunner::State {
  State(proto::JobSpecification job, JobDependencies job_dependencies)
      : specification(std::move(job)),
        dependencies(std::move(job_dependencies)),
        ledger(specification, dependencies.context, dependencies.runtime),
        progress(specification.job_id(), dependencies.runtime) {}

  void restore_steps() {
    progress.restore_steps(dependencies.context, specification.parameters().kind(), dependencies.submit_unix_time);
  }

  // Calls the regions that have any of `versions` with rows, or if `versions` is empty, those with a probe.
  proto::VersionList run_pin_step(const proto::VersionList& versions, std::span<const proto::HolderProbe> probes) {
    JobOperation operation(specification, dependencies, ledger, progress);
    RegionClients regions;
    std::vector<proto::RelayRequest> requests;
    for (const proto::Region& region : specification.regions()) {
      proto::PinRequest pin = make_pin_request(region, versions, probes);
      pin.set_dataset(specification.parameters().dataset());
      if (versions.versions().empty() ? pin.probes().empty() : pin.required().empty()) continue;
      *requests.emplace_back().mutable_pin() = std::move(pin);
      regions.push_back(std::make_unique<RegionClient>(operation, region));
    }
    progress.start_step("pin");
    proto::VersionList replies;
    for (const std::string& payload :
         call_regions(operation, regions, "pin", "", [&](std::size_t region) { return requests[region]; })) {
      replies.MergeFrom(parse_message<proto::VersionList>(payload));
    }
    regions.clear();
    ledger.flush();
    progress.finish_step("pin");
    return replies;
  }

  proto::JobSpecification specification;
  JobDependencies dependencies;
  ByteLedger ledger;
  ProgressTracker progress;
};

JobRunner::JobRunner(proto::JobSpecification specification, JobDependencies dependencies)
    : state_(std::make_unique<State>(std::move(specification), std::move(dependencies))) {}

JobRunner::~JobRunner() = default;

proto::VersionList JobRunner::pin_versions(const proto::VersionList& versions,
                                           std::span<const proto::HolderProbe> probes) {
  state_->restore_steps();
  state_->ledger.set_budget(derive_budget(state_->specification, versions), versions);
  return state_->run_pin_step(versions, probes);
}

proto::VersionList JobRunner::probe_holders(std::span<const proto::HolderProbe> probes) {
  return state_->run_pin_step({}, probes);
}

proto::JobResult JobRunner::compute_result(const proto::VersionList& versions, const JobSources& sources) {
  const proto::JobSpecification& specification = state_->specification;
  proto::JobSetup job = describe_job(specification.parameters(), versions);
  job.set_max_message_row_count(state_->dependencies.max_message_row_count);
  state_->restore_steps();
  state_->ledger.set_budget(derive_budget(specification, versions), versions);
  JobOperation operation(specification, state_->dependencies, state_->ledger, state_->progress);
  const proto::JobKind kind = specification.parameters().kind();
  if (kind == proto::JOB_KIND_RECLUSTER) {
    job.set_has_unit_centers(decode_transform(sources.source->result.transform(), job.dimension()).has_unit_centers());
    if (specification.parameters().is_nested()) return nest_segments(operation, job, *sources.source);
    return recluster_coreset(operation, job, *sources.source, sources.warm_start);
  }

  // Sites and regions without rows take no further part.
  RegionClients regions;
  std::vector<proto::RegionSetup> setups;
  const auto pinned_versions = index_versions(versions);
  for (const proto::Region& region : specification.regions()) {
    proto::RegionSetup setup;
    *setup.mutable_job() = job;
    setup.set_region_index(setups.size());
    setup.set_pin_index(sources.pin_index);
    for (const std::string& site : region.sites()) {
      check_argument(pinned_versions.contains(site), "cannot run job_id={}: site={} has no pinned version",
                     specification.job_id(), site);
      if (pinned_versions.at(site)->row_count() > 0) *setup.add_versions() = *pinned_versions.at(site);
    }
    if (setup.versions().empty()) continue;
    setups.push_back(std::move(setup));
    regions.push_back(std::make_unique<RegionClient>(operation, region));
  }

  proto::JobResult result = kind == proto::JOB_KIND_ASSIGN ? assign_rows(operation, regions, setups, sources)
                                                           : cluster_rows(operation, regions, setups, sources);
  regions.clear();
  state_->ledger.flush();
  log_slowest_sites(specification.job_id(), get_progress());
  return result;
}

bool JobRunner::release_nodes(const std::vector<proto::Region>& regions, bool release_pins,
                              const proto::CacheRetention& retention) {
  const proto::JobSpecification& specification = state_->specification;
  std::vector<std::pair<std::string, std::string>> requests;
  for (const proto::Region& region : regions) {
    proto::RelayCall request;
    request.set_job_id(specification.job_id());
    request.set_epoch(state_->dependencies.epoch);
    request.mutable_release()->set_dataset(specification.parameters().dataset());
    request.mutable_release()->set_release_pins(release_pins);
    *request.mutable_release()->mutable_retention() = retention;
    *request.mutable_release()->mutable_sites() = region.sites();
    for (const std::string& relay : region.relays()) requests.emplace_back(relay, request.SerializeAsString());
  }
  try {
    run_concurrently(state_->dependencies.runtime, requests.size(), requests.size(), [&](std::size_t index) {
      const auto& [relay, request] = requests[index];
      ByteCount bytes;
      const std::string reply =
          state_->dependencies.transport.call(relay, request, {.max_reply_bytes = kEnvelopeSizeBytes}, bytes);
      if (!parse_message<proto::RelayReply>(reply).has_payload()) {
        throw Error(ErrorCode::kUnavailable, "relay={} could not reach all of its sites", relay);
      }
    });
    return true;
  } catch (const Error&) {
    return false;
  }
}

proto::JobProgress JobRunner::get_progress() const {
  proto::JobProgress progress;
  state_->progress.fill_progress(progress);
  state_->ledger.fill_progress(progress);
  return progress;
}

}  // namespace coreset
