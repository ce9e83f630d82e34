// The command cost-curve, which gives the cost for several values of k from one stored coreset.
#include <boost/scope/scope_fail.hpp>
#include <functional>
#include <memory>
#include <ranges>
#include <set>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"

namespace coreset {
namespace {

// The coordinator deletes a job that this command leaves behind. A client that still waits reads the cost much sooner.
constexpr int kDeleteAfterSeconds = 60;

struct CostCurveOptions {
  ClientOptions client;
  JobOptions job;
  std::string job_id;
  std::vector<std::uint64_t> k_values;
};

// Returns 1, 2, 5, 10, 20, 50 and so on below `max_k`, and `max_k`.
std::set<std::uint64_t> list_default_k_values(std::uint64_t max_k) {
  std::set<std::uint64_t> values = {max_k};
  for (std::uint64_t power = 1; power < max_k; power *= 10) {
    for (const std::uint64_t factor : {1, 2, 5}) values.insert(std::min(max_k, factor * power));
  }
  return values;
}

// Cancels and deletes the job, with one attempt per coordinator. Only prints a failure, so that the caller's own error
// is reported. `job_id` is empty after an interrupted submission; repeating `submit_job` returns the job's ID.
void discard_job(ClientOptions options, std::string job_id, const std::function<std::string(ApiClient&)>& submit_job) {
  try {
    options.retry_seconds = 0;
    ApiClient client = options.create_client();
    if (job_id.empty()) job_id = submit_job(client);
    try {
      client.send_request("POST", make_job_target(job_id) + "/cancel");
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kNotFound) return;  // The interrupted request was its deletion.
      if (error.get_code() != ErrorCode::kConflict) throw;   // A job that has ended cannot be cancelled.
    }
    client.send_request("DELETE", make_job_target(job_id));
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot delete job_id={}: {}\n", job_id, error.what());
  }
}

void print_cost_curve(const CostCurveOptions& options) {
  ApiClient client = options.client.create_client(watch_interrupts());
  std::set<std::uint64_t> k_values(options.k_values.begin(), options.k_values.end());
  if (k_values.empty()) k_values = list_default_k_values(client.get_job(options.job_id).at("parameters").at("k"));
  Json points = Json::array();
  // The largest comes first, so that a k above the coreset's is refused before any work.
  for (const std::uint64_t k : k_values | std::views::reverse) {
    const Json body = {{"k", k},
                       {"seed", options.job.seed},
                       {"delete_after_seconds", kDeleteAfterSeconds},
                       {"idempotency_key", generate_idempotency_key()}};
    const auto submit_job = [&](ApiClient& sender) -> std::string {
      return sender.send_request("POST", make_job_target(options.job_id) + "/recluster", body).at("job_id");
    };
    std::string job_id;
    const boost::scope::scope_fail discard_on_failure([&] {
      if (!job_id.empty() || get_interrupt_signal() != 0) discard_job(options.client, job_id, submit_job);
    });
    job_id = submit_job(client);
    const Json job = wait_for_job(client, job_id);
    throw_job_error(job);
    points.insert(points.begin(), Json{{"k", k}, {"estimated_cost", job.at("result").at("estimated_cost")}});
    // It would keep the coreset stored after its source is deleted.
    client.send_request("DELETE", make_job_target(job_id));
  }
  if (options.client.is_json) {
    fmt::print("{}\n", format_json({{"points", points}}, 2));
    return;
  }
  fmt::print("{:>8}  {}\n", "K", "ESTIMATED_COST");
  for (const Json& point : points) {
    fmt::print("{:>8}  {:.6g}\n", point.at("k").dump(), point.at("estimated_cost").get<double>());
  }
}

const CommandRegistration kCostCurve("cost-curve", [](CLI::App& command) {
  command.description("Estimate the cost for several values of k from a done job's stored coreset");
  const auto options = std::make_shared<CostCurveOptions>();
  add_client_options(command, options->client);
  command.add_option("JOB_ID", options->job_id, "As printed by submit and list")->required();
  command.add_option("--k", options->k_values, "Comma-separated numbers of centers; by default 1, 2, 5, 10 and so on")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(make_decimal_validator());
  add_seed_option(command, options->job);
  command.callback([options] { print_cost_curve(*options); });
});

}  // namespace
}  // namespace coreset
