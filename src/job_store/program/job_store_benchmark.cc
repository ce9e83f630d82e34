// Times one night's blobs: stores a job's while it reads the previous job's, and measures small transactions meanwhile.
// Then times a chain of jobs that share their blobs.
//
// Usage: job_store_benchmark PATH.sqlite | POSTGRESQL_URL, for an empty store.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/runtime.h"
#include "job_store/job_store.h"
#include "job_store/lease.h"

namespace coreset {
namespace {

constexpr std::size_t kBlobCount = 70;
constexpr std::size_t kBlobSizeBytes = 5'700'000;
constexpr std::size_t kThreadCount = 4;
constexpr int kNightCount = 4;

double measure_seconds(const std::function<void()>& operation) {
  const auto start_time = std::chrono::steady_clock::now();
  operation();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

double measure_blob_seconds(const std::function<void(const std::string&)>& use_key) {
  return measure_seconds([&] {
    run_concurrently(get_system_runtime(), kBlobCount, kThreadCount,
                     [&](std::size_t index) { use_key(std::to_string(index)); });
  });
}

double measure_max_seconds(const std::atomic<bool>& is_finished, const std::function<void()>& operation) {
  double max_seconds = 0;
  while (!is_finished) {
    max_seconds = std::max(max_seconds, measure_seconds(operation));
    std::this_thread::sleep_for(Milliseconds(100));
  }
  return max_seconds;
}

void run_night(Database& database, JobStore& store, int night, const std::string& value) {
  const std::string job_id = std::to_string(night);
  const std::string previous_job_id = std::to_string(night - 1);
  proto::JobRecord record;
  record.mutable_specification()->set_job_id(job_id);
  store.insert_job(record);
  std::atomic<bool> is_finished = false;
  auto small_write_seconds =
      std::async([&] { return measure_max_seconds(is_finished, [&] { store.store_blob(job_id, "small", "1"); }); });
  auto lease_seconds = std::async([&] {
    return measure_max_seconds(is_finished, [&] { renew_lease(database, store.get_epoch(), std::chrono::hours(1)); });
  });
  auto read_seconds = std::async(measure_blob_seconds, [&](const std::string& key) {
    check_argument(night == 0 || store.load_blob(previous_job_id, key) == value, "blob key={} differs", key);
  });
  const double write_seconds =
      measure_blob_seconds([&](const std::string& key) { store.store_blob(job_id, key, value); });
  is_finished = true;
  fmt::print(
      "night={} write_seconds={:.2f} read_seconds={:.2f} max_small_write_seconds={:.3f} max_lease_seconds={:.3f}",
      night, write_seconds, read_seconds.get(), small_write_seconds.get(), lease_seconds.get());
  fmt::println(" delete_seconds={:.2f}", measure_seconds([&] {
                 if (night == 0) return;
                 store.update_job(previous_job_id,
                                  [](proto::JobRecord& stored) { stored.set_state(proto::JOB_STATE_CANCELLED); });
                 store.delete_checkpoints(previous_job_id);
               }));
  std::this_thread::sleep_for(std::chrono::seconds(2));
}

// Each night links a window of parts, adds a day, reads all of them, and purges the job that left the retention.
void run_inheriting_nights(JobStore& store, std::string_view value) {
  constexpr int kWindowDayCount = 28;
  constexpr int kDayPartCount = 22;
  constexpr int kRetainedJobCount = 30;
  const auto get_job_id = [](int night) { return fmt::format("inheriting-{}", night); };
  for (int night = 0; night <= 100; ++night) {
    const std::string job_id = get_job_id(night);
    proto::JobRecord record;
    record.mutable_specification()->set_job_id(job_id);
    store.insert_job(record);
    std::vector<std::string> keys;
    keys.reserve(std::size_t{kWindowDayCount} * kDayPartCount);
    for (int index = 0; index < kWindowDayCount * kDayPartCount; ++index) {
      keys.push_back(fmt::format("coreset/{:032}", (night * kDayPartCount) + index));
    }
    std::set<std::string> linked_keys;
    const double link_seconds =
        measure_seconds([&] { linked_keys = store.link_blobs(job_id, get_job_id(night - 1), keys); });
    std::map<std::string, std::string_view> blobs;
    for (const std::string& key : keys) {
      if (!linked_keys.contains(key)) blobs[key] = value.substr(0, 200'000'000 / keys.size());
    }
    const double write_seconds = measure_seconds([&] { store.store_blobs(job_id, blobs); });
    const double read_seconds = measure_seconds([&] {
      run_concurrently(get_system_runtime(), night % 10 == 0 ? keys.size() : 0, kThreadCount, [&](std::size_t index) {
        check_argument(store.load_blob(job_id, keys[index]).has_value(), "blob key={} is missing", keys[index]);
      });
    });
    const double commit_seconds = measure_seconds([&] {
      store.update_job(job_id, [&](proto::JobRecord& stored) {
        stored.set_state(proto::JOB_STATE_DONE);
        stored.mutable_result()->mutable_blob_keys()->Assign(keys.begin(), keys.end());
      });
      store.delete_checkpoints(job_id);
    });
    const double purge_seconds = measure_seconds([&] {
      if (night < kRetainedJobCount) return;
      store.update_job(get_job_id(night - kRetainedJobCount), [](auto& stored) { stored.set_purge_unix_ms(1); });
      store.delete_checkpoints(get_job_id(night - kRetainedJobCount));
    });
    if (night % 10 != 0) continue;
    fmt::println(
        "inheriting_night={} link_seconds={:.3f} write_seconds={:.3f} read_seconds={:.3f} commit_seconds={:.3f} "
        "purge_seconds={:.3f}",
        night, link_seconds, write_seconds, read_seconds, commit_seconds, purge_seconds);
  }
}

}  // namespace
}  // namespace coreset

int main(int argument_count, char** arguments) try {
  using namespace coreset;
  check_argument(argument_count == 2, "usage: job_store_benchmark PATH.sqlite | POSTGRESQL_URL");
  const std::string location = arguments[1];
  const auto database =
      location.ends_with(".sqlite") ? open_sqlite_database(location) : open_postgresql_database(location);
  JobStore store(*database, acquire_lease(*database, "benchmark", std::chrono::hours(1)).epoch.value());
  std::string value(kBlobSizeBytes, '\0');
  std::ranges::generate(value, [generator = std::mt19937(1)] mutable { return static_cast<char>(generator()); });
  for (int night = 0; night < kNightCount; ++night) run_night(*database, store, night, value);
  run_inheriting_nights(store, value);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
