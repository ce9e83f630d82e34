#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "algorithm/budget/budget.h"
#include "proto/job_record.pb.h"
#include "simulation/workload.h"

namespace coreset {

// Each strikes a remote region at the moment at which it costs the most bytes.
enum class RepeatedFault : std::uint8_t {
  kLostPartRequest,
  kLinkCutInDownload,
  kCoordinatorCrashInDownload,
  kRelayCrashInSample,
  kRelayCrashInDownload,
  kSiteCrashInSample,
};

// By the enumerator's value.
inline constexpr auto kRepeatedFaultNames = std::to_array<std::string_view>(
    {"lost part request", "link cut in the download", "coordinator crash in the download", "relay crash in sample",
     "relay crash in the download", "site crash in sample"});

struct RepeatedFaultOutcome {
  proto::JobRecord job;
  std::uint64_t fault_count = 0;  // Below the requested count if the job ended first.
  ByteBudget carried_bytes;       // As the network counted them.
};

// Four equal regions of two sites, one of them local, with 256 columns and k = 20. The site timeout is never reached.
[[nodiscard]] Workload make_four_region_workload(std::uint64_t row_count, double epsilon);

// Runs the job of a four-region workload, and injects `fault` at each of its first `fault_count` opportunities.
[[nodiscard]] RepeatedFaultOutcome run_repeated_faults(const Workload& workload, RepeatedFault fault,
                                                       std::uint64_t fault_count);

// Returns the most faults, up to `max_fault_count`, after which the job is done.
[[nodiscard]] std::uint64_t count_survived_faults(const Workload& workload, RepeatedFault fault,
                                                  std::uint64_t max_fault_count);

}  // namespace coreset
