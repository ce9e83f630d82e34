#pragma once

#include <map>
#include <mutex>

#include "coordinator/relay_client/job_context.h"

namespace coreset {

// Holds a job's blobs in memory. Thread-safe.
class MemoryJobContext final : public JobContext {
 public:
  std::optional<std::string> load_blob(const std::string& key) override {
    const std::scoped_lock lock(mutex_);
    return blobs_.contains(key) ? std::optional(blobs_.at(key)) : std::nullopt;
  }

  void store_blob(const std::string& key, std::string_view value) override {
    const std::scoped_lock lock(mutex_);
    blobs_[key] = value;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::string> blobs_;
};

}  // namespace coreset
