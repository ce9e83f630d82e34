#include "coordinator/routes/metrics.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "api/job_json.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/routes/log_routes.h"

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

std::string escape_label(std::string value) {
  boost::algorithm::replace_all(value, R"(\)", R"(\\)");
  boost::algorithm::replace_all(value, R"(")", R"(\")");
  boost::algorithm::replace_all(value, "\n", R"(\n)");
  return value;
}

void add_job_metrics(MetricsWriter& writer, LifecycleStatistics statistics) {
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
}

void add_lost_job_metric(MetricsWriter& writer, JobLifecycle& lifecycle) {
  const auto count = std::ranges::count_if(lifecycle.lock_partial_job_index()->list_jobs(),
                                           [](const JobSummary* job) { return job->is_lost && !job->is_deleted; });
  writer.begin_metric("lost_jobs", "gauge", "Undeleted jobs whose records the job store has lost or damaged.");
  writer.add_sample(count);
}

void add_node_metrics(MetricsWriter& writer, const std::vector<NodeStatus>& nodes) {
  const auto add_gauge = [&](std::string_view name, std::string_view help, bool needs_answer, const auto& get_value) {
    writer.begin_metric(name, "gauge", help);
    for (const NodeStatus& status : nodes) {
      const NodeConfig& node = *status.node;
      if (node.role == NodeRole::kCoordinator || (needs_answer && status.last_success_unix_ms == 0)) continue;
      writer.add_sample(std::int64_t{get_value(status)},
                        fmt::format(R"({{node="{}",role="{}",region="{}"}})", escape_label(node.name),
                                    get_role_name(node.role), escape_label(node.region)));
    }
  };
  add_gauge("node_up", "1 if the relay or site answers.", false,
            [](const NodeStatus& status) { return status.error.empty(); });
  add_gauge("node_last_success_timestamp_seconds", "When it last answered this process.", true,
            [](const NodeStatus& status) { return status.last_success_unix_ms / 1000; });
  add_gauge("node_certificate_expiry_timestamp_seconds", "When its certificate expires.", true,
            [](const NodeStatus& status) { return status.certificate_expiry_unix_ms / 1000; });
  add_gauge("node_configuration_differs", "1 if its configuration lists other nodes than the leader's.", true,
            [](const NodeStatus& status) { return status.has_other_membership; });
}

void add_log_metrics(MetricsWriter& writer, const Json& log, const LogTraffic& traffic) {
  const auto add_metric = [&](std::string_view name, std::string_view type, std::string_view help,
                              std::uint64_t value) {
    writer.begin_metric(name, type, help);
    writer.add_sample(value);
  };
  add_metric("catalog_log_can_commit", "gauge", "1 if a write quorum answers.", log.at("can_commit").get<bool>());
  add_metric("catalog_log_can_recover", "gauge", "1 if a recovery quorum answers.", log.at("can_recover").get<bool>());
  add_metric("catalog_log_repaired", "gauge", "1 if every member has been current for 10 s.",
             log.at("is_repaired").get<bool>());
  add_metric("catalog_log_entries", "gauge", "Committed entries.", log.at("entry_count"));
  add_metric("catalog_log_size_bytes", "gauge", "Size of the entries in each replica.", log.at("size_bytes"));
  add_metric("catalog_log_bytes_total", "counter", "Bytes of this leader's calls to the replicas.",
             traffic.total_bytes);
  add_metric("catalog_log_cross_region_bytes_total", "counter", "Those between regions.", traffic.cross_region_bytes);
  const auto add_member_gauge = [&](std::string_view name, std::string_view help, const auto& get_value) {
    writer.begin_metric(name, "gauge", help);
    for (const Json& member : log.at("members")) {
      const Json& relay = member.at("relay");
      writer.add_sample(get_value(member),
                        fmt::format(R"({{node="{}",role="{}"}})", relay.is_null() ? "" : escape_label(relay),
                                    relay.is_null() ? "job_store" : "relay"));
    }
  };
  add_member_gauge("catalog_replica_current", "1 if the member answers and has caught up.",
                   [](const Json& member) { return member.at("state") == "current" ? 1 : 0; });
  add_member_gauge("catalog_replica_missing_entries", "Committed entries that it has not acknowledged.",
                   [](const Json& member) { return member.at("missing_entry_count").get<std::uint64_t>(); });
}

void add_dataset_metrics(MetricsWriter& writer, const ClusterConfig& config, LeaderTerm& term) {
  std::map<std::string, proto::SiteVersion> versions_by_labels;
  std::map<std::string, std::size_t> missing_copy_counts;
  for (const auto state = term.get_catalog().read_state(); const auto& [dataset, catalog] : state->get_datasets()) {
    if (!has_version(catalog)) continue;
    const MissingCopyCounter counter(config, catalog, term.get_copy_manager().get_node_monitor());
    for (const auto& [name, site] : list_unretired_sites(config, catalog)) {
      if (catalog.copy_settings.copy_count() > 0) missing_copy_counts[dataset] += counter.count_copies(*site);
      proto::SiteVersion& version =
          versions_by_labels[fmt::format(R"({{dataset="{}",site="{}"}})", escape_label(dataset), escape_label(name))];
      version.set_partition_count(static_cast<std::uint32_t>(site->list_current_partitions().size()));
      version.set_row_count(site->row_count);
      version.set_commit_unix_ms(site->commit_unix_ms);
    }
  }
  writer.begin_metric("site_partitions", "gauge", "Partitions in the site's newest version of the dataset.");
  for (const auto& [labels, version] : versions_by_labels) writer.add_sample(version.partition_count(), labels);
  writer.begin_metric("site_rows", "gauge", "Rows in that version.");
  for (const auto& [labels, version] : versions_by_labels) writer.add_sample(version.row_count(), labels);
  writer.begin_metric("site_last_ingest_timestamp_seconds", "gauge", "When it was committed; 0 if there is none.");
  for (const auto& [labels, version] : versions_by_labels) writer.add_sample(version.commit_unix_ms() / 1000, labels);
  writer.begin_metric("dataset_missing_copies", "gauge",
                      "Copies of partitions that are absent, damaged or unreachable.");
  for (const auto& [dataset, count] : missing_copy_counts) {
    writer.add_sample(count, fmt::format(R"({{dataset="{}"}})", escape_label(dataset)));
  }
  writer.begin_metric("copied_bytes_total", "counter", "Bytes that this leader has had copied between holders.");
  writer.add_sample(term.get_copy_manager().get_copied_bytes());
  writer.begin_metric("dataset_last_success_timestamp_seconds", "gauge", "When a cluster job was last done.");
  for (const auto& [dataset, unix_ms] : term.get_store().get_last_success_times()) {
    writer.add_sample(unix_ms / 1000, fmt::format(R"({{dataset="{}"}})", escape_label(dataset)));
  }
}

}  // namespace

std::string format_metrics(const ApiContext& context) {
  const std::shared_ptr<LeaderTerm>& term = context.leadership.term;
  bool is_store_up = context.leadership.store_error.empty();
  MetricsWriter writer;
  writer.begin_metric("is_leader", "gauge", "1 if this coordinator leads.");
  writer.add_sample(term ? 1 : 0);
  writer.begin_metric("certificate_expiry_timestamp_seconds", "gauge", "When this coordinator's certificate expires.");
  writer.add_sample(context.monitor.get_certificate_expiry_unix_ms() / 1000);
  if (term) {
    add_job_metrics(writer, term->get_jobs().lifecycle.get_statistics());
    add_node_metrics(writer, context.monitor.list_nodes());
    add_log_metrics(writer, probe_catalog_log(context.config, *context.leadership.log),
                    context.leadership.replicas->get_traffic());
    try {
      if (is_store_up) {
        add_dataset_metrics(writer, context.config, *term);
        add_lost_job_metric(writer, term->get_jobs().lifecycle);
      }
    } catch (const Error&) {
      is_store_up = false;
    }
  }
  writer.begin_metric("job_store_up", "gauge", "0 if the job store is unreachable, damaged or full.");
  writer.add_sample(is_store_up ? 1 : 0);
  return writer.get_text();
}

}  // namespace coreset
