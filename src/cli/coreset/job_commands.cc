// The commands submit, rerun, assign, recluster, status, cancel, delete and list.
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/fleet_options.h"
#include "cli/coreset/initial_centers.h"
#include "cli/coreset/progress.h"
#include "rpc/http.h"

namespace coreset {
namespace {

// The largest limit that GET /v1/jobs accepts.
constexpr std::size_t kMaxPageJobCount = 1000;

struct JobCommandOptions {
  ClientOptions client;
  JobOptions job;
  std::string job_id;
  std::string idempotency_key;
  // Of submit.
  std::string series;
  std::vector<std::string> regions;
  std::vector<std::string> excluded_regions;
  // Of assign.
  std::vector<std::string> sites;
  std::string comparison_job_id;
  bool uses_newest_versions = false;
  // Of recluster.
  bool is_nested = false;
  bool should_wait = false;
  // With --json, prints a done job's report instead of the job.
  bool prints_report = false;
  std::size_t limit = 50;
  bool lists_all_jobs = false;
  std::string search_text;
};

std::shared_ptr<JobCommandOptions> create_options(CLI::App& command, const std::string& description) {
  command.description(description);
  auto options = std::make_shared<JobCommandOptions>();
  add_client_options(command, options->client);
  return options;
}

void add_job_id_option(CLI::App& command, JobCommandOptions& options) {
  command.add_option("JOB_ID", options.job_id, "As printed by submit and list")->required();
}

void add_wait_option(CLI::App& command, JobCommandOptions& options) {
  if (options.should_wait) {
    command.add_flag("--wait,!--no-wait", options.should_wait, "Wait until the job ends, which is the default");
  } else {
    command.add_flag("--wait", options.should_wait, "Wait until the job ends; the exit code tells whether it is done");
  }
}

void add_submission_options(CLI::App& command, JobCommandOptions& options) {
  add_wait_option(command, options);
  command
      .add_option("--idempotency-key", options.idempotency_key,
                  "Repeating the command with this key returns the same job, unless that was refused or has failed")
      ->check(make_name_validator("idempotency_key"));
}

void add_start_options(CLI::App& command, JobOptions& options) {
  command
      .add_option("--warm-start", options.warm_start_job_id,
                  "Start from this done job's centers and keep its segment IDs")
      ->check(make_name_validator("warm_start_job_id"));
  add_initial_centers_option(command, options);
}

void report_job(ApiClient& client, Json job, const JobCommandOptions& options) {
  if (options.should_wait) job = wait_for_job(client, job.at("job_id"));
  if (options.prints_report && options.should_wait && options.client.is_json && job.at("state") == "done") {
    print_job(client.send_request("GET", make_job_target(job.at("job_id")) + "/report.json"), true);
    return;
  }
  print_job(job, options.client.is_json);
  if (options.should_wait) throw_job_error(job);
}

void create_job(const std::string& target, Json body, const JobCommandOptions& options) {
  body["idempotency_key"] = options.idempotency_key.empty() ? generate_idempotency_key() : options.idempotency_key;
  validate_name("idempotency_key", body["idempotency_key"].get<std::string>());
  ApiClient client = options.client.create_client();
  const Json job = client.send_request("POST", target, body);
  // The job continues if this process ends while it waits.
  if (options.should_wait) fmt::print(stderr, "submitted job {}\n", job.at("job_id").get<std::string>());
  report_job(client, job, options);
}

Json fetch_job_list(const JobCommandOptions& options) {
  ApiClient client = options.client.create_client();
  Json jobs = Json::array();
  for (std::string cursor;;) {
    const std::size_t page_limit =
        options.lists_all_jobs ? kMaxPageJobCount : std::min(kMaxPageJobCount, options.limit - jobs.size());
    Json page = client.send_request("GET", fmt::format("/v1/jobs?limit={}&search={}{}", page_limit,
                                                       encode_url_component(options.search_text), cursor));
    for (Json& job : page.at("jobs")) jobs.push_back(std::move(job));
    if (page.at("jobs").size() < page_limit || (!options.lists_all_jobs && jobs.size() >= options.limit)) return jobs;
    cursor = "&before_sequence=" + jobs.back().at("sequence").dump();
  }
}

void print_job_table(const Json& jobs) {
  constexpr std::string_view kRow = "{:<16}  {:<9}  {:<9}  {:<19}  {:>9}  {:>6}  {:>7}  {}\n";
  fmt::print(kRow, "JOB_ID", "KIND", "STATE", "SUBMITTED (UTC)", "SECONDS", "K", "EPSILON", "DATASET");
  for (const Json& job : jobs) {
    const std::chrono::sys_seconds submit_time(
        std::chrono::seconds(job.at("submit_unix_ms").get<std::int64_t>() / 1000));
    const Json& parameters = job.at("parameters");
    fmt::print(kRow, job.at("job_id").get<std::string>(), job.at("kind").get<std::string>(),
               job.at("state").get<std::string>(), fmt::format("{:%F %T}", submit_time),
               job.at("job_seconds").is_null() ? "-" : job.at("job_seconds").dump(), parameters.at("k").dump(),
               parameters.at("epsilon").dump(), parameters.at("dataset").get<std::string>());
  }
}

const CommandRegistration kSubmit("submit", [](CLI::App& command) {
  const auto options = create_options(command, "Submit a clustering job");
  add_size_options(command, options->job);
  add_execution_options(command, options->job);
  add_data_options(command, options->job);
  add_start_options(command, options->job);
  add_submission_options(command, *options);
  add_region_options(command, options->regions, options->excluded_regions);
  command.add_option("--series", options->series, "Start warm from the last done job with this name, or cold if none")
      ->check(make_name_validator("series"));
  command.callback([options] {
    Json body = options->job.encode_parameters();
    body.update({{"series", encode_name(options->series)},
                 {"is_key_generated", options->idempotency_key.empty()},
                 {"regions", options->regions},
                 {"excluded_regions", options->excluded_regions}});
    create_job("/v1/jobs", std::move(body), *options);
  });
});

const CommandRegistration kRerun("rerun", [](CLI::App& command) {
  const auto options = create_options(command, "Recompute a done job on the same data versions and compare the result");
  add_job_id_option(command, *options);
  add_submission_options(command, *options);
  command.callback([options] { create_job(make_job_target(options->job_id) + "/rerun", Json::object(), *options); });
});

std::shared_ptr<JobCommandOptions> create_derived_job_options(CLI::App& command, const std::string& description) {
  auto options = create_options(command, description);
  options->should_wait = options->prints_report = true;
  add_job_id_option(command, *options);
  add_submission_options(command, *options);
  return options;
}

const CommandRegistration kAssign("assign", [](CLI::App& command) {
  const auto options =
      create_derived_job_options(command, "Label a done job's rows at their sites, and compute its exact cost");
  add_timeout_option(command, options->job);
  options->job.dataset.clear();
  add_data_options(command, options->job);
  command.get_option("--exclude-site")->allow_extra_args(false);
  command.add_option("--site", options->sites, "Label only this site; may be repeated")->allow_extra_args(false);
  command.add_flag("--newest", options->uses_newest_versions,
                   "Label the newest versions instead of the job's; --dataset and a partition range imply it");
  command
      .add_option("--compare-with", options->comparison_job_id,
                  "Also count the rows whose segment differs under this done job's centers")
      ->check(make_name_validator("comparison_job_id"));
  command.callback([options] {
    const JobOptions& job = options->job;
    create_job(make_job_target(options->job_id) + "/assign",
               {{"site_timeout_seconds", job.site_timeout_seconds},
                {"sites", options->sites.empty() ? Json() : Json(options->sites)},
                {"excluded_sites", job.excluded_sites},
                {"newest", options->uses_newest_versions},
                {"dataset", encode_name(job.dataset)},
                {"first_partition", encode_name(job.first_partition)},
                {"last_partition", encode_name(job.last_partition)},
                {"allow_empty_sites", job.allow_empty_sites},
                {"comparison_job_id", encode_name(options->comparison_job_id)}},
               *options);
  });
});

const CommandRegistration kRecluster("recluster", [](CLI::App& command) {
  const auto options = create_derived_job_options(command, "Solve for a smaller k on a done job's stored coreset");
  command.add_option("--k", options->job.k, "Number of centers")->required()->transform(make_decimal_validator());
  add_seed_option(command, options->job);
  add_start_options(command, options->job);
  command.add_flag("--nested", options->is_nested, "Merge whole segments of the job, and report each one's parent");
  command.callback([options] {
    const JobOptions& job = options->job;
    Json body = {{"k", job.k}, {"seed", job.seed}, {"warm_start_job_id", encode_name(job.warm_start_job_id)}};
    if (options->is_nested) body["nested"] = true;
    if (!job.initial_centers_path.empty()) body.update(read_initial_centers(job.initial_centers_path));
    create_job(make_job_target(options->job_id) + "/recluster", std::move(body), *options);
  });
});

const CommandRegistration kStatus("status", [](CLI::App& command) {
  const auto options = create_options(command, "Show a job");
  add_job_id_option(command, *options);
  add_wait_option(command, *options);
  command.callback([options] {
    ApiClient client = options->client.create_client();
    report_job(client, client.get_job(options->job_id), *options);
  });
});

const CommandRegistration kCancel("cancel", [](CLI::App& command) {
  const auto options = create_options(command, "Cancel a job and free its nodes");
  add_job_id_option(command, *options);
  command.callback([options] {
    print_job(options->client.create_client().send_request("POST", make_job_target(options->job_id) + "/cancel"),
              options->client.is_json);
  });
});

const CommandRegistration kDelete("delete", [](CLI::App& command) {
  const auto options = create_options(command, "Delete a job that has ended, with its result, pins and labels");
  add_job_id_option(command, *options);
  command.callback([options] {
    const Json deletion = options->client.create_client().send_request("DELETE", make_job_target(options->job_id));
    const auto dependent_job_ids = deletion.at("dependent_job_ids").get<std::vector<std::string>>();
    if (options->client.is_json) {
      fmt::print("{}\n", format_json(deletion, 2));
    } else if (dependent_job_ids.empty()) {
      fmt::print("deleted job {}\n", options->job_id);
    } else {
      fmt::print("deleted job {}; its data stays stored until its dependent jobs are deleted: {}\n", options->job_id,
                 fmt::join(dependent_job_ids, " "));
    }
  });
});

const CommandRegistration kList("list", [](CLI::App& command) {
  const auto options = create_options(command, "List jobs, newest first");
  auto* limit = command.add_option("--limit", options->limit, "Maximum number of jobs")
                    ->transform(make_decimal_validator())
                    ->capture_default_str();
  command.add_flag("--all", options->lists_all_jobs, "List every job")->excludes(limit);
  command.add_option("--search", options->search_text,
                     "Only jobs in this state, or whose ID, key or dataset contains this text");
  command.callback([options] {
    const Json jobs = fetch_job_list(*options);
    if (options->client.is_json) {
      fmt::print("{}\n", format_json({{"jobs", jobs}}, 2));
    } else {
      print_job_table(jobs);
    }
  });
});

}  // namespace
}  // namespace coreset
