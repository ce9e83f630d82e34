#include "simulation/invariants.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/budget/scan_budget.h"
#include "base/hash.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_coreset.h"
#include "coordinator/results/stored_parts.h"
#include "rpc/job_log.h"

namespace coreset {
namespace {

class StoredBlobs final : public BlobReader {
 public:
  StoredBlobs(JobStore& store, std::string job_id) : store_(store), job_id_(std::move(job_id)) {}
  std::optional<std::string> load_blob(const std::string& key) override { return store_.load_blob(job_id_, key); }

 private:
  JobStore& store_;
  std::string job_id_;
};

std::vector<SqlRow> run_query(Database& database, const std::string& statement,
                              std::initializer_list<SqlParameter> parameters = {}) {
  std::vector<SqlRow> rows;
  database.run_transaction(Access::kRead,
                           [&](Transaction& transaction) { rows = transaction.execute(statement, parameters); });
  return rows;
}

bool has_labels(SegmentStore& store, const std::string& job_id) {
  try {
    std::ignore = store.locate_labels().open_labels(job_id);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return false;
  }
}

}  // namespace

InvariantChecker::InvariantChecker(SimulatedCluster& cluster, const FaultInjector& faults, SimulationReport& report)
    : cluster_(cluster), faults_(faults), report_(report), store_(*cluster.get_database().sqlite, 0) {}

std::uint64_t InvariantChecker::load_epoch() {
  return run_query(*cluster_.get_database().sqlite, "SELECT epoch FROM lease")[0].get_integer(0);
}

void InvariantChecker::check_payload(const CallRecord& call) {
  const std::string& region = call.server->region;
  const std::size_t log_size = get_prefix_size(call.request.log());
  std::set<std::size_t>& log_sizes = attempt_log_sizes_[{call.job_id, region}];
  const bool is_provisional = call.request.has_provisional();
  if (call.request.has_anchors() && !is_provisional) log_sizes.insert(log_size);
  if ((!call.request.has_parts() && !call.request.has_header()) || call.epoch < load_epoch()) return;
  downloading_job_ids_.insert(call.job_id);
  // Each attempt has its own plan in the log. Only that of an inherited plan precedes the anchors.
  const bool is_inherited = log_sizes.empty() || log_size < *log_sizes.begin();
  if (!is_inherited && !is_provisional) log_sizes.insert(log_size);
  const int attempt = is_provisional ? kProvisionalAttempt
                      : is_inherited ? kInheritedAttempt
                                     : static_cast<int>(std::distance(log_sizes.begin(), log_sizes.find(log_size))) - 1;
  StoredBlobs blobs(store_, call.job_id);
  const std::optional<RegionKeys> keys = RegionKeys::load_keys(blobs, attempt, region);
  if (!keys) return;
  check_condition(!call.request.has_header(), "job_id={} fetched its stored header again from {}", call.job_id,
                  call.server->name);
  const std::size_t slice_part_count = get_part_count(keys->get_index().layout());
  for (const std::uint32_t number : call.request.parts().part_numbers()) {
    const std::string key = keys->get_part_key(number / slice_part_count, number % slice_part_count);
    bool is_stored = false;
    try {
      is_stored = store_.load_blob(call.job_id, key).has_value();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kDataLoss) throw;
    }
    check_condition(!is_stored, "job_id={} fetched the stored key={} again from {}", call.job_id, key,
                    call.server->name);
  }
}

std::uint64_t InvariantChecker::check_result(const proto::JobRecord& job, std::uint64_t row_count) {
  const std::string& job_id = job.specification().job_id();
  check_condition(downloading_job_ids_.contains(job_id), "job_id={} is done without a download", job_id);
  const Workload& workload = cluster_.get_workload();
  const proto::AccuracyCheck& accuracy = job.result().accuracy();
  check_condition(accuracy.estimated_error() <= workload.parameters.epsilon(),
                  "job_id={} is done with estimated_error={}, expected at most {}", job_id, accuracy.estimated_error(),
                  workload.parameters.epsilon());
  check_condition(std::cmp_equal(job.versions().versions_size(), workload.row_counts.size()),
                  "job_id={} has version_count={}, expected {}", job_id, job.versions().versions_size(),
                  workload.row_counts.size());

  StoredBlobs blobs(store_, job_id);
  const WeightedPoints coreset = open_result(blobs)->decode_coreset(job.result().dimension());
  const double weight_sum = std::accumulate(coreset.weights.begin(), coreset.weights.end(), 0.0);
  check_condition(std::abs(weight_sum / static_cast<double>(row_count) - 1) <= 1e-9,
                  "job_id={} has weight_sum={}, expected {}", job_id, weight_sum, row_count);
  proto::JobResult result = job.result();
  result.clear_reuse();
  result.mutable_plan()->clear_job_id();
  // The sites read only the slices that a relay lacks.
  if (result.plan().is_inherited()) result.mutable_seeding()->clear_read_size_bytes();
  std::uint64_t checksum = compute_checksum(coreset.weights, compute_checksum(result.SerializeAsString()));
  checksum = compute_checksum(load_centers(blobs, job.result()).get_view().get_values(), checksum);
  return compute_checksum(coreset.points.get_view().get_values(), checksum);
}

std::uint64_t InvariantChecker::check_labels(const proto::JobRecord& job) {
  const std::string& job_id = job.specification().job_id();
  proto::JobResult result = job.result();
  result.clear_coreset_job_id();
  result.clear_reuse();
  result.mutable_plan()->clear_job_id();
  std::uint64_t checksum = compute_checksum(result.SerializeAsString());
  for (const proto::SiteVersion& version : job.versions().versions()) {
    if (version.row_count() == 0) continue;
    LabelReader reader = cluster_.get_site(version.site()).get_store().locate_labels().open_labels(job_id);
    std::uint64_t row_count = 0;
    for (LabelBatch batch; reader.read_batch(batch); row_count += batch.labels.size()) {
      checksum = compute_checksum(batch.labels, compute_checksum(batch.distances, checksum));
    }
    check_condition(row_count == version.row_count(), "job_id={} labeled row_count={} at site={}, expected {}", job_id,
                    row_count, version.site(), version.row_count());
  }
  return checksum;
}

void InvariantChecker::check_outcome(const proto::JobRecord& job) {
  const std::string& lost_site = faults_.get_lost_site();
  // An altered cost also makes rounding errors look large, and a negligible one calls for exact rows.
  const MomentFault moment_fault = cluster_.get_workload().moment_fault;
  const std::string& message = job.error_message();
  const bool is_failure_justified =
      moment_fault != MomentFault::kNone && job.state() == proto::JOB_STATE_REFUSED &&
      (message.contains("cannot hold epsilon") || message.contains("cannot cluster accurately") ||
       (moment_fault == MomentFault::kNegligibleCost && message.contains("byte budget")));
  if (is_failure_justified) ++report_.events["path: refused for an altered cost"];
  const bool is_refusal_justified = !lost_site.empty() && job.state() == proto::JOB_STATE_REFUSED &&
                                    job.error_code() == std::to_underlying(ErrorCode::kDeadlineExceeded) &&
                                    job.error_message().contains(lost_site);
  check_condition(job.state() == proto::JOB_STATE_DONE || job.state() == proto::JOB_STATE_CANCELLED ||
                      is_refusal_justified || is_failure_justified,
                  "job_id={} has state={}, expected done: {}", job.specification().job_id(),
                  proto::JobState_Name(job.state()), job.error_message());
}

void InvariantChecker::check_bytes(const proto::JobRecord& job) {
  const std::string& job_id = job.specification().job_id();
  const Workload& workload = cluster_.get_workload();
  const ByteBudget budget = compute_job_budget(
      job.specification().parameters(), {.dimension = workload.dimension,
                                         .k = workload.parameters.k(),
                                         .epsilon = workload.parameters.epsilon(),
                                         .site_count = static_cast<std::uint32_t>(workload.row_counts.size()),
                                         .region_count = static_cast<std::uint32_t>(workload.config.regions.size())});
  const ByteBudget carried = cluster_.get_network().get_carried_bytes(job_id);
  const proto::JobProgress& progress = job.progress();
  const auto check_link = [&](const char* name, std::uint64_t carried_bytes, std::uint64_t reported_bytes,
                              std::uint64_t budget_bytes) {
    check_condition(std::max(carried_bytes, reported_bytes) <= budget_bytes,
                    "job_id={} carried {}={} and reported {}, expected at most the budget of {}", job_id, name,
                    carried_bytes, reported_bytes, budget_bytes);
    // The report of any other job is a snapshot, taken while calls may still be open.
    if (job.state() != proto::JOB_STATE_DONE) return;
    check_condition(
        progress.bytes_are_upper_bound() ? reported_bytes >= carried_bytes : reported_bytes == carried_bytes,
        "job_id={} reported {}={} with bytes_are_upper_bound={}, but the links carried {}", job_id, name,
        reported_bytes, progress.bytes_are_upper_bound(), carried_bytes);
    report_.max_budget_fraction =
        std::max(report_.max_budget_fraction, static_cast<double>(reported_bytes) / static_cast<double>(budget_bytes));
  };
  check_link("total", carried.total, progress.bytes().total(), budget.total);
  check_link("cross_region", carried.cross_region, progress.bytes().cross_region(), budget.cross_region);
  check_condition(faults_.has_injected_fault() || !progress.bytes_are_upper_bound(),
                  "job_id={} has bytes_are_upper_bound=true without a fault", job_id);
}

void InvariantChecker::check_site_files(const proto::JobRecord& job) {
  const std::string& job_id = job.specification().job_id();
  const bool is_retained = job.state() == proto::JOB_STATE_DONE && !job.is_deleted();
  cluster_.call_leader([&](CoordinatorProcess& leader) {
    const auto catalog = leader.get_catalog().read_state();
    const JobPin* pin = catalog->find_job(job_id);
    check_condition((pin != nullptr && !pin->is_released) == is_retained,
                    "job_id={} has is_retained={}, but the catalog's pin disagrees", job_id, is_retained);
    check_condition((pin != nullptr && pin->is_deleted) == job.is_deleted(),
                    "job_id={} has is_deleted={}, but the catalog disagrees", job_id, job.is_deleted());
  });
  for (const auto& [site, row_count] : cluster_.get_workload().row_counts) {
    check_condition(is_retained || faults_.may_have_restored_files(site) ||
                        !has_labels(cluster_.get_site(site).get_store(), job_id),
                    "job_id={} is deleted or not done, but site={} holds its labels", job_id, site);
  }
}

void InvariantChecker::check_job_purged(const std::string& job_id) {
  const proto::JobRecord job = load_job(job_id);
  check_condition(job.is_deleted(), "job_id={} has is_deleted=false after its deletion", job_id);
  const std::size_t blob_count =
      run_query(*cluster_.get_database().sqlite, "SELECT 1 FROM blobs WHERE job_id = $1", {job_id}).size();
  check_condition(blob_count == 0, "job_id={} is deleted, but has blob_count={}", job_id, blob_count);
  check_site_files(job);
}

void InvariantChecker::observe_reply(const CallRecord& call, const std::string& reply) {
  if (call.server->role != NodeRole::kRelay) return;
  const std::shared_ptr<const Process> relay = cluster_.get_process(*call.server).shared_from_this();
  const std::pair key(call.server->name, call.job_id);
  const auto entry = releases_.find(key);
  if (call.operation == "release") {
    if (!reply.empty()) releases_[key] = {relay, std::max(call.epoch, releases_[key].epoch)};
  } else if (entry != releases_.end() && entry->second.relay.lock() != relay) {
    entry->second.max_later_epoch = std::max(entry->second.max_later_epoch.value_or(0), call.epoch);
  }
}

void InvariantChecker::check_session_expiry(ServerProcess& relay) {
  relay.sleep_for(std::chrono::minutes(61), {});
  dynamic_cast<RelayProcess&>(relay).expire_sessions();
  check_condition(relay.list_session_job_ids().empty(), "node={} has session_count={} after an hour, expected 0",
                  relay.get_node().name, relay.list_session_job_ids().size());
}

void InvariantChecker::check_sessions_freed() {
  std::vector<ServerProcess*> exempt_relays;
  for (const NodeConfig* node : cluster_.get_workload().config.list_nodes()) {
    if (node->role == NodeRole::kCoordinator) continue;
    ServerProcess& server = cluster_.get_network().get_server(node->name);
    for (const std::string& job_id : server.list_session_job_ids()) {
      const Release& release = releases_[{node->name, job_id}];
      if (release.max_later_epoch.value_or(release.epoch) < release.epoch) {
        exempt_relays.push_back(&server);
      } else {
        check_condition(false, "node={} has a session of job_id={}, expected none", node->name, job_id);
      }
    }
  }
  for (ServerProcess* relay : exempt_relays) {
    ++report_.events["path: session of a former leader"];
    check_session_expiry(*relay);
  }
}

}  // namespace coreset
