#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/sampling_driver.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"

namespace coreset {

// Connects measure_rows and sample_reservoirs to the relays. Each call is a checkpoint, and counts toward its step.
class ReservoirSteps final : public RegionChannel {
 public:
  // `setups` has one entry, with at least one site, for each of `regions`, whose logs are empty. `operation` and
  // `regions` must outlive the object.
  ReservoirSteps(JobOperation& operation, const RegionClients& regions, std::span<const proto::RegionSetup> setups);

  [[nodiscard]] std::vector<std::size_t> list_site_counts() const override { return site_counts_; }
  void reserve_reservoirs(std::span<const double> row_counts, double mean_cost) override;

  // Returns the initial centers as the relays have received them, while they collected their reservoirs.
  [[nodiscard]] const proto::EncodedAnchors& get_shared_centers() const { return centers_entry_.initial_centers(); }
  // `centers` are scaled, and must outlive sample_reservoirs.
  void set_initial_centers(Float64MatrixView centers) { initial_centers_ = centers; }
  void append_entry(const proto::SamplingEntry& entry) override;
  [[nodiscard]] std::vector<std::string> call_regions(std::span<const proto::SamplingRequest> requests) override;

 private:
  JobOperation& operation_;
  const RegionClients& regions_;
  std::vector<std::size_t> site_counts_;
  std::size_t call_count_ = 0;
  Float64MatrixView initial_centers_;
  proto::RelayLogEntry centers_entry_;
};

}  // namespace coreset
