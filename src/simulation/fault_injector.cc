#include "simulation/fault_injector.h"

#include <algorithm>
#include <ranges>

namespace coreset {
namespace {

constexpr std::uint64_t kMaxNodeFaultCount = 6;
constexpr std::uint64_t kMaxMessageFaultCount = 12;

struct FaultChoice {
  NodeRole role;
  NodeFault fault;
  int weight;
};

constexpr FaultChoice kFaultChoices[] = {
    {NodeRole::kCoordinator, NodeFault::kCrash, 12},
    {NodeRole::kCoordinator, NodeFault::kPause, 6},
    {NodeRole::kCoordinator, NodeFault::kPartition, 5},
    {NodeRole::kCoordinator, NodeFault::kLoseStorage, 4},
    {NodeRole::kRelay, NodeFault::kCrash, 12},
    {NodeRole::kRelay, NodeFault::kPause, 3},
    {NodeRole::kRelay, NodeFault::kPartition, 5},
    {NodeRole::kRelay, NodeFault::kLoseRelay, 4},
    {NodeRole::kRelay, NodeFault::kIsolateRelay, 2},
    {NodeRole::kSite, NodeFault::kCrash, 12},
    {NodeRole::kSite, NodeFault::kPause, 2},
    {NodeRole::kSite, NodeFault::kPartition, 4},
    {NodeRole::kSite, NodeFault::kLoseStorage, 5},
    {NodeRole::kSite, NodeFault::kFillDisk, 2},
    {NodeRole::kSite, NodeFault::kLoseSite, 2},
};

constexpr const char* kMessageFaultNames[] = {
    "", "dropped request", "dropped reply", "delayed request", "delayed reply", "late request", "duplicated request"};

FaultChoice draw_fault(RandomStream& random) {
  int total_weight = 0;
  for (const FaultChoice& choice : kFaultChoices) total_weight += choice.weight;
  auto remainder = static_cast<int>(random.draw_index(total_weight));
  return *std::ranges::find_if(kFaultChoices,
                               [&](const FaultChoice& choice) { return (remainder -= choice.weight) < 0; });
}

}  // namespace

FaultInjector::FaultInjector(Scheduler& scheduler, SimulatedCluster& cluster, EventCounts& events)
    : scheduler_(scheduler), cluster_(cluster), events_(events), random_(scheduler.get_random()) {}

void FaultInjector::add_trigger(const EventCounts& point_counts, const std::string& prefix,
                                std::function<void(Process&)> action) {
  const auto points = std::ranges::to<std::vector<EventCounts::value_type>>(
      point_counts | std::views::filter([&](const auto& entry) { return entry.first.starts_with(prefix); }));
  const auto& [point, count] = points[random_.draw_index(points.size())];
  // Retries pass more points than the fault-free run did.
  const std::uint64_t max_count = random_.draw_index(4) == 0 ? 2 * count : count;
  triggers_.push_back({point, point_counts_[point] + 1 + random_.draw_index(max_count), std::move(action)});
}

void FaultInjector::schedule_action(const EventCounts& point_counts, const std::function<void()>& action) {
  add_trigger(point_counts, "", [action](Process&) { action(); });
}

void FaultInjector::schedule_faults(const EventCounts& point_counts) {
  for (std::uint64_t count = random_.draw_index(kMaxNodeFaultCount + 1); count > 0; --count) {
    const FaultChoice choice = draw_fault(random_);
    add_trigger(point_counts, std::string(get_role_name(choice.role)),
                [this, choice](Process& process) { inject_fault(choice.fault, process); });
  }
  constexpr double kMessageFaultRates[] = {0, 0.02, 0.06, 0.2};
  message_fault_rate_ = kMessageFaultRates[random_.draw_index(std::size(kMessageFaultRates))];
  remaining_message_fault_count_ = kMaxMessageFaultCount;
}

void FaultInjector::handle_fault_point(Process& process, std::string_view fault_point) {
  if (is_restoring_) return;
  const std::string point = fmt::format("{} {}", get_role_name(process.get_node().role), fault_point);
  const std::uint64_t count = ++point_counts_[point];
  // An action may add triggers.
  for (std::size_t index = 0, size = triggers_.size(); index < size; ++index) {
    if (triggers_[index].count != count || triggers_[index].point != point) continue;
    std::exchange(triggers_[index].action, nullptr)(process);
  }
}

MessageFault FaultInjector::choose_message_fault(const CallRecord& call) {
  if (call.operation == "release") released_nodes_.insert(call.server->name);
  if (is_restoring_ || remaining_message_fault_count_ == 0 || random_.draw_uniform() >= message_fault_rate_) {
    return MessageFault::kNone;
  }
  --remaining_message_fault_count_;
  const std::uint64_t index = 1 + random_.draw_index(std::size(kMessageFaultNames) - 1);
  record_fault(kMessageFaultNames[index], call.server->name);
  return static_cast<MessageFault>(index);
}

void FaultInjector::record_fault(const std::string& name, const std::string& node) {
  has_injected_fault_ = true;
  ++events_["fault: " + name];
  scheduler_.record_event(fmt::format("FAULT {} at {}", name, node));
}

void FaultInjector::start_outage(bool is_permanent, std::function<void()> end_outage, std::function<bool()> is_needed) {
  constexpr Milliseconds kMaxDurations[] = {Milliseconds(50), Milliseconds(2000), Milliseconds(25'000),
                                            Milliseconds(150'000)};
  const Milliseconds duration = scheduler_.draw_delay(
      std::min(remaining_outage_time_, kMaxDurations[random_.draw_index(std::size(kMaxDurations))]));
  remaining_outage_time_ -= duration;
  ++outage_count_;
  scheduler_.start_task(
      [this, is_permanent, duration, end_outage = std::move(end_outage), is_needed = std::move(is_needed)] {
        scheduler_.wait_until([&] { return is_restoring_ || (is_needed && is_needed()); },
                              is_permanent ? Scheduler::kNoDeadline : scheduler_.get_time() + duration);
        end_outage();
        --outage_count_;
      });
}

void FaultInjector::restore_nodes() {
  is_restoring_ = true;
  scheduler_.wait_until([this] { return outage_count_ == 0; });
}

void FaultInjector::resume_faults() {
  is_restoring_ = false;
  triggers_.clear();
  point_counts_.clear();
  released_nodes_.clear();
  restarted_nodes_.clear();
}

void FaultInjector::crash_process(Process& process, bool is_permanent, std::function<bool()> is_needed) {
  const NodeConfig& node = process.get_node();
  process.kill_process();
  if (&process != &cluster_.get_process(node)) return;  // A former leader.
  std::shared_ptr<MemoryFileSystem> disk;
  if (node.role != NodeRole::kCoordinator) {
    disk = std::make_shared<MemoryFileSystem>(cluster_.get_server(node.name).get_disk());
    disk->simulate_crash(0.5 * static_cast<double>(random_.draw_index(3)), random_.draw_bits());
  }
  if (released_nodes_.contains(node.name)) restarted_nodes_.insert(node.name);
  const auto restart_process = [this, &node, &process, disk, self = process.shared_from_this()] {
    // A rollback may have restarted it.
    if (&process == &cluster_.get_process(node)) cluster_.start_process(node, disk.get());
    if (is_restoring_ || random_.draw_index(4) != 0) return;
    // A crash during recovery.
    const std::string point =
        fmt::format("{} {}", get_role_name(node.role), node.role == NodeRole::kSite ? "reply" : "call");
    triggers_.push_back({point, point_counts_[point] + 1 + random_.draw_index(4),
                         [this](Process& next) { inject_fault(NodeFault::kCrash, next); }});
  };
  start_outage(is_permanent, restart_process, std::move(is_needed));
}

void FaultInjector::lose_relay(Process& relay) {
  const std::vector<std::string> members = list_default_relays(cluster_.get_workload().config);
  const bool is_member = std::ranges::contains(members, relay.get_node().name);
  const std::size_t remaining_count = members.size() + 1 - lost_member_count_ - (is_member ? 1 : 0);
  if (remaining_count < get_quorum_size(QuorumKind::kWrite, members.size() + 1) ||
      !claim_relay_loss(relay.get_node())) {
    return;
  }
  lost_member_count_ += is_member ? 1 : 0;
  record_fault("lost relay", relay.get_node().name);
  const bool blocks_takeover = remaining_count < get_quorum_size(QuorumKind::kRecovery, members.size() + 1);
  crash_process(relay, true,
                [this, blocks_takeover] { return blocks_takeover && !cluster_.get_coordinator().is_serving(); });
}

void FaultInjector::pause_process(Process& process) {
  process.set_paused(true);
  start_outage(false, [self = process.shared_from_this()] { self->set_paused(false); });
  const NodeConfig& node = process.get_node();
  if (node.role == NodeRole::kCoordinator && &process == &cluster_.get_process(node)) cluster_.start_process(node);
}

void FaultInjector::partition_node(const NodeConfig& node, bool is_permanent) {
  const ClusterConfig& config = cluster_.get_workload().config;
  std::vector<std::string> peers;
  for (const NodeConfig* peer : config.list_nodes()) {
    const bool is_linked = (peer->role == NodeRole::kRelay) != (node.role == NodeRole::kRelay) &&
                           (peer->region == node.region || peer->region.empty() || node.region.empty());
    if (is_linked && (!is_permanent || peer->role == NodeRole::kSite)) peers.push_back(peer->name);
  }
  if (random_.draw_index(2) == 0) peers = {peers[random_.draw_index(peers.size())]};
  const std::uint64_t directions = 1 + random_.draw_index(3);
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& peer : peers) {
    if ((directions & 1) != 0) links.emplace_back(node.name, peer);
    if ((directions & 2) != 0) links.emplace_back(peer, node.name);
  }
  for (const auto& [source, target] : links) cluster_.get_network().block_link(source, target);
  start_outage(is_permanent, [this, links] {
    for (const auto& [source, target] : links) cluster_.get_network().unblock_link(source, target);
    scheduler_.record_event("a partition ends");
  });
}

void FaultInjector::roll_back_disk(SiteProcess& site) {
  const NodeConfig& node = site.get_node();
  const auto current_disk = std::make_shared<MemoryFileSystem>(site.get_disk());
  const MemoryFileSystem empty_disk;
  site.kill_process();
  cluster_.get_temporary_disk_sites().insert(node.name);
  cluster_.start_process(node, random_.draw_index(2) == 0 ? &empty_disk : &cluster_.get_old_disk(node.name));
  start_outage(false, [this, &node, current_disk] {
    cluster_.get_process(node).kill_process();
    cluster_.start_process(node, current_disk.get());
    cluster_.get_temporary_disk_sites().erase(node.name);
    if (released_nodes_.contains(node.name)) restarted_nodes_.insert(node.name);
  });
}

bool FaultInjector::claim_relay_loss(const NodeConfig& relay) {
  return cluster_.get_workload().config.get_region(relay.region).relays.size() > 1 &&
         regions_without_standby_.insert(relay.region).second;
}

void FaultInjector::inject_fault(NodeFault fault, Process& process) {
  const NodeConfig& node = process.get_node();
  if (!process.is_alive() || process.is_paused() || cluster_.get_temporary_disk_sites().contains(node.name)) return;
  const std::string role(get_role_name(node.role));
  switch (fault) {
    case NodeFault::kCrash:
      record_fault(role + " crash", node.name);
      return crash_process(process, false);
    case NodeFault::kPause:
      record_fault(role + " pause", node.name);
      return pause_process(process);
    case NodeFault::kPartition:
      record_fault(role + " partition", node.name);
      return partition_node(node, false);
    case NodeFault::kLoseStorage:
      record_fault(node.role == NodeRole::kSite ? "disk rollback" : "job store outage", node.name);
      if (node.role == NodeRole::kSite) return roll_back_disk(cluster_.get_site(node.name));
      ++cluster_.get_database().outage_count;
      return start_outage(false, [this] { --cluster_.get_database().outage_count; });
    case NodeFault::kFillDisk:
      record_fault("full disk", node.name);
      cluster_.get_site(node.name).set_disk_full(true);
      return start_outage(false, [this, &node] { cluster_.get_site(node.name).set_disk_full(false); });
    case NodeFault::kLoseRelay:
      return lose_relay(process);
    case NodeFault::kIsolateRelay:
      if (!claim_relay_loss(node)) return;
      record_fault("isolated relay", node.name);
      return partition_node(node, true);
    case NodeFault::kLoseSite:
      if (!lost_site_.empty()) return;
      lost_site_ = node.name;
      record_fault("lost site", node.name);
      return crash_process(process, true);
  }
}

}  // namespace coreset
