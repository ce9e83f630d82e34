#include "rpc/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/error.h"

namespace coreset {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

constexpr Milliseconds kDrainTimeLimit{2000};
// Keepalive probes carry no payload. They end idle connections to lost hosts and keep NAT entries alive.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
// A wait samples the kernel's queues this many times per timeout.
constexpr int kProgressCheckCount = 4;

AddressList resolve_address(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list)) {
    throw Error(ErrorCode::kUnavailable, "cannot resolve host {}: {}", address.host, ::gai_strerror(error));
  }
  return {list, &::freeaddrinfo};
}

FileDescriptor open_socket(const addrinfo& endpoint) {
  FileDescriptor socket(::socket(endpoint.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) throw Error(ErrorCode::kUnavailable, "cannot open a socket: {}", describe_errno());
  return socket;
}

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

// Returns the unacknowledged and the unread byte counts. A change in either shows that the peer is alive.
std::array<int, 2> get_queue_sizes(const FileDescriptor& socket) {
  std::array<int, 2> sizes{};
  ::ioctl(socket.get(), SIOCOUTQ, sizes.data());
  ::ioctl(socket.get(), SIOCINQ, &sizes[1]);
  return sizes;
}

Address get_endpoint(const FileDescriptor& socket, decltype(&::getsockname) get_name) {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (get_name(socket.get(), reinterpret_cast<sockaddr*>(&storage), &size) != 0 ||
      ::getnameinfo(reinterpret_cast<sockaddr*>(&storage), size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {.host = "unknown"};
  }
  return {.host = host.data(), .port = static_cast<std::uint16_t>(std::stoi(port.data()))};
}

}  // namespace

Address resolve_listen_address(const Address& address) {
  const AddressList endpoints = resolve_address(address);
  std::array<char, NI_MAXHOST> host{};
  ::getnameinfo(endpoints->ai_addr, endpoints->ai_addrlen, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return {.host = select_listen_host(address.host, host.data()), .port = address.port};
}

FileDescriptor bind_socket(const Address& address) {
  const AddressList endpoints = resolve_address(resolve_listen_address(address));
  FileDescriptor socket = open_socket(*endpoints);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), endpoints->ai_addr, endpoints->ai_addrlen) != 0) {
    throw Error(ErrorCode::kUnavailable, "cannot bind {}: {}", format_address(address), describe_errno());
  }
  return socket;
}

std::uint16_t get_bound_port(const FileDescriptor& socket) { return get_endpoint(socket, &::getsockname).port; }

void prefer_long_link_congestion_control(const FileDescriptor& socket) {
  constexpr std::string_view kAlgorithm = "bbr";
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

std::string find_long_link_congestion_control() {
  const FileDescriptor socket = open_socket({.ai_family = AF_INET});
  prefer_long_link_congestion_control(socket);
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

Socket::Socket(FileDescriptor descriptor, Milliseconds progress_timeout)
    : descriptor_(std::move(descriptor)), progress_timeout_(progress_timeout) {
  set_option(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
}

Socket Socket::connect(const Address& address, Milliseconds progress_timeout, const std::stop_token& stop_token) {
  const AddressList endpoints = resolve_address(address);
  for (const addrinfo* endpoint = endpoints.get();; endpoint = endpoint->ai_next) {
    try {
      Socket socket(open_socket(*endpoint), progress_timeout);
      int error = ::connect(socket.descriptor_.get(), endpoint->ai_addr, endpoint->ai_addrlen) == 0 ? 0 : errno;
      if (error == EINPROGRESS) {
        const std::stop_callback interruption(stop_token, [&] { socket.interrupt(); });
        socket.wait_until_ready(POLLOUT);
        socklen_t size = sizeof(error);
        ::getsockopt(socket.descriptor_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
      }
      if (error != 0) throw Error(ErrorCode::kUnavailable, "{}", describe_errno(error));
      return socket;
    } catch (const Error&) {
      if (endpoint->ai_next == nullptr || stop_token.stop_requested()) throw;
    }
  }
}

void Socket::set_time_limit(std::optional<Milliseconds> limit) {
  deadline_ = limit ? Clock::now() + *limit : Clock::time_point::max();
}

std::size_t Socket::receive(std::span<char> output) {
  while (true) {
    const ssize_t size = ::recv(descriptor_.get(), output.data(), output.size(), 0);
    if (size >= 0) {
      byte_count_.received += size;
      if (size > 0 && receive_observer_) receive_observer_();
      return size;
    }
    if (errno != EAGAIN) throw Error(ErrorCode::kUnavailable, "{}", describe_errno());
    wait_until_ready(POLLIN);
  }
}

void Socket::send(std::string_view bytes, bool has_more) {
  while (!bytes.empty()) {
    const ssize_t size =
        ::send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
    if (size >= 0) {
      byte_count_.sent += size;
      bytes.remove_prefix(size);
    } else if (errno == EAGAIN) {
      wait_until_ready(POLLOUT);
    } else {
      throw Error(ErrorCode::kUnavailable, "{}", describe_errno());
    }
  }
}

void Socket::interrupt() const { ::shutdown(descriptor_.get(), SHUT_RDWR); }

void Socket::drain() noexcept {
  ::shutdown(descriptor_.get(), SHUT_WR);
  set_time_limit(kDrainTimeLimit);
  std::array<char, 16384> discarded{};
  try {
    while (Clock::now() < deadline_ && receive(discarded) > 0) {
    }
  } catch (const Error&) {  // The connection is being closed anyway.
  }
}

bool Socket::is_readable() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  return ::poll(&request, 1, 0) != 0;
}

Address Socket::get_peer_address() const { return get_endpoint(descriptor_, &::getpeername); }

void Socket::wait_until_ready(short events) {
  // Counts checks rather than elapsed time, so that a pause of this process is not taken for a failure of the peer.
  std::array<int, 2> queue_sizes = get_queue_sizes(descriptor_);
  for (int idle_check_count = 0; idle_check_count < kProgressCheckCount;) {
    Milliseconds wait_time = progress_timeout_ ? *progress_timeout_ / kProgressCheckCount : Milliseconds::max();
    if (deadline_ != Clock::time_point::max()) {
      wait_time = std::min(wait_time, std::chrono::ceil<Milliseconds>(deadline_ - Clock::now()));
      if (wait_time < Milliseconds(0)) {
        has_timed_out_ = true;
        throw Error(ErrorCode::kUnavailable, "the peer is too slow to meet the time limit");
      }
    }
    pollfd request{.fd = descriptor_.get(), .events = events};
    const int ready_count =
        ::poll(&request, 1, wait_time == Milliseconds::max() ? -1 : static_cast<int>(wait_time.count()));
    if (ready_count > 0) return;
    if (ready_count == 0 && progress_timeout_) {
      const std::array<int, 2> previous_sizes = std::exchange(queue_sizes, get_queue_sizes(descriptor_));
      idle_check_count = queue_sizes == previous_sizes ? idle_check_count + 1 : 0;
    }
  }
  has_timed_out_ = true;
  throw Error(ErrorCode::kUnavailable, "no progress for progress_timeout_ms={}",
              progress_timeout_.value_or(Milliseconds(0)).count());
}

}  // namespace coreset
