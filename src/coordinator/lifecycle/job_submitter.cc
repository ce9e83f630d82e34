#include "coordinator/lifecycle/job_submitter.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/feature_names.h"
#include "base/hash.h"
#include "base/partition_digest.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/admission/version_selection.h"
#include "coordinator/lifecycle/job_queue.h"
#include "coordinator/lifecycle/job_series.h"
#include "coordinator/lifecycle/job_sources.h"

namespace coreset {
namespace {

std::uint64_t compute_request_checksum(const proto::JobParameters& parameters, const Float64Matrix* initial_centers) {
  const Float64MatrixView centers = initial_centers != nullptr ? initial_centers->get_view() : Float64MatrixView();
  return compute_checksum(fmt::format("submit {} {} {}", centers.row_count,
                                      compute_checksum(view_bytes(centers.get_values())),
                                      parameters.SerializeAsString()));
}

std::uint64_t compute_request_checksum(const proto::JobParameters& parameters, const Float64Matrix* initial_centers,
                                       const RegionSelection& regions, const std::string& series) {
  std::uint64_t checksum = compute_request_checksum(parameters, initial_centers);
  if (!regions.included.empty() || !regions.excluded.empty())
    checksum = compute_checksum(fmt::format("{} {} {}", checksum, regions.included, regions.excluded));
  return series.empty() ? checksum : compute_checksum(fmt::format("{} {}", checksum, series));
}

std::uint64_t compute_request_checksum(const std::string& source_job_id, const AssignOptions& options) {
  // Does not compile unless it names every option.
  const auto& [timeout_seconds, sites, excluded_sites, uses_newest_versions, dataset, first_partition, last_partition,
               allow_empty_sites, comparison_job_id] = options;
  return compute_checksum(fmt::format(
      "assign {}", std::tie(source_job_id, timeout_seconds, sites, excluded_sites, uses_newest_versions, dataset,
                            first_partition, last_partition, allow_empty_sites, comparison_job_id)));
}

std::uint64_t compute_request_checksum(const std::string& source_job_id, const ReclusterOptions& options,
                                       const Float64Matrix* initial_centers) {
  // delete_after_seconds does not affect the result.
  const auto& [k, seed, warm_start_job_id, delete_after_seconds, is_nested] = options;
  return compute_checksum(fmt::format("{} {} {}", is_nested ? "nest" : "recluster",
                                      std::tie(source_job_id, k, seed, warm_start_job_id),
                                      compute_request_checksum(proto::JobParameters(), initial_centers)));
}

// Omits the empty ones.
std::map<std::string, std::string> make_initial_blobs(const std::string& centers,
                                                      const std::vector<std::string>& feature_names = {}) {
  std::map<std::string, std::string> blobs;
  if (!centers.empty()) blobs.emplace(kInitialCentersKey, centers);
  if (!feature_names.empty()) blobs.emplace(kInitialFeatureNamesKey, encode_initial_feature_names(feature_names));
  return blobs;
}

// Returns the blob of `centers`, which may be null, and adds its digest to the job's parameters.
std::string attach_initial_centers(const Float64Matrix* centers, proto::JobRecord& record,
                                   std::span<const std::uint32_t> erased_ids = {}) {
  if (centers == nullptr) return {};
  proto::JobParameters& parameters = *record.mutable_specification()->mutable_parameters();
  check_argument(get_warm_start_job_id(parameters).empty(),
                 "the job has both warm_start_job_id={} and initial_centers, expected at most one of them",
                 get_warm_start_job_id(parameters));
  std::string blob = encode_initial_centers(*centers, parameters.k(), erased_ids);
  parameters.set_initial_centers_digest(compute_digest(blob));
  return blob;
}

}  // namespace

proto::JobRecord JobSubmitter::submit_job(proto::JobParameters parameters, const std::string& idempotency_key,
                                          const Float64Matrix* initial_centers,
                                          const std::vector<std::string>& initial_feature_names,
                                          const std::string& series, bool is_key_generated,
                                          const RegionSelection& regions) {
  const std::uint64_t checksum = compute_request_checksum(parameters, initial_centers, regions, series);
  std::unique_lock series_lock(series_mutex_, std::defer_lock);
  if (!series.empty()) series_lock.lock();
  if (auto job = leader_.lifecycle.find_repeated_job(idempotency_key, checksum)) return *std::move(job);
  validate_name("dataset", parameters.dataset());
  const std::vector<std::string> outside_sites =
      list_sites_outside_regions(leader_.config, leader_.catalog.read_state()->get_dataset(parameters.dataset()),
                                 regions.included, regions.excluded);
  proto::JobRecord record;
  *record.mutable_explicitly_excluded_sites() = parameters.excluded_sites();
  parameters.mutable_excluded_sites()->Add(outside_sites.begin(), outside_sites.end());
  // The checksum that commit bbe29959 has stored covers the regions' sites instead of their names.
  if (const std::uint64_t site_checksum = compute_request_checksum(parameters, initial_centers, {}, series);
      site_checksum != checksum) {
    if (auto job = leader_.lifecycle.find_repeated_job(idempotency_key, site_checksum)) return *std::move(job);
  }
  if (!series.empty()) {
    if (const auto job = find_unfinished_job(leader_, parameters.dataset(), series)) {
      if ((idempotency_key.empty() || is_key_generated) && job->request_checksum() == checksum &&
          has_newest_partitions(leader_, *job)) {
        return leader_.lifecycle.get_record(job->specification().job_id());
      }
      throw Error(ErrorCode::kConflict, "series={} has the unfinished job_id={}; wait for it, or cancel it", series,
                  job->specification().job_id());
    }
  }
  const bool needs_head = !series.empty() && parameters.source_job_id().empty() && initial_centers == nullptr;
  const auto head = needs_head ? find_series_head(leader_, parameters.dataset(), series) : std::nullopt;
  std::vector<std::string> feature_names = initial_feature_names;
  DecodedCenters series_centers;
  if (head && head->is_deleted()) {
    series_centers = decode_initial_centers(head->series_centers());
    initial_centers = &series_centers.centers;
    feature_names = list_feature_columns(head->schema());
  } else if (head) {
    parameters.set_source_job_id(head->specification().job_id());
  }
  record.set_series(series);
  record.set_request_checksum(checksum);
  *record.mutable_specification() =
      make_specification(leader_.config, leader_.catalog.read_state()->get_dataset(parameters.dataset()), parameters);
  const auto blobs =
      make_initial_blobs(attach_initial_centers(initial_centers, record, series_centers.erased_ids), feature_names);
  return insert_job(std::move(record), idempotency_key, blobs, [&](proto::JobRecord& job) {
    // The job as it would be if it pinned now.
    proto::JobRecord pinned = job;
    auto state = leader_.catalog.read_state();
    const DatasetCatalog& catalog = state->get_dataset(parameters.dataset());
    const VersionSelection selection = select_versions(leader_.config, catalog, job.specification());
    *pinned.mutable_versions() = selection.versions;
    *pinned.mutable_schema() = select_schema(catalog, selection.versions);
    job.set_series_result_count(count_series_results(*state, job));
    state.unlock();
    check_initial_feature_names(feature_names, list_feature_columns(pinned.schema()));
    const JobSize size = compute_job_size(job.specification(), selection.versions);
    if (selection.late_sites.empty()) check_row_count(job.specification(), size.shape);
    check_memory(size, leader_.config.limits);
    if (parameters.source_job_id().empty()) return;
    check_earlier_centers("warm start from", pinned, leader_.lifecycle.get_job(parameters.source_job_id()));
  });
}

proto::JobRecord JobSubmitter::rerun_job(const std::string& original_job_id, const std::string& idempotency_key) {
  const std::uint64_t checksum = compute_checksum("rerun " + original_job_id);
  if (auto job = leader_.lifecycle.find_repeated_job(idempotency_key, checksum)) return *std::move(job);
  const proto::JobRecord original = get_parent_job(original_job_id);
  proto::JobRecord record = make_rerun_record(leader_.config, *leader_.catalog.read_state(), original);
  record.set_request_checksum(checksum);
  const bool has_initial_centers = !record.specification().parameters().initial_centers_digest().empty();
  return insert_derived_job(
      original_job_id, std::move(record), idempotency_key,
      has_initial_centers ? leader_.store.load_blob(original_job_id, kInitialCentersKey).value_or("") : "");
}

proto::JobRecord JobSubmitter::submit_assign_job(const std::string& source_job_id, const AssignOptions& options,
                                                 const std::string& idempotency_key) {
  const std::uint64_t checksum = compute_request_checksum(source_job_id, options);
  if (auto job = leader_.lifecycle.find_repeated_job(idempotency_key, checksum)) return *std::move(job);
  const proto::JobRecord source = get_parent_job(source_job_id);
  proto::JobRecord record = make_assign_record(leader_.config, *leader_.catalog.read_state(), source, options);
  record.mutable_explicitly_excluded_sites()->Assign(options.excluded_sites.begin(), options.excluded_sites.end());
  record.set_request_checksum(checksum);
  return insert_derived_job(source_job_id, std::move(record), idempotency_key, "");
}

proto::JobRecord JobSubmitter::submit_recluster_job(const std::string& source_job_id, const ReclusterOptions& options,
                                                    const std::string& idempotency_key,
                                                    const Float64Matrix* initial_centers,
                                                    const std::vector<std::string>& initial_feature_names) {
  check_argument(!options.is_nested || (options.warm_start_job_id.empty() && initial_centers == nullptr),
                 "a nested job takes neither warm_start_job_id nor initial_centers");
  const std::uint64_t checksum = compute_request_checksum(source_job_id, options, initial_centers);
  if (auto job = leader_.lifecycle.find_repeated_job(idempotency_key, checksum)) return *std::move(job);
  const proto::JobRecord source = get_parent_job(source_job_id);
  proto::JobRecord record = make_recluster_record(source, options);
  // An assign job may have labeled other rows than those of the coreset.
  if (source.specification().parameters().kind() == proto::JOB_KIND_ASSIGN && !source.is_deleted()) {
    record = make_recluster_record(leader_.lifecycle.get_record(source.result().coreset_job_id()), options);
    record.mutable_specification()->mutable_parameters()->set_source_job_id(source_job_id);
  }
  record.set_request_checksum(checksum);
  const std::string blob = attach_initial_centers(initial_centers, record);
  check_initial_feature_names(initial_feature_names, list_feature_columns(record.schema()));
  return insert_derived_job(source_job_id, std::move(record), idempotency_key, blob);
}

proto::JobRecord JobSubmitter::get_parent_job(const std::string& job_id) {
  // A repeated request must find its job even if the parent, which was done, has since been deleted.
  proto::JobRecord parent = leader_.lifecycle.get_record(job_id);
  return parent.state() == proto::JOB_STATE_DONE ? std::move(parent) : leader_.lifecycle.get_job(job_id);
}

proto::JobRecord JobSubmitter::insert_derived_job(const std::string& parent_job_id, proto::JobRecord record,
                                                  const std::string& idempotency_key,
                                                  const std::string& initial_centers) {
  const auto blobs = make_initial_blobs(initial_centers);
  return insert_job(std::move(record), idempotency_key, blobs, [&](const proto::JobRecord& job) {
    std::ignore = leader_.lifecycle.get_job(parent_job_id);
    // The catalog has a deletion before the job store does.
    if (const auto state = leader_.catalog.read_state(); const JobPin* parent = state->find_job(parent_job_id)) {
      if (parent->is_deleted) throw Error(ErrorCode::kNotFound, "job_id={} was deleted", parent_job_id);
    }
    check_memory(compute_job_size(job.specification(), job.versions()), leader_.config.limits);
    // The original keeps what its rerun needs stored, even if a client has deleted that.
    if (job.has_original()) return;
    const proto::JobParameters& parameters = job.specification().parameters();
    if (!parameters.warm_start_job_id().empty()) {
      check_earlier_centers("warm start from", job, leader_.lifecycle.get_job(parameters.warm_start_job_id()));
    }
    if (!parameters.comparison_job_id().empty()) {
      check_earlier_centers("compare with", job, leader_.lifecycle.get_job(parameters.comparison_job_id()));
    }
  });
}

proto::JobRecord JobSubmitter::insert_job(proto::JobRecord record, const std::string& idempotency_key,
                                          const std::map<std::string, std::string>& blobs,
                                          const JobLifecycle::RecordUpdate& check_new_job) {
  return leader_.lifecycle.insert_job(std::move(record), idempotency_key, blobs, [&](proto::JobRecord& job) {
    check_new_job(job);
    check_queue_length(*leader_.lifecycle.lock_active_jobs(), leader_.config.limits);
  });
}

}  // namespace coreset
