#include "coordinator/lifecycle/stored_job_context.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "coordinator/lifecycle/cached_jobs.h"

namespace coreset {
namespace {

constexpr Milliseconds kFirstRetryDelay{20};
constexpr Milliseconds kMaxRetryDelay{1000};

}  // namespace

StoredJobContext::StoredJobContext(JobStore& store, Runtime& runtime, const proto::JobSpecification& specification,
                                   std::stop_token stop_token)
    : store_(store),
      runtime_(runtime),
      job_id_(specification.job_id()),
      site_timeout_(std::chrono::seconds(specification.parameters().site_timeout_seconds())),
      stop_token_(std::move(stop_token)) {}

std::optional<std::string> StoredJobContext::load_blob(const std::string& key) {
  std::optional<std::string> value;
  retry_operation([&] { value = store_.load_blob(job_id_, key); });
  return value;
}

void StoredJobContext::store_blobs(const std::map<std::string, std::string_view>& blobs) {
  retry_operation([&] { store_.store_blobs(job_id_, blobs); }, site_timeout_);
}

std::set<std::string> StoredJobContext::link_blobs(const std::vector<std::string>& keys) {
  std::set<std::string> present_keys;
  retry_operation([&] { present_keys = store_.link_blobs(job_id_, link_source_job_id_, keys); }, site_timeout_);
  return present_keys;
}

void StoredJobContext::check_free_space(std::uint64_t size_bytes) {
  const auto check_size = [&] {
    const std::uint64_t free_bytes = store_.get_free_bytes().value_or(size_bytes);
    if (free_bytes >= size_bytes) return;
    throw Error(ErrorCode::kResourceExhausted,
                "job_id={} needs size_bytes={} for its result, but the job store's disk has free_bytes={}; delete "
                "older jobs, enlarge the disk, or raise epsilon",
                job_id_, size_bytes, free_bytes);
  };
  retry_operation(check_size, site_timeout_);
}

std::vector<std::unique_ptr<BlobReader>> StoredJobContext::open_cached_jobs() {
  std::vector<proto::JobRecord> records;
  retry_operation([&] {
    const proto::JobRecord job = store_.get_job(job_id_);
    if (!job.has_original()) records = list_cached_jobs(store_, job.specification().parameters());
  });
  std::vector<std::unique_ptr<BlobReader>> jobs;
  jobs.reserve(records.size());
  for (const proto::JobRecord& record : records)
    jobs.push_back(std::make_unique<StoredJobContext>(store_, runtime_, record.specification(), stop_token_));
  return jobs;
}

void StoredJobContext::retry_operation(const std::function<void()>& operation, Milliseconds full_disk_timeout) {
  const Milliseconds start_time = runtime_.get_monotonic_time();
  for (Milliseconds delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    try {
      operation();
      set_outage(std::nullopt);
      return;
    } catch (const Error& error) {
      const bool can_wait_for_space = error.get_code() == ErrorCode::kResourceExhausted &&
                                      runtime_.get_monotonic_time() - start_time < full_disk_timeout;
      if (error.get_code() != ErrorCode::kUnavailable && !can_wait_for_space) throw;
      if (delay == kFirstRetryDelay) spdlog::warn("job_id={} waits for the job store: {}", job_id_, error.what());
      set_outage(Outage{.reason = error.what(), .start_time = start_time});
    }
    runtime_.sleep_for(delay, stop_token_);
    if (stop_token_.stop_requested()) {
      throw Error(ErrorCode::kCancelled, "job_id={} stopped while it waited for the job store", job_id_);
    }
  }
}

void StoredJobContext::set_outage(std::optional<Outage> outage) {
  const std::scoped_lock lock(mutex_);
  outage_ = std::move(outage);
}

std::optional<proto::BlockingNode> StoredJobContext::get_outage() const {
  const std::scoped_lock lock(mutex_);
  if (!outage_) return std::nullopt;
  proto::BlockingNode node;
  node.set_node("job store");
  node.set_reason(outage_->reason);
  node.set_blocked_seconds(std::chrono::duration<double>(runtime_.get_monotonic_time() - outage_->start_time).count());
  return node;
}

}  // namespace coreset
