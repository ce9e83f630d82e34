#include "simulation/repeated_faults.h"

#include <algorithm>
#include <ranges>

#include "base/message.h"
#include "coordinator/admission/job_admission.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

constexpr const char* kRelay = "region1/relay0";
constexpr const char* kSite = "region1/site0";
// Long enough that every reply in transit is lost.
constexpr Milliseconds kCutDuration{8000};

// Injects one kind of fault through the network's hooks.
class FaultScript {
 public:
  FaultScript(Scheduler& scheduler, SimulatedCluster& cluster, RepeatedFault fault, std::uint64_t max_fault_count)
      : scheduler_(scheduler), cluster_(cluster), fault_(fault), max_fault_count_(max_fault_count) {}

  [[nodiscard]] std::uint64_t get_fault_count() const { return fault_count_; }

  MessageFault choose_message_fault(const CallRecord& call) {
    const bool is_lost =
        call.server->name == kRelay && call.operation == "parts" && claim_fault(RepeatedFault::kLostPartRequest);
    return is_lost ? MessageFault::kDropRequest : MessageFault::kNone;
  }

  void observe_reply(const CallRecord& call, const std::string& reply) {
    if (call.server->name == kSite && call.operation == "sample" &&
        parse_message<proto::SiteReply>(reply).has_payload() && claim_fault(RepeatedFault::kSiteCrashInSample)) {
      restart_node(*call.server);
    }
    if (call.server->name != kRelay || !parse_message<proto::RelayReply>(reply).has_payload()) return;
    if (call.operation == "sample" && claim_fault(RepeatedFault::kRelayCrashInSample)) restart_node(*call.server);
    if (call.operation != "parts") return;
    if (claim_fault(RepeatedFault::kRelayCrashInDownload)) restart_node(*call.server);
    if (is_pending_ || !call.caller->is_alive()) return;
    const NodeConfig& coordinator = call.caller->get_node();
    if (claim_fault(RepeatedFault::kLinkCutInDownload)) {
      cluster_.get_network().block_link(kRelay, coordinator.name);
      run_later(kCutDuration, [this, &coordinator] { cluster_.get_network().unblock_link(kRelay, coordinator.name); });
    }
    // By then every region has sent its parts, and no remote part has arrived.
    if (claim_fault(RepeatedFault::kCoordinatorCrashInDownload)) {
      run_later(Milliseconds(50), [this, &coordinator] { restart_node(coordinator); });
    }
  }

 private:
  bool claim_fault(RepeatedFault fault) {
    if (fault != fault_ || fault_count_ == max_fault_count_) return false;
    ++fault_count_;
    return true;
  }

  void restart_node(const NodeConfig& node) {
    cluster_.get_process(node).kill_process();
    cluster_.start_process(node);
  }

  // No further fault starts before `action` has run.
  void run_later(Milliseconds delay, std::function<void()> action) {
    is_pending_ = true;
    scheduler_.start_task([this, delay, action = std::move(action)] {
      scheduler_.sleep_for(delay);
      action();
      is_pending_ = false;
    });
  }

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  RepeatedFault fault_;
  std::uint64_t max_fault_count_;
  std::uint64_t fault_count_ = 0;
  bool is_pending_ = false;
};

}  // namespace

Workload make_four_region_workload(std::uint64_t row_count, double epsilon) {
  Workload workload{.dimension = 256};
  workload.parameters.set_dataset(kDefaultDataset);
  workload.parameters.set_k(20);
  workload.parameters.set_epsilon(epsilon);
  workload.parameters.set_site_timeout_seconds(1'000'000);
  workload.config.coordinators = {{.name = "coordinator", .role = NodeRole::kCoordinator}};
  for (int region_index = 0; region_index < 4; ++region_index) {
    const std::string name = fmt::format("region{}", region_index);
    RegionConfig& region = workload.config.regions.emplace_back(name, region_index == 0);
    region.relays.push_back({.name = name + "/relay0", .role = NodeRole::kRelay, .region = name});
    for (const char* suffix : {"/site0", "/site1"}) {
      region.sites.push_back({.name = name + suffix, .role = NodeRole::kSite, .region = name});
      workload.row_counts[name + suffix] = row_count / 8;
    }
  }
  return workload;
}

RepeatedFaultOutcome run_repeated_faults(const Workload& workload, RepeatedFault fault, std::uint64_t fault_count) {
  RepeatedFaultOutcome outcome;
  run_cluster(workload, [&](Scheduler& scheduler, SimulatedCluster& cluster) {
    FaultScript script(scheduler, cluster, fault, fault_count);
    Network& network = cluster.get_network();
    network.set_hooks({.choose_fault = std::bind_front(&FaultScript::choose_message_fault, &script),
                       .observe_reply = std::bind_front(&FaultScript::observe_reply, &script)});
    outcome.job = run_job(scheduler, cluster);
    network.set_hooks({});
    scheduler.sleep_for(kCutDuration);
    outcome.fault_count = script.get_fault_count();
    outcome.carried_bytes = network.get_carried_bytes(outcome.job.specification().job_id());
  });
  return outcome;
}

std::uint64_t count_survived_faults(const Workload& workload, RepeatedFault fault, std::uint64_t max_fault_count) {
  const RepeatedFaultOutcome outcome = run_repeated_faults(workload, fault, max_fault_count);
  if (outcome.job.state() == proto::JOB_STATE_DONE) return outcome.fault_count;
  const auto counts = std::views::iota(std::uint64_t{1}, outcome.fault_count + 1);
  const auto is_survived = [&](std::uint64_t fault_count) {
    return run_repeated_faults(workload, fault, fault_count).job.state() == proto::JOB_STATE_DONE;
  };
  return static_cast<std::uint64_t>(std::ranges::partition_point(counts, is_survived) - counts.begin());
}

}  // namespace coreset
