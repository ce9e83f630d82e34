#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "algorithm/plan/sampling_plan.h"
#include "algorithm/sampling/reservoir_assembly.h"
#include "algorithm/sampling/site_channel.h"
#include "base/prefaulted_memory.h"
#include "proto/setup.pb.h"

namespace coreset {

// Returns a low estimate of the size of a region's reservoir rows, from its share of all rows.
[[nodiscard]] std::size_t estimate_reservoir_size_bytes(const proto::RegionSetup& setup);

// Fetches a region's reservoir from its sites: first all headers, which give each distinct row its index, then each
// cell's reference row exactly, then the other rows' codes, and last the rows that failed to decode. Not thread-safe.
class ReservoirCollector {
 public:
  ReservoirCollector(const proto::RegionSetup& setup, const proto::SamplingRates& rates);

  // If `sites` throws, the next call continues from the rows received. May succeed only once.
  // Throws kInvalidArgument if too many rows cannot be decoded.
  [[nodiscard]] Reservoir collect_reservoir(SiteChannel& sites, PrefaultedMemory& memory);

  [[nodiscard]] std::size_t get_cell_count() const { return cell_count_; }
  // Requires a collected reservoir.
  [[nodiscard]] const proto::ReservoirSummary& get_summary() const { return summary_.value(); }

 private:
  enum class Phase : std::uint8_t { kHeaders, kExactRows, kCodedRows, kResentRows };

  void fetch_headers(SiteChannel& sites, PrefaultedMemory& memory);
  // Requests the rows of `streams_`, and calls store_page(rows, bytes) for each page, concurrently.
  template <typename StorePage>
  void fetch_streams(SiteChannel& sites, bool is_exact, const StorePage& store_page);
  void fetch_exact_rows(SiteChannel& sites);
  void fetch_coded_rows(SiteChannel& sites);
  [[nodiscard]] double estimate_sketch_rounding_cost() const;

  SamplingPlan plan_;
  std::uint64_t seed_;
  std::uint32_t region_index_;
  std::size_t cell_count_;
  std::vector<std::uint64_t> max_header_counts_;  // In one page of each site.

  std::vector<SiteHeaders> headers_;
  SiteSlots header_slots_;
  Phase phase_ = Phase::kHeaders;
  ReservoirAssembly assembly_;
  Matrix points_;
  std::vector<RowStream> streams_;  // The reservoir rows that the phase has yet to receive.
  std::optional<proto::ReservoirSummary> summary_;
};

}  // namespace coreset
