#include "local_cluster/link_emulator.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/error.h"

namespace coreset {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using SystemError = boost::system::error_code;
using std::chrono::milliseconds;

constexpr auto kAwaitResult = asio::as_tuple(asio::use_awaitable);
constexpr std::size_t kMinChunkSize = 1460;
constexpr std::size_t kMaxChunkSize = std::size_t{1} << 18;
// A connection holds the link for this long before the next one takes its turn.
constexpr double kChunkSeconds = 0.002;
// A connection queues at most this much beyond the bytes that are propagating.
constexpr std::size_t kQueueSizeBytes = std::size_t{1} << 20;
// Sizes the queue of a link that has a delay but no bandwidth limit.
constexpr double kUnthrottledBytesPerSecond = 1e9;
// Without a fixed size, the kernel would queue tens of megabytes ahead of a thin link.
constexpr int kThrottledReceiveBufferSize = 1 << 20;
constexpr milliseconds kPollInterval{10};

Clock::duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

// One direction of a link. It transmits chunks in the order of their reservations. Each connection reserves one chunk
// at a time, which makes that order a round robin. Thread-safe.
class Transmitter {
 public:
  explicit Transmitter(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns when the last byte of a chunk that arrives at `arrival_time` leaves the sender.
  Clock::time_point reserve_transmission(Clock::time_point arrival_time, std::size_t size_bytes) {
    if (bytes_per_second_ == 0) return arrival_time;
    const std::scoped_lock lock(mutex_);
    idle_time_ =
        std::max(idle_time_, arrival_time) + convert_seconds(static_cast<double>(size_bytes) / bytes_per_second_);
    return idle_time_;
  }

 private:
  const double bytes_per_second_;
  std::mutex mutex_;
  Clock::time_point idle_time_;
};

struct Link {
  explicit Link(const LinkShape& shape)
      : bytes_per_second(shape.bandwidth_mbit * 1e6 / 8), one_way_delay(convert_seconds(shape.round_trip_ms / 2000)) {
    const double rate = bytes_per_second > 0 ? bytes_per_second : kUnthrottledBytesPerSecond;
    chunk_size = std::clamp(static_cast<std::size_t>(rate * kChunkSeconds), kMinChunkSize, kMaxChunkSize);
    max_queued_bytes = kQueueSizeBytes + static_cast<std::size_t>(rate * shape.round_trip_ms / 2000);
  }

  const double bytes_per_second;
  const Clock::duration one_way_delay;
  std::size_t chunk_size;
  std::size_t max_queued_bytes;
  Transmitter downstream{bytes_per_second};
  Transmitter upstream{bytes_per_second};
  std::atomic<LinkState> state = LinkState::kUp;
};

class Connection;

// The acceptor and the connections belong to the thread of the acceptor's executor.
struct Route {
  [[nodiscard]] LinkState get_effective_state() const { return std::max(link.state.load(), state.load()); }

  Link& link;
  Tcp::endpoint target;
  std::uint16_t port = 0;
  bool is_reversed = false;
  std::atomic<LinkState> state = LinkState::kUp;
  std::atomic<std::uint64_t> downstream_bytes = 0;
  std::atomic<std::uint64_t> upstream_bytes = 0;
  asio::any_io_executor executor;
  std::vector<std::weak_ptr<Connection>> connections;
};

// One proxied connection. Each direction has a coroutine that reads chunks into a queue and one that delivers them.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Route& route, Tcp::socket client)
      : route_(route),
        client_(std::move(client)),
        server_(route.executor),
        downstream_{client_, server_, route.is_reversed ? route.link.upstream : route.link.downstream,
                    route.downstream_bytes},
        upstream_{server_, client_, route.is_reversed ? route.link.downstream : route.link.upstream,
                  route.upstream_bytes} {}

  void start() { spawn(connect_to_target()); }

  void reset() {
    SystemError ignored;
    for (Tcp::socket* socket : {&client_, &server_}) {
      std::ignore = socket->set_option(asio::socket_base::linger(true, 0), ignored);
      std::ignore = socket->close(ignored);
    }
    for (Direction* direction : {&downstream_, &upstream_}) {
      direction->is_closed = true;
      direction->read_timer.cancel();
      direction->write_timer.cancel();
    }
  }

 private:
  struct Chunk {
    // Empty at the end of the stream.
    std::string bytes;
    Clock::time_point delivery_time;
  };

  struct Direction {
    Tcp::socket& source;
    Tcp::socket& sink;
    Transmitter& transmitter;
    std::atomic<std::uint64_t>& byte_count;
    std::deque<Chunk> queue;
    std::size_t queued_bytes = 0;
    bool is_closed = false;
    // Each coroutine sleeps on its timer, and the other wakes it by cancelling that.
    asio::steady_timer read_timer{source.get_executor()};
    asio::steady_timer write_timer{source.get_executor()};
  };

  void spawn(asio::awaitable<void> coroutine) {
    asio::co_spawn(route_.executor, std::move(coroutine), [self = shared_from_this()](const std::exception_ptr& error) {
      if (error) self->reset();
    });
  }

  static auto sleep_until(asio::steady_timer& timer, Clock::time_point time) {
    timer.expires_at(time);
    return timer.async_wait(kAwaitResult);
  }

  // Returns at `time` or later, once the route is up or `direction` is closed.
  asio::awaitable<void> wait_until_up(Direction& direction, asio::steady_timer& timer, Clock::time_point time) {
    while (!direction.is_closed && (Clock::now() < time || route_.get_effective_state() != LinkState::kUp)) {
      co_await sleep_until(timer, Clock::now() < time ? time : Clock::now() + kPollInterval);
    }
  }

  asio::awaitable<void> connect_to_target() {
    co_await wait_until_up(downstream_, downstream_.read_timer, Clock::now() + 2 * route_.link.one_way_delay);
    if (downstream_.is_closed) co_return;
    server_.open(route_.target.protocol());
    for (Tcp::socket* socket : {&client_, &server_}) {
      socket->set_option(Tcp::no_delay(true));
      socket->non_blocking(true);
      if (route_.link.bytes_per_second > 0) {
        socket->set_option(asio::socket_base::receive_buffer_size(kThrottledReceiveBufferSize));
      }
    }
    co_await server_.async_connect(route_.target, asio::use_awaitable);
    for (Direction* direction : {&downstream_, &upstream_}) {
      spawn(read_chunks(*direction));
      spawn(deliver_chunks(*direction));
    }
  }

  asio::awaitable<void> read_chunks(Direction& direction) {
    const Link& link = route_.link;
    Clock::time_point departure_time;
    // Bytes that were waiting when the previous chunk was read follow it without a gap, even if this thread wakes late.
    bool has_backlog = false;
    while (!direction.is_closed) {
      if (direction.queued_bytes >= link.max_queued_bytes || route_.get_effective_state() != LinkState::kUp) {
        co_await sleep_until(direction.read_timer, Clock::now() + kPollInterval);
        has_backlog = false;
        continue;
      }
      SystemError error;
      std::string bytes;
      bytes.resize_and_overwrite(std::clamp<std::size_t>(direction.source.available(error), 1, link.chunk_size),
                                 [&](char* data, std::size_t capacity) {
                                   return direction.source.read_some(asio::buffer(data, capacity), error);
                                 });
      if (error == asio::error::would_block) {
        co_await direction.source.async_wait(Tcp::socket::wait_read, kAwaitResult);
        continue;
      }
      direction.byte_count += bytes.size();
      direction.queued_bytes += bytes.size();
      departure_time =
          direction.transmitter.reserve_transmission(has_backlog ? departure_time : Clock::now(), bytes.size());
      direction.queue.push_back({std::move(bytes), departure_time + link.one_way_delay});
      if (direction.queue.size() == 1) direction.write_timer.cancel();
      if (error) co_return;

      has_backlog = direction.source.available(error) > 0;
      // Lets the chunk be delivered while it is in the cache, and other connections take their turn.
      co_await asio::post(route_.executor, asio::use_awaitable);
      co_await wait_until_up(direction, direction.read_timer, departure_time);
      // A stall must not earn the connection a burst.
      has_backlog = has_backlog && Clock::now() < departure_time + 5 * kPollInterval;
    }
  }

  asio::awaitable<void> deliver_chunks(Direction& direction) {
    SystemError error;
    while (!direction.is_closed) {
      if (direction.queue.empty()) {
        co_await sleep_until(direction.write_timer, Clock::time_point::max());
        continue;
      }
      const Chunk& chunk = direction.queue.front();
      co_await wait_until_up(direction, direction.write_timer, chunk.delivery_time);
      if (chunk.bytes.empty()) {
        std::ignore = direction.sink.shutdown(Tcp::socket::shutdown_send, error);
        co_return;
      }
      error = std::get<0>(co_await asio::async_write(direction.sink, asio::buffer(chunk.bytes), kAwaitResult));
      if (direction.queued_bytes >= route_.link.max_queued_bytes) direction.read_timer.cancel();
      direction.queued_bytes -= chunk.bytes.size();
      direction.queue.pop_front();
      if (error) {
        // The opposite direction still delivers what the closed peer sent last.
        direction.is_closed = true;
        std::ignore = direction.source.shutdown(Tcp::socket::shutdown_receive, error);
      }
    }
  }

  Route& route_;
  Tcp::socket client_;
  Tcp::socket server_;
  Direction downstream_;
  Direction upstream_;
};

asio::awaitable<void> accept_connections(Route& route, Tcp::acceptor acceptor) {
  while (true) {
    Tcp::socket client(route.executor);
    const SystemError error = std::get<0>(co_await acceptor.async_accept(client, kAwaitResult));
    if (error) {
      asio::steady_timer timer(route.executor, kPollInterval);
      co_await timer.async_wait(kAwaitResult);
      continue;
    }
    const auto connection = std::make_shared<Connection>(route, std::move(client));
    if (route.get_effective_state() == LinkState::kCut) {
      connection->reset();
      continue;
    }
    std::erase_if(route.connections, [](const auto& reference) { return reference.expired(); });
    route.connections.push_back(connection);
    connection->start();
  }
}

void reset_connections(Route& route) {
  asio::post(route.executor, [&route] {
    for (const auto& reference : route.connections) {
      if (const auto connection = reference.lock()) connection->reset();
    }
  });
}

struct EventLoop {
  ~EventLoop() { context.stop(); }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  std::jthread thread{[this] { context.run(); }};
};

}  // namespace

struct LinkEmulator::State {
  Link& get_link(std::size_t index) {
    const std::scoped_lock lock(mutex);
    return links.at(index);
  }

  Route& get_route(std::size_t index) {
    const std::scoped_lock lock(mutex);
    return routes.at(index);
  }

  std::mutex mutex;
  std::deque<Link> links;
  std::deque<Route> routes;
  // Destroyed first, together with the coroutines that refer to links and routes.
  std::vector<EventLoop> loops{std::clamp(std::thread::hardware_concurrency() / 4, 2U, 8U)};
};

LinkEmulator::LinkEmulator() : state_(std::make_unique<State>()) {}

LinkEmulator::~LinkEmulator() = default;

std::size_t LinkEmulator::add_link(const LinkShape& shape) {
  check_argument(shape.bandwidth_mbit == 0 || (shape.bandwidth_mbit >= 0.01 && shape.bandwidth_mbit <= 1e6),
                 "link bandwidth_mbit={}, expected 0.01 to 1000000, or 0 for an unthrottled link",
                 shape.bandwidth_mbit);
  check_argument(shape.round_trip_ms >= 0 && shape.round_trip_ms <= 60'000,
                 "link round_trip_ms={}, expected 0 to 60000", shape.round_trip_ms);
  const std::scoped_lock lock(state_->mutex);
  state_->links.emplace_back(shape);
  return state_->links.size() - 1;
}

std::size_t LinkEmulator::add_route(std::size_t link_index, const Address& target, bool is_reversed) {
  SystemError error;
  const asio::ip::address host = asio::ip::make_address(target.host, error);
  check_argument(!error && host.is_loopback(), "cannot emulate a link to {}: expected a loopback IP address",
                 format_address(target));
  const std::scoped_lock lock(state_->mutex);
  const std::size_t route_index = state_->routes.size();
  try {
    Tcp::acceptor acceptor(state_->loops[route_index % state_->loops.size()].context,
                           Tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    Route& route = state_->routes.emplace_back(state_->links.at(link_index), Tcp::endpoint(host, target.port),
                                               acceptor.local_endpoint().port(), is_reversed);
    route.executor = acceptor.get_executor();
    asio::co_spawn(route.executor, accept_connections(route, std::move(acceptor)), asio::detached);
  } catch (const boost::system::system_error& failure) {
    throw Error(ErrorCode::kUnavailable, "cannot open route {} of the link emulator: {}", route_index,
                failure.code().message());
  }
  return route_index;
}

Address LinkEmulator::get_route_address(std::size_t route_index) const {
  return {.host = "127.0.0.1", .port = state_->get_route(route_index).port};
}

RouteBytes LinkEmulator::get_route_bytes(std::size_t route_index) const {
  const Route& route = state_->get_route(route_index);
  return {.downstream = route.downstream_bytes, .upstream = route.upstream_bytes};
}

LinkState LinkEmulator::get_link_state(std::size_t link_index) const { return state_->get_link(link_index).state; }

LinkState LinkEmulator::get_route_state(std::size_t route_index) const { return state_->get_route(route_index).state; }

void LinkEmulator::set_link_state(std::size_t link_index, LinkState state) {
  Link& link = state_->get_link(link_index);
  link.state = state;
  const std::scoped_lock lock(state_->mutex);
  for (Route& route : state_->routes) {
    if (state == LinkState::kCut && &route.link == &link) reset_connections(route);
  }
}

void LinkEmulator::set_route_state(std::size_t route_index, LinkState state) {
  Route& route = state_->get_route(route_index);
  route.state = state;
  if (state == LinkState::kCut) reset_connections(route);
}

}  // namespace coreset
