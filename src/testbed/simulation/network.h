#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "algorithm/plan/budget.h"
#include "proto/protocol.pb.h"
#include "testbed/simulation/process.h"

namespace coreset {

enum class MessageFault : std::uint8_t {
  kNone,
  kDropRequest,
  kDropReply,
  kDelayRequest,      // The call succeeds, but later calls may overtake it.
  kDelayReply,        // Likewise.
  kDeliverLate,       // The call fails, and the request arrives afterward.
  kDuplicateRequest,  // A copy arrives later, and its reply is discarded.
};

// What the network sees of one call.
struct CallRecord {
  const Process* caller = nullptr;
  const NodeConfig* server = nullptr;
  std::string job_id;
  std::string operation;  // The name of the request's `operation` field.
  std::uint64_t epoch = 0;
  std::uint32_t part_index = 0;  // Of the operation "part".
};

// Carries calls between processes with the failure behavior of the TLS transport, and counts each job's bytes
// independently of the nodes. Not thread-safe.
class Network {
 public:
  // Each is optional.
  struct Hooks {
    // Called as each call starts.
    std::function<MessageFault(const CallRecord&)> choose_fault;
    // Called with each reply that a live server is about to send. An error reply is empty.
    std::function<void(const CallRecord&, const std::string& reply)> observe_reply;
    // Called with each payload that the coordinator is about to receive.
    std::function<void(const CallRecord&, const std::string& payload)> observe_payload;
    // Called with each request and each reply that is not an error.
    std::function<void(const CallRecord&, bool is_request, std::string& bytes)> alter_message;
  };

  // The references must outlive the network.
  Network(Scheduler& scheduler, const ClusterConfig& config) : scheduler_(scheduler), config_(config) {}

  void set_hooks(Hooks hooks) { hooks_ = std::move(hooks); }
  // Replaces the node's previous process.
  void attach_server(const std::shared_ptr<ServerProcess>& server) { servers_[server->get_node().name] = server; }
  [[nodiscard]] ServerProcess& get_server(const std::string& node) const { return *servers_.at(node); }

  // Discards what `source` sends to `target`. Calls nest.
  void block_link(const std::string& source, const std::string& target) { blocked_links_.emplace(source, target); }
  void unblock_link(const std::string& source, const std::string& target);

  // Transport::call, for a task of `caller`.
  std::string call_server(Process& caller, const std::string& node, std::string_view request,
                          const CallOptions& options, ByteCount& byte_count);

  // Includes lost messages. Excludes releases, which follow the job, and duplicates, which the network itself made.
  [[nodiscard]] ByteBudget get_carried_bytes(const std::string& job_id) { return carried_bytes_[job_id]; }
  [[nodiscard]] std::size_t count_open_calls(const std::string& operation) { return open_call_counts_[operation]; }

 private:
  struct Exchange;

  [[nodiscard]] bool is_blocked(const NodeConfig& source, const NodeConfig& target) const;
  [[nodiscard]] Milliseconds draw_latency(const CallRecord& call, std::size_t size_bytes);
  void count_bytes(const CallRecord& call, std::uint64_t size_bytes);
  void deliver_request(const std::shared_ptr<ServerProcess>& server, const std::shared_ptr<Exchange>& exchange,
                       Milliseconds delay);
  void serve_request(ServerProcess& server, Exchange& exchange);
  std::string run_exchange(Process& caller, const std::shared_ptr<Exchange>& exchange, const CallOptions& options,
                           ByteCount& byte_count);

  Scheduler& scheduler_;
  const ClusterConfig& config_;
  Hooks hooks_;
  std::map<std::string, std::shared_ptr<ServerProcess>> servers_;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::pair<std::string, std::string>> connections_;  // A failed call closes its caller's pool for the node.
  std::map<std::string, ByteBudget> carried_bytes_;
  std::map<std::string, std::size_t> open_call_counts_;
};

// One process's view of the network. Both references must outlive it.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, Process& caller) : network_(network), caller_(caller) {}

  std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                   ByteCount& byte_count) override {
    return network_.call_server(caller_, node, request, options, byte_count);
  }

 private:
  Network& network_;
  Process& caller_;
};

}  // namespace coreset
