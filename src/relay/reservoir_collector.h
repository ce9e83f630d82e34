#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "algorithm/sampling/reservoir.h"
#include "algorithm/sampling/reservoir_assembly.h"
#include "algorithm/sampling/sensitivity.h"
#include "relay/region_sites.h"

namespace coreset {

// Fetches a region's cell counts and reservoir from its sites, after seeding. A method that throws BlockedRequest keeps
// what it has received, and continues when it is called again. Not thread-safe.
class ReservoirCollector {
 public:
  // `sites` must outlive the collector.
  ReservoirCollector(const RegionSites& sites, std::size_t cell_count) : sites_(sites), cell_count_(cell_count) {}

  [[nodiscard]] proto::CellCounts collect_counts(SiteAccess& access);

  // May succeed only once.
  [[nodiscard]] Reservoir collect_reservoir(SiteAccess& access, const proto::SamplingRates& rates);

 private:
  void fetch_counts(SiteAccess& access);
  void fetch_references(SiteAccess& access);
  void fetch_samples(SiteAccess& access, const proto::SamplingRates& rates);
  void fetch_exact_rows(SiteAccess& access, const proto::SamplingRates& rates);

  const RegionSites& sites_;
  std::size_t cell_count_;
  std::vector<std::optional<proto::CellCounts>> counts_;

  Matrix references_;  // One row per cell; undefined for a cell that is empty in this region.
  std::vector<std::optional<bool>> has_references_;

  std::vector<SitePages> pages_;
  std::vector<std::optional<bool>> has_pages_;

  std::optional<ReservoirAssembly> assembly_;
  std::vector<std::optional<bool>> has_exact_rows_;
};

}  // namespace coreset
