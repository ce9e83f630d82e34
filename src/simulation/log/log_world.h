#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/log/log_replica.h"
#include "catalog/log/replicated_log.h"
#include "simulation/process.h"

namespace coreset {

// The network or a disk behaves as a protocol without that rule would, so the production code needs no switch.
enum class MissingRule : std::uint8_t {
  kNone,
  kDoubleOverlap,     // A recovery takes a plain majority: an unreachable relay's seal is forged, with an empty log.
  kWriteQuorum,       // An unreachable relay's acknowledgment is forged.
  kAppendFence,       // A replica accepts entries below its promise.
  kEpochRanking,      // The longest log is adopted, whatever its epoch.
  kReplicaId,         // An erased disk keeps its ID.
  kCommittedRemoval,  // A replica removes attachments as soon as it has the entry that names them.
};

// One replica's host, with its disk in memory.
struct LogNode final : LogStorage {
  ReplicaState load_state() override;
  void store_state(const ReplicaState& state, std::uint64_t kept_count) override;
  bool compact_entries(const ReplicaState& state, std::span<const std::uint64_t> indexes) override;
  void check_ownership() override;
  std::string describe_server() override { return server; }

  std::string location;
  std::string server;
  ReplicaState disk;
  // Since the replica has loaded it.
  bool is_disk_replaced = false;
  std::optional<LogReplica> replica;
  bool is_reachable = true;
  bool is_full = false;
  Milliseconds extra_delay{0};
  // Of a job store.
  std::uint64_t lease_epoch = 0;
  std::uint64_t max_request_bytes = 0;
  std::uint64_t request_count = 0;
};

inline constexpr Milliseconds kSimulatedHeartbeatInterval{20'000};

struct LogWorldOptions {
  std::size_t relay_count = 3;
  // The first relays are the members of a new log.
  std::size_t member_relay_count = 3;
  // Of each message to be lost, and of each request to be delivered again up to a minute later.
  double fault_probability = 0;
  MissingRule missing_rule = MissingRule::kNone;
};

// Replicas and leaders of the production log on a simulated network, and the invariants of their commits. The relays
// are "r0", "r1" and so on, and the job stores "s0" and "s1". Not thread-safe.
class LogWorld {
 public:
  // One coordinator's process.
  struct Leader {
    std::string store;
    // By this coordinator alone.
    std::set<std::string> unreachable_relays;
    // Runs before each request is sent and before each reply is handled, and may block to pause the process.
    std::function<void()> on_step;
    // Otherwise, it takes an epoch even if another coordinator has taken one during its recovery.
    bool checks_lease = false;
    LeaderHistory history;
    std::shared_ptr<ReplicatedLog> log;
  };

  LogWorld(std::uint64_t seed, LogWorldOptions options);

  // Runs `script` as a task, and then the tasks that it has left.
  void run_script(const std::function<void()>& script);

  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Runtime& get_runtime() { return *runtime_; }
  [[nodiscard]] LogNode& get_node(const std::string& name) { return nodes_.at(name); }
  [[nodiscard]] const std::vector<std::string>& get_relays() const { return relays_; }
  // As a change of the configuration does.
  void set_default_relays(std::vector<std::string> relays) { default_relays_ = std::move(relays); }
  void set_fault_probability(double probability) { options_.fault_probability = probability; }

  // Restarts the node on that disk.
  void replace_disk(const std::string& name, ReplicaState disk);
  void erase_disk(const std::string& name);
  // Without a restart.
  void replace_disk_online(const std::string& name, ReplicaState disk);
  // Gives `target` the disk and the location of `source`, as a base backup does. Each keeps its server.
  void clone_store(const std::string& source, const std::string& target);

  // These throw the log's errors, and record what contradicts an earlier commit.
  void open_log(Leader& leader, const std::optional<ForcedRecovery>& forced = {});
  // Each entry has an attachment, and every second one removes that of the last commit.
  proto::LogPosition commit_entry(ReplicatedLog& log, std::size_t size_bytes = 0);
  void confirm_leadership(ReplicatedLog& log);

  [[nodiscard]] std::size_t get_commit_count() const { return commits_.size(); }
  // The first one, or empty.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  void record_violation(const std::string& violation);

 private:
  class Peers;

  proto::LogReply call_node(const std::string& name, const proto::LogRequest& request,
                            const std::stop_token& stop_token);
  proto::LogReply deliver_request(LogNode& node, const proto::LogRequest& request);
  [[nodiscard]] std::optional<proto::LogReply> forge_reply(const std::string& name, const proto::LogRequest& request);
  void record_commit(std::uint64_t index, std::string_view payload);
  // Records the commits of a replay, and checks that it has exactly the attachments that none of them has removed.
  void check_replay(ReplicatedLog& log);
  // Checks that `log` has every entry of `commits`.
  void check_commits(const ReplicatedLog& log, const std::vector<proto::LogPosition>& commits,
                     std::string_view operation);
  bool draw_fault() { return scheduler_.get_random().draw_uniform() < options_.fault_probability; }

  std::uint64_t seed_;
  LogWorldOptions options_;
  Scheduler scheduler_;
  NodeConfig node_config_;
  std::shared_ptr<Process> runtime_;
  std::vector<std::string> relays_;
  std::vector<std::string> default_relays_;
  std::map<std::string, LogNode> nodes_;
  std::uint64_t payload_count_ = 0;
  // What leaders have reported as committed, and what they have acknowledged.
  std::map<std::uint64_t, std::string> payloads_;
  std::vector<proto::LogPosition> commits_;
  // The index of the entry whose attachment a payload removes.
  std::map<std::string, std::uint64_t> removed_indexes_;
  std::string violation_;
};

}  // namespace coreset
