#include "cli/coreset/progress.h"

#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <vector>

#include "cli/coreset/supervision.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

constexpr std::size_t kBarWidth = 20;
constexpr std::size_t kDefaultColumnCount = 80;
constexpr Milliseconds kTerminalUpdateInterval{200};
constexpr Milliseconds kLogUpdateInterval{2000};

std::string get_text(const Json& object, const char* name) { return object.at(name).get<std::string>(); }

std::string describe_blocking_node(const Json& node) {
  return fmt::format("waiting {:.0f} s for {}: {}", node.at("blocked_seconds").get<double>(), get_text(node, "node"),
                     escape_name(get_text(node, "reason")));
}

std::string describe_activity(const Json& job) {
  const Json& blocking_nodes = job.at("blocking_nodes");
  if (blocking_nodes.size() == 1) return describe_blocking_node(blocking_nodes[0]);
  if (!blocking_nodes.empty()) {
    return fmt::format("{} nodes block; {}", blocking_nodes.size(), describe_blocking_node(blocking_nodes[0]));
  }
  std::vector<std::string> steps;
  for (const Json& step : job.at("steps")) {
    if (step.at("end_seconds").is_null()) steps.push_back(get_text(step, "step"));
  }
  if (steps.empty()) steps.push_back(get_text(job, "state"));
  const Json& seconds = job.at("remaining_seconds");
  return fmt::format("{}, {} between regions{}", fmt::join(steps, " + "),
                     format_size(job.at("bytes").at("cross_region")),
                     seconds.is_null() ? "" : fmt::format(", about {:.0f} s left", seconds.get<double>()));
}

std::string describe_bytes(const Json& job, const char* name) {
  return fmt::format("{} (budget {})", format_size(job.at("bytes").at(name)), format_size(job.at("budget").at(name)));
}

std::string describe_rerun(const Json& job) {
  const Json& rerun = job.at("rerun");
  std::string text = "of job " + get_text(rerun, "original_job_id");
  if (rerun.at("original_algorithm_version") != job.at("algorithm_version")) {
    text += fmt::format(" under algorithm_version={} instead of {}; this is not the identical result",
                        job.at("algorithm_version").get<int>(), rerun.at("original_algorithm_version").get<int>());
  } else if (rerun.at("is_identical") == true) {
    text += "; identical result";
  }
  return text;
}

void print_field(std::string_view name, std::string_view value) { fmt::print("{:<16} {}\n", name, value); }

void print_result(const Json& job) {
  const Json& result = job.at("result");
  const auto center_count = result.at("center_count").get<std::uint64_t>();
  print_field("data", fmt::format("{} rows x {}", result.at("point_count").get<std::uint64_t>(),
                                  result.at("dimension").get<int>()));
  // Unnamed ingests are numbered at each site.
  if (const Json& last = job.at("last_partition_read"); last.is_string() && !last.get<std::string>().starts_with('+')) {
    print_field("partitions", fmt::format("{} to {}", get_text(job, "first_partition_read"), last.get<std::string>()));
  }
  print_field("coreset", fmt::format("{} rows, digest {}", result.at("coreset_row_count").get<std::uint64_t>(),
                                     get_text(result, "digest")));
  print_field("centers", fmt::format("{}, estimated cost {}{}", center_count, result.at("estimated_cost").dump(),
                                     center_count < job.at("parameters").at("k").get<std::uint64_t>()
                                         ? " (the data has fewer than k distinct rows)"
                                         : ""));
  if (!result.at("rounding_cost").is_null() && result.at("rounding_cost") != 0)
    print_field("rounding cost", result.at("rounding_cost").dump() + " (bounds the cost of the source values)");
  if (!result.at("exact_cost").is_null()) print_field("exact cost", result.at("exact_cost").dump());
  if (result.at("zero_vector_count") != 0)
    print_field("zero vectors", result.at("zero_vector_count").dump() + " skipped");
}

void print_optional_parameters(const Json& job) {
  const Json& parameters = job.at("parameters");
  if (job.at("kind") != "cluster") {
    print_field("kind", fmt::format("{} of job {}", get_text(job, "kind"), get_text(job, "source_job_id")));
  }
  if (!job.at("series").is_null()) print_field("series", get_text(job, "series"));
  if (!parameters.at("warm_start_job_id").is_null())
    print_field("warm start", get_text(parameters, "warm_start_job_id"));
  if (parameters.at("standardize") == true) {
    print_field("units", "standardized; the report has feature_mean and feature_scale");
  }
  if (parameters.at("metric") != "euclidean") print_field("metric", get_text(parameters, "metric"));
  for (const Json& site : parameters.at("excluded_sites")) print_field("excluded site", site.get<std::string>());
}

}  // namespace

ProgressLine::ProgressLine() : is_visible_(is_supervised() || isatty(STDERR_FILENO) != 0) {}

ProgressLine::~ProgressLine() {
  if (is_visible_ && !is_supervised()) std::ignore = std::fputs("\r\033[K", stderr);
}

void ProgressLine::show_progress(double fraction, std::string_view description) {
  if (!is_visible_) return;
  fraction = std::clamp(fraction, 0.0, 1.0);
  if (is_supervised()) {
    const Json update = {{"completed_fraction", fraction}, {"description", description}};
    std::ignore = std::fputs((format_json(update) + "\n").c_str(), stderr);
    return;
  }
  winsize window{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
  const std::size_t column_count = window.ws_col > 0 ? window.ws_col : kDefaultColumnCount;
  const std::string line =
      fmt::format("[{:<{}}] {:3.0f}% {}", std::string(static_cast<std::size_t>(fraction * kBarWidth), '#'), kBarWidth,
                  100 * fraction, description);
  const std::scoped_lock lock(mutex_);
  fmt::print(stderr, "\r{:.{}}\033[K", line, column_count - 1);
}

std::string format_size(std::uint64_t size_bytes) {
  if (size_bytes < 1000) return fmt::format("{} B", size_bytes);
  auto value = static_cast<double>(size_bytes) / 1000;
  for (const std::string_view unit : {"kB", "MB", "GB"}) {
    if (value < 1000) return fmt::format("{:.1f} {}", value, unit);
    value /= 1000;
  }
  return fmt::format("{:.1f} TB", value);
}

Json wait_for_job(ApiClient& client, const std::string& job_id) {
  ProgressLine progress;
  std::set<std::string> logged_nodes;
  while (true) {
    Json job = client.get_job(job_id, progress.is_visible() ? kTerminalUpdateInterval : kLogUpdateInterval);
    if (!job.at("finish_unix_ms").is_null()) return job;
    if (progress.is_visible()) {
      progress.show_progress(job.at("completed_fraction"), describe_activity(job));
      continue;
    }
    for (const Json& node : job.at("blocking_nodes")) {
      if (logged_nodes.insert(get_text(node, "node")).second) fmt::print(stderr, "{}\n", describe_blocking_node(node));
    }
  }
}

void print_job(const Json& job, bool is_json) {
  if (const Json warning = job.value("segment_warning", Json()); warning.is_string())
    fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
  if (is_json) {
    fmt::print("{}\n", format_json(job, 2));
    return;
  }
  const Json& parameters = job.at("parameters");
  print_field("job", get_text(job, "job_id"));
  print_field("state",
              job.at("job_seconds").is_null()
                  ? fmt::format("{}, {:.0f}%", get_text(job, "state"), 100 * job.at("completed_fraction").get<double>())
                  : fmt::format("{} after {} s", get_text(job, "state"), job.at("job_seconds").dump()));
  print_field("parameters",
              fmt::format("dataset={} k={} epsilon={} seed={}", get_text(parameters, "dataset"),
                          parameters.at("k").dump(), parameters.at("epsilon").dump(), parameters.at("seed").dump()));
  print_optional_parameters(job);
  if (!job.at("rerun").is_null()) print_field("rerun", describe_rerun(job));
  if (!job.at("result").is_null()) print_result(job);
  if (job.at("budget").at("total") != 0) {
    print_field("all links", describe_bytes(job, "total"));
    print_field("between regions", describe_bytes(job, "cross_region"));
  }
  for (const Json& node : job.at("blocking_nodes")) print_field("blocked", describe_blocking_node(node));
  if (!job.at("error").is_null()) print_field("error", escape_name(get_text(job.at("error"), "message")));
}

void throw_job_error(const Json& job) {
  const Json& error = job.at("error");
  if (error.is_null()) return;
  const ErrorCode code = parse_error_name(get_text(error, "code"));
  const std::string message = get_text(error, "message");
  const std::string prefix = fmt::format("job_id={} ", get_text(job, "job_id"));
  if (message.starts_with(prefix)) throw Error(code, "{}", message);
  throw Error(code, "{}{}: {}", prefix, get_text(job, "state"), message);
}

}  // namespace coreset
