#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/sampling_driver.h"
#include "coordinator/relay_client/region_client.h"

namespace coreset {

// Connects measure_rows and sample_reservoirs to the relays. Each call is a checkpoint, and counts toward its step.
class ReservoirSteps final : public RegionChannel {
 public:
  // `setups` has one entry, with at least one site, for each of `regions`, whose logs are empty. `operation` and
  // `regions` must outlive the object.
  ReservoirSteps(JobOperation& operation, const RegionClients& regions, std::span<const proto::RegionSetup> setups);

  [[nodiscard]] std::vector<std::size_t> list_site_counts() const override { return site_counts_; }
  void reserve_reservoirs(std::span<const double> row_counts) override {
    operation_.dependencies.reserve_reservoirs(row_counts);
  }
  void append_entry(const proto::SamplingEntry& entry) override;
  [[nodiscard]] std::vector<std::string> call_regions(std::span<const proto::SamplingRequest> requests) override;

 private:
  JobOperation& operation_;
  const RegionClients& regions_;
  std::vector<std::size_t> site_counts_;
  std::size_t call_count_ = 0;
};

}  // namespace coreset
