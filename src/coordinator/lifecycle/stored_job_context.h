#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "job_store/job_store.h"

namespace coreset {

// Gives one active job access to the job store, and makes it wait while the store is unavailable. Thread-safe.
class StoredJobContext final : public JobContext {
 public:
  // `store` and `runtime` must outlive the context.
  StoredJobContext(JobStore& store, Runtime& runtime, const proto::JobSpecification& specification,
                   std::stop_token stop_token);

  [[nodiscard]] std::optional<std::string> load_blob(const std::string& key) override;
  // These three throw kResourceExhausted if the store's disk stays full for the job's site_timeout_seconds.
  void store_blobs(const std::map<std::string, std::string_view>& blobs) override;
  std::set<std::string> link_blobs(const std::vector<std::string>& keys) override;
  void check_free_space(std::uint64_t size_bytes) override;
  // Sets the job from which link_blobs links, or none if `job_id` is empty. Not concurrently with link_blobs.
  void set_link_source(std::string job_id) { link_source_job_id_ = std::move(job_id); }
  // Returns none for a rerun, which must prove that the sites still have the rows.
  [[nodiscard]] std::vector<std::unique_ptr<BlobReader>> open_cached_jobs() override;

  // Repeats the idempotent `operation` while the store is unavailable, or while its disk is full for at most
  // `full_disk_timeout`. Throws kCancelled if the stop token is signaled during a wait.
  void retry_operation(const std::function<void()>& operation, Milliseconds full_disk_timeout = Milliseconds::max());

  // Returns the job store as a blocking node while an operation is waiting for it.
  [[nodiscard]] std::optional<proto::BlockingNode> get_outage() const;

 private:
  struct Outage {
    std::string reason;
    Milliseconds start_time;
  };

  void set_outage(std::optional<Outage> outage);

  JobStore& store_;
  Runtime& runtime_;
  std::string job_id_;
  std::string link_source_job_id_;
  Milliseconds site_timeout_;
  std::stop_token stop_token_;
  mutable std::mutex mutex_;
  std::optional<Outage> outage_;
};

}  // namespace coreset
