#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/runtime.h"

namespace coreset {

// A node's cached state per job. A session that was never released, because its coordinator was unreachable, is
// dropped at a later lookup once it has been idle for an hour. Thread-safe.
template <typename Session>
class SessionTable {
 public:
  explicit SessionTable(Runtime& runtime) : runtime_(runtime) {}

  // Returns the session of `job_id`, created by `create_session()` if there is none.
  template <typename Factory>
  std::shared_ptr<Session> open_session(const std::string& job_id, const Factory& create_session) {
    const Milliseconds now = runtime_.get_monotonic_time();
    const std::lock_guard lock(mutex_);
    std::erase_if(entries_, [&](const auto& entry) {
      return entry.first != job_id && now - entry.second.last_use > std::chrono::hours(1);
    });
    auto position = entries_.find(job_id);
    if (position == entries_.end()) position = entries_.emplace(job_id, Entry{create_session()}).first;
    position->second.last_use = now;
    return position->second.session;
  }

  // Returns the removed session, or null. Requests in progress keep it alive.
  std::shared_ptr<Session> remove_session(const std::string& job_id) {
    const std::lock_guard lock(mutex_);
    auto node = entries_.extract(job_id);
    return node ? std::move(node.mapped().session) : nullptr;
  }

 private:
  struct Entry {
    std::shared_ptr<Session> session;
    Milliseconds last_use{};
  };

  Runtime& runtime_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace coreset
