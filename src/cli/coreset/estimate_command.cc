#include <cmath>
#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/progress.h"

namespace coreset {
namespace {

struct EstimateCommandOptions {
  ClientOptions client;
  JobOptions job;
  EstimateOptions estimate;
};

void print_estimate(const Json& estimate, const EstimateOptions& options) {
  const auto print_size = [&](std::string_view label, const char* value, const char* limit, const char* name) {
    const auto size_bytes = estimate.at(value).at(name).get<std::uint64_t>();
    const auto limit_bytes = estimate.at(limit).at(name).get<std::uint64_t>();
    fmt::print("{:<20} {} of {} allowed{}\n", label, format_size(size_bytes), format_size(limit_bytes),
               size_bytes > limit_bytes ? "; the job would be refused" : "");
  };
  fmt::print("{:<20} {} rows x {} on {} sites\n", "data", estimate.at("point_count").dump(),
             estimate.at("dimension").dump(), estimate.at("site_count").dump());
  print_size("all links", "bytes", "budget", "total");
  print_size("between regions", "bytes", "budget", "cross_region");
  for (const Json& link : estimate.at("links")) {
    fmt::print("  {:<18} {} to the coordinator{}, {} with its sites\n", link.at("region").get<std::string>(),
               format_size(link.at("relay_link_bytes")), link.at("is_cross_region") == true ? "" : " (local)",
               format_size(link.at("site_link_bytes")));
  }
  fmt::print("{:<20} {} rows, {}\n", "reused", estimate.at("reuse").at("row_count").dump(),
             format_size(estimate.at("reuse").at("size_bytes")));
  fmt::print("{:<20} {} allowed, {} of them between regions\n", "a later assign",
             format_size(estimate.at("assign_budget").at("total")),
             format_size(estimate.at("assign_budget").at("cross_region")));
  print_size("relay memory", "memory_bytes", "memory_limit_bytes", "relay");
  print_size("coordinator memory", "memory_bytes", "memory_limit_bytes", "coordinator");
  fmt::print("{:<20} about {:.1f} s at {} Mbit/s and {} ms, with 8 cores per relay and coordinator\n", "time",
             estimate.at("seconds").at("total").get<double>(), options.link_mbit, options.link_rtt_ms);
}

void run_estimate(const EstimateCommandOptions& options) {
  const EstimateOptions& inputs = options.estimate;
  check_argument(std::isfinite(inputs.link_mbit) && std::isfinite(inputs.link_rtt_ms),
                 "link_mbit={} and link_rtt_ms={}, expected finite values", inputs.link_mbit, inputs.link_rtt_ms);
  Json body = options.job.encode_parameters();
  body["link_mbit"] = inputs.link_mbit;
  body["link_rtt_ms"] = inputs.link_rtt_ms;
  if (inputs.row_count) body["row_count"] = *inputs.row_count;
  if (inputs.dimension) body["dimension"] = *inputs.dimension;
  const Json estimate = options.client.create_client().send_request("POST", "/v1/estimate", body);
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(estimate, 2));
  } else {
    print_estimate(estimate, inputs);
  }
}

const CommandRegistration kEstimate("estimate", [](CLI::App& command) {
  command.description("Estimate a job's bytes, memory and time without contacting any site");
  const auto options = std::make_shared<EstimateCommandOptions>();
  add_client_options(command, options->client);
  add_size_options(command, options->job);
  add_data_options(command, options->job);
  add_seed_option(command, options->job);
  command.add_option("--warm-start", options->job.warm_start_job_id, "Assume a warm start from this job")
      ->check(make_name_validator("warm_start_job_id"));
  command.add_option("--link-mbit", options->estimate.link_mbit, "Bandwidth of each link between regions")
      ->capture_default_str();
  command.add_option("--link-rtt-ms", options->estimate.link_rtt_ms, "Round-trip time between regions")
      ->capture_default_str();
  command.add_option("--row-count", options->estimate.row_count, "Assume this many rows instead of those ingested")
      ->transform(make_decimal_validator());
  command.add_option("--dimension", options->estimate.dimension, "Assume this dimension")
      ->transform(make_decimal_validator());
  command.callback([options] { run_estimate(*options); });
});

}  // namespace
}  // namespace coreset
