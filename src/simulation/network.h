#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "algorithm/budget/budget.h"
#include "proto/relay_call.pb.h"
#include "simulation/process.h"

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
  // The name of the request's `operation` field, also in a read of its payload. Otherwise the kind of RelayCall.
  std::string operation;
  std::uint64_t epoch = 0;
  // Of a call to a relay. The request's log has no entries.
  proto::RelayCall::KindCase kind = proto::RelayCall::KIND_NOT_SET;
  proto::RelayRequest request;
};

// Carries calls between processes with the failure behavior of the TLS transport, and counts each job's bytes
// independently of the nodes. Not thread-safe.
class Network {
 public:
  // Each is optional. Only the last sees the calls to the replicas of the catalog log, and it sees no others.
  struct Hooks {
    // Called as each call starts.
    std::function<MessageFault(const CallRecord&)> choose_fault;
    // Called with each reply that a live server is about to send. An error reply is empty.
    std::function<void(const CallRecord&, const std::string& reply)> observe_reply;
    // Called when the coordinator is about to receive a range of a payload.
    std::function<void(const CallRecord&)> observe_payload;
    // Called with each request and each reply that is not an error.
    std::function<void(const CallRecord&, bool is_request, std::string& bytes)> alter_message;
    std::function<MessageFault(const CallRecord&)> choose_log_fault;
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

  // Resets the connections between `relay` and the coordinators, and refuses new ones for `duration`.
  void cut_link(const std::string& relay, Milliseconds duration);
  // Of every link between regions, in each direction. Its calls share that in order of arrival.
  void set_link_rate(std::size_t bytes_per_ms) { link_bytes_per_ms_ = bytes_per_ms; }

  // Transport::call, for a task of `caller`.
  std::string call_server(Process& caller, const std::string& node, std::string_view request,
                          const CallOptions& options, ByteCount& byte_count);

  // Includes lost messages. Excludes releases, which follow the job, and duplicates, which the network itself made.
  [[nodiscard]] ByteBudget get_carried_bytes(const std::string& job_id) { return carried_bytes_[job_id]; }
  [[nodiscard]] std::size_t count_open_calls(const std::string& operation) { return open_call_counts_[operation]; }

 private:
  struct Exchange;

  [[nodiscard]] Hooks select_hooks(const CallRecord& call) const;
  [[nodiscard]] bool is_blocked(const NodeConfig& source, const NodeConfig& target) const;
  [[nodiscard]] bool is_cross_region(const CallRecord& call) const;
  [[nodiscard]] Milliseconds draw_latency(const CallRecord& call, std::size_t size_bytes, bool is_request = false);
  void describe_relay_call(std::string_view bytes, CallRecord& call);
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
  // 2 Mbit/s, so that a part of a small job takes about as long as a round trip, as one of a large job does.
  std::size_t link_bytes_per_ms_ = 250;
  std::map<std::pair<std::string, bool>, Milliseconds> link_idle_times_;  // By region and is_request.
  std::map<std::string, Milliseconds> cut_end_times_;                     // By relay.
  std::map<std::uint64_t, proto::RelayRequest> requests_;                 // By transfer_id.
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
