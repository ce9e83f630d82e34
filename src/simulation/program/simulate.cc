#include <CLI/CLI.hpp>
#include <algorithm>

#include "simulation/simulation.h"

int main(int argument_count, char** arguments) {
  CLI::App app{"Runs seeds of the fault simulation, and exits with 1 if any breaks an invariant", "simulate"};
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  coreset::MomentFault moment_fault = coreset::MomentFault::kNone;
  bool runs_nights = false;
  bool runs_chains = false;
  bool is_partitioned = false;
  bool prints_trace = false;
  app.add_option("first_seed", first_seed, "The first seed")->required();
  app.add_option("--seed-count", seed_count, "The number of consecutive seeds")->capture_default_str();
  app.add_flag("--nights", runs_nights, "Run sequences of nights instead of single jobs");
  app.add_flag("--chains", runs_chains, "Run chains of nights that inherit a plan");
  app.add_flag("--partitioned", is_partitioned, "Run single jobs that send a provisional coreset");
  app.add_flag("--trace", prints_trace, "Print every call and fault with its virtual time");
  app.add_option("--moment-fault", moment_fault, "Alter the relays' costs, so that the estimated error exceeds epsilon")
      ->transform(CLI::CheckedTransformer(std::map<std::string, coreset::MomentFault>{
          {"low-cost", coreset::MomentFault::kLowCost}, {"negligible-cost", coreset::MomentFault::kNegligibleCost}}));
  CLI11_PARSE(app, argument_count, arguments);

  coreset::EventCounts events;
  std::uint64_t failed_seed_count = 0;
  double max_budget_fraction = 0;
  for (std::uint64_t seed = first_seed; seed - first_seed < seed_count; ++seed) {
    const coreset::SimulationReport report = runs_chains   ? coreset::run_chain_simulation(seed, prints_trace)
                                             : runs_nights ? coreset::run_night_simulation(seed, prints_trace)
                                             : is_partitioned
                                                 ? coreset::run_partitioned_simulation(seed, prints_trace)
                                                 : coreset::run_simulation(seed, moment_fault, prints_trace);
    for (const std::string& violation : report.violations) fmt::print("seed={}: {}\n", seed, violation);
    for (const auto& [name, count] : report.events) events[name] += count;
    failed_seed_count += report.violations.empty() ? 0 : 1;
    max_budget_fraction = std::max(max_budget_fraction, report.max_budget_fraction);
  }
  for (const auto& [name, count] : events) fmt::print("{:8} {}\n", count, name);
  fmt::print("seed_count={} failed_seed_count={} max_budget_fraction={:.3f}\n", seed_count, failed_seed_count,
             max_budget_fraction);
  return failed_seed_count == 0 ? 0 : 1;
}
