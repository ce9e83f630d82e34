#pragma once

#include <boost/scope/scope_exit.hpp>
#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>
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
    acquire_slot();
    const boost::scope::scope_exit release_slot([this] {
      const std::scoped_lock lock(mutex_);
      --used_slot_count_;
      slot_released_.notify_all();
    });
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
  // The std::counting_semaphore of GCC 15 can sleep although a slot is free, and then misses every later release.
  void acquire_slot() {
    std::unique_lock lock(mutex_);
    slot_released_.wait(lock, [&] { return used_slot_count_ < kMaxConnectionCount; });
    ++used_slot_count_;
  }

  std::unique_ptr<Connection> take_idle_connection() {
    const std::scoped_lock lock(mutex_);
    if (idle_connections_.empty()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::ptrdiff_t used_slot_count_ = 0;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace coreset
