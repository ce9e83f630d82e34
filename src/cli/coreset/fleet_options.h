// What the commands with --all-sites share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "cli/coreset/client_options.h"

namespace coreset {

struct FleetOptions {
  bool has_all_sites = false;
  std::vector<std::string> excluded_sites;
  std::vector<std::string> regions;
  std::vector<std::string> excluded_regions;
  std::uint32_t site_timeout_seconds = kDefaultSiteTimeoutSeconds;
  std::string idempotency_key;
  bool should_wait = true;
};

// Adds --region and --exclude-region, and returns them.
std::vector<CLI::Option*> add_region_options(CLI::App& command, std::vector<std::string>& regions,
                                             std::vector<std::string>& excluded_regions);

// Requires one of --site and --all-sites, and adds the options of the second. `local_options` name those of `command`
// that only the first accepts. Returns --all-sites.
CLI::Option* add_site_options(CLI::App& command, std::string& site, FleetOptions& options,
                              const std::vector<std::string>& local_options);

// Submits an operation with `body` and the members of `options`, and prints it. Throws if it waits and a site fails.
void run_operation(const ClientOptions& client_options, const FleetOptions& options, const std::string& target,
                   Json body);

}  // namespace coreset
