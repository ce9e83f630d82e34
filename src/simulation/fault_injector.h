#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulation/cluster.h"

namespace coreset {

// How often each named event occurred.
using EventCounts = std::map<std::string, std::uint64_t>;

enum class NodeFault : std::uint8_t {
  kCrash,         // A server also loses power. The restarted process may crash again at once.
  kPause,         // A paused coordinator is superseded, and later resumes as a former leader.
  kPartition,     // Of one or all of the node's links, in one or both directions.
  kLoseStorage,   // A site returns with an old or empty disk; the job store becomes unavailable.
  kFillDisk,      // Of a site.
  kLoseRelay,     // If its region has another and the log can commit: until the jobs end, or a takeover needs it.
  kIsolateRelay,  // From its sites, until the jobs end, if the region has another relay.
  kLoseSite,      // Until the jobs end. The only fault for which a job may be refused.
};

// Injects a seeded schedule of faults. A fault starts when a given role passes a given kind of fault point for the n-th
// time, so rare points such as a commit are hit as often as common ones. All outages but the permanent ones end within
// the job's site timeout, together. Not thread-safe.
class FaultInjector {
 public:
  // The references must outlive the injector. Adds each fault to `events`.
  FaultInjector(Scheduler& scheduler, SimulatedCluster& cluster, EventCounts& events);

  // These two draw fault points of the next job from `point_counts`, which are that job's in a fault-free run.
  void schedule_faults(const EventCounts& point_counts);
  void schedule_action(const EventCounts& point_counts, const std::function<void()>& action);

  // The cluster's and the network's hooks.
  void handle_fault_point(Process& process, std::string_view fault_point);
  [[nodiscard]] MessageFault choose_message_fault(const CallRecord& call);

  // Ends the permanent outages, starts no further fault, and waits until every node is back.
  void restore_nodes();
  // Permits faults again after restore_nodes, and forgets the earlier ones and their triggers.
  void resume_faults();

  // Returns the fault points passed since the last call. Requires that nothing is scheduled.
  [[nodiscard]] EventCounts take_point_counts() { return std::exchange(point_counts_, {}); }
  [[nodiscard]] bool has_injected_fault() const { return has_injected_fault_; }
  // Empty unless kLoseSite has struck.
  [[nodiscard]] const std::string& get_lost_site() const { return lost_site_; }
  // Whether the site lost power or changed disks after a release was sent to it, which may restore labels.
  [[nodiscard]] bool may_have_restored_files(const std::string& site) const { return restarted_nodes_.contains(site); }

  // Counts and traces a fault, also one that the caller injects itself.
  void record_fault(const std::string& name, const std::string& node);

 private:
  struct Trigger {
    std::string point;
    std::uint64_t count = 0;
    std::function<void(Process&)> action;
  };

  void add_trigger(const EventCounts& point_counts, const std::string& prefix, std::function<void(Process&)> action);
  // Runs `end_outage` in a task after a random duration, or with `is_permanent` in restore_nodes. It also ends
  // as soon as `is_needed`, if that is set.
  void start_outage(bool is_permanent, std::function<void()> end_outage, std::function<bool()> is_needed = {});
  void inject_fault(NodeFault fault, Process& process);
  void crash_process(Process& process, bool is_permanent, std::function<bool()> is_needed = {});
  void lose_relay(Process& relay);
  void pause_process(Process& process);
  void partition_node(const NodeConfig& node, bool is_permanent);
  void roll_back_disk(SiteProcess& site);
  [[nodiscard]] bool claim_relay_loss(const NodeConfig& relay);

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  EventCounts& events_;
  RandomStream& random_;
  EventCounts point_counts_;
  std::vector<Trigger> triggers_;
  double message_fault_rate_ = 0;
  std::uint64_t remaining_message_fault_count_ = 0;
  Milliseconds remaining_outage_time_{150'000};
  std::size_t outage_count_ = 0;
  bool is_restoring_ = false;
  bool has_injected_fault_ = false;
  std::string lost_site_;
  std::set<std::string> regions_without_standby_;
  std::size_t lost_member_count_ = 0;
  std::set<std::string> released_nodes_;
  std::set<std::string> restarted_nodes_;  // After a release.
};

}  // namespace coreset
