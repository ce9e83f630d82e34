#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulation/repeated_faults.h"

int main(int argument_count, char** arguments) {
  CLI::App app{"Prints how many faults of each kind a simulated job survives within its byte budget",
               "count-survived-faults"};
  std::uint64_t row_count = 200'000;
  double epsilon = 0.02;
  std::uint64_t max_fault_count = 2000;
  app.add_option("--rows", row_count, "The rows of all sites")->capture_default_str();
  app.add_option("--epsilon", epsilon, "The job's accuracy")->capture_default_str();
  app.add_option("--max-fault-count", max_fault_count, "The most faults to inject")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  const coreset::Workload workload = coreset::make_four_region_workload(row_count, epsilon);
  const coreset::proto::JobProgress progress = coreset::run_repeated_faults(workload, {}, 0).job.progress();
  fmt::print("without faults: total={} of {}, cross_region={} of {}\n", progress.bytes().total(),
             progress.budget().total(), progress.bytes().cross_region(), progress.budget().cross_region());
  for (std::size_t index = 0; index < coreset::kRepeatedFaultNames.size(); ++index) {
    fmt::print("{:8} {}\n",
               coreset::count_survived_faults(workload, static_cast<coreset::RepeatedFault>(index), max_fault_count),
               coreset::kRepeatedFaultNames[index]);
  }
}
