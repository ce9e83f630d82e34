#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"
#include "simulation/scheduler.h"

namespace coreset {

// Unwinds the tasks of a killed process. It is not a std::exception, so no production handler recovers from it.
struct ProcessKilled {};

// One run of a node's program, from its start to its crash. After kill_process, every operation with an outside
// effect throws ProcessKilled. Subclasses own the node's services. Not thread-safe.
class Process : public Runtime, public std::enable_shared_from_this<Process> {
 public:
  // Called wherever a crash can have a distinct outcome: around each message and each write.
  using FaultHook = std::function<void(Process&, std::string_view fault_point)>;

  // `scheduler` and `node` must outlive the process.
  Process(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook);

  [[nodiscard]] const NodeConfig& get_node() const { return node_; }
  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  void kill_process() { is_alive_ = false; }
  // A paused process's tasks do not return from their waits.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

  // These are for the process's own tasks, and throw ProcessKilled.
  void pass_fault_point(std::string_view fault_point);
  void wait_until(const std::function<bool()>& condition, Milliseconds deadline = Scheduler::kNoDeadline);

  Milliseconds get_monotonic_time() override { return scheduler_.get_time(); }
  Milliseconds get_unix_time() override { return std::chrono::days(20'000) + scheduler_.get_time(); }
  void sleep_for(Milliseconds duration, std::stop_token stop_token) override;
  // The task keeps the process object alive.
  std::shared_future<void> start_task(std::function<void()> task) override;
  std::uint64_t generate_identifier() override { return scheduler_.get_random().draw_bits() | 1; }

 protected:
  Scheduler& scheduler_;

 private:
  void check_alive() const;

  const NodeConfig& node_;
  FaultHook fault_hook_;
  bool is_alive_ = true;
  bool is_paused_ = false;
};

// A relay or a site.
class ServerProcess : public Process {
 public:
  using Process::Process;

  [[nodiscard]] virtual std::string handle_request(std::string_view request) = 0;
  [[nodiscard]] virtual std::vector<std::string> list_session_job_ids() const = 0;
};

}  // namespace coreset
