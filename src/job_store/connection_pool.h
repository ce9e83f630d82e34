#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <semaphore>
#include <vector>

namespace coreset {

// Reuses up to kMaxConnectionCount database connections. Thread-safe.
template <typename Connection>
class ConnectionPool {
 public:
  static constexpr std::ptrdiff_t kMaxConnectionCount = 4;

  // Calls body(connection) on an idle connection, or on one from connect(). Waits if all are in use. Closes the
  // connection if `body` throws, since its state is then unknown.
  template <typename Connect, typename Body>
  void use_connection(const Connect& connect, const Body& body) {
    free_slots_.acquire();
    const std::unique_ptr<Semaphore, SlotReleaser> slot(&free_slots_);
    std::unique_ptr<Connection> connection = take_idle_connection();
    if (!connection) connection = connect();
    body(*connection);
    const std::scoped_lock lock(mutex_);
    idle_connections_.push_back(std::move(connection));
  }

  void close_idle_connections() {
    const std::scoped_lock lock(mutex_);
    idle_connections_.clear();
  }

 private:
  using Semaphore = std::counting_semaphore<kMaxConnectionCount>;
  struct SlotReleaser {
    void operator()(Semaphore* semaphore) const { semaphore->release(); }
  };

  std::unique_ptr<Connection> take_idle_connection() {
    const std::scoped_lock lock(mutex_);
    if (idle_connections_.empty()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  Semaphore free_slots_{kMaxConnectionCount};
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace coreset
