#include "cli/coreset/client_options.h"

#include <charconv>

#include "base/runtime.h"
#include "cli/coreset/initial_centers.h"

namespace coreset {

ApiClient ClientOptions::create_client(std::stop_token stop_token) const {
  return create_site_client("", std::move(stop_token));
}

ApiClient ClientOptions::create_site_client(const std::string& site, std::stop_token stop_token) const {
  return ApiClient(load_cluster_config(config_path),
                   {.retry_seconds = retry_seconds, .stop_token = std::move(stop_token), .site = site});
}

void add_client_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--config", options.config_path, "The cluster's TOML file")
      ->envname("CORESET_CONFIG")
      ->capture_default_str();
  command.add_option("--retry-seconds", options.retry_seconds, "How long to retry while no coordinator answers")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_flag("--json", options.is_json, "Print one JSON document");
}

Json JobOptions::encode_parameters() const {
  validate_parameters(k, epsilon);
  validate_name("dataset", dataset);
  proto::JobParameters parameters;
  parameters.set_dataset(dataset);
  parameters.set_k(static_cast<std::uint32_t>(k));
  parameters.set_epsilon(epsilon);
  parameters.set_seed(seed);
  parameters.mutable_excluded_sites()->Assign(excluded_sites.begin(), excluded_sites.end());
  parameters.set_allow_empty_sites(allow_empty_sites);
  parameters.set_first_partition(first_partition);
  parameters.set_last_partition(last_partition);
  parameters.set_site_timeout_seconds(site_timeout_seconds);
  parameters.set_should_standardize(should_standardize);
  parameters.set_is_cosine(metric == "cosine");
  parameters.set_should_skip_zero_vectors(should_skip_zero_vectors);
  validate_transform(parameters);
  parameters.set_source_job_id(warm_start_job_id);
  Json body = coreset::encode_parameters(parameters);
  if (!initial_centers_path.empty()) body.update(read_initial_centers(initial_centers_path));
  return body;
}

void add_initial_centers_option(CLI::App& command, JobOptions& options) {
  command
      .add_option("--initial-centers", options.initial_centers_path,
                  "Start from the centers in this .npy file or output directory, and keep their segment IDs")
      ->check(make_name_validator("initial_centers"));
}

void add_size_options(CLI::App& command, JobOptions& options) {
  command.add_option("--k", options.k, "Number of centers")->required()->transform(make_decimal_validator());
  command.add_option("--epsilon", options.epsilon, "Bound on the coreset's relative cost error")->capture_default_str();
  command.add_flag("--standardize", options.should_standardize,
                   "Scale each feature to mean 0 and variance 1; results are in these units");
  command.add_option("--metric", options.metric, "Distance between rows")
      ->check(CLI::IsMember({"euclidean", "cosine"}))
      ->capture_default_str();
  command.add_flag("--skip-zero-vectors", options.should_skip_zero_vectors,
                   "With --metric cosine, leave out and count zero vectors instead of refusing the job");
}

void add_execution_options(CLI::App& command, JobOptions& options) {
  add_seed_option(command, options);
  add_timeout_option(command, options);
}

void add_seed_option(CLI::App& command, JobOptions& options) {
  command.add_option("--seed", options.seed, "The same seed and data give the identical result")
      ->transform(make_decimal_validator())
      ->capture_default_str();
}

void add_timeout_option(CLI::App& command, JobOptions& options) {
  command
      .add_option("--site-timeout-seconds", options.site_timeout_seconds,
                  "Refuse the job when a node has blocked it for this long")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

void add_data_options(CLI::App& command, JobOptions& options) {
  command.add_option("--dataset", options.dataset, "Name of the dataset")->capture_default_str();
  command.add_option("--exclude-site", options.excluded_sites, "Leave out this site; may be repeated");
  command.add_flag("--allow-empty-sites", options.allow_empty_sites,
                   "Do not wait for a site without any partition or, without bounds, for a missing one");
  command.add_option("--first-partition", options.first_partition, "Leave out the partitions before this name")
      ->check(make_name_validator("first_partition"));
  command
      .add_option("--last-partition", options.last_partition,
                  "Wait until every site has this partition, and leave out those after it")
      ->check(make_name_validator("last_partition"));
}

CLI::Validator make_name_validator(const std::string& parameter) {
  return {[parameter](const std::string& value) { return value.empty() ? parameter + " is empty" : ""; }, ""};
}

CLI::Validator make_decimal_validator() {
  return {[](std::string& text) -> std::string {
            std::uint64_t value = 0;
            const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
            if (status != std::errc() || end != text.data() + text.size()) {
              return fmt::format("value={}, expected a non-negative integer below 2^64", text);
            }
            text = std::to_string(value);
            return {};
          },
          ""};
}

void add_command_key_option(CLI::App& command, std::string& key) {
  command.add_option("--key", key, "Identifies the command; a new one repeats an earlier command deliberately")
      ->check(make_name_validator("key"));
}

Json send_dataset_command(ApiClient& client, const std::string& method, const std::string& target, Json body,
                          const std::string& key) {
  body["command_id"] = generate_idempotency_key();
  body["base_index"] = client.send_request("GET", "/v1/datasets").at("log_index");
  if (!key.empty()) body["key"] = key;
  return client.send_request(method, target, body);
}

std::string generate_idempotency_key() {
  Runtime& runtime = get_system_runtime();
  return fmt::format("{:016x}{:016x}", runtime.generate_identifier(), runtime.generate_identifier());
}

}  // namespace coreset
