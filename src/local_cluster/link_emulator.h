#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "rpc/address.h"

namespace coreset {

struct LinkShape {
  // In each direction, in units of 10^6 bits per second. Zero means unthrottled.
  double bandwidth_mbit = 0;
  double round_trip_ms = 0;
};

// Ordered by severity. A connection takes the more severe of its link's and its route's state.
enum class LinkState : std::uint8_t {
  kUp,
  kStalled,  // Connections stay open and deliver nothing until the state changes, as when packets are dropped.
  kCut,      // Open connections and new ones are reset.
};

// TCP payload bytes that entered a route.
struct RouteBytes {
  // Toward the route's target.
  std::uint64_t downstream = 0;
  std::uint64_t upstream = 0;
};

// A TCP proxy on loopback that emulates network links. A route forwards the connections of one listening port to one
// target. The connections of all routes on a link share its bandwidth equally. Opening a connection costs one round
// trip. Thread-safe.
class LinkEmulator {
 public:
  LinkEmulator();
  // Closes every connection.
  ~LinkEmulator();

  // Returns the link's index. Throws kInvalidArgument if a value of `shape` is negative or not finite.
  std::size_t add_link(const LinkShape& shape);
  // Listens on a free port and returns the route's index. `target` must be a loopback address. The targets of
  // reversed routes are at the link's other end.
  std::size_t add_route(std::size_t link_index, const Address& target, bool is_reversed = false);

  [[nodiscard]] Address get_route_address(std::size_t route_index) const;
  [[nodiscard]] RouteBytes get_route_bytes(std::size_t route_index) const;
  [[nodiscard]] LinkState get_link_state(std::size_t link_index) const;
  [[nodiscard]] LinkState get_route_state(std::size_t route_index) const;

  void set_link_state(std::size_t link_index, LinkState state);
  void set_route_state(std::size_t route_index, LinkState state);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
