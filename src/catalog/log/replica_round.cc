#include "catalog/log/replica_round.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/guarded.h"
#include "catalog/log/change_signal.h"

namespace coreset {
namespace {

// Aborts its calls and waits for them when it is destroyed.
struct CallGroup {
  ~CallGroup() {
    stop_source.request_stop();
    for (const auto& task : tasks) task.wait();
  }

  std::stop_source stop_source;
  std::vector<std::shared_future<void>> tasks;
};

}  // namespace

RoundReplies run_replica_round(LogPeers& peers, Runtime& runtime, const std::set<std::string>& relays,
                               const proto::LogRequest& request, Milliseconds timeout,
                               const std::stop_token& stop_token,
                               const std::function<Milliseconds(const RoundReplies&)>& get_wait_time) {
  const Milliseconds deadline = runtime.get_monotonic_time() + timeout;
  Guarded<RoundReplies> arrived;
  arrived.lock()->replies[kJobStoreNode] = peers.call_replica(kJobStoreNode, request, stop_token);
  ChangeSignal signal;
  CallGroup calls;
  const std::stop_callback abort_calls(stop_token, [&] { calls.stop_source.request_stop(); });
  for (const std::string& relay : relays) {
    calls.tasks.push_back(runtime.start_task([&] {
      RoundReplies result;
      try {
        result.replies[relay] = peers.call_replica(relay, request, calls.stop_source.get_token());
      } catch (const std::exception& error) {
        result.errors[relay] = error.what();
      }
      const auto round = arrived.lock();
      if (runtime.get_monotonic_time() >= deadline) return;
      round->replies.merge(result.replies);
      round->errors.merge(result.errors);
      signal.notify_waiters();
    }));
  }
  auto round = arrived.lock();
  const auto count_ended_calls = [&] { return round->replies.size() + round->errors.size() - 1; };
  for (std::size_t ended_count = count_ended_calls(); ended_count < relays.size(); ended_count = count_ended_calls()) {
    const Milliseconds wait_time = std::min(get_wait_time(*round), deadline - runtime.get_monotonic_time());
    if (wait_time > Milliseconds(0)) signal.wait_for_change(round, runtime, wait_time);
    if (count_ended_calls() == ended_count) break;
  }
  if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the catalog log's recovery was interrupted");
  RoundReplies result = *round;
  for (const std::string& relay : relays) {
    if (result.replies.contains(relay)) continue;
    result.errors.try_emplace(relay, fmt::format("no answer within timeout_ms={}", timeout.count()));
  }
  return result;
}

}  // namespace coreset
