#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "rpc/health_probe.h"
#include "rpc/tls_context.h"

namespace coreset {

struct NodeStatus {
  const NodeConfig* node = nullptr;
  // Why the node did not answer the last probe; empty if it did.
  std::string error;
  // Of the same probe; see NodeHealth.
  std::string store_error;
  // These are from its last answer to this process. The times are 0 if there was none.
  bool has_other_membership = false;
  std::int64_t certificate_expiry_unix_ms = 0;
  std::int64_t last_success_unix_ms = 0;
};

// A coordinator's view of the nodes. As its Transport, it observes every call to a relay; it sends probes only on
// demand, because links are metered. Thread-safe.
class FleetMonitor final : public Transport {
 public:
  // The references must outlive the object.
  FleetMonitor(const ClusterConfig& config, const NodeConfig& coordinator, Transport& transport, Runtime& runtime);

  std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                   ByteCount& byte_count) override;
  [[nodiscard]] std::size_t count_idle_connections(const std::string& node) override {
    return transport_.count_idle_connections(node);
  }

  // Returns this coordinator, then each region's relays and sites. Probes them, unless it has just done so.
  [[nodiscard]] std::vector<NodeStatus> list_nodes();
  [[nodiscard]] std::int64_t get_certificate_expiry_unix_ms() const;

  // Returns why this coordinator cannot serve: its certificate is invalid, or no relay answers it. Unless
  // `should_probe`, probes the relays only once calls have been failing and no relay has answered since.
  [[nodiscard]] std::optional<std::string> find_service_defect(bool should_probe);

 private:
  struct Statuses {
    std::vector<NodeStatus> nodes;
    Milliseconds expiry_time = Milliseconds::min();
  };

  struct CallTimes {
    Milliseconds last_answer_time = Milliseconds::min();    // Of any relay.
    Milliseconds first_failure_time = Milliseconds::max();  // Of a call that started after that answer.
  };

  const ClusterConfig& config_;
  const NodeConfig& coordinator_;
  Transport& transport_;
  Runtime& runtime_;
  TlsContext credentials_;
  Guarded<CallTimes> call_times_;
  // Locked during a probe, so that concurrent requests share one.
  Guarded<Statuses> statuses_;
};

}  // namespace coreset
