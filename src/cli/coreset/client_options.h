// Options that several commands share. Parsing stores into the given objects, which must outlive the command.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "api/api_client.h"
#include "api/job_json.h"
#include "api/job_parameters.h"

namespace coreset {

struct ClientOptions {
  std::filesystem::path config_path = "cluster.toml";
  double retry_seconds = ApiClientOptions().retry_seconds;
  bool is_json = false;

  [[nodiscard]] ApiClient create_client(std::stop_token stop_token = {}) const;
  // For a command on the host of `site`; see ApiClientOptions::site.
  [[nodiscard]] ApiClient create_site_client(const std::string& site, std::stop_token stop_token = {}) const;
};

// Adds --config, --retry-seconds and --json.
void add_client_options(CLI::App& command, ClientOptions& options);

struct JobOptions {
  std::string dataset{kDefaultDataset};
  std::uint64_t k = 0;
  double epsilon = kDefaultEpsilon;
  std::uint64_t seed = 0;
  std::vector<std::string> excluded_sites;
  bool allow_empty_sites = false;
  std::string first_partition;
  std::string last_partition;
  std::uint32_t site_timeout_seconds = kDefaultSiteTimeoutSeconds;
  bool should_standardize = false;
  std::string metric = "euclidean";
  bool should_skip_zero_vectors = false;
  std::string warm_start_job_id;
  std::filesystem::path initial_centers_path;

  // Returns the API's form. Throws kInvalidArgument, naming the parameter.
  [[nodiscard]] Json encode_parameters() const;
};

// Adds --k, --epsilon and the options that transform the rows, which decide a job's size.
void add_size_options(CLI::App& command, JobOptions& options);
// Adds --seed and --site-timeout-seconds.
void add_execution_options(CLI::App& command, JobOptions& options);
void add_seed_option(CLI::App& command, JobOptions& options);
void add_timeout_option(CLI::App& command, JobOptions& options);
void add_initial_centers_option(CLI::App& command, JobOptions& options);
// Adds the options that select the rows: the dataset, its sites and its partitions.
void add_data_options(CLI::App& command, JobOptions& options);

// Accepts only decimal digits that fit 64 bits. CLI11 alone reads a leading zero as octal.
[[nodiscard]] CLI::Validator make_decimal_validator();

// Rejects the empty string, so that an unset shell variable cannot select an option's default.
[[nodiscard]] CLI::Validator make_name_validator(const std::string& parameter);

// Returns a new key, so that the client's own retries cannot submit a job twice.
[[nodiscard]] std::string generate_idempotency_key();

// Adds --key, for send_dataset_command.
void add_command_key_option(CLI::App& command, std::string& key);
// Sends a deletion, a retirement or a change of settings with an ID and a base, so that neither its retries nor a
// delayed request can undo a later command. `key` may be empty.
[[nodiscard]] Json send_dataset_command(ApiClient& client, const std::string& method, const std::string& target,
                                        Json body, const std::string& key = {});

}  // namespace coreset
