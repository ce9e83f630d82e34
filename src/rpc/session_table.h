#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/runtime.h"

namespace coreset {

// A node's cached state per job. A released job is remembered, so that a request which its release overtook cannot
// create the session again. Entries that have been idle for an hour are dropped at any later call. Thread-safe.
template <typename Session>
class SessionTable {
 public:
  explicit SessionTable(Runtime& runtime) : runtime_(runtime) {}

  // Returns the session of `job_id`, created by `create_session()` if there is none. Throws kCancelled if the job was
  // released in `epoch` or later. A later epoch may run it again, from a restored job store.
  template <typename Factory>
  std::shared_ptr<Session> open_session(const std::string& job_id, std::uint64_t epoch, const Factory& create_session) {
    const std::lock_guard lock(mutex_);
    Entry& entry = use_unreleased_entry(job_id, epoch);
    if (!entry.session) entry.session = create_session();
    return entry.session;
  }

  // Throws as open_session does.
  void check_not_released(const std::string& job_id, std::uint64_t epoch) {
    const std::lock_guard lock(mutex_);
    use_unreleased_entry(job_id, epoch);
  }

  // Returns the removed session, or null. Requests in progress keep it alive.
  std::shared_ptr<Session> release_session(const std::string& job_id, std::uint64_t epoch) {
    const std::lock_guard lock(mutex_);
    Entry& entry = use_entry(job_id);
    entry.release_epoch = std::max(entry.release_epoch.value_or(0), epoch);
    return std::move(entry.session);
  }

  void expire_sessions() {
    const std::lock_guard lock(mutex_);
    erase_idle_entries(runtime_.get_monotonic_time());
  }

  // Returns the jobs that have a session.
  [[nodiscard]] std::vector<std::string> list_job_ids() const {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> job_ids;
    for (const auto& [job_id, entry] : entries_) {
      if (entry.session) job_ids.push_back(job_id);
    }
    return job_ids;
  }

 private:
  struct Entry {
    std::shared_ptr<Session> session;
    std::optional<std::uint64_t> release_epoch;
    Milliseconds last_use{};
  };

  // These require mutex_.
  void erase_idle_entries(Milliseconds now) {
    std::erase_if(entries_, [&](const auto& entry) {
      const bool is_serving = entry.second.session.use_count() > 1;
      return !is_serving && now - entry.second.last_use > std::chrono::hours(1);
    });
  }

  Entry& use_entry(const std::string& job_id) {
    const Milliseconds now = runtime_.get_monotonic_time();
    Entry& entry = entries_[job_id];
    entry.last_use = now;
    erase_idle_entries(now);
    return entry;
  }

  Entry& use_unreleased_entry(const std::string& job_id, std::uint64_t epoch) {
    Entry& entry = use_entry(job_id);
    if (entry.release_epoch >= epoch) {
      throw Error(ErrorCode::kCancelled, "cannot serve job_id={}: it has ended and was released", job_id);
    }
    return entry;
  }

  Runtime& runtime_;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace coreset
