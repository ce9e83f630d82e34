#pragma once

#include <map>
#include <mutex>

#include "coordinator/relay_client/job_context.h"

namespace coreset {

// Holds a job's blobs in memory. Thread-safe.
class MemoryJobContext final : public JobContext {
 public:
  // `plan_source` may be null, and must outlive the context.
  explicit MemoryJobContext(BlobReader* plan_source = nullptr) : plan_source_(plan_source) {}

  std::optional<std::string> load_blob(const std::string& key) override {
    const std::scoped_lock lock(mutex_);
    return blobs_.contains(key) ? std::optional(blobs_.at(key)) : std::nullopt;
  }

  void store_blobs(const std::map<std::string, std::string_view>& blobs) override {
    const std::scoped_lock lock(mutex_);
    for (const auto& [key, value] : blobs) blobs_[key] = value;
  }

  std::set<std::string> link_blobs(const std::vector<std::string>& keys) override {
    const std::scoped_lock lock(mutex_);
    std::set<std::string> present_keys;
    for (const std::string& key : keys) {
      if (const auto value = plan_source_ != nullptr ? plan_source_->load_blob(key) : std::nullopt) {
        blobs_.try_emplace(key, *value);
      }
      if (blobs_.contains(key)) present_keys.insert(key);
    }
    return present_keys;
  }

 private:
  BlobReader* plan_source_;
  std::mutex mutex_;
  std::map<std::string, std::string> blobs_;
};

}  // namespace coreset
