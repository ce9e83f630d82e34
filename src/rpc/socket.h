#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/runtime.h"
#include "rpc/address.h"
#include "rpc/transport.h"

namespace coreset {

// Returns the numeric address that bind_socket uses. Throws kUnavailable.
[[nodiscard]] Address resolve_listen_address(const Address& address);

// Returns a non-blocking TCP socket bound with SO_REUSEADDR. Port 0 selects a free port. While the socket does not
// listen, it reserves the port: the kernel assigns it to nobody, yet a server that names it can bind it.
// Throws kUnavailable.
[[nodiscard]] FileDescriptor bind_socket(const Address& address);
[[nodiscard]] std::uint16_t get_bound_port(const FileDescriptor& socket);

// Selects BBR where the host permits it. Unlike the loss-based algorithms, it does not restart slow start after a pause
// between calls, which costs several round trips per call on a long link. Accepted sockets inherit the choice.
void prefer_long_link_congestion_control(const FileDescriptor& socket);
// Returns the algorithm that a socket has after that call.
[[nodiscard]] std::string find_long_link_congestion_control();

// A connected TCP socket with blocking operations that time out only when no byte moves in either direction. Every
// failure throws kUnavailable. Not thread-safe, except for interrupt.
class Socket {
 public:
  // `descriptor` must be non-blocking.
  Socket(FileDescriptor descriptor, Milliseconds progress_timeout);

  // `stop_token` aborts the attempt.
  [[nodiscard]] static Socket connect(const Address& address, Milliseconds progress_timeout,
                                      const std::stop_token& stop_token);

  // Nothing means that operations wait without limit.
  void set_progress_timeout(std::optional<Milliseconds> timeout) { progress_timeout_ = timeout; }
  // Limits the total duration of the following operations, whatever their progress. Nothing removes the limit.
  void set_time_limit(std::optional<Milliseconds> limit);
  // `observer`, unless empty, is called after each receive that returns bytes.
  void set_receive_observer(std::function<void()> observer) { receive_observer_ = std::move(observer); }

  // Returns at least one byte, or zero at the end of the stream.
  std::size_t receive(std::span<char> output);
  // `has_more` promises that another call follows at once, so the kernel may hold a partial segment.
  void send(std::string_view bytes, bool has_more);

  // Makes current and future operations fail.
  void interrupt() const;
  // Ends the outgoing stream and discards input for a short time. Closing with unread input would reset the connection,
  // and the peer could lose the last bytes sent to it.
  void drain() noexcept;

  // Returns whether the peer has sent bytes or closed the connection.
  [[nodiscard]] bool is_readable() const;
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }
  [[nodiscard]] const ByteCount& get_byte_count() const { return byte_count_; }
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] Address get_peer_address() const;
  [[nodiscard]] std::string describe_peer() const { return format_address(get_peer_address()); }

 private:
  using Clock = std::chrono::steady_clock;

  void wait_until_ready(short events);

  FileDescriptor descriptor_;
  std::optional<Milliseconds> progress_timeout_;
  Clock::time_point deadline_ = Clock::time_point::max();
  ByteCount byte_count_;
  std::function<void()> receive_observer_;
  bool has_timed_out_ = false;
};

}  // namespace coreset
