#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/guarded.h"
#include "base/runtime.h"
#include "coordinator/relay_client/window_factor.h"

namespace coreset {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

// What one call moved of its range.
struct RangeOutcome {
  std::uint64_t size_bytes = 0;  // A prefix. 0 ends the transfer.
  Milliseconds duration{};       // Without the time to connect.
};

// Divides the transfers in one direction of a region's link into ranges, and keeps about twice the measured
// bandwidth-delay product in flight. That fills the link and bounds its queue. The window is spread over as many
// connections as it can fill, so packet loss that limits each of them does not limit the link. Thread-safe.
class LinkWindow {
 public:
  static constexpr std::size_t kMaxConnectionCount = 24;

  explicit LinkWindow(Runtime& runtime) : runtime_(runtime) {}

  // Returns the size up to which a message is faster within one call than in ranges, which cost a round trip.
  [[nodiscard]] std::uint64_t get_inline_limit() const;
  // Returns the first range of one of several concurrent payloads. Together they fill the link until the reads arrive.
  [[nodiscard]] std::uint64_t get_first_range_bytes() const;
  // In bytes per millisecond. Before the first ranges, it may be far below that of a fast link.
  [[nodiscard]] double get_link_rate() const { return std::ranges::max(state_.lock()->link_rates); }
  // Records a call that carried `size_bytes` outside the window. `duration` excludes the handler.
  void record_inline_call(std::uint64_t size_bytes, Milliseconds duration);
  // Records that a connection broke during a call. Calls shrink until they fit between such failures.
  void record_interruption();

  // Calls `move_range` concurrently, on at most `max_connection_count` tasks, and removes what it moves from `missing`.
  // The window serves the lowest `rank` first. After an exception, waits for the open calls and rethrows it.
  void transfer_ranges(std::uint64_t rank, std::size_t max_connection_count, std::vector<ByteRange>& missing,
                       const std::function<RangeOutcome(ByteRange)>& move_range);

  // Runs `body`, during which no range of a higher rank than `rank` starts.
  void run_with_precedence(std::uint64_t rank, const std::function<void()>& body);

 private:
  struct State {
    [[nodiscard]] double get_target_latency_ms() const;
    [[nodiscard]] std::uint64_t get_window_bytes() const;
    [[nodiscard]] std::uint64_t get_range_bytes() const;
    [[nodiscard]] double get_pacing_rate() const;
    [[nodiscard]] bool can_start_range(std::uint64_t rank) const;
    void wake_next_task() const;
    void record_round_trip(Milliseconds duration);
    void record_rate(double bytes_per_ms);

    // In bytes per millisecond. The initial values are those of a thin link, and matter only for the first calls.
    double connection_rate = 2500;
    std::deque<double> link_rates{2500};  // The latest samples.
    std::optional<Milliseconds> min_round_trip;
    Milliseconds mean_range_duration{};
    WindowFactor window_factor{kMaxConnectionCount};
    double next_start_ms = 0;  // On the monotonic clock.
    std::uint64_t delivered_bytes = 0;
    std::uint64_t open_bytes = 0;
    std::size_t open_call_count = 0;
    // By rank, each with its transfer's variable. Hundreds may wait, and a range that ends has room for one.
    std::multimap<std::uint64_t, std::condition_variable*> waiting_tasks;
    std::multiset<std::uint64_t> preceding_ranks;
    std::optional<Milliseconds> interruption_time;
    bool has_delivered_since_interruption = true;
  };

  Runtime& runtime_;
  Guarded<State> state_;
};

}  // namespace coreset
