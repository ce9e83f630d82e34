#include "coordinator/api/metrics.h"

#include "coordinator/api/api_json.h"

namespace coreset {
namespace {

class MetricsWriter {
 public:
  void begin_metric(std::string_view name, std::string_view type, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP coreset_{0} {1}\n# TYPE coreset_{0} {2}\n", name, help, type);
  }

  void add_sample(auto value, std::string_view labels = "") {
    text_ += fmt::format("coreset_{}{} {}\n", name_, labels, value);
  }

  void add_state_sample(std::uint64_t value, proto::JobState state) {
    add_sample(value, fmt::format("{{state=\"{}\"}}", get_state_name(state)));
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

}  // namespace

std::string format_metrics(const Leadership& leadership) {
  MetricsWriter writer;
  writer.begin_metric("is_leader", "gauge", "1 if this coordinator leads.");
  writer.add_sample(leadership.term ? 1 : 0);
  writer.begin_metric("job_store_up", "gauge", "0 if this coordinator cannot acquire or renew a lease.");
  writer.add_sample(leadership.store_error.empty() ? 1 : 0);
  if (!leadership.term) return writer.get_text();

  LifecycleStatistics statistics = leadership.term->get_lifecycle().get_statistics();
  writer.begin_metric("active_jobs", "gauge", "Jobs that have not ended.");
  for (const auto state : {proto::JOB_STATE_PINNING, proto::JOB_STATE_QUEUED, proto::JOB_STATE_RUNNING}) {
    writer.add_state_sample(statistics.active_job_counts[state], state);
  }
  writer.begin_metric("blocked_jobs", "gauge", "Jobs that wait for a node or the job store.");
  writer.add_sample(statistics.blocked_job_count);
  writer.begin_metric("finished_jobs_total", "counter", "Jobs that ended under this leader.");
  for (const auto state :
       {proto::JOB_STATE_DONE, proto::JOB_STATE_REFUSED, proto::JOB_STATE_FAILED, proto::JOB_STATE_CANCELLED}) {
    writer.add_state_sample(statistics.finished_job_counts[state], state);
  }
  writer.begin_metric("job_seconds_total", "counter", "Time from submit to end of those jobs.");
  writer.add_sample(statistics.finished_job_seconds);
  writer.begin_metric("job_bytes_total", "counter", "Bytes of those jobs on all links.");
  writer.add_sample(statistics.finished_total_bytes);
  writer.begin_metric("job_cross_region_bytes_total", "counter", "Bytes of those jobs between regions.");
  writer.add_sample(statistics.finished_cross_region_bytes);
  return writer.get_text();
}

}  // namespace coreset
