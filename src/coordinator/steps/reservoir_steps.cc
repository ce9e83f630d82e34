#include "coordinator/steps/reservoir_steps.h"

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/sampling/site_channel.h"
#include "base/matrix_operations.h"

namespace coreset {

ReservoirSteps::ReservoirSteps(JobOperation& operation, const RegionClients& regions,
                               std::span<const proto::RegionSetup> setups)
    : operation_(operation), regions_(regions) {
  for (std::size_t region = 0; region < regions.size(); ++region) {
    proto::RelayLogEntry entry;
    *entry.mutable_setup() = setups[region];
    regions[region]->append_entry(entry);
    site_counts_.push_back(setups[region].versions_size());
  }
}

void ReservoirSteps::append_entry(const proto::SamplingEntry& entry) {
  proto::RelayLogEntry relay_entry;
  *relay_entry.mutable_sampling() = entry;
  for (const auto& region : regions_) region->append_entry(relay_entry);
}

void ReservoirSteps::reserve_reservoirs(std::span<const double> row_counts, double mean_cost) {
  operation_.dependencies.reserve_reservoirs(row_counts);

  if (initial_centers_.row_count == 0) return;
  // The centers' squared error at the relays, over a row's mean cost.
  constexpr double kDistortion = 1e-3;
  *centers_entry_.mutable_initial_centers() =
      encode_anchors(convert_matrix<float>(initial_centers_),
                     std::vector(initial_centers_.row_count, static_cast<float>(kDistortion * mean_cost)));
}

std::vector<std::string> ReservoirSteps::call_regions(std::span<const proto::SamplingRequest> requests) {
  const std::string step = get_step_name(requests.front());
  operation_.progress.start_step(step);
  std::vector<std::string> payloads = coreset::call_regions(
      operation_, regions_, step, fmt::format("{}/{}", step, call_count_++),
      [&](std::size_t region) {
        proto::RelayRequest request;
        *request.mutable_sampling() = requests[region];
        return request;
      },
      centers_entry_.has_initial_centers() ? &centers_entry_ : nullptr);
  operation_.progress.finish_step(step);
  return payloads;
}

}  // namespace coreset
